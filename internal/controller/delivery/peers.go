package delivery

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// banFailureCount keeps a banned peer that reconnects behind those that were merely slow.
const banFailureCount = 1 << 20

// peer is a connected operator, or a disconnected source that has failed.
type peer struct {
	key ledger.PublicKey
	// isElected is set while View.Sources has key.
	isElected bool
	// failureCount counts the requests that the peer did not answer in time. Others are asked first.
	failureCount uint64
	// firstFailureAtMs is the time of the first of those failures since the own head changed, unless it precedes that change.
	firstFailureAtMs uint64
	// hasWithheld is set, until the own stream works, once the peer has announced a block and not supplied it.
	hasWithheld bool
	connection
}

// connection is the state of a peer that ends with its connection.
type connection struct {
	// connectionID is unique in an Engine, and changes with status.generation.
	connectionID uint64
	// status is the zero value, which accepts no block, until the peer has sent one.
	status status
	// signedHeight is the height of status.signedHead once a block is known to have it, and otherwise 0.
	signedHeight uint64
	// epoch is that of status.signedHead, or 0 without one. signedHeight is 0 while it is outdated.
	epoch uint64
	// signedBranch is the branch number of that header, unless signedHeight is 0.
	signedBranch uint64
	// tiedHeadHash is the own head at which requestTiedBranch last asked the peer.
	tiedHeadHash ledger.Hash
	// hasOwnStatus is set once the current own status has been sent, and hasAnyOwnStatus once any has.
	hasOwnStatus, hasAnyOwnStatus bool
	// isBanned is set once the peer has sent data that the producer did not sign. It is still served.
	isBanned bool
	// needsBackfill is set while the peer waits for blocks below the own store.
	needsBackfill bool
	passthrough   passthrough
	upload
	download
}

// SetConnected reports that a connection to a peer has opened or closed. Either way, messages in transit are lost.
//
// On an EVM chain an Engine has no peers, because each operator's deriver signs the blocks with its own key.
func (e *Engine) SetConnected(key ledger.PublicKey, isConnected bool) {
	if e.config.ChainID.IsEVM() {
		return
	}
	changed := cmp.Or(e.peersByKey[key], &peer{key: key, isElected: e.view.Sources[key] != nil})
	e.announcer.lastConnectionID++
	changed.connection = connection{connectionID: e.announcer.lastConnectionID}
	e.peers = slices.DeleteFunc(e.peers, func(known *peer) bool { return known == changed })
	delete(e.peersByKey, key)
	if isConnected || (changed.failureCount > 0 && changed.isElected) {
		e.peersByKey[key] = changed
	}
	if isConnected {
		e.peers = append(e.peers, changed)
		slices.SortFunc(e.peers, e.compareRingPositions)
	}
}

// compareRingPositions orders the keys cyclically from the own one on. Nodes that send to their peers in this
// order at the same time each send to a different one.
func (e *Engine) compareRingPositions(a, b *peer) int {
	order := a.key.Compare(b.key)
	if len(e.config.Keys) > 0 && (a.key.Compare(e.config.Keys[0]) < 0) != (b.key.Compare(e.config.Keys[0]) < 0) {
		return -order
	}
	return order
}

// HandleMessage processes the payload of a peer's Message. It returns an error only if that is malformed.
func (e *Engine) HandleMessage(from ledger.PublicKey, payload []byte) error {
	decoded, err := decodeMessage(payload)
	sender := e.peersByKey[from]
	if err != nil || sender == nil {
		return err
	}
	switch decoded := decoded.(type) {
	case *status:
		err = e.receiveStatus(sender, decoded)
	case *shardRequest:
		sender.addShardRequest(decoded)
	case *shardRefusal:
		e.receiveRefusal(sender, decoded)
	case *chainRequest:
		sender.requestedChain, sender.chunkOffset, sender.isIdle = *decoded, 0, false
		sender.needsBackfill = decoded.firstHeight < e.store.oldestHeight
		e.renewPassthrough(sender, decoded)
	case *shardUpdate:
		e.counters.PeerBytes += countDataBytes(decoded.Update)
		if e.isSource(sender) {
			err = e.addPeerUpdate(sender, decoded.Update)
		}
	case *blockChunk:
		e.counters.PeerBytes += uint64(len(decoded.data))
		err = e.receiveChunk(sender, decoded)
	}
	if err != nil {
		e.banPeer(sender)
	}
	return nil
}

