package snapshot

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var testGenesis = func() *protocol.Genesis {
	genesis := replaytest.NewGenesis(5, 10)
	genesis.Parameters[protocol.SnapshotIntervalBlocks] = 10
	genesis.Parameters[protocol.SnapshotIntervalOperations] = 100
	genesis.Parameters[protocol.CheckpointIntervalBlocks] = 5
	return genesis
}()

// testNode is a chain and a Service whose queued snapshots the test saves, in place of Run.
type testNode struct {
	*Service
	t         *testing.T
	chain     *replay.Chain
	certifier prover.Certifier
	// isDiskBusy leaves snapshots in the queue.
	isDiskBusy bool
}

func openNode(t *testing.T, directory string) *testNode {
	t.Helper()
	store := OpenStore(directory, testGenesis, slog.New(slog.DiscardHandler))
	chain, err := store.LoadChain(math.MaxUint64)
	if err != nil {
		t.Fatal(err)
	}
	options := Options{ChainLock: new(sync.Mutex)}
	return &testNode{Service: NewService(store, options), t: t, chain: chain}
}

func produceBlocks(producer *replaytest.Producer, blockCount, depositsPerBlock int) (blocks [][]byte) {
	for range blockCount {
		var deposits []ledger.IncludedTransaction
		for index := range depositsPerBlock {
			deposits = append(deposits, producer.NewDeposit(replaytest.TraderAddress(index), replaytest.Coin, 1_000, ""))
		}
		blocks = append(blocks, producer.Produce(deposits...))
	}
	return blocks
}

func (n *testNode) applyBlocks(blocks [][]byte, ledgerHeight uint64) {
	n.t.Helper()
	for _, encoded := range blocks {
		block, err := n.chain.Apply(encoded)
		if err != nil {
			n.t.Fatal(err)
		}
		n.ObserveBlock(n.chain, n.certifier.ObserveBlock(block), max(ledgerHeight, block.Height))
		if !n.isDiskBusy {
			n.saveQueued()
		}
	}
}

func (n *testNode) saveQueued() {
	for len(n.unsavedCertificates) > 0 {
		n.saveCertificate(<-n.unsavedCertificates)
	}
	if len(n.unsaved) > 0 {
		n.saveSnapshot(<-n.unsaved)
	}
}

// produceSettledBlocks returns a chain whose blocks up to settledHeight execute the outstanding batches.
func produceSettledBlocks(blockCount, settledHeight, depositAmount uint64) (blocks [][]byte) {
	producer, chain := replaytest.NewProducer(testGenesis), require.Value(replay.New(testGenesis))
	for producer.Height() < blockCount {
		transactions := []ledger.IncludedTransaction{producer.NewDeposit(replaytest.TraderAddress(0), replaytest.Coin, depositAmount, "")}
		for _, batch := range chain.State().Payouts().Outstanding() {
			if producer.Height() < settledHeight {
				transactions = append(transactions, replaytest.IncludeBatch(batch))
			}
		}
		blocks = append(blocks, producer.Produce(transactions...))
		require.Value(chain.Apply(blocks[len(blocks)-1]))
	}
	return blocks
}

func (n *testNode) expectHeights(expected ...uint64) {
	n.t.Helper()
	var actual []uint64
	for _, checkpoint := range n.store.ListCheckpoints() {
		actual = append(actual, checkpoint.Height)
	}
	files, _ := filepath.Glob(filepath.Join(n.store.directory, "*.snapshot*"))
	if !slices.Equal(actual, expected) || len(files) != len(expected) {
		n.t.Fatalf("store has heights %v and files %v, expected heights %v", actual, files, expected)
	}
}

