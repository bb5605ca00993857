package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var errDial = &net.OpError{Op: "dial", Err: errConnection}

// scriptedNodes is a traderFixture whose submissions the test answers line by line.
type scriptedNodes struct {
	*traderFixture
	requests chan *scriptedRequest
}

// scriptedRequest is a submission that a node has received.
type scriptedRequest struct {
	api.SubmissionRequest
	nodeIndex int
	closed    <-chan struct{}
	// failure receives nil for status 200, an *api.Error for its status, or the error of the connection.
	failure chan error
	body    *io.PipeWriter
}

func runWithScriptedNodes(t *testing.T, nodeCount int, options TraderOptions, test func(*testing.T, *scriptedNodes)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newMemoryNodes(newMemoryLedger(t), make([]nodeBehavior, nodeCount)...)
		s := &scriptedNodes{&traderFixture{memoryNodes: nodes, t: t}, make(chan *scriptedRequest, 1000)}
		s.Trader = require.Value(nodes.newClient().WithHTTPClient(&http.Client{Transport: s}).NewTrader(t.Context(), newTestKey(0), options))
		defer s.Close()
		test(t, s)
	})
}

func (s *scriptedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != api.SubmissionsPath {
		return s.memoryNodes.RoundTrip(request)
	}
	reader, writer := io.Pipe()
	received := &scriptedRequest{
		nodeIndex: require.Value(strconv.Atoi(request.URL.Host)), closed: request.Context().Done(), failure: make(chan error, 1), body: writer,
	}
	require.NoError(s.t, json.NewDecoder(request.Body).Decode(&received.SubmissionRequest))
	context.AfterFunc(request.Context(), func() { received.endResponse(request.Context().Err()) })
	s.requests <- received
	err := <-received.failure
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return newJSONResponse(refusal.Status, refusal)
	}
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

// takeRequest waits for the next submission, which must go to the node at expectedIndex.
func (s *scriptedNodes) takeRequest(expectedIndex int) *scriptedRequest {
	s.t.Helper()
	request := <-s.requests
	require.Equal(s.t, expectedIndex, request.nodeIndex)
	return request
}

func (s *scriptedNodes) expectNoRequest(duration time.Duration) {
	s.t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	require.Equal(s.t, 0, len(s.requests))
}

func (r *scriptedRequest) startResponse(failure error) {
	select {
	case r.failure <- failure:
	default:
	}
}

func (r *scriptedRequest) endResponse(err error) {
	r.startResponse(err)
	r.body.CloseWithError(err)
}

func (r *scriptedRequest) failWith(err error) {
	r.endResponse(err)
	synctest.Wait()
}

// sendLine adds progress to update for each transaction of r, unless it has no stage.
func (r *scriptedRequest) sendLine(update api.SubmissionUpdate, progress api.TransactionProgress) {
	for _, encoded := range r.Transactions {
		if progress.ID = require.Value(ledger.DecodeSignedTransaction(encoded)).ComputeID(); progress.Outcome != nil {
			progress.Outcome = new(*progress.Outcome)
			progress.Outcome.ID = progress.ID
		}
		if progress.Stage != "" {
			update.Transactions = append(update.Transactions, progress)
		}
	}
	update.NextUpdateMs = cmp.Or(update.NextUpdateMs, nextUpdateMsMax)
	r.startResponse(nil)
	_ = json.NewEncoder(r.body).Encode(update) // It fails once the client has left the node.
	synctest.Wait()
}

func (r *scriptedRequest) reportProgress(height uint64, progress api.TransactionProgress) {
	r.sendLine(api.SubmissionUpdate{AsOf: api.AsOf{Height: height}}, progress)
}

func (r *scriptedRequest) isClosed() bool {
	select {
	case <-r.closed:
		return true
	default:
		return false
	}
}

func newRefused(code ledger.SubmitCode) api.TransactionProgress {
	return api.TransactionProgress{Stage: api.StageRefused, Done: true, Refusal: &api.Refusal{Code: code}}
}

func newFinalRefusal(code ledger.SubmitCode) api.TransactionProgress {
	progress := newRefused(code)
	progress.Refusal.Final = true
	return progress
}

func newExecuted(stage api.Stage, isDone bool, outcome api.OperationOutcome) api.TransactionProgress {
	return api.TransactionProgress{Stage: stage, Done: isDone, Outcome: &api.TransactionLookup{
		Inclusion: &api.Inclusion{Height: 1, Final: stage == api.StageFinal}, Operations: []api.OperationOutcome{outcome},
	}}
}

var (
	appliedOutcome = api.OperationOutcome{Status: api.OperationApplied}
	inMempool      = api.TransactionProgress{Stage: api.StageMempool}
	errNodeBusy    = &api.Error{Status: http.StatusServiceUnavailable, Code: api.CodeOverloaded, RetryAfterMs: testRetryAfterMs}
	errNodePausing = &api.Error{Status: http.StatusServiceUnavailable, Code: api.CodeOverloaded, RetryAfterMs: testRetryAfterMs, PauseOrders: true}
)
