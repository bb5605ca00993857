package service

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ingress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The headers of a forwarded request and its response. Only authenticated replicas exchange them.
const (
	clientAddressHeader = "Kaldera-Client-Address"
	replicaIndexHeader  = "Kaldera-Replica-Index"
	appliedIndexHeader  = "Kaldera-Applied-Index"
	uploadRateHeader    = "Kaldera-Upload-Rate"
)

const (
	// A request is repeated for forwardingTimeout, which covers the detection of a lost leader and an election.
	forwardingTimeout    = 5 * time.Second
	forwardingRetryDelay = 250 * time.Millisecond
	headerBytesTypical   = 256
)

// errLeaderLost is the cause with which a follower ends its requests when its Leadership ends, and a mirror when it
// fails over. Either expects to serve again shortly.
var errLeaderLost = fmt.Errorf("%w", replication.ErrLeadershipEnded)

// forwarder connects a replica's clients with the leader. It is safe for concurrent use.
type forwarder struct {
	replica *replica
	// leaderRoutes needs the mempool.
	leaderRoutes http.Handler
	// uploads admits this replica's share, which the leader's uploadShares assigns.
	uploads      *ingress.Queue
	uploadShares *ingress.Shares
	slots        leaderSlots
}

func newForwarder(local *replica, leaderRoutes http.Handler) *forwarder {
	bytesPerSecond := local.config.computeUploadRate()
	return &forwarder{
		replica: local, leaderRoutes: leaderRoutes, slots: newLeaderSlots(),
		uploads: ingress.NewQueue(bytesPerSecond), uploadShares: ingress.NewShares(bytesPerSecond, local.peers.CountReplicas()),
	}
}

// requireLeadership serves a request only for as long as the Leadership lasts. So the clients of a replica that is
// cut off leave it, and the end of every block stream tells the submitters that the mempool may be lost.
func (f *forwarder) requireLeadership(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		leadership, err := f.replica.group.WaitForLeadership(request.Context())
		if err != nil {
			writeError(writer, &statusError{err, http.StatusServiceUnavailable})
			return
		}
		ctx, release := limitToLeadership(request.Context(), leadership)
		defer release()
		next.ServeHTTP(writer, request.WithContext(ctx))
	}
}