func TestSnapshotsAreSavedWhenDueAndFinalAndThenPruned(t *testing.T) {
	node, producer := openNode(t, t.TempDir()), replaytest.NewProducer(testGenesis)
	node.applyBlocks(produceBlocks(producer, 11, 1), 0)
	node.expectHeights()
	node.applyBlocks(produceBlocks(producer, 1, 1), 0)
	node.expectHeights(10)
	node.applyBlocks(produceBlocks(producer, 2, 50), 0) // Operation 100 is in block 14, and 15 is the next checkpoint.
	node.applyBlocks(produceBlocks(producer, 3, 0), 0)
	node.expectHeights(15, 10)
	node.applyBlocks(produceBlocks(producer, 15, 0), 0)
	node.expectHeights(30, 20, 15)
	if chain, err := node.store.LoadChain(29); err != nil || chain.Head().Height != 20 {
		t.Errorf("LoadChain(29) returned %+v, %v, expected height 20", chain.Head(), err)
	}
}

func TestCatchingUpTakesOnlyTheNewestSnapshot(t *testing.T) {
	node := openNode(t, t.TempDir())
	node.applyBlocks(produceBlocks(replaytest.NewProducer(testGenesis), 45, 1), 45)
	node.expectHeights(40)
}

func TestLaggingNodeTakesNoSnapshotForItsOperationCount(t *testing.T) {
	node := openNode(t, t.TempDir())
	node.applyBlocks(produceBlocks(replaytest.NewProducer(testGenesis), 12, 30), 12)
	node.expectHeights(10)
}

func TestVersion1TakesNoSnapshot(t *testing.T) {
	genesis := replaytest.NewGenesis(5, 10)
	genesis.Parameters[protocol.RulesVersion] = 1
	genesis.Parameters.ResetUndefined()
	node := openNode(t, t.TempDir())
	node.chain = require.Value(replay.New(genesis))
	node.applyBlocks(produceBlocks(replaytest.NewProducer(genesis), 20, 1), 0)
	node.expectHeights()
	require.Equal(t, 0, len(node.ListSnapshots().Items))
}

func TestNewestCertifiedSnapshotOutlivesAStallAndARestart(t *testing.T) {
	node := openNode(t, t.TempDir())
	node.applyBlocks(produceSettledBlocks(72, 25, 1), 0)
	restarted := openNode(t, node.store.directory)
	restarted.expectHeights(70, 60, 50, 20)
	require.Equal(t, 20, require.Value(restarted.store.LoadCertifiedChain(math.MaxUint64)).Head().Height)

	certificate := require.Value(os.ReadFile(node.store.getCertificatePath(20)))
	certificate[len(certificate)/3] ^= 1
	writeFile(t, node.store.getCertificatePath(20), certificate)
	require.Equal(t, 0, len(openNode(t, node.store.directory).ListSnapshots().Items))
}

func TestForkReplacesACapturedBlock(t *testing.T) {
	node, producer := openNode(t, t.TempDir()), replaytest.NewProducer(testGenesis)
	node.applyBlocks(produceBlocks(producer, 11, 1), 0)
	producer.Fork(2)
	node.applyBlocks(produceBlocks(producer, 3, 2), 0)
	expected, _ := node.chain.GetCheckpoint(10)
	if actual := openNode(t, node.store.directory).chain.Head(); actual != expected || node.Counters.Saved.Load() != 1 {
		t.Errorf("restart loaded %+v after %d saves, expected %+v after 1", actual, node.Counters.Saved.Load(), expected)
	}
}

func TestSnapshotThatWaitsForTheDiskIsUnaffectedByLaterBlocks(t *testing.T) {
	node, producer := openNode(t, t.TempDir()), replaytest.NewProducer(testGenesis)
	node.isDiskBusy = true
	node.applyBlocks(produceBlocks(producer, 25, 1), 0) // The request for height 20 replaces that for 10.
	producer.Fork(2)
	node.isDiskBusy = false
	node.applyBlocks(produceBlocks(producer, 3, 2), 0)
	openNode(t, node.store.directory).expectHeights(20)
	if len(node.captures) != 0 {
		t.Errorf("%d finished captures are still tracked", len(node.captures))
	}
}

