package service_test

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestStreamOmitsAKnownBlockUnlessAForkReplacesIt(t *testing.T) {
	skipStep := func(*servicetest.Fixture) {}
	produceBlock := func(f *servicetest.Fixture) { f.ProduceBlocks(1) }
	replaceHead := func(f *servicetest.Fixture) { require.Value(f.Fork(1, ledgerapi.ForkReorder)) }
	for name, test := range map[string]struct {
		beforeConnect, afterResume func(*servicetest.Fixture)
		expectedHeight             uint64
	}{
		"block before the stream": {produceBlock, skipStep, 7},
		"block during the stream": {skipStep, produceBlock, 7},
		"fork before the stream":  {replaceHead, skipStep, 5},
		"fork during the stream":  {skipStep, replaceHead, 6},
	} {
		t.Run(name, func(t *testing.T) {
			f := servicetest.NewFixture(t, 2, service.Config{})
			ctx := ledgerhttp.WithKnownBlock(t.Context(), f.ProduceBlocks(6), func() { test.afterResume(f) })
			test.beforeConnect(f)
			require.Equal(t, test.expectedHeight, readFirstHeight(ctx, t, f.Client, 5))
		})
	}
}

func readFirstHeight(ctx context.Context, t *testing.T, client ledger.Client, fromHeight uint64) (height uint64) {
	t.Helper()
	err := client.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
		height = require.Value(ledger.DecodeHeader(update.Encoded)).Height
		return io.ErrClosedPipe
	})
	require.Equal(t, true, errors.Is(err, io.ErrClosedPipe))
	return height
}
