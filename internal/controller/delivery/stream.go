package delivery

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// ErrHeightNotOpen asks the runtime to offer the same update again once Heights.Accepted has risen.
var ErrHeightNotOpen = errors.New("the update is above the accepted heights")

// streamState describes the node's own stream from the ledger.
type streamState struct {
	// height is the greatest height of a verified update whose parent is known.
	height uint64
	// progressAtMs is when the stream last advanced, or was not behind any source.
	progressAtMs uint64
	// isBlocked is set while the stream waits for the node, and not the node for the stream.
	isBlocked bool
	// lacksShards is set if the last large block arrived whole, so that the node has no shards to forward.
	lacksShards bool
	conflict    conflict
}

// conflict is a branch of the stream that starts with a replacement of a final block.
type conflict struct {
	first, last ledger.BlockRef
}

// HandleStreamUpdate processes the next update of the ledger's stream. Any error but ErrHeightNotOpen means
// that the endpoint is faulty.
func (e *Engine) HandleStreamUpdate(update shard.Update) error {
	header, err := DecodeUpdateHeader(update)
	if err != nil {
		return err
	}
	if expectedMax := max(e.stream.height, e.store.headHeight, e.stream.conflict.last.Height) + 1; header.Height > expectedMax {
		return fmt.Errorf("stream has block %d, expected at most %d", header.Height, expectedMax)
	}
	e.stream.isBlocked = header.Height > e.store.heightMax
	if e.stream.isBlocked {
		return ErrHeightNotOpen
	}
	e.counters.StreamBytes += countDataBytes(update)
	hash := header.ComputeHash(e.config.ChainID)
	if first, found := e.findConflict(&header, hash); found {
		return e.recordConflict(update, conflict{first, ledger.BlockRef{Height: header.Height, Hash: hash}})
	}
	if err := e.addUpdate(update, true); err != nil {
		return err
	}
	hasParent := e.store.chain[header.Height-1] == header.Parent || e.store.findEntry(header.Height-1, header.Parent) != nil
	if !hasParent || e.store.findEntry(header.Height, hash) == nil {
		return nil
	}
	if header.GetEpoch() >= e.epochProof.GetEpoch() {
		e.endpointHeight = max(e.endpointHeight, header.Height)
	}
	if header.Height <= e.stream.height {
		return nil
	}
	e.stream.height = header.Height
	if header.Height >= e.store.headHeight {
		e.stream.progressAtMs = e.nowMs
	}
	// Any endpoint may send a final block whole.
	expectsShards := len(update.Block) >= shard.GetBlockBytesMin(e.config.Profile) && header.Height > ledger.ComputeFinalHeight(e.computeSourceHeight())
	if isWhole := update.Manifest == nil; isWhole != e.stream.lacksShards && (!isWhole || expectsShards) {
		e.stream.lacksShards, e.announcer.isOutdated = isWhole, true
	}
	return nil
}

// findConflict returns the block that replaces a final one, if header is that block or descends from it.
func (e *Engine) findConflict(header *ledger.Header, hash ledger.Hash) (first ledger.BlockRef, found bool) {
	own, parent := ledger.BlockRef{Height: header.Height, Hash: hash}, ledger.BlockRef{Height: header.Height - 1, Hash: header.Parent}
	if known := e.stream.conflict; known.last == parent || known.last == own {
		return known.first, true
	}
	for _, block := range []ledger.BlockRef{parent, own} {
		if finalHash, isKnown := e.store.chain[block.Height]; isKnown && block.Height <= e.store.finalHeight && finalHash != block.Hash {
			return block, true
		}
	}
	return ledger.BlockRef{}, false
}

func (e *Engine) recordConflict(update shard.Update, extended conflict) error {
	signedHeader := update.Block
	if update.Manifest != nil {
		signedHeader = update.Manifest.SignedHeader
	}
	if _, err := e.config.Verifier.VerifyHeader(signedHeader); err != nil {
		return err
	}
	if !e.stream.conflict.isFinal() {
		e.stream.conflict = extended
	}
	return nil
}

// isFinal reports whether the replacement is final too. The producer also signs orphans, but never
// ledger.FinalityDepth descendants of one.
func (c conflict) isFinal() bool { return c.last.Height >= c.first.Height+ledger.FinalityDepth }
