package headstore_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/node/headstore"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var producerKey = ledger.NewPrivateKey(ledger.Seed{1})

func newFile(t testing.TB) headstore.File {
	return headstore.File{DataDirectory: t.TempDir(), ChainID: "test", ProducerKey: producerKey.PublicKey()}
}

func buildHeads(file headstore.File, blockCount uint64) (heads resumption.Heads) {
	var block ledger.Block
	for range blockCount {
		block.Header = ledger.Header{Height: block.Height + 1, Parent: block.ComputeHash(file.ChainID)}
		block.Sign(file.ChainID, producerKey)
		heads = heads.Extend(file.ChainID, &block)
	}
	return heads
}

// runNode applies blockCount blocks and stops at once.
func runNode(t *testing.T, file headstore.File, blockCount uint64) resumption.Heads {
	heads, writer := buildHeads(file, blockCount), headstore.NewWriter(file, vfs.Default)
	writer.SetHeads(heads)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	writer.Run(ctx, slog.New(slog.DiscardHandler))
	return heads
}

func TestEachBlockIsWrittenAndSyncedBeforeTheNextAndAStalledSyncDelaysNoWrite(t *testing.T) {
	file := newFile(t)
	synctest.Test(t, func(t *testing.T) {
		const healthyBlockCount = 4
		var syncCount atomic.Uint64
		writer := headstore.NewWriter(file, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && syncCount.Add(1) > healthyBlockCount {
				<-t.Context().Done()
			}
			return nil
		})))
		go writer.Run(t.Context(), slog.New(slog.DiscardHandler))
		for height := uint64(1); height <= 2*healthyBlockCount; height++ {
			writer.SetHeads(buildHeads(file, height))
			synctest.Wait()
			require.Equal(t, height, file.Load().GetLast().Height)
			require.Equal(t, min(height, healthyBlockCount+1), syncCount.Load())
			time.Sleep(250 * time.Millisecond)
		}
	})
}

func TestLargestHeadsFitTheFile(t *testing.T) {
	largest := ledgerapi.SignedHeads{Headers: slices.Repeat([][]byte{make([]byte, ledger.SignedHeaderBytesMax)}, ledgerapi.SignedHeadsMax)}
	file := newFile(t)
	runNode(t, file, 1)
	info := require.Value(os.Stat(filepath.Join(file.DataDirectory, "ledger-heads.json")))
	if byteCount := len(require.Value(json.Marshal(largest))); int64(byteCount) > info.Size() {
		t.Errorf("the largest heads have %d bytes, and the file has %d", byteCount, info.Size())
	}
}

func TestFileKeepsTheHighestHeadsOfAnyRun(t *testing.T) {
	file := newFile(t)
	require.Equal(t, 0, len(file.Load().Headers))
	highest := runNode(t, file, 5)
	runNode(t, file, 4)
	require.Equal(t, highest.Headers, file.Load().Headers)
	require.Equal(t, runNode(t, file, 6).Headers, file.Load().Headers)
	file.ChainID = "other"
	require.Equal(t, 0, len(file.Load().Headers))
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte(`{"headers":["AQI="]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		file := newFile(t)
		require.NoError(t, os.WriteFile(filepath.Join(file.DataDirectory, "ledger-heads.json"), content, 0o600))
		if len(file.Load().Headers) > 0 {
			t.Error("a file without the producer's signature was loaded")
		}
	})
}
