package account

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// initialRecordCount is the number of fills, and of closed orders, with which the store of an unused key starts.
	initialRecordCount = 10_000
	// reloadRecordCountMax bounds each list that fills a gap, so that the store can keep both.
	reloadRecordCountMax = RecordCountMax / 2
	pageSize             = 1000
)

// snapshot has every order that is open in its block, each as of a block from firstHeight to that one. Some may have closed since.
type snapshot struct {
	api.AsOf
	firstHeight uint64
	openOrders  []api.Order
	// missing is what the history lacks between the store's block and this one.
	missing missingHistory
}

func (s *snapshot) getBlock() ledger.BlockRef {
	return ledger.BlockRef{Height: s.Height, Hash: s.BlockHash}
}

func (a *Account) readSnapshot(ctx context.Context) (*snapshot, error) {
	result, nodes := new(snapshot), a.nodes.WithMinHeight(a.getBlock().Height)
	orders, err := client.CollectPages(math.MaxInt, func(request client.PageRequest) (*api.Page[api.Order], error) {
		page, err := readPageWithRetries(ctx, func() (*api.Page[api.Order], error) {
			return nodes.ListOrders(ctx, a.trader.Address(), client.OrderFilter{}, request)
		})
		if err == nil {
			result.AsOf = page.AsOf // The pages of the result are on one chain, so the finality of the last implies that of all.
		}
		return page, err
	})
	if err != nil {
		return nil, fmt.Errorf("read the open orders: %w", err)
	}
	result.firstHeight, result.openOrders = orders.Height, orders.Items
	slices.Reverse(result.openOrders)
	return result, nil
}

// gap is the final blocks above afterHeight, up to lastHeight.
type gap struct {
	afterHeight, lastHeight uint64
	recordCountMax          int
}

// readGap returns the records of a history list that are in g, oldest first. Unless missingToMs is 0, records up to that time may be missing.
func readGap[T any](
	ctx context.Context, g gap, getInclusion func(*T) api.Inclusion, list func(client.PageRequest) (*api.Page[T], error),
) (records []T, missingToMs uint64, err error) {
	for request, hasMore := (client.PageRequest{Limit: pageSize}), true; hasMore; {
		page, err := readPageWithRetries(ctx, func() (*api.Page[T], error) { return list(request) })
		if err != nil {
			return nil, 0, err
		}
		coverage := cmp.Or(page.History, new(api.Coverage))
		if isRestoring(coverage, g) {
			return nil, 0, fmt.Errorf("the node is still restoring its history of blocks %d to %d", g.afterHeight+1, g.lastHeight)
		}
		request.Cursor, hasMore = page.NextCursor, page.NextCursor != ""
		if missingToMs = 0; !isRetained(coverage, g.afterHeight) {
			missingToMs = cmp.Or(coverage.PrunedUntilMs, uint64(time.Now().UnixMilli()))
		}
		for index := range page.Items {
			switch inclusion := getInclusion(&page.Items[index]); {
			case inclusion.Height <= g.afterHeight:
				hasMore = false
			case inclusion.Height > g.lastHeight:
			case len(records) == g.recordCountMax:
				hasMore, missingToMs = false, max(missingToMs, inclusion.TimestampMs)
			default:
				records = append(records, page.Items[index])
			}
		}
	}
	slices.Reverse(records)
	return records, missingToMs, nil
}

// readLongestGap is readGap at the node that retains most of the list.
func readLongestGap[T any](
	ctx context.Context, a *Account, g gap, getInclusion func(*T) api.Inclusion, readPage pageReader[T],
) (records []T, missingToMs uint64, err error) {
	// A node with this height has the gap's last block, and no other branch.
	nodes := selectListHistory(ctx, a, g.afterHeight, readPage).WithMinHeight(g.lastHeight + ledger.FinalityDepth)
	return readGap(ctx, g, getInclusion, func(request client.PageRequest) (*api.Page[T], error) { return readPage(ctx, nodes, request) })
}

