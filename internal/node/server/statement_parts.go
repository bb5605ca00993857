package server

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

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

// replayStatement replays the parts between the archived snapshots on several cores. The movements of all parts must add up to the
// last one's balances. observeHeight counts the blocks of all parts.
func (s *Server) replayStatement(ctx context.Context, period statementPeriod, observeHeight func(uint64)) (*statement.Statement, error) {
	firstChain, isSmall, err := s.loadChainBefore(ctx, period)
	if err != nil {
		return nil, err
	}
	// One core is left to the node's other work.
	workerCount, parts := min(runtime.GOMAXPROCS(0)-1, concurrentPartsMax), []statementPeriod{period}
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
	workers.SetLimit(max(1, workerCount))
	for index, part := range parts {
		chain := firstChain
		firstChain = nil
		workers.Go(func() error {
			return panics.Catch(func() (err error) {
				if chain == nil {
					chain, _, err = s.loadChainBefore(ctx, part)
				}
				if err == nil {
					results[index], err = statement.Replay(ctx, s.wrapChain(chain), part.Request, part.finalHeight,
						func(uint64) { observeHeight(min(height.Add(1), period.finalHeight)) })
				}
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
