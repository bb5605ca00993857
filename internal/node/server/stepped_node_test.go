package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const ledgerRoundTrip = 100 * time.Millisecond

// steppedLedger answers each submission with code after ledgerRoundTrip, or fails while code is empty.
type steppedLedger struct {
	*stubLedger
	code atomic.Value
	// pendingSequence is the first unused sequence number of lane 0 of every account.
	pendingSequence atomic.Uint64
}

func (l *steppedLedger) SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	code := l.code.Load().(ledger.SubmitCode)
	if !wait.Sleep(ctx, ledgerRoundTrip) || code == "" {
		return nil, io.EOF
	}
	return slices.Repeat([]ledger.SubmitResult{{Code: code}}, len(transactions)), nil
}

// ledgerAccountHeight tells an account that the ledger supplied from one of the node's table.
const ledgerAccountHeight = 99

func (l *steppedLedger) GetAccount(_ context.Context, address ledger.Address) (ledger.Account, error) {
	account := ledger.Account{Address: address, Height: ledgerAccountHeight}
	account.PendingSequences[0] = l.pendingSequence.Load()
	return account, nil
}

func (l *steppedLedger) GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return l.GetAccount(ctx, address)
}

// steppedNode is a testNode without sockets, on the virtual clock of synctest.
type steppedNode struct {
	*testNode
	base *steppedLedger
	// inputDelay is the time.Duration for which input waits for the processor.
	inputDelay atomic.Int64
}

func runWithSteppedNode(t *testing.T, run func(*testing.T, *steppedNode)) {
	runWithProfile(t, ledger.ProfileStandard, run)
}

func runWithProfile(t *testing.T, profile ledger.Profile, run func(*testing.T, *steppedNode)) {
	genesis := replaytest.NewGenesis(historytest.OperatorCount, historytest.TraderCount)
	genesis.SetProfile(profile)
	network := historytest.NewNetworkFromGenesis(t, genesis)
	network.IntervalMs = profile.IntervalMs()
	synctest.Test(t, func(t *testing.T) {
		n := &steppedNode{testNode: newTestNode(t, network)}
		n.base = &steppedLedger{stubLedger: n.ledger}
		n.base.code.Store(ledger.SubmitAccepted)
		n.options.Ledger = n.base
		n.options.getInputDelay = func() time.Duration { return time.Duration(n.inputDelay.Load()) }
		n.server = require.Value(New(n.options))
		n.server.limits.setConnectionCapacity(httpserve.DefaultConnectionsMax)
		var running sync.WaitGroup
		running.Go(func() { n.server.followChain(t.Context()) })
		t.Cleanup(running.Wait)
		n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 9000, ""))
		time.Sleep(time.Second)
		synctest.Wait() // Unlike Sleep, it orders the feed's reads of server.options before the writes of run.
		run(t, n)
	})
}

func (n *steppedNode) publishSigned(transactions ...*ledger.SignedTransaction) {
	n.publishBlock(render.MapList(transactions, func(signed *ledger.SignedTransaction) ledger.IncludedTransaction {
		return ledger.IncludedTransaction{Transaction: signed.Transaction}
	})...)
	synctest.Wait()
}

// openResponse is a response in progress. The test sees what was flushed, and the rest once the handler has returned.
type openResponse struct {
	*httptest.ResponseRecorder
	t       testing.TB
	flushed chan []byte
	// writeTimeout is the time from the last SetWriteDeadline to its deadline.
	writeTimeout atomic.Int64
	cancel       context.CancelFunc
}

func (r *openResponse) Flush() {
	if r.Body.Len() > 0 {
		r.flushed <- bytes.Clone(r.Body.Next(r.Body.Len()))
	}
}

func (r *openResponse) SetWriteDeadline(deadline time.Time) error {
	r.writeTimeout.Store(int64(time.Until(deadline)))
	return nil
}

// startRequest posts body, or sends a GET if body is nil.
func (n *steppedNode) startRequest(path string, body any) *openResponse {
	ctx, cancel := context.WithCancel(n.t.Context())
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)
	if body != nil {
		request = httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(require.Value(json.Marshal(body))))
	}
	response := &openResponse{ResponseRecorder: httptest.NewRecorder(), t: n.t, flushed: make(chan []byte, 100), cancel: cancel}
	go func() {
		n.server.serveRequest(response, request)
		response.Flush()
		close(response.flushed)
	}()
	synctest.Wait()
	return response
}

func (n *steppedNode) startSubmission(until api.Stage, transactions ...*ledger.SignedTransaction) *openResponse {
	return n.startRequest(api.SubmissionsPath, api.SubmissionRequest{Transactions: render.MapList(transactions, (*ledger.SignedTransaction).Encode), Until: until})
}

// readNext waits for the next line of response, or for its whole body.
func readNext[T any](response *openResponse) (decoded T) {
	response.t.Helper()
	require.NoError(response.t, json.Unmarshal(<-response.flushed, &decoded))
	synctest.Wait()
	return decoded
}

// expectUpdate requires the next line after exactly delay, with the given stages.
func (r *openResponse) expectUpdate(delay time.Duration, expected ...api.Stage) api.SubmissionUpdate {
	r.t.Helper()
	startTime := time.Now()
	update := readNext[api.SubmissionUpdate](r)
	actual := render.MapList(update.Transactions, func(progress api.TransactionProgress) api.Stage { return progress.Stage })
	require.Equal(r.t, fmt.Sprint(http.StatusOK, delay, expected), fmt.Sprint(r.Code, time.Since(startTime), actual))
	return update
}

func (r *openResponse) expectEnd() {
	r.t.Helper()
	require.Equal(r.t, "", string(<-r.flushed))
}

func (r *openResponse) expectError(code, detail string) {
	r.t.Helper()
	refusal := readNext[api.Error](r)
	require.Equal(r.t, code, refusal.Code)
	require.ErrorContains(r.t, &refusal, detail)
}