// applySnapshot advances the store to the block of s, which is final, through the node's history.
func (a *Account) applySnapshot(ctx context.Context, s *snapshot) error {
	missed := gap{afterHeight: a.getBlock().Height, lastHeight: s.Height, recordCountMax: reloadRecordCountMax}
	if missed.afterHeight == 0 {
		// The orders of a used key stand for client ids that must not execute again.
		if _, next, err := a.readNextSequence(ctx); err != nil {
			return fmt.Errorf("read the key's sequence number: %w", err)
		} else if next <= 1 { // A key's first transaction is a no-op.
			missed.recordCountMax = initialRecordCount
		}
	}
	fills, fillsToMs, err := readLongestGap(ctx, a, missed, func(fill *api.Fill) api.Inclusion { return fill.Inclusion }, a.readFillPage)
	if err != nil {
		return fmt.Errorf("read the fills: %w", err)
	}
	getClosure := func(order *api.Order) api.Inclusion { return *cmp.Or(order.Closed, new(api.Inclusion)) }
	closedOrders, ordersToMs, err := readLongestGap(ctx, a, missed, getClosure, a.readClosedOrderPage)
	if err != nil {
		return fmt.Errorf("read the closed orders: %w", err)
	}
	// The lists of an unused key start with its store.
	if isKeyUsed := missed.recordCountMax == reloadRecordCountMax; isKeyUsed && (fillsToMs != 0 || ordersToMs != 0) {
		s.missing = missingHistory{fillsToMs: fillsToMs, ordersToMs: ordersToMs}
		a.logger.Warn("the history lacks some fills or orders, whose client ids could execute again; a statement has all fills",
			"after_height", missed.afterHeight, "last_height", s.Height)
		a.options.ObserveGap()
	}
	a.updateState(func(state *State) { state.changedHeight = s.Height })
	return a.applyHistory(s, closedOrders, fills, ordersToMs == 0)
}

// applyHistory is applyBlocks for the records between the store's block and that of latest. It closes, as lost, each order whose
// outcome they may lack.
func (s *Store) applyHistory(latest *snapshot, closedOrders []api.Order, fills []api.Fill, hasAllOrders bool) error {
	isListed, closureHeights := map[OrderKey]bool{}, map[OrderKey]uint64{}
	for _, order := range closedOrders {
		if key := (OrderKey{order.Market, order.ID}); order.Status != api.OrderRejected && !isTrigger(order) {
			isListed[key], closureHeights[key] = true, order.Closed.Height
		}
	}
	// Between two pages, a listed order may have closed or traded. So the fills count, unless some are missing.
	filledByOrder, err := s.sumFills(fills)
	if err != nil {
		return err
	}
	var gapStartMs uint64
	if latest.missing != (missingHistory{}) {
		if gapStartMs, err = s.findNewestFillMs(); err != nil {
			return err
		}
	}
	events := closedOrders
	for _, order := range latest.openOrders {
		key := OrderKey{order.Market, order.ID}
		if closureHeights[key] == 0 && isAmountLess(order.Filled, filledByOrder[key]) {
			order.Filled = filledByOrder[key]
		}
		if closureHeights[key] <= latest.firstHeight {
			isListed[key], events = true, append(events, order)
		}
	}
	return s.applyBlocks(latest.getBlock(), events, fills, func(u *update) {
		for _, key := range slices.SortedFunc(maps.Keys(s.liveOrders), func(a, b OrderKey) int { return cmp.Compare(a.ID, b.ID) }) {
			if order := u.loadOrder(key); !isListed[key] && (order.Status == api.OrderOpen || (order.Status == StatusPending && !hasAllOrders)) {
				u.closeOrder(order, StatusLost)
			}
		}
		u.metadata.Gaps.Fills.extend(gapStartMs+1, latest.missing.fillsToMs)
		u.metadata.Gaps.Orders.extend(gapStartMs+1, latest.missing.ordersToMs)
		u.addLostOrders(fills, reloadRecordCountMax-len(closedOrders))
	})
}

// addLostOrders stores as lost the newest countMax orders that only fills show, so that their client ids stay used. A node retains
// fills far longer than closed orders.
func (u *update) addLostOrders(fills []api.Fill, countMax int) {
	for index := len(fills) - 1; index >= 0 && countMax > 0; index-- {
		fill := &fills[index]
		order := u.loadOrder(OrderKey{fill.Market, fill.OrderID})
		if !isConnectorOrderID(fill.OrderID) || (order.ID != 0 && order.Status != api.OrderRejected) {
			continue
		}
		order.Order = api.Order{ID: fill.OrderID, Market: fill.Market, Status: StatusLost}
		order.CreatedMs, order.UpdatedMs = cmp.Or(order.CreatedMs, fill.TimestampMs), fill.TimestampMs
		u.saveOrder(order)
		countMax--
	}
}

// sumFills returns what each order of fills has filled with them.
func (s *Store) sumFills(fills []api.Fill) (filledByOrder map[OrderKey]string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	filledByOrder = map[OrderKey]string{}
	for _, fill := range fills {
		key := OrderKey{fill.Market, fill.OrderID}
		if filledByOrder[key], err = addAmounts(cmp.Or(filledByOrder[key], s.liveOrders[key].Filled, "0"), fill.Quantity); err != nil {
			return nil, err
		}
	}
	return filledByOrder, nil
}
