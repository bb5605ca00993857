package snapshot

import (
	"cmp"
	"context"
	"io"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// testMirror serves one block a minute of synctest's virtual clock.
type testMirror struct {
	blocks      [][]byte
	fromHeights []uint64
	isBehind    bool
	slot        *background.Slot
	shareBlock  func(context.Context, *event.Block) bool
}

func (m *testMirror) followBlocks(_ context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	m.fromHeights = append(m.fromHeights, fromHeight)
	for _, encoded := range m.blocks[fromHeight-1:] {
		time.Sleep(time.Minute)
		if err := handle(ledger.BlockUpdate{Encoded: encoded}); err != nil {
			return err
		}
	}
	return io.EOF
}

// verifyAfterRestart runs the verification of a restarted n for the time of blockCount blocks.
func (n *testNode) verifyAfterRestart(mirror *testMirror, blockCount time.Duration) *replay.Chain {
	*n = *openNode(n.t, n.store.directory)
	ctx, cancel := context.WithTimeout(n.t.Context(), blockCount*time.Minute+time.Second)
	defer cancel()
	return n.store.VerifySkippedBlocks(ctx, VerificationConfig{mirror.followBlocks, func() bool { return mirror.isBehind }, mirror.shareBlock, cmp.Or(mirror.slot, background.NewSlot(nil)).RunReplay})
}

// skipBlocks returns a node that replayed up to a snapshot of height 10, and then fetched one of height 30.
func skipBlocks(t *testing.T, depositAmount uint64) *testNode {
	node := startPeer(t, 12, 1)
	require.Value(node.fetchFrom(1, startPeer(t, 34, depositAmount).getSource()))
	node.saveQueued()
	return node
}

func TestSkippedBlocksAreVerifiedAcrossRestartsAndOnlyWhileTheNodeKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, mirror := skipBlocks(t, 1), &testMirror{blocks: produceSettledBlocks(34, 34, 1), isBehind: true}
		node.verifyAfterRestart(mirror, 30)
		mirror.isBehind = false
		node.verifyAfterRestart(mirror, 7)
		require.Equal(t, 15, node.store.CountUnverifiedBlocks())
		if node.verifyAfterRestart(mirror, 30) != nil {
			t.Fatal("the replay contradicts a valid snapshot")
		}
		require.Equal(t, []uint64{11, 16}, mirror.fromHeights)
		require.Equal(t, 0, openNode(t, node.store.directory).store.CountUnverifiedBlocks())
	})
}

func TestOrphanedBlockInTheSavedProgressRefutesNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, blocks := skipBlocks(t, 1), produceSettledBlocks(34, 34, 1)
		orphaned := openNode(t, t.TempDir())
		orphaned.applyBlocks(slices.Concat(blocks[:11], produceSettledBlocks(12, 11, 1)[11:]), 0)
		node.store.saveProgress(orphaned.chain)
		if node.verifyAfterRestart(&testMirror{blocks: blocks}, 40) != nil {
			t.Fatal("the replay contradicts a valid snapshot")
		}
		require.Equal(t, 0, node.store.CountUnverifiedBlocks())
	})
}

func TestReplayThatContradictsASnapshotRemovesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := skipBlocks(t, 2)
		writeFile(t, node.store.getProgressPath(), []byte("damaged"))
		chain := node.verifyAfterRestart(&testMirror{blocks: produceSettledBlocks(34, 34, 1)}, 40)
		require.Equal(t, startPeer(t, 32, 1).chain.Head(), chain.Head())
		node.expectHeights()
	})
}

func TestVerificationSharesItsBlocksUntilOneIsRefusedAndThenFinishesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heights []uint64
		node, mirror := skipBlocks(t, 1), &testMirror{blocks: produceSettledBlocks(34, 34, 1)}
		mirror.shareBlock = func(_ context.Context, block *event.Block) bool {
			heights = append(heights, block.Height)
			return block.Height < 13
		}
		node.verifyAfterRestart(mirror, 30)
		require.Equal(t, []uint64{11, 12, 13}, heights)
		require.Equal(t, 0, node.store.CountUnverifiedBlocks())
	})
}

func TestDamagedSnapshotHeaderIsNoTargetOfTheVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := skipBlocks(t, 1)
		content := require.Value(os.ReadFile(node.store.getPath(30)))
		content[20] ^= 1 // This byte belongs to the block hash.
		writeFile(t, node.store.getPath(30), content)
		if node.verifyAfterRestart(&testMirror{blocks: produceSettledBlocks(34, 34, 1)}, 40) != nil {
			t.Fatal("the replay contradicts a damaged snapshot")
		}
		require.Equal(t, 0, node.store.CountUnverifiedBlocks())
	})
}

func TestPreemptedVerificationContinuesFromItsSavedProgressToTheSameVerdict(t *testing.T) {
	for depositAmount, isContradicted := range map[uint64]bool{1: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			node, mirror := skipBlocks(t, depositAmount), &testMirror{blocks: produceSettledBlocks(34, 34, 1), slot: background.NewSlot(nil)}
			time.AfterFunc(7*time.Minute+time.Second, func() { mirror.slot.RunUrgentReplay(time.Hour, func() { time.Sleep(time.Minute) }) })
			require.Equal(t, isContradicted, node.verifyAfterRestart(mirror, 40) != nil)
			require.Equal(t, []uint64{11, 16}, mirror.fromHeights)
			require.Equal(t, isContradicted, node.store.CountUnverifiedBlocks() > 0)
		})
	}
}
