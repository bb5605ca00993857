package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// A halted node saves its final state and the blocks after it. A snapshot of the head would make the head final.

// frozenState is what an earlier run saved at its halt.
type frozenState struct {
	// chain ends with the final block, and blocks continue it.
	chain  *replay.Chain
	blocks []*replay.VerifiedBlock
}

func (p *process) getFrozenStatePaths() (snapshotPath, blocksPath string) {
	return filepath.Join(p.Config.DataDirectory, "halt.snapshot"), filepath.Join(p.Config.DataDirectory, "halt.blocks")
}

// saveFrozenState requires a halted controller.
func (r *stepRunner) saveFrozenState() error {
	final, blocks, err := r.captureFinalState()
	if err != nil {
		return err
	}
	var frames []byte
	for _, encoded := range blocks {
		frames = peer.AppendFrame(frames, encoded)
	}
	snapshotPath, blocksPath := r.getFrozenStatePaths()
	return errors.Join(fileio.Save(blocksPath, frames, 0o600), snapshot.SaveCapture(snapshotPath, final, r.chain.mutex.RLocker()))
}

// captureFinalState rolls back the blocks that are not final, and applies them again before anything can read the chain.
func (r *stepRunner) captureFinalState() (final *exchange.Snapshot, blocks [][]byte, err error) {
	r.blockMutex.Lock()
	defer r.blockMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.chain.mutex.Lock()
	defer r.chain.mutex.Unlock()
	chain, blocks := r.controller.Chain(), r.controller.ListNonFinalBlocks()
	for range blocks {
		chain.State().Rollback()
	}
	final = chain.State().CaptureSnapshot()
	for _, encoded := range blocks {
		if _, err := chain.Apply(encoded); err != nil {
			return nil, nil, err
		}
		final.TrackBlock()
	}
	return final, blocks, nil
}

// loadFrozenState returns what saveFrozenState wrote with savedHalt, or the zero value.
func (p *process) loadFrozenState() frozenState {
	if p.savedHalt == nil {
		return frozenState{}
	}
	state, err := p.readFrozenState()
	if err != nil {
		p.Logger.Warn("loading the state at the halt failed", "error", err)
		return frozenState{}
	}
	return state
}

func (p *process) readFrozenState() (state frozenState, err error) {
	snapshotPath, blocksPath := p.getFrozenStatePaths()
	frames, err := os.ReadFile(blocksPath)
	if err != nil {
		return state, err
	}
	if state.chain, err = snapshot.LoadFile(snapshotPath, p.genesis); err != nil {
		return state, err
	}
	input, parentHash := bytes.NewReader(frames), state.chain.Head().BlockHash
	for height := state.chain.Head().Height; height != p.savedHalt.HeadHeight; height++ {
		encoded, readErr := peer.ReadFrame(input, shard.BlockBytesMax)
		block, err := state.chain.Verifier().VerifyBlock(encoded)
		if err := cmp.Or(readErr, err); err != nil {
			return state, fmt.Errorf("%s: block %d: %w", blocksPath, height+1, err)
		}
		if block.Source().Parent != parentHash {
			return state, fmt.Errorf("%s: block %d has parent %s, expected %s", blocksPath, height+1, block.Source().Parent, parentHash)
		}
		state.blocks, parentHash = append(state.blocks, block), block.Source().ComputeHash(p.genesis.ChainID)
	}
	return state, nil
}
