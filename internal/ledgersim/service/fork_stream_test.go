package service_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestReplacementArrivesAsADifferenceAndItsShardsFollowTheNewHead(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	signers := rotateCustody(f)
	f.ProduceBlocks(1)
	f.SubmitLargeTransaction(0)
	height := f.ProduceBlocks(1).Height
	orphan := require.Value(f.Client.GetBlock(t.Context(), height))
	// The signer owns two shards of each large block.
	var updates []shard.Update
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // Without the difference, the sixth update never arrives.
	defer cancel()
	err := f.Client.FollowShards(ctx, height, signers[:1], func(update shard.Update) (err error) {
		switch updates = append(updates, update); len(updates) {
		case 2:
			_, err = f.Fork(1, ledgerapi.ForkReorder)
		case 6:
			err = io.ErrClosedPipe
		}
		return err
	})
	require.Equal(t, true, errors.Is(err, io.ErrClosedPipe))
	first, head, deferred := updates[2], updates[3], updates[4]
	require.Equal(t, true, first.Difference.CountBytes() < 256)
	rebuilt := require.Value(first.Difference.RebuildBlock(first.Manifest.BlockBytes, orphan))
	require.Equal(t, true, bytes.Equal(require.Value(f.Client.GetBlock(t.Context(), height)), rebuilt))
	require.Equal(t, true, bytes.Equal(require.Value(f.Client.GetBlock(t.Context(), height+1)), head.Block))
	require.NoError(t, first.Manifest.VerifyShard(deferred.Shard))
}
