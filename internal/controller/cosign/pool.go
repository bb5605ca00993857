package cosign

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// BatchesMax is how many of the oldest outstanding batches a Pool works on. The ledger includes
	// one full batch in a block, so later batches lose nothing by waiting.
	BatchesMax = 128
	// earlySharesMax bounds the shares of unknown batches that are kept for each peer.
	earlySharesMax = 2 * BatchesMax
)

// Counters counts the work of a Pool since its creation.
type Counters struct {
	BatchesSigned      uint64
	SignaturesVerified uint64
	SignaturesInvalid  uint64
	BatchesSubmitted   uint64
	// BatchesRefused counts the submissions that the ledger refused or did not answer.
	BatchesRefused uint64
	RecoveryRounds uint64
	// SignaturesPosted counts the own signatures that were submitted to the ledger.
	SignaturesPosted uint64
}

// Pool holds one node's signatures of the outstanding batches. It is not thread-safe.
//
// Nothing in it needs to be durable: signing a batch again gives the same signature, and peers send
// theirs again after a reconnection and in every recovery round.
type Pool struct {
	// IsNearLeader, unless nil, reports whether the holder of a key says that it is near the ledger's leader.
	IsNearLeader func(ledger.PublicKey) bool

	chainID     ledger.ChainID
	keys        []*ledger.PrivateKey
	substitutes ledger.Substitutes
	// entries is in ascending order of consecutive sequence numbers.
	entries           []*entry
	senders           map[ledger.PublicKey]*[routeCount]sender
	isMempoolQueryDue bool
	headBranch        uint64
	counters          Counters
}

// entry is the progress of one outstanding batch.
type entry struct {
	tally
	submission
	// ownKey is this node's key for a seat of the batch's authority, or nil.
	ownKey      *ledger.PrivateKey
	ownKeyIndex int
	ownShare    *Share
	// sealCollectors are drawn from the sealing block, and recoveryCollectors from the latest
	// recovery round. unsent holds those that ownShare has yet to be sent to.
	sealCollectors     ledger.SignerBitmap
	recoveryCollectors ledger.SignerBitmap
	unsent             ledger.SignerBitmap
	// isMissingRotation is set for a rotation that the mempool lacked at the last query.
	isMissingRotation bool
	// isOverdue makes this node a collector until the next block.
	isOverdue bool
	// usesSubstitutes is set once the batch is overdue, or by a recovery round.
	usesSubstitutes bool
	// withdrawableSignatures holds this node's last submission, if it needed substitutes.
	withdrawableSignatures []ledger.KeySignature
	post                   post
}

// route is the way by which a signature arrives.
type route uint8

const (
	direct route = iota
	// forwarded signatures are those of other signers, which the peer has not verified.
	forwarded
	onLedger
	// onLedgerBySubstitute is stored under the seat's own key, because an owner can name a new substitute in every block.
	onLedgerBySubstitute
	routeCount
)

func (r route) isPost() bool { return r == onLedger || r == onLedgerBySubstitute }

// sender is what a Pool remembers about one peer and route. The routes are kept apart, so that an invalid
// share cannot hide the valid post that the state credits the same signer with.
type sender struct {
	route route
	// early holds shares of batches that are not in the pool, oldest first.
	early []earlyShare
	// isSuspect is set once the peer has sent an invalid signature.
	isSuspect bool
}

func (s *sender) isTrusted() bool { return !s.isSuspect && s.route != forwarded }

type earlyShare struct {
	Share
	// executedBlockCount counts the blocks after which the share's sequence number was consumed.
	executedBlockCount int
}

// Delivery is the shares to send to the holder of one authority key, oldest batch first.
type Delivery struct {
	To     ledger.PublicKey
	Shares []Share
}

// NewPool returns an empty pool that signs each batch with the first of keys that is in its authority,
// or else with the first that is a substitute.
func NewPool(chainID ledger.ChainID, keys []*ledger.PrivateKey) *Pool {
	return &Pool{chainID: chainID, keys: keys, senders: map[ledger.PublicKey]*[routeCount]sender{}}
}

// GetCounters returns the counters.
func (p *Pool) GetCounters() Counters { return p.counters }

// SetBatches replaces the batches to work on, after each block. They must come from the node's own
// replay, oldest first. custodySequence is the next sequence number that the ledger will execute.
func (p *Pool) SetBatches(batches []*payout.Batch, custodySequence uint64) {
	entries := make([]*entry, min(len(batches), BatchesMax))
	for index := range entries {
		batch := batches[index]
		entries[index] = p.findEntry(batch.Transaction.Sequence, batch.ID)
		if entries[index] == nil {
			entries[index] = p.newEntry(batch)
		}
		entries[index].isOverdue = false
	}
	p.entries = entries
	for _, key := range slices.SortedFunc(maps.Keys(p.senders), ledger.PublicKey.Compare) {
		for via := range routeCount {
			p.matchEarlyShares(&p.senders[key][via], custodySequence)
		}
	}
}

func (p *Pool) newEntry(batch *payout.Batch) *entry {
	created := &entry{
		tally:          tally{batch: batch, failedSenders: map[*sender]bool{}, substitutes: p.substitutes, substituteSignatures: map[int]ledger.KeySignature{}},
		sealCollectors: p.selectCollectors(batch.Authority, batch.Transaction.Anchor.Hash),
	}
	created.selectOwnKey(p.keys)
	return created
}

func (p *Pool) findEntry(sequence uint64, batchID ledger.Hash) *entry {
	if len(p.entries) == 0 {
		return nil
	}
	index := sequence - p.entries[0].batch.Transaction.Sequence // An older sequence wraps out of range.
	if index >= uint64(len(p.entries)) || p.entries[index].batch.ID != batchID {
		return nil
	}
	return p.entries[index]
}

