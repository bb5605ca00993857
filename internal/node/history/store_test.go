package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestHistoryMatchesEventsAcrossForksGapsAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, seed)
				h.options.BytesMax = 4 << 20 // Several segments, and nothing to prune.
				h.startStore()
				for range 8 {
					switch h.random.IntN(3) {
					case 0:
						h.skipBlocks(1 + h.random.IntN(4))
					case 1:
						h.stop()
						h.startStore()
					}
					h.publishBlocks(2 + h.random.IntN(8))
					h.expectCompleteHistory()
				}
			})
		})
	}
}

func TestForkRemovesRecordsOfReplacedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1)
		h.startStore()
		h.publishBlocks(5)
		orphan := h.NewDeposit(replaytest.TraderAddress(0), replaytest.Coin, 777, "")
		h.store.indexEvents(h.ApplyBlock(orphan))
		h.store.indexEvents(h.ApplyBlock())
		h.Fork(2)
		for range 3 {
			h.store.indexEvents(h.ApplyBlock())
		}
		h.publishBlocks(3)
		h.expectCompleteHistory()
		h.readView(func(view *View) {
			if transaction, found := view.FindTransaction(orphan.ComputeID(replaytest.ChainID)); found {
				t.Errorf("found orphaned transaction %+v", transaction)
			}
		})
	})
}

func TestRestartWithRepeatedBlocksNeedsNoBackfill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 2)
		h.startStore()
		h.publishBlocks(30)
		h.stop()
		h.startStore()
		for _, block := range h.Events[20:] {
			h.store.indexEvents(block)
		}
		h.publishBlocks(10)
		h.waitUntilSaved()
		h.expectCompleteHistory()
		if count := h.backfillCount.Load(); count != 0 {
			t.Errorf("backfill ran %d times, expected 0", count)
		}
	})
}

func TestHistoryIsIncompleteUntilBackfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 3)
		var connectionCount atomic.Int64
		h.options.FollowBlocks = func(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
			isFirst := connectionCount.Add(1) == 1
			return h.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
				if isFirst && update.HeadHeight == 15 {
					return errors.New("connection lost")
				}
				return handle(update)
			})
		}
		h.backfillMutex.Lock()
		h.startStore()
		h.skipBlocks(30)
		for range 3 {
			h.store.indexEvents(h.ApplyBlock())
		}
		h.publishBlocks(10)
		if coverage := h.store.GetCoverage(); coverage.Complete ||
			!slices.Equal(coverage.Missing, []api.HeightRange{{From: 1, To: 30}}) {
			t.Errorf("coverage is %+v, expected blocks 1 to 30 to be missing", coverage)
		}
		h.backfillMutex.Unlock()
		h.expectCompleteHistory()
		if count := h.backfillCount.Load(); count != 1 {
			t.Errorf("backfill loaded %d chains, expected it to resume the first", count)
		}
	})
}

func TestBlocksThatTheFeedDroppedAreBackfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 4)
		h.startStore()
		h.publishBlocks(1)
		h.skipBlocks(30)
		h.publishBlocks(5)
		h.expectCompleteHistory()
		if h.backfillCount.Load() == 0 {
			t.Error("no backfill ran")
		}
	})
}

func TestRetentionDeletesOldestRecordsAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 5)
		h.options.BytesMax = 300 << 10
		h.startStore()
		h.publishBlocks(60)
		h.skipBlocks(74)
		h.publishBlocks(10)
		h.waitUntilSaved()
		h.expectCompleteHistory()
		if sizeBytes := h.store.GetStoredBytes(); sizeBytes > h.options.BytesMax {
			t.Errorf("store has %d bytes, the maximum is %d", sizeBytes, h.options.BytesMax)
		}
		h.readView(func(view *View) {
			orders, funds := view.GetCoverage(ClassOrders), view.GetCoverage(ClassFunds)
			if !orders.Pruned || funds.RetainedFrom >= orders.RetainedFrom {
				t.Errorf("orders have coverage %+v and funds %+v, expected funds to be kept longer", orders, funds)
			}
			paths := require.Value(filepath.Glob(filepath.Join(h.options.Directory, "orders-*"+logExtension)))
			require.Equal(t, len(view.manifest.classes[ClassOrders].segments), len(paths))
		})
	})
}

func TestLowerBudgetDeletesOnlyOldestRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 15)
		h.startStore()
		h.publishBlocks(40) // One segment of each class holds them all.
		h.waitUntilSaved()
		h.options.BytesMax = h.store.GetStoredBytes() * 320 / 364
		h.stop()
		h.startStore()
		for range 8 {
			h.publishBlocks(5)
			h.waitUntilSaved()
			if coverage := h.store.GetCoverage(); h.Height()-coverage.RetainedFrom < 8 {
				t.Fatalf("at block %d, history starts at block %d", h.Height(), coverage.RetainedFrom)
			}
		}
		h.expectCompleteHistory()
		require.Equal(t, true, h.store.GetStoredBytes() <= h.options.BytesMax)
	})
}

func TestOperationsAfterTheftHaveNoOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 6)
		h.startStore()
		trader := replaytest.TraderAddress(0)
		theft := h.NewTransaction(h.Genesis.Custody.Address,
			ledger.Operation{Transfer: &ledger.Transfer{To: trader, Coin: "COIN", Amount: 1}})
		ignored := h.NewOperations(trader, protocol.TransferToken{Asset: replaytest.KAL, Amount: 1, To: replaytest.TraderAddress(1)})
		h.store.indexEvents(h.ApplyBlock(theft, ignored))
		h.store.indexEvents(h.ApplyBlock())
		h.store.indexEvents(h.ApplyBlock())
		h.publishBlocks(1)
		h.readView(func(view *View) {
			if transaction, found := view.FindTransaction(ignored.ComputeID(replaytest.ChainID)); found {
				t.Errorf("the frozen exchange reports outcome %+v", transaction)
			}
		})
	})
}

func TestBackfillWaitsForAnotherReplayAndThenRestoresWhatThatOmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 3)
		var isFinished atomic.Bool
		h.options.IsOtherReplayRunning = func() bool { return !isFinished.Load() }
		h.startStore()
		var skipped []*event.Block
		for range 30 {
			skipped = append(skipped, h.ApplyBlock())
		}
		for range 3 {
			h.store.indexEvents(h.ApplyBlock())
		}
		h.publishBlocks(10)
		for _, block := range skipped[10:] {
			require.Equal(t, true, h.store.AddReplayedBlock(t.Context(), block))
		}
		waittest.WaitUntil(t, "only blocks 1 to 10 are missing", func() bool {
			return slices.Equal(h.store.GetCoverage().Missing, []api.HeightRange{{From: 1, To: 10}})
		})
		require.Equal(t, 0, h.backfillCount.Load())
		isFinished.Store(true)
		h.expectCompleteHistory()
	})
}

func TestStoreWithoutTradingKeepsFundsAndReportsTheRestAsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1)
		h.options.OmitsTrading = true
		h.startStore()
		h.skipBlocks(10)
		h.publishBlocks(10)
		h.waitUntilSaved()
		require.Equal(t, 0, h.store.CountUnsavedBlocks())
		h.readView(func(view *View) {
			expected := make(listing)
			for _, block := range h.Events {
				listEvents(expected, view, block)
			}
			maps.DeleteFunc(expected, func(name string, _ []string) bool {
				list, _, _ := strings.Cut(name, " ")
				return slices.Contains([]string{"trades", "fills", "orders", "rejections"}, list)
			})
			require.Equal(t, expected, listView(view))
			require.Equal(t, 0, len(view.GetCoverage(ClassBlocks, ClassFunds).Missing))
			for _, class := range []Class{ClassTrades, ClassOrders} {
				require.Equal(t, []api.HeightRange{{From: 1, To: h.Height()}}, view.GetCoverage(class).Missing)
			}
		})
	})
}
