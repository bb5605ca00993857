package server

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/server/statement"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// One response covers the archived snapshots of responseBlockBytes of blocks, or of responseMsMax.
	responseBlockBytes = 256 << 20
	responseMsMax      = 3 * 24 * 3600 * ledger.SecondMs
	// Up to concurrentPartsMax parts of it are replayed at once, if a snapshot has at most smallStateBytesMax.
	concurrentPartsMax = 8
	smallStateBytesMax = 8 << 20
	// Only one part at a time replays a state with more records.
	smallStateRecordsMax = 1 << 18
)

// listSnapshotTimes returns the times of the archived snapshots within period and within one response. isComplete is false if the
// response must end with the last of them. A false index can only choose poor times.
func (s *Server) listSnapshotTimes(ctx context.Context, period statementPeriod) (timesMs []uint64, isComplete bool) {
	for _, store := range s.options.Archive.Stores {
		series := snapshots.OpenSeries(store, s.options.Genesis)
		start, _, err := series.FindLast(ctx, func(entry archive.Entry) bool { return entry.TimestampMs < period.FromMs })
		if err != nil {
			continue
		}
		firstHeight := max(start.Height, s.options.Genesis.Start.Height) + 1
		entries, _ := series.ListEntries(ctx, firstHeight, firstHeight+s.options.Genesis.Profile().CountBlocks(responseMsMax))
		for _, entry := range entries {
			if entry.TimestampMs >= period.ToMs {
				return timesMs, true
			}
			if entry.TimestampMs >= period.FromMs {
				timesMs, period.FromMs = append(timesMs, entry.TimestampMs), entry.TimestampMs+1
			}
			if len(timesMs) == 2*concurrentPartsMax || (len(timesMs) > 0 && entry.ChainBytes >= start.ChainBytes+responseBlockBytes) {
				break
			}
		}
		if len(entries) > 0 {
			break
		}
	}
	return timesMs, len(timesMs) == 0
}

// splitReplay returns a *statement.TooLargeError if period needs more than one response. So each request is short, clients take turns,
// and a failure loses little.
func (s *Server) splitReplay(ctx context.Context, period statementPeriod) error {
	if timesMs, isComplete := s.listSnapshotTimes(ctx, period); !isComplete {
		return &statement.TooLargeError{SplitMs: timesMs[len(timesMs)-1] + 1, IsReplay: true}
	}
	return nil
}

// loadChainBefore returns the chain of the newest archived snapshot that precedes period, or of the genesis.
func (s *Server) loadChainBefore(ctx context.Context, period statementPeriod) (_ *replay.Chain, isSmall bool, _ error) {
	if period.FromMs > 0 {
		if snapshot := s.findArchivedSnapshot(ctx, snapshots.Query{HeightMax: period.finalHeight - 1, TimestampMsMax: period.FromMs - 1}); snapshot != nil {
			return snapshot.Chain, len(snapshot.State) <= smallStateBytesMax, nil
		}
	}
	chain, err := s.options.Backend.LoadChain(s.options.Genesis.Start.Height)
	if err != nil {
		return nil, false, render.NewError(api.CodeHistoryUnavailable, "this node cannot start a replay; retry or use another node")
	}
	return chain, false, nil
}

// countStatementWorkers leaves one of coreCount cores to the node's other work, except on a gateway with two.
func (s *Server) countStatementWorkers(coreCount int) int {
	if s.options.IsGateway && coreCount == 2 {
		return coreCount
	}
	return max(1, min(coreCount-1, concurrentPartsMax))
}

// mayReplayDuringVerification reports whether a statement need not wait for the verification of a fetched snapshot, which takes as
// long as a replay of the whole chain. That needs memory for further copies of the state, and archived snapshots to start from.
func (s *Server) mayReplayDuringVerification(ctx context.Context) bool {
	if s.options.GetSnapshotBytes == nil || !s.options.IsVerifyingSnapshot() {
		return false
	}
	if snapshotBytes := s.options.GetSnapshotBytes(); snapshotBytes == 0 || snapshotBytes > smallStateBytesMax {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.waitTimeout)
	defer cancel()
	return slices.ContainsFunc(s.options.Archive.Stores, func(store archive.Store) bool {
		_, err := snapshots.OpenSeries(store, s.options.Genesis).LoadLatest(ctx)
		return err == nil
	})
}

