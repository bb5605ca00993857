package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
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
	verifiedHeader      = "Kaldera-Signatures-Verified"
)

const forwardingRetryDelay = 250 * time.Millisecond

// leaderLossDelay is the time in which a follower notices that its leader is gone.
const leaderLossDelay = time.Second

// forwarder connects a replica's clients with the leader. It is safe for concurrent use.
type forwarder struct {
	replica *replica
	// leaderRoutes needs the mempool.
	leaderRoutes http.Handler
	admission    *admission
	// uploads admits this replica's share, which the leader's uploadShares assigns.
	uploads      *ingress.Queue
	uploadShares *ingress.Shares
	slots        httpapi.LeaderSlots
}

func newForwarder(local *replica, leaderRoutes http.Handler, admit *admission) *forwarder {
	bytesPerSecond := local.config.computeUploadRate()
	return &forwarder{
		replica: local, leaderRoutes: leaderRoutes, admission: admit, slots: httpapi.NewLeaderSlots(),
		uploads: ingress.NewQueue(bytesPerSecond), uploadShares: ingress.NewShares(bytesPerSecond, local.peers.CountVoters),
	}
}

// serveFromChain serves a confirmed read only for as long as the Leadership lasts. So the clients of a replica that is
// cut off leave it, and the end of every block stream tells the submitters that the mempool may be lost. Like serveAtLeader,
// it repeats a confirmation that a change of leader interrupts.
func (f *forwarder) serveFromChain(next http.Handler) http.HandlerFunc {
	serveInLeadership := func(writer http.ResponseWriter, request *http.Request, leadership *replication.Leadership) error {
		ctx, release := limitToLeadership(request.Context(), leadership)
		defer release()
		request = request.WithContext(ctx)
		err := f.replica.confirmRead(request)
		if err == nil {
			next.ServeHTTP(writer, request)
		}
		return err
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		for deadline := f.computeRetryDeadline(); ; {
			leadership, err := f.replica.group.WaitForLeadership(request.Context())
			if err == nil {
				err = serveInLeadership(writer, request, leadership)
			}
			if err == nil {
				return
			}
			if !errors.Is(err, replication.ErrLeadershipEnded) || time.Now().After(deadline) {
				httpapi.WriteError(writer, httpapi.WithStatus(err, http.StatusServiceUnavailable))
				return
			}
		}
	}
}

// computeRetryDeadline returns the time until which a request that arrives now may be repeated.
func (f *forwarder) computeRetryDeadline() time.Time {
	return time.Now().Add(f.replica.peers.ElectionWaitTimeout + leaderLossDelay)
}

