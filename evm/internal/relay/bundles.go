package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// poolBytesMax bounds the pending transactions of each class, and so what the relay pays for in a height: 10 million gas.
	poolBytesMax = 256 << 10
	// urgentBytesMax more are open only to cancels, withdrawals and no-ops.
	urgentBytesMax = 32 << 10
	// bundleBytesMax leaves room for the encoding of the call.
	bundleBytesMax = inputBytesMax - callOverheadBytes
	// calldataByteGas exceeds the floor price of a byte, which is 40 gas under EIP-7623 and 64 under the Amsterdam rules. A lower
	// gas limit makes a transaction invalid, and a higher one costs nothing.
	calldataByteGas = 80
	bundleBaseGas   = params.TxGas + 10_000
	// callOverheadBytes bounds what the encoding of postBundle adds to a bundle.
	callOverheadBytes = 128
)

// The classes of a bundled transaction, in the order of posting. Traders cannot crowd out a signer's heartbeats and posts.
const (
	classSigner = iota
	classPublic
	classCount
)

type bundleEntry struct {
	signed  *ledger.SignedTransaction
	id      ledger.Hash
	encoded []byte
	// paddedBytes adds the zeros that pay for the transaction's weight.
	paddedBytes int
	class       int
	// admissionIndex orders the entries, and admissionHeight is the head at that time.
	admissionIndex, admissionHeight uint64
	isPosted                        bool
	// nonce is that of the EVM transaction that has posted the entry.
	nonce uint64
}

// bundlePool holds each transaction until a block includes it, or for ledger.GapBlocksMax blocks.
type bundlePool struct {
	// head is the block for which the pool was last pruned.
	head  ledger.BlockRef
	lanes map[derive.Lane]map[uint64]*bundleEntry
	ids   map[ledger.Hash]bool
	// gapped holds the entries whose predecessor is neither executed nor pending.
	gapped         map[*bundleEntry]bool
	classBytes     [classCount]int
	admissionCount uint64
}

func newBundlePool() bundlePool {
	return bundlePool{lanes: map[derive.Lane]map[uint64]*bundleEntry{}, ids: map[ledger.Hash]bool{}, gapped: map[*bundleEntry]bool{}}
}

func checkNextBlock(view *store.View, signed *ledger.SignedTransaction) *derive.Refusal {
	return derive.CheckBundled(signed, view, view.Head.Height+1, view.Head.TimestampMs)
}

func (p *bundlePool) addTransaction(view *store.View, signed *ledger.SignedTransaction, id ledger.Hash) *derive.Refusal {
	lane, sequence := derive.Lane{Address: signed.Transaction.Sender, Index: signed.Transaction.Lane}, signed.Transaction.Sequence
	switch next, occupant := view.GetSequence(lane), p.lanes[lane][sequence]; {
	case sequence < next:
		return derive.NewRefusal(ledger.SubmitSequenceConsumed, "sequence is %d, but lane %d is at %d", sequence, lane.Index, next)
	case p.ids[id]:
		return derive.NewRefusal(ledger.SubmitAlreadyPending, "")
	case occupant != nil:
		return derive.NewRefusal(ledger.SubmitSequenceConflict, "pending transaction %s has sequence %d", occupant.id, sequence)
	}
	if refusal := checkNextBlock(view, signed); refusal != nil {
		return refusal
	}
	entry := &bundleEntry{
		signed: signed, id: id, encoded: contracts.AppendToBundle(nil, signed), class: classPublic,
		admissionIndex: p.admissionCount, admissionHeight: view.Head.Height,
	}
	entry.paddedBytes = len(entry.encoded) + derive.ComputePadding(&signed.Transaction)
	if _, isSigner := view.Head.Keys.Authority.FindSeat(signed.Signatures[0].Key, view.Head.Keys.Substitutes); isSigner {
		entry.class = classSigner
	}
	isBehindGap := sequence > view.GetSequence(lane) && (p.lanes[lane][sequence-1] == nil || p.gapped[p.lanes[lane][sequence-1]])
	switch {
	case entry.paddedBytes > bundleBytesMax:
		return derive.NewRefusal(ledger.SubmitMalformed, "transaction needs %d bytes, but a bundle holds %d", entry.paddedBytes, bundleBytesMax)
	case !p.makeRoom(entry, isBehindGap):
		return derive.NewRefusal(ledger.SubmitMempoolFull, "the relay's pending transactions exceed %d bytes; retry after a block", poolBytesMax)
	case p.lanes[lane] == nil:
		p.lanes[lane] = map[uint64]*bundleEntry{}
	}
	p.lanes[lane][sequence], p.ids[id] = entry, true
	p.classBytes[entry.class] += entry.paddedBytes
	p.admissionCount++
	if isBehindGap {
		p.gapped[entry] = true
	}
	for sequence++; !isBehindGap && p.gapped[p.lanes[lane][sequence]]; sequence++ {
		delete(p.gapped, p.lanes[lane][sequence])
	}
	return nil
}