func (e *Engine) banPeer(banned *peer) {
	banned.isBanned, banned.download = true, download{}
	banned.failureCount += banFailureCount
	e.counters.BannedPeers++
}

// recordTimeout counts a request that failed has not answered. A peer that fails in two rounds at the same head moves
// behind all others, whose old failures would otherwise keep them from being asked for as many rounds.
func (e *Engine) recordTimeout(failed *peer) {
	if failed.firstFailureAtMs <= e.repair.headAtMs {
		failed.firstFailureAtMs = e.nowMs
	}
	if e.nowMs >= failed.firstFailureAtMs+e.view.TimeoutMs {
		for _, other := range e.peers {
			failed.failureCount = max(failed.failureCount, other.failureCount)
		}
	}
	failed.failureCount++
}

func (e *Engine) receiveStatus(from *peer, received *status) error {
	sourceHeight := e.computeSourceHeight()
	// Both timeouts start when the first source gets ahead.
	if sourceHeight <= e.stream.height {
		e.stream.progressAtMs = e.nowMs
	}
	if sourceHeight <= e.store.headHeight {
		e.repair.progressAtMs = e.nowMs
	}
	if received.generation != from.status.generation {
		e.announcer.lastConnectionID++
		from.connectionID = e.announcer.lastConnectionID
	}
	from.status, from.signedHeight, from.epoch, from.isIdle = *received, 0, 0, false
	if len(received.signedHead) == 0 || from.isBanned {
		return nil
	}
	header, err := ledger.DecodeHeader(received.signedHead)
	if err != nil {
		return err
	}
	if e.improvesEpochProof(&header) {
		if _, err := e.config.Verifier.VerifyHeader(received.signedHead); err != nil {
			return err
		}
		e.recordEpoch(&header, received.signedHead)
	}
	if from.epoch = header.GetEpoch(); e.isOutdated(from) {
		return nil
	}
	isStored := e.store.findEntry(header.Height, header.ComputeHash(e.config.ChainID)) != nil
	if !isStored && header.Height > e.announcer.verifiedHeight {
		if header.Height < e.store.oldestHeight {
			return nil
		}
		if _, err := e.config.Verifier.VerifyHeader(received.signedHead); err != nil {
			return err
		}
		e.announcer.verifiedHeight = header.Height
	}
	from.signedHeight, from.signedBranch = header.Height, header.Branch
	return nil
}

func (e *Engine) isSource(candidate *peer) bool {
	return !candidate.isBanned && e.mayAsk(candidate)
}

// listSources returns the connected sources that isSelected accepts, those with the fewest failures first.
func (e *Engine) listSources(isSelected func(*peer) bool) (sources []*peer) {
	for _, candidate := range e.peers {
		if isSelected(candidate) && e.isSource(candidate) {
			sources = append(sources, candidate)
		}
	}
	slices.SortStableFunc(sources, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), cmp.Compare(e.computeRank(a), e.computeRank(b)))
	})
	return sources
}

// computeSourceHeight returns the highest signed head of a connected source.
func (e *Engine) computeSourceHeight() (height uint64) {
	for _, candidate := range e.peers {
		if candidate.signedHeight > height && e.isSource(candidate) {
			height = candidate.signedHeight
		}
	}
	return height
}

// sendRequest first sends the current status, which decides what the peer answers.
func (e *Engine) sendRequest(to *peer, request message) {
	e.counters.PeerRequests++
	e.sendMessage(to, e.buildStatus().appendTo(nil))
	e.sendMessage(to, request.appendTo(nil))
}
