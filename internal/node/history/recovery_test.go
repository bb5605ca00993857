package history

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestDamagedDatabaseIsRebuilt(t *testing.T) {
	overwriteStart := func(path string) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.Write(bytes.Repeat([]byte{0xab}, 64))
		return errors.Join(err, file.Close())
	}
	flipLastBit := func(path string) error {
		content := require.Value(os.ReadFile(path))
		content[len(content)-1] ^= 1
		return os.WriteFile(path, content, filePermissions)
	}
	truncateFile := func(path string) error { return os.Truncate(path, 10) }
	for name, testCase := range map[string]struct {
		pattern    string
		damageFile func(path string) error
	}{
		"damaged log":     {"*.entries", overwriteStart},
		"truncated log":   {"*.entries", truncateFile},
		"missing log":     {"trades-*.entries", os.Remove},
		"damaged index":   {"*.index", overwriteStart},
		"index page":      {"*.index", flipLastBit},
		"missing index":   {"*.index", os.Remove},
		"damaged candles": {"candles-*", flipLastBit},
		"missing candles": {"candles-*", os.Remove},
		"manifest":        {manifestFileName, overwriteStart},
		"every file":      {"*", overwriteStart},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, 7)
				h.options.BytesMax = 1 << 20 // Closed segments, and nothing to prune.
				for range 2 {
					h.startStore()
					h.publishBlocks(18)
					h.waitUntilSaved()
					h.stop()
				}
				paths, _ := filepath.Glob(filepath.Join(h.options.Directory, testCase.pattern))
				if len(paths) == 0 {
					t.Fatalf("no file matches %s", testCase.pattern)
				}
				for _, path := range paths {
					if err := testCase.damageFile(path); err != nil {
						t.Fatal(err)
					}
				}
				h.startStore()
				h.publishBlocks(3)
				h.expectCorrectOnceReadable()
			})
		})
	}
}

func (h *harness) expectCorrectOnceReadable() {
	waittest.WaitUntil(h.t, "a complete history is readable", func() (isComplete bool) {
		err := h.store.Read(func(view *View) {
			listView(view)
			view.ListCandles(CandleQuery{Interval: Minute, BeforeMs: math.MaxUint64, CountMax: 1000})
			isComplete = view.GetCoverage().Complete
		})
		return err == nil && isComplete
	})
	h.expectCompleteHistory()
}

// A copy of a running node's directory has files from different times.
func TestCopyOfARunningStoreIsCorrectOrRebuilt(t *testing.T) {
	for name, areCandlesFirst := range map[string]bool{"candles first": true, "candles last": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, 14)
				h.options.BytesMax = 1 << 20
				h.startStore()
				h.publishBlocks(40)
				h.waitUntilSaved()
				h.stop()
				copied := t.TempDir()
				for _, isEarlier := range []bool{true, false} {
					h.startStore()
					h.publishBlocks(18)
					h.waitUntilSaved()
					h.stop()
					for _, file := range require.Value(os.ReadDir(h.options.Directory)) {
						isCandleFile := strings.HasPrefix(file.Name(), "candles-")
						_, statErr := os.Stat(filepath.Join(copied, file.Name()))
						if statErr != nil && (isCandleFile && !isEarlier || isEarlier == (isCandleFile == areCandlesFirst)) {
							content := require.Value(os.ReadFile(filepath.Join(h.options.Directory, file.Name())))
							require.NoError(t, os.WriteFile(filepath.Join(copied, file.Name()), content, filePermissions))
						}
					}
				}
				h.options.Directory, h.options.BytesMax = copied, 1<<30 // No further segment closes.
				h.startStore()
				h.publishBlocks(5)
				h.waitUntilSaved()
				h.expectCorrectOnceReadable()
			})
		})
	}
}