// makeRoom reports whether added fits its class. An entry behind a gap is not posted, and so costs its sender nothing. It
// therefore yields to one that can execute, and to any smaller one.
func (p *bundlePool) makeRoom(added *bundleEntry, isBehindGap bool) bool {
	excessBytes := p.classBytes[added.class] + added.paddedBytes - poolBytesMax
	if excessBytes > 0 && !isBehindGap && api.IsUrgent(added.signed.Transaction.Operations) {
		excessBytes -= urgentBytesMax
	}
	if excessBytes <= 0 {
		return true
	}
	var evictable []*bundleEntry
	for entry := range p.gapped {
		if entry.class == added.class && (!isBehindGap || entry.paddedBytes > added.paddedBytes) {
			evictable = append(evictable, entry)
		}
	}
	slices.SortFunc(evictable, func(a, b *bundleEntry) int {
		return cmp.Or(cmp.Compare(b.paddedBytes, a.paddedBytes), cmp.Compare(b.signed.Transaction.Sequence, a.signed.Transaction.Sequence))
	})
	for index, entry := range evictable {
		if excessBytes -= entry.paddedBytes; excessBytes <= 0 {
			for _, evicted := range evictable[:index+1] {
				p.removeEntry(evicted)
			}
			return true
		}
	}
	return false
}

func (p *bundlePool) removeEntry(entry *bundleEntry) {
	lane := derive.Lane{Address: entry.signed.Transaction.Sender, Index: entry.signed.Transaction.Lane}
	if delete(p.lanes[lane], entry.signed.Transaction.Sequence); len(p.lanes[lane]) == 0 {
		delete(p.lanes, lane)
	}
	delete(p.ids, entry.id)
	delete(p.gapped, entry)
	p.classBytes[entry.class] -= entry.paddedBytes
}

func (p *bundlePool) findPendingSequence(view *store.View, lane derive.Lane) uint64 {
	sequence := view.GetSequence(lane)
	for p.lanes[lane][sequence] != nil {
		sequence++
	}
	return sequence
}

func (p *bundlePool) pruneEntries(view *store.View) {
	p.head = view.Head.BlockRef
	for lane, entries := range p.lanes {
		next := view.GetSequence(lane)
		for sequence, entry := range entries {
			if sequence < next || view.Head.Height >= entry.admissionHeight+ledger.GapBlocksMax || checkNextBlock(view, entry.signed) != nil {
				p.removeEntry(entry)
			}
		}
		// Derivation skips a transaction behind a gap, so it must be posted again once the gap is filled.
		gap := p.findPendingSequence(view, lane)
		for sequence, entry := range entries {
			entry.isPosted = entry.isPosted && sequence < gap
			if delete(p.gapped, entry); sequence > gap {
				p.gapped[entry] = true
			}
		}
	}
}

