package delivery

import (
	"bytes"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// The producer has also signed the blocks that the ledger lost, but it then continues in a later epoch. So only the heads
// of the newest known epoch count, and no peer whose head is in an earlier one is asked for blocks.

// EpochProof is the lowest known header of the newest epoch. The zero value stands for epoch 0.
type EpochProof struct {
	ledger.Header
	// Signed starts with the header and the producer's signature.
	Signed []byte
}

// HandleLedgerHead takes the signed head of a ledger endpoint. It returns an error unless the producer signed it.
func (e *Engine) HandleLedgerHead(signedHead []byte) (ledger.Header, error) {
	header, err := ledger.DecodeHeader(signedHead)
	if stored := e.store.findChainEntry(header.Height); err != nil || stored == nil || !bytes.Equal(signedHead, ledger.CutSignedHeader(stored.encoded)) {
		header, err = e.config.Verifier.VerifyHeader(signedHead)
	}
	if err != nil {
		return header, err
	}
	e.recordEpoch(&header, signedHead)
	if header.GetEpoch() == e.epochProof.GetEpoch() {
		e.endpointHeight = max(e.endpointHeight, header.Height)
	}
	return header, nil
}

// improvesEpochProof reports whether header would replace the EpochProof.
func (e *Engine) improvesEpochProof(header *ledger.Header) bool {
	epoch, knownEpoch := header.GetEpoch(), e.epochProof.GetEpoch()
	return epoch > knownEpoch || (epoch == knownEpoch && header.Height < e.epochProof.Height)
}

func (e *Engine) recordEpoch(verified *ledger.Header, signed []byte) {
	if !e.improvesEpochProof(verified) {
		return
	}
	if verified.GetEpoch() > e.epochProof.GetEpoch() {
		e.endpointHeight, e.announcer.verifiedHeight, e.store.manifestHeight = 0, 0, 0
	}
	e.epochProof = EpochProof{*verified, slices.Clone(ledger.CutSignedHeader(signed))}
	e.discardOutdatedHeads()
}

func (e *Engine) getEpochMin() uint64 { return max(e.view.EpochMin, e.epochProof.GetEpoch()) }

// isOutdated reports whether candidate may be on a branch that the ledger has lost.
func (e *Engine) isOutdated(candidate *peer) bool { return candidate.epoch < e.getEpochMin() }

// discardOutdatedHeads follows each change of getEpochMin.
func (e *Engine) discardOutdatedHeads() {
	for _, known := range e.peers {
		if e.isOutdated(known) {
			known.signedHeight = 0
		}
	}
}

// findLostFinalBlock returns the block that replaces the own final one, if the store has ledger.FinalityDepth descendants of it, the last in
// a later epoch than the own chain. A node without a ledger link has no other proof once its peers' heads are above its final height.
func (e *Engine) findLostFinalBlock() ledger.BlockRef {
	finalHeight := e.store.finalHeight
	for _, last := range e.store.entries[finalHeight+ledger.FinalityDepth] {
		if last.GetEpoch() <= e.view.EpochMin || last.GetEpoch() < e.epochProof.GetEpoch() {
			continue
		}
		first := last
		for first != nil && first.Height > finalHeight+1 {
			first = e.store.findEntry(first.Height-1, first.Parent)
		}
		if first != nil && first.Parent != e.store.chain[finalHeight] {
			return ledger.BlockRef{Height: finalHeight, Hash: first.Parent}
		}
	}
	return ledger.BlockRef{}
}

func (e *Engine) listOutdatedPeers() (keys []ledger.PublicKey) {
	for _, known := range e.peers {
		if hasStatus := known.status.heightMax > 0; hasStatus && e.isOutdated(known) {
			keys = append(keys, known.key)
		}
	}
	return keys
}

// addPeerUpdate is addUpdate for a peer. An outdated one may still send the first block of an epoch, or a part of one that the
// node knows from another source.
func (e *Engine) addPeerUpdate(from *peer, update shard.Update) error {
	if e.isOutdated(from) {
		header, err := DecodeUpdateHeader(update)
		if err != nil || (header.GetEpoch() < e.getEpochMin() && e.store.findEntry(header.Height, header.ComputeHash(e.config.ChainID)) == nil) {
			return err
		}
	}
	return e.addUpdate(update, false)
}
