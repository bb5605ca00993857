package httpapi

import (
	"context"
	"net/http"
	"sync"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

// RequestTracker keeps requests from using a database that is being closed.
type RequestTracker struct {
	Lifetime context.Context
	cancel   context.CancelCauseFunc
	// inProgress is read-locked by each request.
	inProgress sync.RWMutex
}

// NewRequestTracker returns a tracker that admits requests until Close.
func NewRequestTracker() *RequestTracker {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &RequestTracker{Lifetime: ctx, cancel: cancel}
}

// TrackRequests makes Close cancel the requests to next and wait for them.
func (t *RequestTracker) TrackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.inProgress.RLock()
		defer t.inProgress.RUnlock()
		ServeDuring(t.Lifetime, next, writer, request)
	})
}

// Close cancels the requests in progress, waits for them, and makes later ones fail.
func (t *RequestTracker) Close() {
	t.cancel(ErrClosed)
	t.inProgress.Lock()
	defer t.inProgress.Unlock()
}

// ServeDuring serves a request whose context also ends with lifetime. If lifetime has already
// ended, it answers 503 with the cause.
func ServeDuring(lifetime context.Context, next http.Handler, writer http.ResponseWriter, request *http.Request) {
	if cause := context.Cause(lifetime); cause != nil {
		httpserve.WriteError(writer, http.StatusServiceUnavailable, cause.Error())
		return
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(lifetime, func() { cancel(context.Cause(lifetime)) })()
	next.ServeHTTP(writer, request.WithContext(ctx))
}
