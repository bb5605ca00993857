package store_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// buildForkedChains returns a chain of blocks that span several log pages, and the chain after a fork of depth 2.
func buildForkedChains(t *testing.T) (before, after []*ledgersim.Block, fork ledgerapi.Fork) {
	genesis, keys := ledgertest.NewGenesis(1)
	source, err := ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	genesisBlock, _ := source.GetBlock(0)
	before = append(before, genesisBlock)
	operations := slices.Repeat(ledgertest.NewData(strings.Repeat("x", ledger.DataBytesMax)), 20)
	for sequence := range uint64(3) {
		source.Submit(ledgertest.SignOperations(keys[0], 0, sequence, operations))
		before = append(before, source.ProduceBlock(0))
	}
	fork, branch, err := source.Fork(2, ledgerapi.ForkReorder, 0)
	if err != nil {
		t.Fatal(err)
	}
	return before, slices.Concat(before[:fork.FirstHeight], branch), fork
}

// recoverChain returns the encoded blocks and the number of forks on a disk.
func recoverChain(t *testing.T, disk vfs.FS) (blocks [][]byte, forkCount int) {
	chain, err := store.OpenChain(disk, "chain", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer chain.Close()
	headHeight, err := chain.LoadHeadHeight()
	for height := uint64(0); err == nil && height <= headHeight; height++ {
		blocks = append(blocks, nil)
		blocks[height], err = chain.LoadBlock(height)
	}
	forks, forksErr := chain.LoadForks(0, 10)
	if err != nil || forksErr != nil {
		t.Fatal(err, forksErr)
	}
	return blocks, len(forks)
}

func TestPowerLossLeavesTheOldOrTheNewBranch(t *testing.T) {
	before, after, fork := buildForkedChains(t)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var crashedDisks []vfs.FS
	// Each copy is the disk after a power loss just before a sync, with a random part of the unsynced pages.
	copyDisks := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			for _, percent := range []int{0, 30, 60, 90, 98, 100} {
				crashedDisks = append(crashedDisks,
					disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})
	takeDisks := func() (taken []vfs.FS) {
		mutex.Lock()
		defer mutex.Unlock()
		taken, crashedDisks = crashedDisks, nil
		return taken
	}
	chain, err := store.OpenChain(errorfs.Wrap(disk, copyDisks), "chain", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer chain.Close()
	if err := chain.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: before}}); err != nil {
		t.Fatal(err)
	}
	takeDisks()
	if err := chain.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: after[fork.FirstHeight:], Fork: &fork}}); err != nil {
		t.Fatal(err)
	}

	var forkCounts []int
	for index, crashed := range append(takeDisks(), disk.CrashClone(vfs.CrashCloneCfg{})) {
		blocks, forkCount := recoverChain(t, crashed)
		isSame := func(encoded []byte, block *ledgersim.Block) bool { return bytes.Equal(encoded, block.Encoded) }
		if expected := [][]*ledgersim.Block{before, after}[forkCount]; !slices.EqualFunc(blocks, expected, isSame) {
			t.Errorf("disk %d records %d forks but has other blocks", index, forkCount)
		}
		forkCounts = append(forkCounts, forkCount)
	}
	if forkCounts[0] != 0 || forkCounts[len(forkCounts)-1] != 1 {
		t.Errorf("fork counts are %v, expected 0 before the sync and 1 after SaveBranch returned", forkCounts)
	}
}
