package account

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/api"
)

// ErrUnknownFirstOrder means that Query.FromID names no order of the market.
var ErrUnknownFirstOrder = errors.New("order ids do not ascend, so a list can start only at the id of an existing order, or at a time")

// Query selects records of one market. The result is oldest first. With FromID or FromMs it has the first CountMax records that
// match, and otherwise the last.
type Query struct {
	Market string
	// FromID is the least id of a trade, or the id of the first order.
	FromID *uint64
	// FromMs and ToMs are inclusive.
	FromMs, ToMs *uint64
	// OrderID selects the fills of one order.
	OrderID  *uint64
	CountMax int
	// ExtendedCountMax lets the result exceed CountMax, up to this number, by the remaining records of its last millisecond.
	ExtendedCountMax int
}

type keyRange struct {
	// upper is exclusive.
	lower, upper []byte
	isReversed   bool
}

// scanRecords calls visit with the record of each key or index entry in keys, until it returns false.
func scanRecords[T any](database *pebble.DB, keys keyRange, visit func(T) bool) (err error) {
	snapshot := database.NewSnapshot()
	defer snapshot.Close()
	iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return err
	}
	start, advance := iterator.First, iterator.Next
	if keys.isReversed {
		start, advance = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid; isValid = advance() {
		var record T
		if keys.lower[0] == prefixFill {
			err = json.Unmarshal(iterator.Value(), &record)
		} else {
			_, err = readRecord(snapshot, iterator.Value(), &record)
		}
		if err != nil || !visit(record) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

func getBound(bound *uint64, defaultValue uint64) uint64 { return *cmp.Or(bound, &defaultValue) }

// newKeyRange returns the keys whose numbers start with fixedNumbers, and continue with one from first to last.
func newKeyRange(prefix byte, market string, first, last uint64, fixedNumbers ...uint64) keyRange {
	const beyondLastKey = math.MaxUint64
	return keyRange{
		lower: encodeKey(prefix, market, slices.Concat(fixedNumbers, []uint64{first})...),
		upper: encodeKey(prefix, market, slices.Concat(fixedNumbers, []uint64{last, beyondLastKey, beyondLastKey})...),
	}
}

// listRecords returns those of the records in keys that getTimeMs accepts and that are within the period of query.
func listRecords[T any](s *Store, query Query, keys keyRange, getTimeMs func(*T) (uint64, bool)) ([]T, error) {
	records, fromMs, toMs := []T{}, getBound(query.FromMs, 0), getBound(query.ToMs, math.MaxUint64)
	if fromMs > toMs {
		return records, nil
	}
	keys.isReversed = query.FromID == nil && query.FromMs == nil
	var lastMs uint64
	err := scanRecords(s.database, keys, func(record T) bool {
		timeMs, isListed := getTimeMs(&record)
		if len(records) >= query.CountMax && timeMs != lastMs {
			return false
		}
		if isListed && fromMs <= timeMs && timeMs <= toMs {
			records, lastMs = append(records, record), timeMs
		}
		return len(records) < max(query.CountMax, query.ExtendedCountMax)
	})
	if keys.isReversed {
		slices.Reverse(records)
	}
	return records, err
}

func (q *Query) selectPeriod(timePrefix byte) keyRange {
	return newKeyRange(timePrefix, q.Market, getBound(q.FromMs, 0), getBound(q.ToMs, math.MaxUint64))
}

// ListFills returns the fills that query selects.
func (s *Store) ListFills(query Query) ([]api.Fill, error) {
	keys := query.selectPeriod(prefixFillByTime)
	if query.OrderID != nil {
		keys = newKeyRange(prefixFillByOrder, query.Market, getBound(query.FromID, 0), math.MaxUint64, *query.OrderID)
	} else if query.FromID != nil {
		keys = newKeyRange(prefixFill, query.Market, *query.FromID, math.MaxUint64)
	}
	return listRecords(s, query, keys, func(fill *api.Fill) (uint64, bool) { return fill.TimestampMs, true })
}

// ListOrderFills returns the fills that make up order.Filled. It returns none if they exceed countMax, or if the store lacks one.
func (s *Store) ListOrderFills(order *Order, countMax int) ([]api.Fill, error) {
	fills, err := s.ListFills(Query{Market: order.Market, OrderID: &order.ID, FromID: new(uint64), CountMax: countMax})
	filled := "0"
	for index := 0; index < len(fills) && err == nil; index++ {
		if filled, err = addAmounts(filled, fills[index].Quantity); filled == order.Filled {
			return fills[:index+1], nil
		}
	}
	return nil, err
}

// ListOrders returns the orders that query selects by their creation, except for pending and lost ones.
// Order ids do not ascend, so a FromID other than 0 must name a stored order; otherwise the error is ErrUnknownFirstOrder.
func (s *Store) ListOrders(query Query) ([]Order, error) {
	keys := query.selectPeriod(prefixOrderByTime)
	if firstID := getBound(query.FromID, 0); firstID != 0 {
		first, found, err := s.FindOrder(OrderKey{query.Market, firstID})
		if err != nil || !found {
			return nil, cmp.Or(err, ErrUnknownFirstOrder)
		}
		if first.CreatedMs > getBound(query.ToMs, math.MaxUint64) {
			return []Order{}, nil
		}
		keys.lower = first.encodeTimeKey()
	}
	return listRecords(s, query, keys, func(order *Order) (uint64, bool) {
		return order.CreatedMs, order.Status != StatusPending && order.Status != StatusLost
	})
}

// ListLiveOrders returns the pending and open orders of market, or of all markets if it is empty, oldest first.
func (s *Store) ListLiveOrders(market string) []Order {
	s.mutex.Lock()
	var orders []Order
	for key, order := range s.liveOrders {
		if market == "" || key.Market == market {
			orders = append(orders, order)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(orders, func(a, b Order) int { return cmp.Or(cmp.Compare(a.CreatedMs, b.CreatedMs), cmp.Compare(a.ID, b.ID)) })
	return orders
}

// FindOrder returns the order with key.
func (s *Store) FindOrder(key OrderKey) (order Order, found bool, err error) {
	found, err = readRecord(s.database, key.encode(), &order)
	return order, found, err
}

// waitForOrder returns the order with key once it is closed or isAwaited accepts it.
func (s *Store) waitForOrder(ctx context.Context, key OrderKey, isAwaited func(*Order) bool) (Order, error) {
	for {
		s.mutex.Lock()
		order, isLive := s.liveOrders[key]
		if !isLive || isAwaited(&order) {
			// With the mutex, no repetition of a rejected order can replace the record before it is read.
			order, found, err := s.FindOrder(key)
			s.mutex.Unlock()
			if err != nil || !found || order.Status == StatusLost {
				return order, errors.Join(ErrUnknownOutcome, err)
			}
			return order, nil
		}
		if s.orderSignals[key] == nil {
			s.orderSignals[key] = make(chan struct{})
		}
		changed := s.orderSignals[key]
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return order, ErrUnknownOutcome
		}
	}
}

// listDecidedOrders is ListOrders, except that no order can later appear before the last one of its result. It waits for
// the pending orders that would.
func (s *Store) listDecidedOrders(ctx context.Context, query Query) ([]Order, error) {
	liveOrders := s.ListLiveOrders(query.Market)
	orders, err := s.ListOrders(query)
	if err != nil || len(orders) == 0 {
		return orders, err
	}
	lastMs := orders[len(orders)-1].CreatedMs
	earlier := slices.DeleteFunc(liveOrders, func(order Order) bool { return order.Status != StatusPending || order.CreatedMs > lastMs })
	if len(earlier) == 0 {
		return orders, nil
	}
	for _, pending := range earlier {
		order, err := s.waitForOrder(ctx, pending.GetKey(), func(order *Order) bool { return order.Status != StatusPending })
		if err != nil && order.Status != StatusLost {
			return nil, err
		}
	}
	query.ToMs = &lastMs
	return s.ListOrders(query)
}
