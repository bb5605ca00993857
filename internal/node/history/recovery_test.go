package history

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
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
	truncateFile := func(path string) error { return os.Truncate(path, 10) }
	for name, testCase := range map[string]struct {
		pattern    string
		damageFile func(path string) error
	}{
		"table data":      {"*.sst", overwriteStart},
		"truncated table": {"*.sst", truncateFile},
		"missing table":   {"*.sst", os.Remove},
		"manifest":        {"MANIFEST-*", overwriteStart},
		"write-ahead log": {"*.log", overwriteStart},
		"every file":      {"*", overwriteStart},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 7)
			for range 2 { // Opening turns the previous run's log into a table.
				h.startStore()
				h.publishBlocks(10)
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
			waittest.WaitUntil(t, "a complete history is readable", func() (isComplete bool) {
				err := h.store.Read(func(view *View) {
					listView(view)
					isComplete = view.GetCoverage().Complete
				})
				return err == nil && isComplete
			})
			h.expectCompleteHistory()
		})
	}
}

func TestFullDiskStallsOnlyWrites(t *testing.T) {
	h := newHarness(t, 8)
	var isFull atomic.Bool
	h.options.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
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
}

func TestPowerLossIsBackfilled(t *testing.T) {
	h := newHarness(t, 9)
	disk := vfs.NewCrashableMem()
	for _, keptPercent := range []int{0, 50, 90} {
		h.options.fileSystem = disk
		h.startStore()
		h.publishBlocks(15)
		h.waitUntilSaved()
		h.expectCompleteHistory()
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: h.random})
		h.stop()
	}
}

func TestHistoryOfDivergedStateIsRebuiltOnReplay(t *testing.T) {
	h := newHarness(t, 10)
	h.startStore()
	h.skipBlocks(10)
	for _, block := range h.Events {
		diverged := *block
		diverged.StateHash[0]++
		h.store.Publish(&diverged)
	}
	h.waitUntilSaved()
	for _, block := range h.Events {
		h.store.Publish(block)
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
}

func TestHistoryOfAnotherGenesisIsRebuilt(t *testing.T) {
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
}

// Pebble takes a damaged last record of its MANIFEST for a torn write, and opens without that record's table.
func TestLostTableIsRebuilt(t *testing.T) {
	for name, runCount := range map[string]int{"first table": 2, "later table": 3} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 13)
			for range runCount {
				h.startStore()
				h.publishBlocks(5)
				h.waitUntilSaved()
				h.stop()
			}
			paths, _ := filepath.Glob(filepath.Join(h.options.Directory, "MANIFEST-*"))
			info, err := os.Stat(slices.Max(paths))
			if err != nil {
				t.Fatal(err)
			}
			if err := os.Truncate(slices.Max(paths), info.Size()-1); err != nil {
				t.Fatal(err)
			}
			h.startStore()
			h.publishBlocks(3)
			h.expectCompleteHistory()
		})
	}
}
