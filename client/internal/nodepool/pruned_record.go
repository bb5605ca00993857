package nodepool

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// retainedRecordTimeout bounds the delay that a silent node adds to the lookup of an absent record.
const retainedRecordTimeout = 3 * time.Second

// findRetainedRecord follows a not_found from the node at absentIndex. If that node has pruned its history, it asks the
// others for target, and returns the first answer that is not stale and lies in the pruned blocks, or nil.
// It does not change the selected node.
func findRetainedRecord[T any](ctx context.Context, c Caller, absentIndex int, target string) *T {
	ctx, cancel := context.WithTimeout(ctx, retainedRecordTimeout)
	defer cancel()
	status, _ := c.FetchStatus(ctx, absentIndex) // A node that fails has pruned nothing.
	coverage := status.History
	if !coverage.Pruned {
		return nil
	}
	records := make(chan *T, c.Len()-1)
	for offset := range cap(records) {
		go func() {
			index, record := (absentIndex+1+offset)%c.Len(), new(T)
			if c.RoundTrip(ctx, index, Call{Target: target, Response: record}) != nil ||
				GetAsOf(record).Stale || !isRecordBelow(record, coverage.RetainedFrom) {
				record = nil
			}
			records <- record
		}()
	}
	for range cap(records) {
		if record := <-records; record != nil {
			return record
		}
	}
	return nil
}

// isRecordBelow reports whether lookup describes only blocks below height. The selected node has denied any other record.
func isRecordBelow(lookup any, height uint64) bool {
	switch record := lookup.(type) {
	case *api.TransactionLookup:
		return record.Inclusion != nil && record.Inclusion.Height < height
	case *api.OrderLookup:
		return record.Order.Closed != nil && record.Order.Closed.Height < height
	case *api.PayoutLookup:
		return record.Payout.Cause.Height < height && (record.Payout.Payment == nil || record.Payout.Payment.Height < height)
	default:
		return false
	}
}
