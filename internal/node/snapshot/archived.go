package snapshot

import (
	"context"
	"math"

	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/replay"
)

// FetchArchivedChain is FetchChain for the newest snapshot of finder's archives. It ignores request.Sources.
func (s *Service) FetchArchivedChain(ctx context.Context, finder snapshots.Finder, request FetchRequest) (*replay.Chain, error) {
	archived := finder.FindNewest(ctx, snapshots.Query{
		HeightMin: request.GetHeightMin(), HeightMax: math.MaxUint64, TimestampMsMax: math.MaxUint64, CertifyingHeightMax: math.MaxUint64,
	})
	if archived == nil {
		return nil, ErrUnavailable
	}
	if err := request.CheckEpoch(ctx, archived.Certifying); err != nil {
		return nil, err
	}
	s.Counters.Fetched.Add(1)
	s.store.logger.Info("fetched a snapshot", "source", "the ledger's archive", "height", archived.Checkpoint.Height, "bytes", len(archived.State))
	s.storeFetched(archived.Checkpoint, archived.State, archived.Certificate)
	return archived.Chain, nil
}
