package chainfeed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newTestBlock returns the block at height on branch, whose parent is on parentBranch.
func newTestBlock(height uint64, parentBranch, branch byte) *Block {
	source := new(ledger.Block)
	source.Parent = ledger.Hash{parentBranch, byte(height - 1)}
	return &Block{Block: &event.Block{Checkpoint: protocol.Checkpoint{Height: height, BlockHash: ledger.Hash{branch, byte(height)}}, Source: source}}
}

func describeUpdate(update Update) string {
	return fmt.Sprintf("height %d, reverted %d, reset %t, final %d", update.Height, update.RevertedCount, update.IsReset, update.FinalHeight)
}

func TestBranchReportsForksGapsAndFinality(t *testing.T) {
	var branch Branch
	for _, step := range []struct {
		block    *Block
		expected string
	}{
		{newTestBlock(10, 'a', 'a'), "height 10, reverted 0, reset true, final 8"},
		{newTestBlock(11, 'a', 'a'), "height 11, reverted 0, reset false, final 9"},
		{newTestBlock(12, 'a', 'a'), "height 12, reverted 0, reset false, final 10"},
		{newTestBlock(11, 'a', 'b'), "height 11, reverted 2, reset false, final 10"},
		{newTestBlock(12, 'b', 'b'), "height 12, reverted 0, reset false, final 10"},
		{newTestBlock(12, 'b', 'b'), "height 12, reverted 1, reset false, final 10"},
		{newTestBlock(13, 'b', 'b'), "height 13, reverted 0, reset false, final 11"},
		{newTestBlock(15, 'b', 'b'), "height 15, reverted 0, reset true, final 13"},
		{newTestBlock(3, 'a', 'a'), "height 3, reverted 0, reset true, final 1"},
	} {
		require.Equal(t, step.expected, describeUpdate(branch.Advance(step.block)))
	}
}

func TestSlowConsumerLosesOnlyItsOwnBlocks(t *testing.T) {
	var feed Feed
	prompt, slow := feed.Subscribe(0), feed.Subscribe(0)
	for height := uint64(1); height <= 20; height++ {
		feed.Publish(newTestBlock(height, 'a', 'a'))
		update, _ := prompt.Next(t.Context())
		require.Equal(t, height == 1, update.IsReset)
		if height == 1 {
			slow.Next(t.Context())
		}
	}
	update, _ := slow.Next(t.Context())
	require.Equal(t, "height 17, reverted 0, reset true, final 15", describeUpdate(update))
}

// CORE-170: the history lost the eviction of a whole book to the light blocks after it, and loaded a second state.
func TestOnlyOneBlockAboveTheBoundWaitsWithLightBlocks(t *testing.T) {
	const weightMax = 1_000
	for heavyCount, expectedHeight := range map[uint64]uint64{1: 1, 2: 2} {
		var feed Feed
		subscription := feed.Subscribe(weightMax)
		for height := uint64(1); height <= 20; height++ {
			block := newTestBlock(height, 'a', 'a')
			if height <= heavyCount {
				block.OperationCount = 2 * weightMax
			}
			feed.Publish(block)
		}
		update, _ := subscription.Next(t.Context())
		require.Equal(t, expectedHeight, update.Height)
	}
}

func TestFollowerGetsABlockOnceItsPredecessorHasHandledIt(t *testing.T) {
	var feed Feed
	first := feed.Subscribe(0)
	second := first.Handled.Subscribe(0)
	feed.Publish(newTestBlock(1, 'a', 'a'))
	feed.Publish(newTestBlock(2, 'a', 'a'))
	for expectedCount := range 2 {
		first.Next(t.Context())
		require.Equal(t, expectedCount, len(second.blocks))
	}
}

func TestWaitForBlockEndsWithNextBlockOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var feed Feed
		subscription, block, startTime := feed.Subscribe(0), newTestBlock(1, 'a', 'a'), time.Now()
		feed.Publish(block)
		subscription.Next(t.Context()) // The signal of this block remains and must not end the wait.
		time.AfterFunc(90*time.Second, func() { feed.Publish(block) })
		for _, expected := range []time.Duration{time.Minute, 90 * time.Second} {
			subscription.WaitForBlock(t.Context(), time.Minute)
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestNextBranchReturnsAForkAsOneChange(t *testing.T) {
	first, second, head := newTestBlock(2, 'a', 'b'), newTestBlock(3, 'b', 'b'), newTestBlock(4, 'b', 'b')
	for name, test := range map[string]struct {
		blocks        []*Block
		ledgerHeight  uint64
		expectedCount int
		expectedDelay time.Duration
	}{
		"complete fork":   {[]*Block{first, second, head, newTestBlock(5, 'b', 'b')}, 5, 3, 3 * time.Millisecond},
		"tie":             {[]*Block{first, second}, 3, 2, 2 * time.Millisecond},
		"missing head":    {[]*Block{first, second}, 4, 2, time.Millisecond + forkTimeout},
		"another fork":    {[]*Block{first, newTestBlock(2, 'a', 'c')}, 4, 1, 2 * time.Millisecond},
		"child of a head": {[]*Block{newTestBlock(4, 'a', 'a'), newTestBlock(5, 'a', 'a')}, 5, 1, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var feed Feed
				consumer := feed.Subscribe(0)
				follower := consumer.Handled.Subscribe(0)
				for height := uint64(1); height <= 3; height++ {
					feed.Publish(newTestBlock(height, 'a', 'a'))
					consumer.Next(t.Context())
				}
				go func() {
					for _, block := range test.blocks {
						time.Sleep(time.Millisecond)
						feed.Publish(block)
					}
				}()
				startTime := time.Now()
				require.Equal(t, test.expectedCount, len(consumer.NextBranch(t.Context(), func() uint64 { return test.ledgerHeight }, func(*Block) {})))
				require.Equal(t, test.expectedDelay, time.Since(startTime))
				require.Equal(t, 3, len(follower.blocks))
				time.Sleep(time.Second)
			})
		})
	}
}