func TestManifestOfFormatVersion2OpensWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 14)
		h.options.BytesMax = 1 << 20
		h.startStore()
		h.publishBlocks(30)
		h.waitUntilSaved()
		saved := h.store.manifest.Load()
		h.stop()
		encoded := encodeFile(manifestV2{saved})
		require.NoError(t, os.WriteFile(filepath.Join(h.options.Directory, manifestFileName), encoded, filePermissions))
		opened := require.Value(openDatabase(&h.options)).manifest
		require.Equal(t, true, slices.Equal(saved.saved, opened.saved))
		h.startStore()
		h.publishBlocks(3)
		h.expectCompleteHistory()
	})
}

type manifestV2 struct{ *manifest }

func (m manifestV2) codeFields(c *coder) { m.codeVersion(c, 2) }

func TestFullDiskStallsOnlyWrites(t *testing.T) {
	t.Parallel() // The writer sleeps while it holds a mutex, which would stop a virtual clock.
	t.Run("open fails", func(t *testing.T) {
		checkFullDisk(t, func(string) (*os.File, error) { return nil, syscall.ENOSPC })
	})
	t.Run("write fails", func(t *testing.T) { checkFullDisk(t, openWithPartialWrite) })
}

// openWithPartialWrite appends an incomplete frame to the log at path, and returns a file whose writes fail.
func openWithPartialWrite(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, filePermissions)
	if err != nil {
		return nil, err
	}
	_, writeErr := file.Write(bytes.Repeat([]byte{0xab}, 20))
	if err := errors.Join(writeErr, file.Close()); err != nil {
		return nil, err
	}
	return os.Open(path)
}

func checkFullDisk(t *testing.T, openOnFullDisk func(path string) (*os.File, error)) {
	h := newHarness(t, 8)
	var isFull atomic.Bool
	h.options.openFile = func(path string, flags int, permissions os.FileMode) (*os.File, error) {
		if isFull.Load() {
			return openOnFullDisk(path)
		}
		return os.OpenFile(path, flags, permissions)
	}
	h.options.unsavedBytesMax = 64 << 10
	h.startStore()
	h.publishBlocks(5)
	h.waitUntilSaved()

	isFull.Store(true)
	for range 100 {
		h.publishBlocks(1)
	}
	h.readView(func(view *View) {
		_, hasOldest := view.FindBlock(1)
		_, hasHead := view.FindBlock(h.Height())
		if coverage := view.GetCoverage(); !hasOldest || !hasHead || coverage.Complete {
			t.Errorf("block 1 found: %t, head found: %t, coverage: %+v; expected both, with a gap",
				hasOldest, hasHead, coverage)
		}
	})
	isFull.Store(false)
	h.publishBlocks(3)
	h.waitUntilSaved()
	h.expectCompleteHistory()
	h.stop()
	h.startStore()
	h.publishBlocks(3)
	h.expectCompleteHistory()
}

func TestPreemptedBackfillReleasesItsStateWhileTheDiskIsFull(t *testing.T) {
	t.Parallel() // The writer sleeps while it holds a mutex, which would stop a virtual clock.
	h := newHarness(t, 8)
	var isFull atomic.Bool
	var failureCount atomic.Int32
	h.options.openFile = func(path string, flags int, permissions os.FileMode) (*os.File, error) {
		if isFull.Load() {
			failureCount.Add(1)
			return nil, syscall.ENOSPC
		}
		return os.OpenFile(path, flags, permissions)
	}
	firstChain, loadChain := make(chan weak.Pointer[replay.Chain], 1), h.options.LoadChain
	h.options.LoadChain = func(ctx context.Context, heightMax uint64) (*replay.Chain, error) {
		chain, err := loadChain(ctx, heightMax)
		if h.backfillCount.Load() == 1 {
			firstChain <- weak.Make(chain)
		}
		return chain, err
	}
	h.options.ReplaySlot = background.NewSlot(nil)
	h.backfillMutex.Lock()
	h.startStore()
	h.skipBlocks(20)
	h.publishBlocks(5)
	waittest.WaitUntil(t, "the final block is saved", func() bool {
		return h.store.manifest.Load().saved.contains(ledger.ComputeFinalHeight(h.Height()))
	})
	isFull.Store(true)
	h.backfillMutex.Unlock()
	waittest.WaitUntil(t, "the backfill waits for disk space", func() bool { return failureCount.Load() > 0 })
	chain := <-firstChain
	h.options.ReplaySlot.RunUrgentReplay(0, func() {
		waittest.WaitUntil(t, "the backfill's chain is collected", func() bool {
			runtime.GC()
			return chain.Value() == nil
		})
	})
	isFull.Store(false)
	h.expectCompleteHistory()
}