func TestRestartSkipsAndRemovesADamagedSnapshot(t *testing.T) {
	flipByte := func(offset int) func([]byte) []byte {
		return func(content []byte) []byte { content[offset] ^= 1; return content }
	}
	blocks := produceBlocks(replaytest.NewProducer(testGenesis), 22, 1)
	for name, damage := range map[string]func([]byte) []byte{
		"empty":     func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)-1] },
		"version":   flipByte(7), "height": flipByte(15), "state hash": flipByte(60), "size": flipByte(80), "state": flipByte(500),
	} {
		t.Run(name, func(t *testing.T) {
			node := openNode(t, t.TempDir())
			node.applyBlocks(blocks, 0)
			content, err := os.ReadFile(node.store.getPath(20))
			if err != nil {
				t.Fatal(err)
			}
			writeFile(t, node.store.getPath(20), damage(content))
			writeFile(t, filepath.Join(node.store.directory, ".000000000030.snapshot123"), nil)
			restarted := openNode(t, node.store.directory)
			restarted.expectHeights(10)
			restarted.applyBlocks(blocks[10:], 0)
			if restarted.chain.Head() != node.chain.Head() {
				t.Errorf("replay gives %+v, expected %+v", restarted.chain.Head(), node.chain.Head())
			}
		})
	}
}

func TestFailedSaveIsSkipped(t *testing.T) {
	node, producer := openNode(t, filepath.Join(t.TempDir(), "snapshots")), replaytest.NewProducer(testGenesis)
	writeFile(t, node.store.directory, nil)
	node.applyBlocks(produceBlocks(producer, 12, 1), 0)
	if err := os.Remove(node.store.directory); err != nil || node.Counters.SaveFailures.Load() != 1 {
		t.Fatalf("%d saves failed, expected 1; Remove returned %v", node.Counters.SaveFailures.Load(), err)
	}
	node.applyBlocks(produceBlocks(producer, 10, 1), 0)
	node.expectHeights(20)
}

func TestReplayRemovesAConflictingSnapshot(t *testing.T) {
	node := openNode(t, t.TempDir())
	node.applyBlocks(produceBlocks(replaytest.NewProducer(testGenesis), 12, 1), 0)
	node.chain = openNode(t, t.TempDir()).chain
	node.applyBlocks(produceBlocks(replaytest.NewProducer(testGenesis), 12, 2), 100)
	node.expectHeights()
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestUnreadableSnapshotIsSkippedAndKept(t *testing.T) {
	node := openNode(t, t.TempDir())
	node.applyBlocks(produceBlocks(replaytest.NewProducer(testGenesis), 22, 1), 0)
	path := node.store.getPath(20)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink(path, path)) // Each read fails with ELOOP.
	require.Equal(t, 10, require.Value(node.store.LoadChain(20)).Head().Height)
	require.Equal(t, 10, openNode(t, node.store.directory).chain.Head().Height)
	require.Value(os.Lstat(path))
}

// LOAD-2: a capture that waited for a starved signer copied every order that the following blocks changed.
func TestStarvedNodeTracksACaptureOnlyThroughLittleWork(t *testing.T) {
	for blockWeight, expectedHeights := range map[int][]uint64{starvedWeightMax / 2: {10}, starvedWeightMax: nil} {
		node, producer := openNode(t, t.TempDir()), replaytest.NewProducer(testGenesis)
		node.applyBlocks(produceBlocks(producer, 10, 1), 0)
		for range 2 {
			node.ShedCaptures(blockWeight)
			node.applyBlocks(produceBlocks(producer, 1, 1), 0)
		}
		node.expectHeights(expectedHeights...)
		require.Equal(t, len(expectedHeights), len(node.captures))
	}
}

func TestAbandonedSnapshotIsNoFailure(t *testing.T) {
	node, producer := openNode(t, t.TempDir()), replaytest.NewProducer(testGenesis)
	node.isDiskBusy = true
	node.applyBlocks(produceBlocks(producer, 12, 1), 0)
	node.ShedCaptures(starvedWeightMax + 1)
	node.applyBlocks(produceBlocks(producer, 2, 1), 0)
	node.saveQueued()
	node.expectHeights()
	require.Equal(t, 0, node.Counters.SaveFailures.Load())
}
