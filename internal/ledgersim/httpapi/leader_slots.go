package httpapi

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
	// QuerySlotCount bounds the queries that one server has in progress at the leader.
	QuerySlotCount = replication.ForwardedRequestsMax - signerSlotCount - submissionSlotCount
	// cancellationDelay is how long a forwarded request outlives its client. Canceling it closes its connection, so
	// clients that time out would otherwise cost the leader a TLS handshake each.
	cancellationDelay = 2 * time.Second
)

// LeaderSlots bounds the requests that one replica or mirror has in progress at the leader. Signers, submissions and
// queries have separate slots, so that none of them waits for another.
type LeaderSlots struct{ signers, submissions, queries *ingress.FairSemaphore }

// NewLeaderSlots returns slots that are all free.
func NewLeaderSlots() LeaderSlots {
	return LeaderSlots{
		signers:     ingress.NewFairSemaphore(signerSlotCount),
		submissions: ingress.NewFairSemaphore(submissionSlotCount),
		queries:     ingress.NewFairSemaphore(QuerySlotCount),
	}
}

// CallWithSlot returns the result of call, or a response with status 429 if request gets no slot within ForwardingTimeout.
func (s LeaderSlots) CallWithSlot(request *http.Request, isSigner bool, call func() (*BufferedResponse, error)) (*BufferedResponse, error) {
	slots := s.queries
	if isSigner {
		slots = s.signers
	} else if request.URL.Path == SubmissionPath {
		slots = s.submissions
	}
	ctx, cancel := context.WithTimeout(request.Context(), ForwardingTimeout)
	defer cancel()
	if slots.Acquire(ctx, GetClient(request).Key) != nil {
		refusal := BufferResponse(NewRefusalHandler(http.StatusTooManyRequests, "too many requests wait for the leader; retry with fewer at once"), request)
		refusal.header.Set("Retry-After", "1")
		return refusal, context.Cause(request.Context())
	}
	defer slots.Release()
	return call()
}

// LimitProxy applies the slots to a mirror's proxy.
func (s LeaderSlots) LimitProxy(proxy http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		response, err := s.CallWithSlot(request, GetClient(request).Class == egress.ClassSigner, func() (*BufferedResponse, error) {
			return BufferResponse(proxy, request), nil
		})
		if err != nil {
			WriteError(writer, WithStatus(err, http.StatusServiceUnavailable))
			return
		}
		response.CopyTo(writer)
	}
}

// DelayCancellation returns a context that ends cancellationDelay after parent.
func DelayCancellation(parent context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(cancellationDelay, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}
