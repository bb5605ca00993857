package service

import (
	"context"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ingress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

const (
	signerSlotCount     = 256
	submissionSlotCount = 256
	querySlotCount      = replication.ForwardedRequestsMax - signerSlotCount - submissionSlotCount
	// cancellationDelay is how long a forwarded request outlives its client. Canceling it closes its connection, so
	// clients that time out would otherwise cost the leader a TLS handshake each.
	cancellationDelay = 2 * time.Second
)

// leaderSlots bounds the requests that one replica or mirror has in progress at the leader. Signers, submissions and
// queries have separate slots, so that none of them waits for another.
type leaderSlots struct{ signers, submissions, queries *ingress.FairSemaphore }

func newLeaderSlots() leaderSlots {
	return leaderSlots{
		signers:     ingress.NewFairSemaphore(signerSlotCount),
		submissions: ingress.NewFairSemaphore(submissionSlotCount),
		queries:     ingress.NewFairSemaphore(querySlotCount),
	}
}

// callWithSlot returns the result of call, or a response with status 429 if request gets no slot within forwardingTimeout.
func (s leaderSlots) callWithSlot(request *http.Request, isSigner bool, call func() (*bufferedResponse, error)) (*bufferedResponse, error) {
	slots := s.queries
	if isSigner {
		slots = s.signers
	} else if request.URL.Path == submissionPath {
		slots = s.submissions
	}
	ctx, cancel := context.WithTimeout(request.Context(), forwardingTimeout)
	defer cancel()
	if slots.Acquire(ctx, getClient(request).key) != nil {
		refusal := bufferResponse(newRefusalHandler(http.StatusTooManyRequests, "too many requests wait for the leader; retry with fewer at once"), request)
		refusal.header.Set("Retry-After", "1")
		return refusal, context.Cause(request.Context())
	}
	defer slots.Release()
	return call()
}

// limitProxy applies the slots to a mirror's proxy.
func (s leaderSlots) limitProxy(proxy http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		response, err := s.callWithSlot(request, getClient(request).class == egress.ClassSigner, func() (*bufferedResponse, error) {
			return bufferResponse(proxy, request), nil
		})
		if err != nil {
			writeError(writer, &statusError{err, http.StatusServiceUnavailable})
			return
		}
		response.copyTo(writer)
	}
}

// delayCancellation returns a context that ends cancellationDelay after parent.
func delayCancellation(parent context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(cancellationDelay, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}
