package service

import (
	"context"
	"net/http"
	"sync"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

// requestTracker keeps requests from using a database that is being closed.
type requestTracker struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// inProgress is read-locked by each request.
	inProgress sync.RWMutex
}

func newRequestTracker() *requestTracker {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &requestTracker{ctx: ctx, cancel: cancel}
}

func (t *requestTracker) trackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.inProgress.RLock()
		defer t.inProgress.RUnlock()
		serveDuring(t.ctx, next, writer, request)
	})
}

// Close cancels the requests in progress, waits for them, and makes later ones fail.
func (t *requestTracker) Close() {
	t.cancel(errClosed)
	t.inProgress.Lock()
	defer t.inProgress.Unlock()
}

// serveDuring serves a request whose context also ends with lifetime. If lifetime has already
// ended, it answers 503 with the cause.
func serveDuring(lifetime context.Context, next http.Handler, writer http.ResponseWriter, request *http.Request) {
	if cause := context.Cause(lifetime); cause != nil {
		httpserve.WriteError(writer, http.StatusServiceUnavailable, cause.Error())
		return
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(lifetime, func() { cancel(context.Cause(lifetime)) })()
	next.ServeHTTP(writer, request.WithContext(ctx))
}
