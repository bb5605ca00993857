package server

import (
	"context"
	"math"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/ledger"
)

// archiveGainMsMin is the replay that an archived snapshot must save over a local one to be worth its download.
const archiveGainMsMin = 48 * ledger.SecondMs

// findArchivedSnapshot returns the newest archived snapshot for query, or nil. This node's own replay has found no theft up to its
// certificate, so the snapshot is the state that the node had, or the one that it would reach from the snapshot that it started from.
func (s *Server) findArchivedSnapshot(ctx context.Context, query snapshots.Query) *snapshots.Snapshot {
	s.options.Backend.ReadChain(func(chain *replay.Chain) {
		if query.CertifyingHeightMax = chain.Final().Height; chain.State().Theft() != nil {
			query.CertifyingHeightMax = min(query.CertifyingHeightMax, chain.State().Theft().Height-1)
		}
	})
	return s.options.Archive.FindNewest(ctx, query)
}

// loadNearestChain returns the chain of the newest local or archived snapshot at or below heightMax, or of the genesis.
func (s *Server) loadNearestChain(ctx context.Context, heightMax uint64) (*replay.Chain, error) {
	heightMin := s.options.Backend.FindSnapshotHeight(heightMax) + s.options.Genesis.Profile().CountBlocks(archiveGainMsMin)
	if heightMin <= heightMax {
		if snapshot := s.findArchivedSnapshot(ctx, snapshots.Query{HeightMin: heightMin, HeightMax: heightMax, TimestampMsMax: math.MaxUint64}); snapshot != nil {
			return snapshot.Chain, nil
		}
	}
	return s.options.Backend.LoadChain(heightMax)
}

// wrapChain returns a replay of old blocks from chain.
func (s *Server) wrapChain(chain *replay.Chain) *background.Replayer {
	replayer := &background.Replayer{Chain: chain, Gate: s.options.Gate, Logger: s.options.Logger}
	replayer.FollowBlocks = s.newArchiveFollower(replayer)
	return replayer
}

// newArchiveFollower returns the FollowBlocks of replayer. It reads whole segments, which costs the ledger no processor time, until
// the first archive ends or fails. From then on it reads the ledger's stream.
func (s *Server) newArchiveFollower(replayer *background.Replayer) func(context.Context, uint64, func(ledger.BlockUpdate) error) error {
	stores := s.options.Archive.Stores
	return func(ctx context.Context, height uint64, handle func(ledger.BlockUpdate) error) error {
		if len(stores) == 0 {
			return s.options.Ledger.FollowBlocks(ctx, height, handle)
		}
		store := stores[0]
		stores = nil // After an error, the replay logs it and calls again.
		latest, latestErr := archive.OpenBlocks(store).LoadLatest(ctx)
		for latestErr == nil && height <= latest.LastHeight {
			segment, err := archive.FindLedgerSegment(ctx, store, s.options.Genesis.ChainID, height, math.MaxUint64, s.options.Ledger.GetHeads)
			if err == nil {
				replayer.Ancestry, err = replayer.Chain.Verifier().VerifyAncestry(segment.Blocks)
				err = segment.NewFileError(err)
			}
			for ; err == nil && height <= segment.GetLastHeight(); height++ {
				err = segment.NewFileError(handle(ledger.BlockUpdate{HeadHeight: latest.LastHeight, Encoded: segment.GetBlock(height)}))
			}
			if err != nil {
				return err
			}
		}
		return s.options.Ledger.FollowBlocks(ctx, height, handle)
	}
}
