package account

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const testMarket = "KAL/COIN"

func openTestStore(t *testing.T, fileSystem vfs.FS) *Store {
	store := require.Value(openStore(fileSystem, "store", ledger.Address{1}, ledger.Address{2}))
	t.Cleanup(func() { require.NoError(t, store.database.Close()) })
	return store
}

func addOrder(store *Store, clientID string) (Order, error) {
	return store.addPendingOrder(Order{Order: api.Order{Market: testMarket, Quantity: "10.0"}, ClientID: clientID, CreatedMs: 1})
}

func newEvent(id uint64, status, filled string, height uint64) api.Order {
	event := api.Order{ID: id, Market: testMarket, Quantity: "10.0", Filled: filled, Status: status}
	if status != api.OrderOpen {
		event.Closed = &api.Inclusion{Height: height, TimestampMs: height}
	}
	return event
}

func newFill(id, orderID uint64, quantity string) api.Fill {
	return api.Fill{Trade: api.Trade{ID: id, Market: testMarket, Quantity: quantity, Value: quantity}, OrderID: orderID}
}

func describeOrder(store *Store, id uint64) string {
	order, _, err := store.FindOrder(OrderKey{testMarket, id})
	return fmt.Sprint(order.Status, " ", order.Filled, " ", order.FilledValue, " ", err)
}

func TestClientIDAndSequenceBoundSurviveAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openTestStore(t, fileSystem)
	require.NoError(t, store.saveSequenceBound(70))
	order := require.Value(addOrder(store, "a"))
	require.NoError(t, store.syncWrites())

	restarted := openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	_, err := addOrder(restarted, "a")
	require.Equal(t, true, errors.Is(err, ErrDuplicateClientID))
	require.Equal(t, []Order{order}, restarted.ListLiveOrders(""))
	require.Equal(t, 70, restarted.sequenceBound)

	_, err = openStore(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "store", ledger.Address{1}, ledger.Address{3})
	require.ErrorContains(t, err, "it belongs to key")
}

func TestStoreKeepsOpenOrdersAndABoundedNumberOfOtherRecords(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	store.recordCountMax = 10
	countKeys := func() (keyCount int) {
		iterator := require.Value(store.database.NewIter(nil))
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			keyCount++
		}
		require.NoError(t, iterator.Close())
		return keyCount
	}
	// The rejected order leaves the queue long before the open one with its client id.
	rejected := require.Value(addOrder(store, "open"))
	require.NoError(t, store.rejectOrders(map[attemptKey]api.Reason{rejected.getAttemptKey(): {}}))
	open := require.Value(addOrder(store, "open"))
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, []api.Order{newEvent(open.ID, api.OrderOpen, "0.0", 1)}, nil, nil))
	var keyCounts []int
	for index := range uint64(100) {
		id := require.Value(addOrder(store, fmt.Sprint("order", index))).ID
		events, fills := []api.Order{newEvent(id, api.OrderFilled, "10.0", index)}, []api.Fill{newFill(index, id, "10.0")}
		require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: index + 2}, events, fills, nil))
		keyCounts = append(keyCounts, countKeys())
	}
	require.Equal(t, keyCounts[10], keyCounts[99])
	require.Equal(t, 5, len(require.Value(store.ListFills(Query{Market: testMarket, CountMax: 100}))))
	for clientID, isKept := range map[string]bool{"open": true, "order95": true, "order94": false} {
		_, err := addOrder(store, clientID)
		require.Equal(t, isKept, errors.Is(err, ErrDuplicateClientID))
	}
}

// CONNECT-3: CCXT's option paginate continues a millisecond beyond each page.
func TestExtendedPageEndsWithAWholeMillisecond(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	var events []api.Order
	var fills []api.Fill
	for id := uint64(1); id <= 9; id++ {
		timeMs := (id + 2) / 3
		events, fills = append(events, newEvent(id, api.OrderFilled, "10.0", timeMs)), append(fills, newFill(id, id, "10.0"))
		fills[id-1].TimestampMs = timeMs
	}
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 3}, events, fills, nil))
	for extendedCountMax, expectedCount := range map[int]int{0: 4, 5: 5, 100: 6} {
		for _, fromMs := range []*uint64{nil, new(uint64)} {
			query := Query{Market: testMarket, FromMs: fromMs, CountMax: 4, ExtendedCountMax: extendedCountMax}
			require.Equal(t, expectedCount, len(require.Value(store.ListOrders(query))))
			require.Equal(t, expectedCount, len(require.Value(store.ListFills(query))))
		}
	}
}

