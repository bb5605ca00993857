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

func readPrimaryCopy(file headstore.File) (signed ledgerapi.SignedHeads) {
	_ = json.Unmarshal(require.Value(os.ReadFile(filepath.Join(file.DataDirectory, "ledger-heads.json"))), &signed) // The caller compares the result.
	return signed
}

func TestEachBlockIsWrittenAndSyncedBeforeTheNextAndAStalledSyncDelaysNoWrite(t *testing.T) {
	file := newFile(t)
	synctest.Test(t, func(t *testing.T) {
		const healthyBlockCount = 4
		var syncCount atomic.Uint64
		writer := headstore.NewWriter(file, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && filepath.Ext(operation.Path) == ".json" && syncCount.Add(1) > healthyBlockCount {
				<-t.Context().Done()
			}
			return nil
		})))
		go writer.Run(t.Context(), slog.New(slog.DiscardHandler))
		for height := uint64(1); height <= 2*healthyBlockCount; height++ {
			writer.SetHeads(buildHeads(file, height))
			synctest.Wait()
			require.Equal(t, buildHeads(file, height).SignedHeads, readPrimaryCopy(file))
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
	require.Equal(t, 0, len(require.Value(file.Load()).Headers))
	highest := runNode(t, file, 5)
	runNode(t, file, 4)
	require.Equal(t, highest.Headers, require.Value(file.Load()).Headers)
	require.Equal(t, runNode(t, file, 6).Headers, require.Value(file.Load()).Headers)
	file.ChainID = "other"
	require.Equal(t, 0, len(require.Value(file.Load()).Headers))
}

func TestUnreadableFileIsKeptAndReadAgain(t *testing.T) {
	file := newFile(t)
	saved, path := runNode(t, file, 9), filepath.Join(file.DataDirectory, "ledger-heads.json")
	require.NoError(t, os.Remove(filepath.Join(file.DataDirectory, "ledger-heads.slots")))
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, os.Symlink(path, path)) // Each read fails with ELOOP.
	synctest.Test(t, func(t *testing.T) {
		writer := headstore.NewWriter(file, vfs.Default)
		go writer.Run(t.Context(), slog.New(slog.DiscardHandler))
		writer.SetHeads(buildHeads(file, 3))
		time.Sleep(time.Minute + time.Millisecond)
		require.Equal(t, path, require.Value(os.Readlink(path)))
		require.Equal(t, true, writer.CompleteView(resumption.View{}).HasUnreadHeads)
		require.NoError(t, os.Rename(path+".intact", path))
		time.Sleep(time.Second)
		view := writer.CompleteView(resumption.View{})
		require.Equal(t, false, view.HasUnreadHeads)
		require.Equal(t, []ledgerapi.SignedHeads{saved.SignedHeads, saved.SignedHeads}, []ledgerapi.SignedHeads{view.Heads.SignedHeads, readPrimaryCopy(file)})
	})
}

func TestFailedWriteOrSyncIsRepeatedWithoutAnotherBlock(t *testing.T) {
	for _, name := range []string{"ledger-heads.json", "ledger-heads.slots"} {
		for _, failingKind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
			file := newFile(t)
			synctest.Test(t, func(t *testing.T) {
				var isFailing, isWritten, isDurable atomic.Bool
				writer := headstore.NewWriter(file, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					switch {
					case filepath.Base(operation.Path) != name:
					case operation.Kind == failingKind && isFailing.Load():
						isWritten.Store(false) // The kernel drops the pages.
						return errorfs.ErrInjected
					case operation.Kind == errorfs.OpFileWriteAt:
						isWritten.Store(true)
					case operation.Kind == errorfs.OpFileSyncData:
						isDurable.Store(isWritten.Load())
					}
					return nil
				})))
				go writer.Run(t.Context(), slog.New(slog.DiscardHandler))
				writer.SetHeads(buildHeads(file, 1))
				time.Sleep(time.Second)
				isFailing.Store(true)
				isDurable.Store(false)
				writer.SetHeads(buildHeads(file, 2))
				time.Sleep(time.Second + time.Millisecond)
				isFailing.Store(false)
				time.Sleep(time.Second)
				require.Equal(t, true, isDurable.Load())
			})
		}
	}
}

func TestTornWritesLoseOnlyTheNewestHeader(t *testing.T) {
	for _, blockCount := range []uint64{4, 5} {
		for _, tornOffset := range []int{100, 8192 + 100} {
			file := newFile(t)
			runNode(t, file, 1)
			synctest.Test(t, func(t *testing.T) {
				writer := headstore.NewWriter(file, vfs.Default)
				go writer.Run(t.Context(), slog.New(slog.DiscardHandler))
				for height := range blockCount {
					writer.SetHeads(buildHeads(file, height+1))
					time.Sleep(time.Second)
				}
			})
			for name, offset := range map[string]int{"ledger-heads.json": 100, "ledger-heads.slots": tornOffset} {
				path := filepath.Join(file.DataDirectory, name)
				content := require.Value(os.ReadFile(path))
				clear(content[offset : offset+512])
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			kept := require.Value(file.Load())
			require.Equal(t, true, kept.GetLast().Height >= blockCount-1)
			runNode(t, file, 0)
			require.Equal(t, kept.SignedHeads, readPrimaryCopy(file))
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte(`{"headers":["AQI="]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		file := newFile(t)
		require.NoError(t, os.WriteFile(filepath.Join(file.DataDirectory, "ledger-heads.json"), content, 0o600))
		if len(require.Value(file.Load()).Headers) > 0 {
			t.Error("a file without the producer's signature was loaded")
		}
	})
}