// limitToLeadership returns a context that also ends with leadership.
func limitToLeadership(ctx context.Context, leadership *replication.Leadership) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(leadership.Lifetime, func() {
		cause := httpapi.ErrLeaderLost
		if leadership.IsLocal && !leadership.IsHandedOver() { // It may be cut off, so its clients move to another replica.
			cause = replication.ErrLeadershipEnded
		}
		cancel(cause)
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// serveAtLeader answers with the response of leaderRoutes on the leader. It repeats a query or a submission that a
// change of leader interrupts, so that an election is a short wait for the client.
func (f *forwarder) serveAtLeader(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // The guard has buffered it.
	isIdempotent := request.Method == http.MethodGet || request.URL.Path == httpapi.SubmissionPath
	for deadline := f.computeRetryDeadline(); ; {
		leadership, err := f.replica.group.WaitForLeadership(request.Context())
		if err != nil {
			httpapi.WriteError(writer, httpapi.WithStatus(err, http.StatusServiceUnavailable))
			return
		}
		// Any other request is sent only once, so it waits until a remote leader is known to be alive.
		isSent := isIdempotent || leadership.IsLocal || f.confirmLeader(request.Context(), leadership) == nil
		if isSent {
			call := func() (*httpapi.BufferedResponse, error) { return f.callLeader(leadership, request, body) }
			if response, err := f.slots.CallWithSlot(request, httpapi.GetClient(request).Class == egress.ClassSigner, call); err == nil {
				setServiceTimeHeader(response.Header(), request)
				response.CopyTo(writer)
				return
			}
		}
		if (isSent && !isIdempotent) || time.Now().After(deadline) || request.Context().Err() != nil {
			httpapi.WriteError(writer, replication.ErrLeadershipEnded)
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

func (f *forwarder) callLeader(leadership *replication.Leadership, request *http.Request, body []byte) (*httpapi.BufferedResponse, error) {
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
	response := httpapi.BufferResponse(f.leaderRoutes, request)
	// If the leadership has ended, no block will come from this mempool.
	return response, context.Cause(leadership.Lifetime)
}

// forwardRequest returns once this replica has every block that the response reflects, so that a client of one
// replica reads its own writes.
func (f *forwarder) forwardRequest(leadership *replication.Leadership, request *http.Request, body []byte) (*httpapi.BufferedResponse, error) {
	ctx, releaseDelay := httpapi.DelayCancellation(request.Context())
	defer releaseDelay()
	ctx, release := limitToLeadership(ctx, leadership)
	defer release()
	peers := f.replica.peers
	isVerified := request.URL.Path == httpapi.SubmissionPath && f.admission.verifySubmission(ctx, httpapi.GetClient(request), body)
	if err := f.replica.egress.ReserveBytes(ctx, httpapi.SelectRequestClass(request), httpapi.HeaderBytesTypical+len(body)); err != nil {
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
	forwarded.Header.Set(verifiedHeader, strconv.FormatBool(isVerified))
	response, err := httpapi.FetchResponse(peers, forwarded)
	// A replica that no longer leads, or is closing, assigns no rate.
	if err != nil || (response.StatusCode == http.StatusServiceUnavailable && response.Header().Get(uploadRateHeader) == "") {
		return nil, cmp.Or(err, httpapi.ErrNotLeader)
	}
	if bytesPerSecond := response.TakeUintHeader(uploadRateHeader); bytesPerSecond > 0 {
		f.uploads.SetRate(int(bytesPerSecond))
	}
	return response, f.replica.group.WaitUntilApplied(ctx, response.TakeUintHeader(appliedIndexHeader))
}

// acceptForwarded returns the other end of forwardRequest, which serves the client as if it had connected directly.
func (f *forwarder) acceptForwarded() http.HandlerFunc {
	serveIdentified := httpapi.WithClient(http.HandlerFunc(f.serveForwarded), f.replica.config.Limits, f.replica.credentials)
	return func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = request.Header.Get(clientAddressHeader)
		serveIdentified(writer, request)
	}
}

func (f *forwarder) serveForwarded(writer http.ResponseWriter, request *http.Request) {
	leadership, err := f.replica.group.WaitForLeadership(request.Context())
	if err != nil || !leadership.IsLocal {
		httpapi.WriteError(writer, httpapi.ErrNotLeader)
		return
	}
	ctx, release := limitToLeadership(request.Context(), leadership)
	defer release()
	if request.Header.Get(verifiedHeader) == strconv.FormatBool(true) {
		ctx = markVerified(ctx)
	}
	response := httpapi.BufferResponse(f.leaderRoutes, request.WithContext(ctx))
	err = f.replica.egress.ReserveBytes(ctx, httpapi.SelectRequestClass(request), httpapi.HeaderBytesTypical+response.Len())
	if err != nil || leadership.Lifetime.Err() != nil || f.replica.group.Lifetime().Err() != nil {
		httpapi.WriteError(writer, replication.ErrLeadershipEnded)
		return
	}
	// The results of a submission name no block, and need not wait for one.
	if request.URL.Path != httpapi.SubmissionPath {
		response.Header().Set(appliedIndexHeader, strconv.FormatUint(f.replica.group.GetAppliedIndex(), 10))
	}
	// A replica of an earlier release names no index.
	if index, err := strconv.Atoi(request.Header.Get(replicaIndexHeader)); err == nil {
		response.Header().Set(uploadRateHeader, strconv.Itoa(f.uploadShares.RecordUpload(index, int(request.ContentLength))))
	}
	response.CopyTo(writer)
}