// limitToLeadership returns a context that also ends with leadership.
func limitToLeadership(ctx context.Context, leadership *replication.Leadership) (_ context.Context, release func()) {
	cause := errLeaderLost
	if leadership.IsLocal {
		cause = replication.ErrLeadershipEnded
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(leadership.Lifetime, func() { cancel(cause) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// serveAtLeader answers with the response of leaderRoutes on the leader. It repeats a query or a submission that a
// change of leader interrupts, so that an election is a short wait for the client.
func (f *forwarder) serveAtLeader(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // The guard has buffered it.
	isIdempotent := request.Method == http.MethodGet || request.URL.Path == submissionPath
	for deadline := time.Now().Add(forwardingTimeout); ; {
		leadership, err := f.replica.group.WaitForLeadership(request.Context())
		if err != nil {
			writeError(writer, &statusError{err, http.StatusServiceUnavailable})
			return
		}
		// Any other request is sent only once, so it waits until a remote leader is known to be alive.
		isSent := isIdempotent || leadership.IsLocal || f.confirmLeader(request.Context(), leadership) == nil
		if isSent {
			call := func() (*bufferedResponse, error) { return f.callLeader(leadership, request, body) }
			if response, err := f.slots.callWithSlot(request, getClient(request).class == egress.ClassSigner, call); err == nil {
				response.copyTo(writer)
				return
			}
		}
		if (isSent && !isIdempotent) || time.Now().After(deadline) || request.Context().Err() != nil {
			writeError(writer, replication.ErrLeadershipEnded)
			return
		}
		wait.Sleep(leadership.Lifetime, forwardingRetryDelay)
	}
}

func (f *forwarder) confirmLeader(ctx context.Context, leadership *replication.Leadership) error {
	ctx, release := limitToLeadership(ctx, leadership)
	defer release()
	return f.replica.group.ConfirmRead(ctx, 0)
}

func (f *forwarder) callLeader(leadership *replication.Leadership, request *http.Request, body []byte) (*bufferedResponse, error) {
	if err := context.Cause(leadership.Lifetime); err != nil {
		return nil, err // It ended while the request waited for a slot.
	}
	if !leadership.IsLocal {
		return f.forwardRequest(leadership, request, body)
	}
	ctx, release := limitToLeadership(request.Context(), leadership)
	defer release()
	request = request.WithContext(ctx)
	f.uploads.SetRate(f.uploadShares.RecordUpload(f.replica.peers.Index, len(body)))
	request.Body = io.NopCloser(bytes.NewReader(body))
	response := bufferResponse(f.leaderRoutes, request)
	// If the leadership has ended, no block will come from this mempool.
	return response, context.Cause(leadership.Lifetime)
}

// forwardRequest returns once this replica has every block that the response reflects, so that a client of one
// replica reads its own writes.
func (f *forwarder) forwardRequest(leadership *replication.Leadership, request *http.Request, body []byte) (*bufferedResponse, error) {
	ctx, releaseDelay := delayCancellation(request.Context())
	defer releaseDelay()
	ctx, release := limitToLeadership(ctx, leadership)
	defer release()
	peers := f.replica.peers
	if err := f.replica.egress.ReserveBytes(ctx, selectRequestClass(request), headerBytesTypical+len(body)); err != nil {
		return nil, err
	}
	forwarded, err := http.NewRequestWithContext(ctx, request.Method, peers.GetURL(leadership.LeaderIndex).String()+request.URL.RequestURI(),
		bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for _, name := range []string{"X-Forwarded-For", ledgerapi.CredentialHeader} {
		forwarded.Header[name] = request.Header[name]
	}
	forwarded.Header.Set(clientAddressHeader, request.RemoteAddr)
	forwarded.Header.Set(replicaIndexHeader, strconv.Itoa(peers.Index))
	response, err := fetchResponse(peers, forwarded)
	// A replica that no longer leads, or is closing, assigns no rate.
	if err != nil || (response.statusCode == http.StatusServiceUnavailable && response.header.Get(uploadRateHeader) == "") {
		return nil, cmp.Or(err, errNotLeader)
	}
	if bytesPerSecond := response.takeUintHeader(uploadRateHeader); bytesPerSecond > 0 {
		f.uploads.SetRate(int(bytesPerSecond))
	}
	return response, f.replica.group.WaitUntilApplied(ctx, response.takeUintHeader(appliedIndexHeader))
}

// acceptForwarded returns the other end of forwardRequest, which serves the client as if it had connected directly.
func (f *forwarder) acceptForwarded() http.HandlerFunc {
	serveIdentified := withClient(http.HandlerFunc(f.serveForwarded), f.replica.config.Limits, f.replica.credentials)
	return func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = request.Header.Get(clientAddressHeader)
		serveIdentified(writer, request)
	}
}

func (f *forwarder) serveForwarded(writer http.ResponseWriter, request *http.Request) {
	leadership, err := f.replica.group.WaitForLeadership(request.Context())
	if err != nil || !leadership.IsLocal {
		writeError(writer, errNotLeader)
		return
	}
	ctx, release := limitToLeadership(request.Context(), leadership)
	defer release()
	response := bufferResponse(f.leaderRoutes, request.WithContext(ctx))
	err = f.replica.egress.ReserveBytes(ctx, selectRequestClass(request), headerBytesTypical+response.Len())
	if err != nil || leadership.Lifetime.Err() != nil || f.replica.group.Lifetime().Err() != nil {
		writeError(writer, replication.ErrLeadershipEnded)
		return
	}
	// The results of a submission name no block, and need not wait for one.
	if request.URL.Path != submissionPath {
		response.header.Set(appliedIndexHeader, strconv.FormatUint(f.replica.group.GetAppliedIndex(), 10))
	}
	// A replica of an earlier release names no index.
	if index, err := strconv.Atoi(request.Header.Get(replicaIndexHeader)); err == nil {
		response.header.Set(uploadRateHeader, strconv.Itoa(f.uploadShares.RecordUpload(index, int(request.ContentLength))))
	}
	response.copyTo(writer)
}