// matchEarlyShares moves a peer's early shares to their batches. A share of a consumed sequence
// number stays until that is final, because the peer may have seen a fork before this node.
func (p *Pool) matchEarlyShares(from *sender, custodySequence uint64) {
	remaining := from.early[:0]
	for _, share := range from.early {
		if found := p.findEntry(share.Sequence, share.BatchID); found != nil {
			found.addCandidate(from, int(share.KeyIndex), share.Signature)
			continue
		}
		if share.Sequence < custodySequence {
			share.executedBlockCount++
		}
		if share.executedBlockCount <= ledger.FinalityDepth {
			remaining = append(remaining, share)
		}
	}
	from.early = remaining
}

func (p *Pool) getOrAddSender(key ledger.PublicKey, via route) *sender {
	if p.senders[key] == nil {
		p.senders[key] = &[routeCount]sender{{route: direct}, {route: forwarded}, {route: onLedger}, {route: onLedgerBySubstitute}}
	}
	return &p.senders[key][via]
}

// AddShare stores an unverified share from an authenticated peer.
func (p *Pool) AddShare(peer ledger.PublicKey, share Share) {
	p.addShare(p.getOrAddSender(peer, direct), share)
}

// AddForwardedShare stores an unverified share of any signer that an authenticated peer has passed on.
func (p *Pool) AddForwardedShare(peer ledger.PublicKey, share Share) {
	p.addShare(p.getOrAddSender(peer, forwarded), share)
}

func (p *Pool) addShare(from *sender, share Share) {
	if found := p.findEntry(share.Sequence, share.BatchID); found != nil {
		found.addCandidate(from, int(share.KeyIndex), share.Signature)
		return
	}
	// Recovery rounds repeat shares, and the repetitions must not displace other shares.
	from.early = slices.DeleteFunc(from.early, func(other earlyShare) bool {
		return other.BatchID == share.BatchID && other.KeyIndex == share.KeyIndex
	})
	if len(from.early) == earlySharesMax {
		from.early = from.early[1:]
	}
	from.early = append(from.early, earlyShare{Share: share})
}

// RemovePeer frees what the pool remembers about a peer that is no longer an operator.
func (p *Pool) RemovePeer(peer ledger.PublicKey) { delete(p.senders, peer) }

// ResendShares sends the holder of an authority key the shares that it collects again.
func (p *Pool) ResendShares(collector ledger.PublicKey) {
	for _, entry := range p.entries {
		if index, found := entry.batch.Authority.FindKey(collector); found && entry.hasCollector(index) {
			entry.unsent.Add(index)
		}
	}
}

// OpenRecoveryRound draws new recovery collectors for every batch from the hash of a block that
// should have included the oldest batch.
func (p *Pool) OpenRecoveryRound(blockHash ledger.Hash) {
	p.counters.RecoveryRounds++
	var authority *ledger.Authority
	var collectors ledger.SignerBitmap
	for _, entry := range p.entries {
		if entry.batch.Authority != authority {
			authority = entry.batch.Authority
			collectors = p.selectCollectors(authority, blockHash)
		}
		entry.usesSubstitutes = true
		entry.removeInvalidCandidates()
		for index := range authority.Keys {
			if collectors.Has(index) {
				entry.unsent.Add(index)
			}
		}
		if entry.ownKey != nil && collectors.Has(entry.getOwnSeat()) {
			p.isMempoolQueryDue = true
			// A batch often waits only for the transfer cap. A new collector assumes so, and neither
			// verifies nor submits it unless the ledger says otherwise.
			if !entry.isCollectedHere() && entry.state == unsubmitted {
				entry.state = inMempool
			}
		}
		entry.recoveryCollectors = collectors
	}
}

func (e *entry) hasCollector(keyIndex int) bool {
	return e.sealCollectors.Has(keyIndex) || e.recoveryCollectors.Has(keyIndex)
}

func (e *entry) isDrawnHere() bool { return e.ownKey != nil && e.hasCollector(e.getOwnSeat()) }

func (e *entry) isCollectedHere() bool { return e.isOverdue || e.isDrawnHere() }

// TakeDeliveries signs the batches that are not yet signed and returns the shares to send.
func (p *Pool) TakeDeliveries() []Delivery {
	var deliveries []Delivery
	for _, entry := range p.entries {
		if entry.ownKey == nil || entry.unsent == (ledger.SignerBitmap{}) {
			continue
		}
		share := p.signBatch(entry)
		for index, key := range entry.batch.Authority.Keys {
			if entry.unsent.Has(index) && index != entry.getOwnSeat() {
				deliveries = appendShare(deliveries, key.Key, *share)
			}
		}
		entry.unsent = ledger.SignerBitmap{}
	}
	return deliveries
}

// signBatch returns the own share of entry, which must have an own key. It signs only once.
func (p *Pool) signBatch(entry *entry) *Share {
	if entry.ownShare != nil {
		return entry.ownShare
	}
	p.counters.BatchesSigned++
	entry.ownShare = &Share{
		Sequence:  entry.batch.Transaction.Sequence,
		BatchID:   entry.batch.ID,
		KeyIndex:  uint8(entry.ownKeyIndex),
		Signature: entry.ownKey.Sign(entry.batch.ID),
	}
	entry.addValidSignature(entry.ownKeyIndex, entry.ownShare.Signature)
	return entry.ownShare
}

func appendShare(deliveries []Delivery, to ledger.PublicKey, share Share) []Delivery {
	index := slices.IndexFunc(deliveries, func(delivery Delivery) bool { return delivery.To == to })
	if index < 0 {
		return append(deliveries, Delivery{To: to, Shares: []Share{share}})
	}
	deliveries[index].Shares = append(deliveries[index].Shares, share)
	return deliveries
}
