package server

import (
	"context"
	"math"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/server/statement"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// archiveGainMsMin is the replay that an archived snapshot must save over a local one to be worth its download.
	archiveGainMsMin = 48 * ledger.SecondMs
	// A statement's replay is split at the first archived snapshot after partBlockBytes of blocks, or the last one within partMsMax.
	partBlockBytes = 256 << 20
	partMsMax      = 3 * 24 * 3600 * ledger.SecondMs
)

// findArchivedChain returns the newest archived snapshot for query, or nil. This node's own replay has found no theft up to its
// certificate, so the snapshot is the state that the node had, or the one that it would reach from the snapshot that it started from.
func (s *Server) findArchivedChain(ctx context.Context, query snapshots.Query) *replay.Chain {
	s.options.Backend.ReadChain(func(chain *replay.Chain) {
		if query.CertifyingHeightMax = chain.Final().Height; chain.State().Theft() != nil {
			query.CertifyingHeightMax = min(query.CertifyingHeightMax, chain.State().Theft().Height-1)
		}
	})
	if snapshot := s.options.Archive.FindNewest(ctx, query); snapshot != nil {
		return snapshot.Chain
	}
	return nil
}

// loadNearestChain returns the chain of the newest local or archived snapshot at or below heightMax, or of the genesis.
func (s *Server) loadNearestChain(ctx context.Context, heightMax uint64) (*replay.Chain, error) {
	heightMin := s.options.Backend.FindSnapshotHeight(heightMax) + s.options.Genesis.Profile().CountBlocks(archiveGainMsMin)
	if heightMin <= heightMax {
		if chain := s.findArchivedChain(ctx, snapshots.Query{HeightMin: heightMin, HeightMax: heightMax, TimestampMsMax: math.MaxUint64}); chain != nil {
			return chain, nil
		}
	}
	return s.options.Backend.LoadChain(heightMax)
}

// loadChainBefore returns the chain of the newest archived snapshot that precedes period, or of the genesis.
func (s *Server) loadChainBefore(ctx context.Context, period statementPeriod) (*replay.Chain, error) {
	if period.FromMs > 0 {
		if chain := s.findArchivedChain(ctx, snapshots.Query{HeightMax: period.finalHeight - 1, TimestampMsMax: period.FromMs - 1}); chain != nil {
			return chain, nil
		}
	}
	return s.options.Backend.LoadChain(s.options.Genesis.Start.Height)
}

func (s *Server) wrapChain(chain *replay.Chain) *background.Replayer {
	return &background.Replayer{Chain: chain, FollowBlocks: s.options.Ledger.FollowBlocks, Gate: s.options.Gate, Logger: s.options.Logger}
}

// splitReplay returns a *statement.TooLargeError if the replay of period would pass a snapshot from which a second one can start. So
// each request is short, clients take turns, and a failure loses one part. A false index can only choose a poor time.
func (s *Server) splitReplay(ctx context.Context, period statementPeriod) error {
	for _, store := range s.options.Archive.Stores {
		series := snapshots.OpenSeries(store, s.options.Genesis)
		start, _, err := series.FindLast(ctx, func(entry archive.Entry) bool { return entry.TimestampMs < period.FromMs })
		if err != nil {
			continue
		}
		firstHeight := max(start.Height, s.options.Genesis.Start.Height) + 1
		entries, _ := series.ListEntries(ctx, firstHeight, firstHeight+s.options.Genesis.Profile().CountBlocks(partMsMax))
		for index, entry := range entries {
			endsPart := entry.ChainBytes >= start.ChainBytes+partBlockBytes || index == len(entries)-1
			if endsPart && period.FromMs <= entry.TimestampMs && entry.TimestampMs < period.ToMs {
				return &statement.TooLargeError{SplitMs: entry.TimestampMs + 1, IsReplay: true}
			}
		}
		if len(entries) > 0 {
			break
		}
	}
	return nil
}