func TestOrderWhoseHistoryIsPrunedStaysUnknown(t *testing.T) {
	for hasAllOrders, expectedPending := range map[bool]string{true: "pending 0 0 <nil>", false: "lost 0 0 <nil>"} {
		store := openTestStore(t, vfs.NewMem())
		missing, listed, pending := require.Value(addOrder(store, "a")), require.Value(addOrder(store, "b")), require.Value(addOrder(store, "c"))
		opened := []api.Order{newEvent(missing.ID, api.OrderOpen, "0.0", 1), newEvent(listed.ID, api.OrderOpen, "0.0", 1)}
		require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, opened, nil, nil))

		latest := &snapshot{AsOf: api.AsOf{Height: 9}, firstHeight: 9, openOrders: []api.Order{newEvent(listed.ID, api.OrderOpen, "4.0", 9)}}
		require.NoError(t, store.applyHistory(latest, nil, []api.Fill{newFill(1, listed.ID, "1.0")}, hasAllOrders))
		require.Equal(t, "open 4.0  <nil>", describeOrder(store, listed.ID)) // The value of the missing fill is unknown.
		require.Equal(t, expectedPending, describeOrder(store, pending.ID))
		_, err := store.waitForOrder(context.Background(), missing.GetKey(), func(*Order) bool { return true })
		require.Equal(t, true, errors.Is(err, ErrUnknownOutcome))
		_, err = addOrder(store, "a")
		require.Equal(t, true, errors.Is(err, ErrDuplicateClientID))
	}
}

func TestOrderThatChangesBetweenTwoPagesGetsItsLaterState(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	latest := &snapshot{AsOf: api.AsOf{Height: 9}, firstHeight: 7, openOrders: []api.Order{newEvent(1, api.OrderOpen, "0.0", 7), newEvent(2, api.OrderOpen, "1.0", 7)}}
	fills := []api.Fill{newFill(1, 2, "1.0"), newFill(2, 1, "10.0"), newFill(3, 2, "2.0")}
	fills[0].Height, fills[1].Height, fills[2].Height = 7, 8, 9
	require.NoError(t, store.applyHistory(latest, []api.Order{newEvent(1, api.OrderFilled, "10.0", 8)}, fills, true))
	require.Equal(t, "filled 10.0 10.0 <nil>", describeOrder(store, 1))
	require.Equal(t, "open 3.0 3.0 <nil>", describeOrder(store, 2))
}

func TestAmendmentByAnotherProgramKeepsTheFills(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	var reportedFills []uint64
	store.observeChanges = func(changes []Change) {
		for _, change := range changes {
			if change.Kind == ChangeFilled {
				reportedFills = append(reportedFills, change.Fill.ID)
			}
		}
	}
	replaced := newEvent(1, api.OrderCancelled, "3.0", 1)
	replaced.Reason = &api.Reason{Code: protocol.ReasonReplaced.String()}
	events := []api.Order{newEvent(1, api.OrderOpen, "3.0", 1), replaced, newEvent(1, api.OrderOpen, "5.0", 1)}
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, events, []api.Fill{newFill(1, 1, "3.0"), newFill(2, 1, "2.0")}, nil))
	require.Equal(t, "open 5.0 5.0 <nil>", describeOrder(store, 1))
	require.Equal(t, []uint64{1, 2}, reportedFills)
}

// CLIENT-806
func TestAmendmentIsReportedWithoutAClosure(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	var kinds []ChangeKind
	store.observeChanges = func(changes []Change) {
		for _, change := range changes {
			kinds = append(kinds, change.Kind)
		}
	}
	opened, replaced := newEvent(1, api.OrderOpen, "0", 1), newEvent(1, api.OrderCancelled, "0", 1)
	replaced.Reason = &api.Reason{Code: protocol.ReasonReplaced.String()}
	events := []api.Order{opened, replaced, opened, replaced, newEvent(2, api.OrderOpen, "0", 1)}
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, events, nil, nil))
	require.Equal(t, []ChangeKind{ChangeAccepted, ChangeReduced, ChangeClosed, ChangeAccepted}, kinds)
}

// A store takes every event with the id of its pending order for its own, whichever program has placed that order.
func TestConnectorsOfOneAccountUseDistinctOrderIDs(t *testing.T) {
	first, second, copied := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
	second.keyAddress[0]++
	isUsed := map[uint64]bool{}
	addUnnamedOrder := func(store *Store) Order {
		return require.Value(addOrder(store, (&Account{Store: store}).AddArrival(testMarket, "").clientID))
	}
	for _, order := range []Order{
		require.Value(addOrder(first, "a")), require.Value(addOrder(second, "a")), addUnnamedOrder(first), addUnnamedOrder(copied),
	} {
		if isUsed[order.ID] || order.ID >= 1<<52 {
			t.Errorf("order %q has id %d, expected an unused one below 2^52", order.ClientID, order.ID)
		}
		isUsed[order.ID] = true
	}
}

