package ledgerapi

import (
	"context"
	"time"
)

// ServiceTimeHeader is in a replica's response to a submission. It has the microseconds from the request's arrival at
// that replica to its answer, including the call to the leader.
const ServiceTimeHeader = "Kaldera-Service-Time-Us"

type serviceTimeKey struct{}

// WithServiceTimeHandler returns a context with which a submission passes each ServiceTimeHeader to handle, on any
// goroutine. A deriver and a ledger of release 0.5.0 send none.
func WithServiceTimeHandler(ctx context.Context, handle func(time.Duration)) context.Context {
	return context.WithValue(ctx, serviceTimeKey{}, handle)
}

// ReportServiceTime calls the handler of WithServiceTimeHandler, if ctx has one.
func ReportServiceTime(ctx context.Context, serviceTime time.Duration) {
	if handle, found := ctx.Value(serviceTimeKey{}).(func(time.Duration)); found {
		handle(serviceTime)
	}
}
