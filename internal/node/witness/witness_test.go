package witness_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/witness"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var producerKey = ledger.NewPrivateKey(ledger.Seed{1})

func newFile(t testing.TB) witness.File {
	return witness.File{DataDirectory: t.TempDir(), ChainID: "test", ProducerKey: producerKey.PublicKey()}
}

func listHeights(heads ledgerapi.SignedHeads) (heights []uint64) {
	for _, header := range require.Value(heads.Verify("test", producerKey.PublicKey())) {
		heights = append(heights, header.Height)
	}
	return heights
}

// runNode applies blocks 1 to blockCount at intervals of 3 s, stays idle, and returns what it has shown the
// ledger. The ledger fails to answer the first time.
func runNode(t *testing.T, file witness.File, blockCount uint64, idleDuration time.Duration) (shown [][]uint64) {
	synctest.Test(t, func(t *testing.T) {
		running := witness.Open(file, func(_ context.Context, heads ledgerapi.SignedHeads) error {
			if shown = append(shown, listHeights(heads)); len(shown) == 1 {
				return errors.ErrUnsupported
			}
			return nil
		}, slog.New(slog.DiscardHandler))
		go running.Run(t.Context())
		var block ledger.Block
		for range blockCount {
			time.Sleep(3 * time.Second)
			block.Header = ledger.Header{Height: block.Height + 1, Parent: block.ComputeHash(file.ChainID)}
			block.Sign(file.ChainID, producerKey)
			running.ObserveBlock(&block)
		}
		time.Sleep(idleDuration)
	})
	return shown
}

func TestHeadsAreShownOnlyAfterARestartOrWhileNoBlockArrives(t *testing.T) {
	file := newFile(t)
	require.Equal(t, 0, len(runNode(t, file, 5, 0)))
	require.Equal(t, [][]uint64{{3, 4, 5}, {3, 4, 5}}, runNode(t, file, 1, 0))
	require.Equal(t, []uint64{3, 4, 5}, listHeights(file.Load().SignedHeads))
	require.Equal(t, []uint64{1, 2}, runNode(t, newFile(t), 2, 8*time.Second)[0])
}

// LEDGER-172: the node starts without its ledger link, and applies newer blocks from its peers.
func TestFirstVerdictAfterAnOutageIsOnTheNewestHeads(t *testing.T) {
	file := newFile(t)
	runNode(t, file, 3, 0)
	for failureCount := range 2 { // The link returns before either request of a poll.
		synctest.Test(t, func(t *testing.T) {
			var shownHeights []uint64
			previous := file.LoadHead()
			linkTime := time.Now().Add(2500 * time.Millisecond)
			running := witness.Open(file, func(_ context.Context, heads ledgerapi.SignedHeads) error {
				if time.Now().Before(linkTime) {
					return errors.ErrUnsupported
				}
				if failureCount--; failureCount >= 0 {
					return errors.ErrUnsupported
				}
				shownHeights = append(shownHeights, slices.Max(listHeights(heads)))
				return nil
			}, slog.New(slog.DiscardHandler))
			block := ledger.Block{Header: ledger.Header{Height: previous.Height + 10}}
			block.Sign(file.ChainID, producerKey)
			running.ObserveBlock(&block)
			ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
			defer cancel()
			running.Run(ctx)
			require.Equal(t, []uint64{block.Height, previous.Height}, shownHeights)
		})
	}
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte(`{"headers":["AQI="]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		file := newFile(t)
		require.NoError(t, os.WriteFile(filepath.Join(file.DataDirectory, "ledger-heads.json"), content, 0o600))
		if file.Load() != nil {
			t.Error("a file without the producer's signature was loaded")
		}
	})
}

func TestSilentEndpointsDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waitSilently := func(ctx context.Context, _ ledgerapi.SignedHeads) error {
			<-ctx.Done()
			return ctx.Err()
		}
		start, delay := time.Now(), time.Duration(-1)
		answer := func(context.Context, ledgerapi.SignedHeads) error {
			delay = time.Since(start)
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, witness.CombineEndpoints(waitSilently, waitSilently, waitSilently, answer)(ctx, ledgerapi.SignedHeads{}))
		require.Equal(t, time.Duration(0), delay)
		require.ErrorContains(t, witness.CombineEndpoints(waitSilently)(ctx, ledgerapi.SignedHeads{}), "deadline")
	})
}