// A power loss may keep any of an unsynced log's pages. Every other file is synced before it gets its name.
func TestPowerLossIsBackfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 9)
		h.options.BytesMax = 2 << 20
		for _, keptPercent := range []int{0, 50, 90, 100} {
			h.startStore()
			h.publishBlocks(15)
			h.waitUntilSaved()
			h.expectCompleteHistory()
			h.stop()
			for _, path := range require.Value(filepath.Glob(filepath.Join(h.options.Directory, "*"+logExtension))) {
				if _, err := os.Stat(strings.TrimSuffix(path, logExtension) + indexExtension); err == nil {
					continue
				}
				content := require.Value(os.ReadFile(path))
				for page := range slices.Chunk(content, 512) {
					if h.random.IntN(100) >= keptPercent {
						clear(page)
					}
				}
				require.NoError(t, os.WriteFile(path, content, filePermissions))
			}
		}
	})
}

func TestCrashBeforeManifestCountsEachTradeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 14)
		h.options.BytesMax = 1 << 20
		h.startStore()
		h.publishBlocks(3)
		h.waitUntilSaved()
		path := filepath.Join(h.options.Directory, manifestFileName)
		earlier := require.Value(os.ReadFile(path))
		h.publishBlocks(30)
		h.waitUntilSaved()
		require.Equal(t, true, h.store.manifest.Load().classes[ClassTrades].segments[0].isClosed())
		h.stop()
		require.NoError(t, os.WriteFile(path, earlier, filePermissions))
		h.startStore()
		h.publishBlocks(5)
		h.waitUntilSaved()
		h.expectCompleteHistory()
	})
}

func TestHistoryOfDivergedStateIsRebuiltOnReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 10)
		h.startStore()
		h.skipBlocks(10)
		for _, block := range h.Events {
			diverged := *block
			diverged.StateHash[0]++
			h.store.indexEvents(&diverged)
		}
		h.waitUntilSaved()
		for _, block := range h.Events {
			h.store.indexEvents(block)
		}
		h.publishBlocks(3)
		waittest.WaitUntil(t, "the store is rebuilt", func() bool {
			return !slices.ContainsFunc(h.store.recent.Load().getFinalBlocks(), func(block *indexedBlock) bool {
				return !block.isSaved.Load()
			})
		})
		h.waitUntilSaved()
		h.stop()
		h.startStore()
		h.publishBlocks(3)
		h.expectCompleteHistory()
	})
}

func TestHistoryOfAnotherGenesisIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous := newHarness(t, 11)
		other := *previous.Genesis
		other.Allocations = nil
		previous.options.Genesis = &other
		previous.startStore()
		previous.publishBlocks(10)
		previous.waitUntilSaved()
		previous.stop()

		h := newHarness(t, 12)
		h.options.Directory = previous.options.Directory
		h.startStore()
		h.skipBlocks(12)
		h.publishBlocks(3)
		h.expectCompleteHistory()
	})
}

func TestDirectoryOfFormatVersion1IsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 13)
		previous := require.Value(pebble.Open(h.options.Directory, &pebble.Options{FormatMajorVersion: pebble.FormatVirtualSSTables}))
		require.NoError(t, errors.Join(previous.Set([]byte("\xf1manifest"), []byte{1}, nil), previous.Flush(), previous.Close()))
		h.skipBlocks(20)
		h.startStore()
		h.publishBlocks(3)
		h.expectCompleteHistory()
		require.Equal(t, 0, len(require.Value(filepath.Glob(filepath.Join(h.options.Directory, "*.sst")))))
	})
}