// listUnposted returns the entries to post, by class and then by admission, but each after its predecessor in the lane. A lane
// ends before an unposted entry that exceeds entryBytesMax.
func (p *bundlePool) listUnposted(view *store.View, entryBytesMax int) []*bundleEntry {
	type rankedEntry struct {
		*bundleEntry
		class int
		index uint64
	}
	var ranked []rankedEntry
	for lane, entries := range p.lanes {
		var last rankedEntry
		for sequence := view.GetSequence(lane); entries[sequence] != nil; sequence++ {
			if entry := entries[sequence]; !entry.isPosted {
				if entry.paddedBytes > entryBytesMax {
					break
				}
				last = rankedEntry{entry, max(last.class, entry.class), max(last.index, entry.admissionIndex)}
				ranked = append(ranked, last)
			}
		}
	}
	slices.SortStableFunc(ranked, func(a, b rankedEntry) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.index, b.index))
	})
	unposted := make([]*bundleEntry, len(ranked))
	for index, entry := range ranked {
		unposted[index] = entry.bundleEntry
	}
	return unposted
}

// resetCancelled marks the entries of the bundles with nonces as unposted, and their successors, which derivation skips without them.
func (p *bundlePool) resetCancelled(nonces []uint64) {
	for _, entries := range p.lanes {
		for sequence, entry := range entries {
			for isCancelled := entry.isPosted && slices.Contains(nonces, entry.nonce); isCancelled && entries[sequence] != nil; sequence++ {
				entries[sequence].isPosted = false
			}
		}
	}
}

// computeBundleBytes returns the size of the largest bundle whose gas limit is at most gasMax.
func computeBundleBytes(gasMax uint64) int {
	return int(min((gasMax-min(gasMax, bundleBaseGas))/calldataByteGas, inputBytesMax)) - callOverheadBytes
}

// PostBundles sends every transaction whose predecessors are executed or posted, and that the endpoint's fee limit admits.
func (r *Relay) PostBundles(ctx context.Context) error {
	var unposted []*bundleEntry
	if err := r.readPools(func(view *store.View) { unposted = r.bundles.listUnposted(view, bundleBytesMax) }); err != nil {
		return err
	}
	if len(unposted) == 0 && r.bundleWallet.IsIdle() {
		return nil
	}
	err := errors.Join(r.bundleWallet.RepeatMissing(ctx), r.bundleWallet.UpdateFees(ctx, r.store.Deployment.BlocksPerHeight))
	cancelled, cancelErr := r.bundleWallet.CancelExcludedCalls(ctx)
	err = errors.Join(err, cancelErr, r.readPools(func(view *store.View) {
		r.bundles.resetCancelled(cancelled)
		unposted = r.bundles.listUnposted(view, computeBundleBytes(r.bundleWallet.GetGasMax()))
	}))
	for err == nil && len(unposted) > 0 {
		var bundle []byte
		// Half of the gas leaves room for a rise of the base fee. Only a single transaction may take more.
		count, paddedBytes, bytesMax := 0, 0, max(computeBundleBytes(r.bundleWallet.GetGasMax()/2), unposted[0].paddedBytes)
		for ; count < len(unposted) && paddedBytes+unposted[count].paddedBytes <= bytesMax; count++ {
			bundle, paddedBytes = append(bundle, unposted[count].encoded...), paddedBytes+unposted[count].paddedBytes
		}
		input := contracts.Custody.EncodeCall("postBundle", append(bundle, make([]byte, paddedBytes-len(bundle))...))
		sent, sendErr := r.bundleWallet.SendCall(ctx, &r.custody, bundleBaseGas+calldataByteGas*uint64(len(input)), input)
		if sent == nil {
			return sendErr
		}
		r.mutex.Lock()
		for _, entry := range unposted[:count] {
			entry.isPosted, entry.nonce = true, sent.Nonce()
		}
		r.mutex.Unlock()
		if sent.Gas() > r.bundleWallet.GetGasMax() { // Its refusal has shown the limit, so the next run cancels it.
			return sendErr
		}
		unposted, err = unposted[count:], sendErr
	}
	return err
}