// runStatementReplay is replayStatement in replaySlot, or beside a verification, which reserves that slot.
func (s *Server) runStatementReplay(ctx context.Context, period statementPeriod, observeHeight func(uint64)) (result *statement.Statement, err error) {
	run := func(ctx context.Context) error {
		return panics.Catch(func() (err error) {
			result, err = s.replayStatement(ctx, period, observeHeight)
			return err
		})
	}
	if s.mayReplayDuringVerification(ctx) {
		err = run(ctx)
	} else {
		err = s.replaySlot.RunLowPriorityReplay(ctx, run)
	}
	return result, err
}

// replayStatement replays the parts between the archived snapshots on several cores. The movements of all parts must add up to the
// last one's balances. observeHeight counts the blocks of all parts.
func (s *Server) replayStatement(ctx context.Context, period statementPeriod, observeHeight func(uint64)) (*statement.Statement, error) {
	firstChain, isSmall, err := s.loadChainBefore(ctx, period)
	if err != nil {
		return nil, err
	}
	workerCount, parts := s.countStatementWorkers(runtime.GOMAXPROCS(0)), []statementPeriod{period}
	if isSmall && workerCount > 1 {
		timesMs, _ := s.listSnapshotTimes(ctx, period)
		for index, timeMs := range timesMs {
			parts = append(parts, period)
			parts[index].ToMs, parts[index+1].FromMs = timeMs, timeMs+1
		}
	}
	var height atomic.Uint64
	height.Store(firstChain.Head().Height)
	results := make([]*statement.Statement, len(parts))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	largeStates := largeStateLock{semaphore.NewWeighted(1), smallStateRecordsMax}
	for index, part := range parts {
		chain := firstChain
		firstChain = nil
		workers.Go(func() error {
			return panics.Catch(func() (err error) {
				results[index], err = s.replayPart(ctx, part, chain, largeStates, func() { observeHeight(min(height.Add(1), period.finalHeight)) })
				return err
			})
		})
	}
	err = workers.Wait()
	joined := results[0]
	for index := 1; index < len(results) && err == nil; index++ {
		joined, err = joined.Extend(results[index])
	}
	return joined, err
}

// largeStateLock is held by the one part of a statement whose state may have more than smallRecordCountMax records.
type largeStateLock struct {
	*semaphore.Weighted
	smallRecordCountMax int
}

// replayPart replays part from chain, or from its snapshot if chain is nil. It holds largeStates while it loads a
// snapshot, whose size no index gives, and from the first block with a large state on. A holder waits for no other part.
func (s *Server) replayPart(
	ctx context.Context, part statementPeriod, chain *replay.Chain, largeStates largeStateLock, observeBlock func(),
) (_ *statement.Statement, err error) {
	isHolder := false
	setHolder := func(isNeeded bool) {
		if isNeeded && !isHolder {
			isHolder = largeStates.Acquire(ctx, 1) == nil // Otherwise ctx has ended, which ends the replay.
		} else if !isNeeded && isHolder {
			largeStates.Release(1)
			isHolder = false
		}
	}
	defer setHolder(false)
	if chain == nil {
		if setHolder(true); !isHolder {
			return nil, ctx.Err()
		}
		if chain, _, err = s.loadChainBefore(ctx, part); err != nil {
			return nil, err
		}
	}
	isLarge := func() bool { return chain.State().CountRecords() > largeStates.smallRecordCountMax }
	setHolder(isLarge())
	return statement.Replay(ctx, s.wrapChain(chain), part.Request, part.finalHeight, func(uint64) {
		setHolder(isHolder || isLarge()) // A state that shrinks keeps its memory.
		observeBlock()
	})
}
