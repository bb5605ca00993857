package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/api"
)

// ErrHistoryGap means that a list could lack records, which no node had when the store was loaded.
var ErrHistoryGap = errors.New("the connector does not know all records of this range")

// historyGap is the period in which a list of the store may lack records. Both times are inclusive. The zero value is no period.
type historyGap struct {
	FromMs uint64 `json:"from_ms"`
	ToMs   uint64 `json:"to_ms"`
}

// historyGaps has one period for each list, which spans all of its gaps.
type historyGaps struct {
	Fills  historyGap `json:"fills,omitzero"`
	Orders historyGap `json:"orders,omitzero"`
}

// missingHistory has the time of the newest record that a load may lack in each list, or 0 if it lacks none.
type missingHistory struct{ fillsToMs, ordersToMs uint64 }

func (g historyGap) overlaps(fromMs, toMs uint64) bool {
	return g.ToMs != 0 && fromMs <= g.ToMs && g.FromMs <= toMs
}

func (g historyGap) newError() error {
	return fmt.Errorf("%w: no node had those from %d to %d; pass a startTime of at least %d, or export a statement", ErrHistoryGap, g.FromMs, g.ToMs, g.ToMs+1)
}

func (g *historyGap) extend(fromMs, toMs uint64) {
	if g.ToMs == 0 && toMs != 0 {
		g.FromMs = fromMs
	}
	if toMs != 0 {
		g.ToMs = max(g.ToMs, g.FromMs, toMs)
	}
}

// findNewestFillMs returns the time of the last fill that the store has saved in any market, or 0. Every gap to come is after it.
func (s *Store) findNewestFillMs() (timeMs uint64, err error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixRetention}, UpperBound: []byte{prefixRetention + 1}})
	if err != nil {
		return 0, err
	}
	isValid := iterator.Last()
	for isValid && iterator.Value()[0] != prefixFill {
		isValid = iterator.Prev()
	}
	var fill api.Fill
	if isValid {
		_, err = readRecord(s.database, iterator.Value(), &fill)
	}
	return fill.TimestampMs, errors.Join(err, iterator.Close())
}

func (s *Store) getGaps() historyGaps {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.metadata.Gaps
}

// MayLackOrders reports whether the account can have had an order of which the store has no record.
func (s *Store) MayLackOrders() bool { return s.getGaps().Orders.ToMs != 0 }

// excludeGap returns records, which query has selected from startMs on, if g can have no record among them. A query for the newest
// records gets those after g. Otherwise the error is ErrHistoryGap.
func excludeGap[T any](g historyGap, query Query, startMs uint64, records []T, getTimeMs func(*T) uint64) ([]T, error) {
	fromMs, toMs := max(startMs, getBound(query.FromMs, 0)), getBound(query.ToMs, math.MaxUint64)
	isNewest := query.FromID == nil && query.FromMs == nil
	if isFull := len(records) > 0 && len(records) >= query.CountMax; isFull && isNewest {
		fromMs = getTimeMs(&records[0])
	} else if isFull {
		toMs = getTimeMs(&records[len(records)-1])
	}
	if !g.overlaps(fromMs, toMs) {
		return records, nil
	}
	// A reader that pages backward takes an empty page for the start of the list.
	records = slices.DeleteFunc(records, func(record T) bool { return getTimeMs(&record) <= g.ToMs })
	if isNewest && (len(records) > 0 || query.ToMs == nil) {
		return records, nil
	}
	return nil, g.newError()
}

// ListFillsWithoutGaps is ListFills, or else returns ErrHistoryGap.
func (s *Store) ListFillsWithoutGaps(query Query) ([]api.Fill, error) {
	fills, err := s.ListFills(query)
	g := s.getGaps().Fills
	if err != nil || g.ToMs == 0 {
		return fills, err
	}
	if query.OrderID != nil {
		if order, _, err := s.FindOrder(OrderKey{query.Market, *query.OrderID}); err != nil || order.FilledValue == "" || order.Status == StatusLost {
			return nil, cmp.Or(err, g.newError())
		}
		return fills, nil
	}
	// Trade ids ascend with the time, so no trade from FromID on is older than a stored one with at most that id.
	var startMs uint64
	if query.FromID != nil {
		keys := newKeyRange(prefixFill, query.Market, 0, *query.FromID)
		keys.isReversed = true
		err = scanRecords(s.database, keys, func(fill api.Fill) bool {
			startMs = fill.TimestampMs
			return false
		})
	}
	if err != nil {
		return nil, err
	}
	return excludeGap(g, query, startMs, fills, func(fill *api.Fill) uint64 { return fill.TimestampMs })
}

// ListOrdersWithoutGaps is listDecidedOrders, or else returns ErrHistoryGap.
func (s *Store) ListOrdersWithoutGaps(ctx context.Context, query Query) ([]Order, error) {
	orders, err := s.listDecidedOrders(ctx, query)
	var first Order
	if firstID := getBound(query.FromID, 0); firstID != 0 && err == nil {
		first, _, err = s.FindOrder(OrderKey{query.Market, firstID})
	}
	if err != nil {
		return nil, err
	}
	return excludeGap(s.getGaps().Orders, query, first.CreatedMs, orders, func(order *Order) uint64 { return order.CreatedMs })
}
