package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// errReplayFailed is the only sign of a divergence if both branches have equal terms.
var errReplayFailed = errors.New("cannot replay the leader's block")

// stateMachine is a replica in the role of a replication.StateMachine.
type stateMachine struct{ *replica }

func (m stateMachine) LoadPosition() (store.Position, error) { return m.directory.Chain.LoadPosition() }

func (m stateMachine) ApplyCommand(position store.Position, encoded []byte) error {
	if len(encoded) == 0 {
		// This must not take chainMutex, which a block that waits for its turn to commit may hold.
		return m.directory.Chain.SaveUpdate(store.Update{Position: position})
	}
	decoded, err := decodeCommand(encoded)
	if err != nil {
		return err
	}
	branch, branchErr := wrapBlocks(m.genesis.ChainID, decoded.Branch)
	competing, competingErr := wrapBlocks(m.genesis.ChainID, decoded.CompetingBranch)
	if err := cmp.Or(branchErr, competingErr); err != nil {
		return err
	}
	return m.state.changeChain(func() error {
		m.releaseMempool()
		var encoding sync.WaitGroup
		defer encoding.Wait()
		tip := m.feed.GetTip()
		encoding.Go(func() { m.encoder.PrepareFork(tip, branch) })
		err := m.feed.PublishExtension(ledgersim.Extension{Branch: branch, CompetingBranch: competing}, m.genesis.Profile, m.timings, func() error {
			update, err := m.replayCommand(decoded)
			if err != nil {
				return fmt.Errorf("%w: %w", errReplayFailed, err)
			}
			return m.saveUpdate(update, position)
		})
		if err != nil {
			m.state.failure = err
			return err
		}
		m.snapshots.saveIfDue(m.state.ledger)
		m.accountCount.Store(int64(m.state.ledger.CountAccounts()))
		return nil
	})
}

// prepareCommand encodes the next block for the signers while the replica syncs it and waits for a majority. Nothing is sent.
func (m stateMachine) prepareCommand(encoded []byte) {
	decoded, err := decodeCommand(encoded)
	if err != nil || len(decoded.Branch) != 1 {
		return // ApplyCommand reports the error.
	}
	block, err := ledgersim.WrapBlock(m.genesis.ChainID, decoded.Branch[0])
	if err == nil && block.Parent == m.feed.GetStreamTips()[0].GetHead().Hash {
		m.encoder.PrepareRegionalShards(block)
	}
}

// replayCommand brings the ledger in memory to where the command's proposer had it.
func (m stateMachine) replayCommand(replayed command) (update store.Update, err error) {
	update.Fork = replayed.Fork
	update.Holds = replayed.Holds
	if len(replayed.Holds) > 0 {
		m.state.ledger.RestoreHolds(replayed.Holds)
	}
	expectedHeight := m.state.ledger.Head().Height + 1
	for _, encoded := range replayed.Branch {
		if err := m.state.ledger.ReplayBlock(encoded); err != nil {
			return update, err
		}
		block, _ := m.state.ledger.GetBlock(m.state.ledger.Head().Height)
		update.Branch = append(update.Branch, block)
	}
	if actualHeight := m.state.ledger.Head().Height; len(replayed.Branch) > 0 && actualHeight != expectedHeight {
		return update, fmt.Errorf("the branch ends at height %d, expected %d", actualHeight, expectedHeight)
	}
	return update, nil
}

func (m stateMachine) CopyState(ctx context.Context, index int) error {
	return m.state.changeChain(func() error {
		m.releaseMempool()
		return m.importChain(ctx, m.peers.GetURL(index).Host)
	})
}

// importChain advances the chain to that of the replica at address. The caller excludes every other use of the ledger.
func (r *replica) importChain(ctx context.Context, address string) error {
	r.snapshots.waitUntilSaved()
	if err := r.peers.FetchAddress(ctx, address, r.buildChainCopyPath(), r.directory.Chain.Import); err != nil {
		return err
	}
	r.state.failure = r.feed.ReloadTip()
	if r.state.failure == nil {
		r.state.failure = r.advanceLedger()
	}
	return r.state.failure
}

// advanceLedger brings the ledger in memory to the imported head. It replays only the imported blocks, so each copy of a replica that
// catches up is shorter than the last. It starts from the snapshot instead if that is newer.
func (r *replica) advanceLedger() error {
	snapshot, err := r.directory.Chain.LoadSnapshot()
	if err != nil {
		return err
	}
	snapshotHeight, err := ledgersim.DecodeSnapshotHeight(snapshot)
	if err != nil {
		return err
	}
	sharedHeight, found, err := r.findSharedHeight()
	if err != nil {
		return err
	}
	if found && snapshotHeight <= sharedHeight {
		err = r.replayChain(sharedHeight + 1)
	} else {
		err = r.recoverLedger()
	}
	if err == nil {
		r.snapshots.saveIfDue(r.state.ledger)
	}
	return err
}

// findSharedHeight returns the highest block that the stored chain shares with the ledger in memory, if a replay can continue there.
func (r *replica) findSharedHeight() (height uint64, found bool, _ error) {
	tip, headHeight := r.feed.GetTip(), r.state.ledger.Head().Height
	if tip.GetHead().Height < headHeight {
		return 0, false, nil
	}
	for depth := range min(headHeight, ledger.FinalityDepth) + 1 {
		block, isKept := r.state.ledger.GetBlock(headHeight - depth)
		if !isKept {
			break
		}
		stored, err := r.feed.LoadHeader(tip, block.Height)
		if err != nil || stored.ComputeHash(r.genesis.ChainID) == block.Hash {
			return block.Height, true, err
		}
	}
	return 0, false, nil
}

func (r *replica) buildChainCopyPath() string {
	tip := r.feed.GetTip()
	path := fmt.Appendf(nil, "%s?from=%d&parent=%s", chainCopyPath, tip[0].Height+1, tip[0].Hash)
	for _, block := range slices.Backward(tip) {
		path = fmt.Appendf(path, "&head="+copyHeadFormat, block.Height, block.Branch, block.Hash)
	}
	return string(path)
}

// commitUpdate replicates and publishes an update that the ledger in memory already has.
func (r *replica) commitUpdate(leadership *replication.Leadership, update store.Update) error {
	encoded := encodeCommand(command{
		Branch: listEncodings(update.Branch), CompetingBranch: listEncodings(update.CompetingBranch), Fork: update.Fork, Holds: update.Holds,
	})
	return r.group.Commit(leadership, encoded, func(position store.Position) error {
		return r.feed.PublishExtension(update.Extension, r.genesis.Profile, r.timings, func() error { return r.saveUpdate(update, position) })
	})
}

// SaveUpdate syncs a committed update, while state.chainMutex is held.
func (r *replica) saveUpdate(update store.Update, position store.Position) error {
	update.Position = position
	for _, block := range update.Branch {
		r.snapshots.countBlock(block.Encoded)
	}
	return r.feed.SaveUpdate(update)
}
