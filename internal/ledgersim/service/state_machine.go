package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// stateMachine is a Producer in the role of a replication.StateMachine.
type stateMachine struct{ *Producer }

func (m stateMachine) LoadPosition() (store.Position, error) { return m.directory.chain.LoadPosition() }

func (m stateMachine) ApplyCommand(position store.Position, encoded []byte) error {
	if len(encoded) == 0 {
		// This must not take the mutex, which a block that waits for its turn to commit may hold.
		return m.directory.chain.SaveUpdate(store.Update{Position: position})
	}
	decoded, err := decodeCommand(encoded)
	if err != nil {
		return err
	}
	return m.useLedger(func() error {
		update, err := m.replayCommand(decoded)
		if err != nil {
			m.failure = err
			return err
		}
		if err := m.publishUpdate(update, position); err != nil {
			return err
		}
		m.snapshots.saveIfDue(m.ledger)
		return nil
	})
}

// replayCommand brings the ledger in memory to where the command's proposer had it.
func (m stateMachine) replayCommand(replayed command) (update store.Update, err error) {
	update.Fork = replayed.Fork
	update.Holds = replayed.Holds
	if len(replayed.Holds) > 0 {
		m.ledger.RestoreHolds(replayed.Holds)
	}
	expectedHeight := m.ledger.Head().Height + 1
	for _, encoded := range replayed.Branch {
		if err := m.ledger.ReplayBlock(encoded); err != nil {
			return update, err
		}
		block, _ := m.ledger.GetBlock(m.ledger.Head().Height)
		update.Branch = append(update.Branch, block)
	}
	if actualHeight := m.ledger.Head().Height; len(replayed.Branch) > 0 && actualHeight != expectedHeight {
		return update, fmt.Errorf("the branch ends at height %d, expected %d", actualHeight, expectedHeight)
	}
	for _, encoded := range replayed.Rival {
		block, err := ledgersim.WrapBlock(m.genesis.ChainID, encoded)
		if err != nil {
			return update, err
		}
		update.Rival = append(update.Rival, block)
	}
	return update, nil
}

func (m stateMachine) CopyState(ctx context.Context, index int) error {
	return m.useLedger(func() error {
		m.snapshots.waitUntilSaved()
		final := m.feed.getTip()[0]
		path := fmt.Sprintf("%s?from=%d&parent=%s", chainCopyPath, final.Height+1, final.Hash)
		if err := m.peers.Fetch(ctx, index, path, m.directory.chain.Import); err != nil {
			return err
		}
		m.failure = m.feed.reloadTip()
		if m.failure == nil {
			m.failure = m.recoverLedger()
		}
		return m.failure
	})
}

// commitUpdate replicates and publishes an update that the ledger in memory already has. The caller holds
// the mutex, so nobody can observe the update before a majority has synced it.
func (p *Producer) commitUpdate(leadership *replication.Leadership, update store.Update) error {
	encoded := encodeCommand(command{
		Branch: listEncodings(update.Branch), Rival: listEncodings(update.Rival), Fork: update.Fork, Holds: update.Holds,
	})
	err := p.group.Commit(leadership, encoded, func(position store.Position) error {
		return p.publishUpdate(update, position)
	})
	if errors.Is(err, replication.ErrLeadershipEnded) {
		p.failure = p.recoverLedger()
	}
	return cmp.Or(p.failure, err)
}

// publishUpdate syncs and shows a committed update.
func (p *Producer) publishUpdate(update store.Update, position store.Position) error {
	update.Position = position
	p.failure = p.feed.commitUpdate(update)
	p.stats.recordPublication(update.Branch)
	for _, block := range update.Branch {
		p.snapshots.countBlock(block.Encoded)
	}
	return p.failure
}
