package service

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// blockProducer makes and commits the blocks, forks and holds while its replica leads.
type blockProducer struct{ replica *replica }

// Step produces one block and returns it once a majority has synced it and it is published.
func (b *blockProducer) Step() (ledger.BlockRef, error) { return b.StepAtTime(0) }

// StepAtTime is Step with a timestamp of at least timestampMsMin, so that a test can cross midnight.
func (b *blockProducer) StepAtTime(timestampMsMin uint64) (ledger.BlockRef, error) {
	extension, err := b.extendChain(func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error) {
		return current.ExtendChain(max(timestampMs, timestampMsMin)), nil
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	return feed.Tip(extension.Branch).GetHead().Ref(), nil
}

// Fork replaces the top depth blocks by a branch of depth+1, atomically on disk and for subscribers.
func (b *blockProducer) Fork(depth int, mode ledgerapi.ForkMode) (ledgerapi.Fork, error) {
	extension, err := b.extendChain(func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error) {
		return forkLedger(current, depth, mode, timestampMs)
	})
	if err != nil {
		return ledgerapi.Fork{}, err
	}
	return *extension.Fork, nil
}

func forkLedger(current *ledgersim.Ledger, depth int, mode ledgerapi.ForkMode, timestampMs uint64) (ledgersim.Extension, error) {
	fork, branch, err := current.Fork(depth, mode, timestampMs)
	if err != nil {
		return ledgersim.Extension{}, httpapi.NewBadRequest(err)
	}
	return ledgersim.Extension{Branch: branch, Fork: &fork}, nil
}

// StartSplit is ledgersim.Ledger.StartSplit. A restart or a new leader ends the split, and its competing branch loses.
func (b *blockProducer) StartSplit(depth int) error {
	leadership, err := b.replica.group.WaitForLeadership(context.Background())
	if err != nil {
		return err
	}
	return b.replica.state.changeChain(func() error {
		if !isLeading(leadership) {
			return httpapi.ErrNotLeader
		}
		if err := b.replica.state.ledger.StartSplit(depth); err != nil {
			return httpapi.NewBadRequest(err)
		}
		return nil
	})
}

// SetHold starts or ends keeping address's transactions out of blocks. It survives a restart.
func (b *blockProducer) SetHold(address ledger.Address, isHeld bool) error {
	return b.proposeUpdate(func(current *ledgersim.Ledger) (store.Update, error) {
		if err := current.SetHold(address, isHeld); err != nil {
			return store.Update{}, httpapi.NewBadRequest(err)
		}
		return store.Update{Holds: current.Holds()}, nil
	})
}

func (b *blockProducer) extendChain(
	produce func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error),
) (extension ledgersim.Extension, err error) {
	var cutTime time.Time
	err = b.proposeUpdate(func(current *ledgersim.Ledger) (_ store.Update, err error) {
		// Encoding a snapshot holds the mutex. Before a block, that postpones the block; after
		// one, it would delay the admission of the transactions that answer the block.
		b.replica.snapshots.saveIfDue(current)
		cutTime = time.Now()
		timestampMs := uint64(b.replica.computeBlockTime().UnixMilli())
		// The genesis block may have the timestamp 0.
		if gapMax, head := b.replica.config.StepGapMax, b.replica.feed.GetTip().GetHead(); gapMax > 0 && head.Height > 0 {
			timestampMs = min(timestampMs, head.TimestampMs+uint64(gapMax.Milliseconds()))
		}
		current.SetRestricted(b.replica.isRestricted())
		extension, err = produce(current, timestampMs)
		b.replica.accountCount.Store(int64(current.CountAccounts()))
		return store.Update{Extension: extension}, err
	})
	if err != nil {
		return extension, err
	}
	b.replica.stats.recordProduction(time.Since(cutTime))
	if fork := extension.Fork; fork != nil {
		b.replica.config.Logger.Info("forked", "tip_height", fork.TipHeight, "depth", fork.Depth, "mode", fork.Mode,
			"dropped_count", fork.DroppedCount)
	}
	return extension, nil
}

// proposeUpdate calls build on the leader, whose ledger then has every committed command, and commits the result.
func (b *blockProducer) proposeUpdate(build func(*ledgersim.Ledger) (store.Update, error)) error {
	leadership, err := b.replica.group.WaitForLeadership(context.Background())
	if err != nil {
		return err
	}
	buildAsLeader := func(current *ledgersim.Ledger) (store.Update, error) {
		if !isLeading(leadership) {
			return store.Update{}, httpapi.ErrNotLeader
		}
		key, _, err := b.replica.getHeadKey()
		if err != nil {
			return store.Update{}, err
		}
		if err := b.replica.updatePriority(current); err != nil {
			return store.Update{}, err
		}
		current.SetProducer(key)
		current.SetEpoch(consensus.GetEpoch(leadership.Term))
		return build(current)
	}
	commitUpdate := func(update store.Update) error {
		// In the fast profile, a commit lasts for a large part of the interval, and mostly waits for a round trip.
		isLarge := func(block *ledgersim.Block) bool { return len(block.Encoded) >= shard.BlockBytesMin }
		if b.replica.genesis.Profile != ledger.ProfileFast && slices.ContainsFunc(update.Branch, isLarge) {
			// The block's copies have the link to themselves, except for the signers that still lack the block before it.
			defer b.replica.egress.SuspendBelow(egress.ClassSigner)()
		}
		b.replica.timings.RecordBranch(update.Branch, ledgerapi.StageBuilt)
		var encoding sync.WaitGroup
		defer encoding.Wait()
		// The shards are then ready to leave with the commit.
		if len(update.Branch) == 1 {
			encoding.Go(func() { b.replica.encoder.PrepareBlock(update.Branch[0]) })
		} else {
			tip := b.replica.feed.GetTip()
			encoding.Go(func() { b.replica.encoder.PrepareFork(tip, update.Branch) })
		}
		return b.replica.commitUpdate(leadership, update)
	}
	restoreLedger := func(commitErr error) error {
		if errors.Is(commitErr, replication.ErrLeadershipEnded) || errors.Is(commitErr, errPanic) {
			b.replica.releaseMempool()
			return b.replica.recoverLedger()
		}
		return commitErr
	}
	return b.replica.state.proposeUpdate(buildAsLeader, commitUpdate, restoreLedger)
}

func isLeading(leadership *replication.Leadership) bool {
	return leadership.IsLocal && leadership.Lifetime.Err() == nil
}