func TestLateRejectionSparesTheRepetitionOfItsOrder(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	first := require.Value(addOrder(store, "a"))
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, []api.Order{newEvent(first.ID, api.OrderRejected, "0.0", 1)}, nil, nil))
	repeated := require.Value(store.addPendingOrder(Order{Order: first.Order, ClientID: "a", CreatedMs: 2}))
	require.NoError(t, store.rejectOrders(map[attemptKey]api.Reason{first.getAttemptKey(): {}}))
	require.Equal(t, "pending 0 0 <nil>", describeOrder(store, repeated.ID))

	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 2}, []api.Order{newEvent(repeated.ID, api.OrderOpen, "0.0", 2)}, nil, nil))
	require.Equal(t, 1, len(require.Value(store.ListOrders(Query{Market: testMarket, CountMax: 10}))))
}

func TestLookupNeverReturnsThePendingRepetitionOfARejectedOrder(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	ctx, cancel := context.WithCancel(t.Context())
	key := OrderKey{testMarket, store.computeOrderID("a")}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				order, err := store.waitForOrder(ctx, key, func(order *Order) bool { return order.Status != StatusPending })
				if err == nil && order.Status == StatusPending {
					t.Error("waitForOrder returned a pending order")
					cancel()
				}
			}
		})
	}
	for attemptIndex := 0; attemptIndex < 5000 && ctx.Err() == nil; attemptIndex++ {
		order := require.Value(addOrder(store, "a"))
		require.NoError(t, store.rejectOrders(map[attemptKey]api.Reason{order.getAttemptKey(): {}}))
	}
	cancel()
	readers.Wait()
}

func TestListOfOrdersNeverPassesOneThatAppearsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, query := openTestStore(t, vfs.NewMem()), Query{Market: testMarket, FromMs: new(uint64), CountMax: 10}
		pending := require.Value(addOrder(store, "a"))
		require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, []api.Order{newEvent(7, api.OrderOpen, "0.0", 1)}, nil, nil))
		var orders []Order
		listed := startCall(func() (err error) {
			orders, err = store.ListOrdersWithoutGaps(t.Context(), query)
			return err
		})
		synctest.Wait()
		require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 2}, []api.Order{newEvent(pending.ID, api.OrderOpen, "0.0", 2)}, nil, nil))
		require.NoError(t, <-listed)
		require.Equal(t, 2, len(orders))

		// The block of another program's order has an earlier time than the last listed order.
		require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 3}, []api.Order{newEvent(8, api.OrderCancelled, "0.0", 3)}, nil, nil))
		query.FromMs = &orders[1].CreatedMs
		require.Equal(t, 2, len(require.Value(store.ListOrdersWithoutGaps(t.Context(), query))))
	})
}

func TestSoldListedTokenHasAZeroBalance(t *testing.T) {
	var published []api.Balance
	a := &Account{options: Options{ObserveBalances: func(balances []api.Balance) { published = balances }}}
	a.state.Store(State{Markets: []api.Market{{Token: "KAL"}, {Token: "GEM", LotSize: "0.01"}, {Token: "GEM", LotSize: "0.01"}}})
	a.publishBalances(&api.Balances{Balances: []api.Balance{{Asset: "KAL", Total: "1"}}})
	require.Equal(t, []api.Balance{{Asset: "KAL", Total: "1"}, {Asset: "GEM", Available: "0.00", Held: "0.00", Total: "0.00"}}, published)
}

func TestRefusedPageKeepsTheEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cursors []string
		heights, _, err := readGap(t.Context(), gap{lastHeight: 9, recordCountMax: 10}, func(height *uint64) api.Inclusion { return api.Inclusion{Height: *height} },
			func(request client.PageRequest) (*api.Page[uint64], error) {
				switch cursors = append(cursors, request.Cursor); len(cursors) {
				case 1:
					return &api.Page[uint64]{Items: []uint64{2}, NextCursor: "next"}, nil
				case 2:
					return nil, client.ErrUnavailable
				default:
					return &api.Page[uint64]{Items: []uint64{1}}, nil
				}
			})
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 2}, heights)
		require.Equal(t, []string{"", "next", "next"}, cursors)
	})
}

// CLIENT-823
func TestAmendmentHasTheTimeOfItsBlock(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	const amendmentMs = 1 << 60
	opened, replaced := newEvent(1, api.OrderOpen, "0", 1), newEvent(1, api.OrderCancelled, "0", amendmentMs)
	replaced.Reason = &api.Reason{Code: protocol.ReasonReplaced.String()}
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 1}, []api.Order{opened}, nil, nil))
	var reportedTimesMs []uint64
	store.observeChanges = func(changes []Change) { reportedTimesMs = append(reportedTimesMs, changes[0].Order.UpdatedMs) }
	require.NoError(t, store.applyBlocks(ledger.BlockRef{Height: 2}, []api.Order{replaced, opened}, nil, nil))
	require.Equal(t, []uint64{amendmentMs}, reportedTimesMs)
}
