package server

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// panickingBackend fails in every private replay.
type panickingBackend struct {
	Backend
	panicCount atomic.Int64
}

func (b *panickingBackend) LoadChain(uint64) (*replay.Chain, error) {
	b.panicCount.Add(1)
	panic("faulty replay")
}

func TestServerOutlivesPanicsOfItsReplays(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	backend := &panickingBackend{Backend: n.testBackend}
	n.options.Backend = backend
	for range 10 {
		n.ApplyBlock()
	}
	n.startServer()
	n.publishBlock()
	waittest.WaitUntil(t, "the backfill has panicked", func() bool { return backend.panicCount.Load() == 1 })

	stream := n.openStream()
	cursor := api.FormatStreamCursor(ledger.BlockRef{Height: 5, Hash: n.Events[4].BlockHash})
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicBlocks, Cursor: cursor})
	require.Equal(t, api.CodeCursorExpired, stream.readMessage().Error.Code)

	period := statementPeriod{}
	statementReplay := require.Value(n.server.joinReplay(new(statements), "client", period.Request, period, false))
	<-statementReplay.finished
	require.ErrorContains(t, statementReplay.err, "faulty replay")

	n.publishBlock()
	require.Equal(t, 12, getJSON[api.Page[api.Ticker]](n, "/v1/tickers").Height)
	require.Equal(t, 3, backend.panicCount.Load())
}

// testClientKey is the address of the requests of httptest.
const testClientKey = "192.0.2.1"

func (n *steppedNode) exhaustBalance(class admission.Class) {
	n.server.policy.Admit(class, testClientKey, 1e12, math.Inf(1))
}

// getFloodCost returns what a client can spend in class every 10 ms within its own limit.
func getFloodCost(class admission.Class) float64 {
	if class == admission.ClassUrgent {
		return 1
	}
	return 1000
}

// floodNode offers class far more than its minimum, from many clients, while input waits for delay.
func (n *steppedNode) floodNode(class admission.Class, delay time.Duration) {
	n.inputDelay.Store(int64(delay))
	for range 300 {
		time.Sleep(10 * time.Millisecond)
		for index := range 100 {
			n.server.policy.Admit(class, fmt.Sprint(index), getFloodCost(class), 0)
		}
	}
}

func TestEachRouteHasItsAdmissionClass(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		sequence := uint64(0)
		submit := func(operation protocol.Operation) *openResponse {
			sequence++
			return n.startSubmission(api.StageQueued, signSellerOperation(sequence, operation))
		}
		routes := []func() *openResponse{
			func() *openResponse { return n.startRequest("/v1/markets/KAL-COIN/trades", nil) },
			func() *openResponse {
				return n.startRequest(fmt.Sprintf("/v1/accounts/%s/preflight?market=KAL-COIN", buyer), nil)
			},
			func() *openResponse { return submit(newOrder(1, protocol.Sell, 1, 1)) },
			func() *openResponse { return n.startRequest(fmt.Sprintf("/v1/accounts/%s/preflight", buyer), nil) },
			func() *openResponse { return submit(protocol.CancelOrder{}) },
			func() *openResponse { return submit(sellerWithdrawal) },
		}
		for class, refusedCount := range []int{1, 3, 4, 5, 6} {
			n.exhaustBalance(admission.Class(class))
			for index, request := range routes {
				response := request()
				<-response.flushed
				if isRefused := response.Code != http.StatusOK; isRefused != (index < refusedCount) {
					t.Errorf("with class %d exhausted, route %d has status %d", class, index, response.Code)
				}
			}
		}
		require.Equal(t, api.StateLive, readNext[api.Status](n.startRequest("/v1/status", nil)).State)
	})
}

func TestDelaySlowsCostlyReadsThenOrdersThenCancels(t *testing.T) {
	for _, step := range []struct {
		class             admission.Class
		isSigner          bool
		passing, refusing time.Duration
	}{
		{admission.ClassCostlyRead, false, 10 * time.Millisecond, 120 * time.Millisecond},
		{admission.ClassOrder, false, 50 * time.Millisecond, 390 * time.Millisecond},
		{admission.ClassOrder, true, 15 * time.Millisecond, 130 * time.Millisecond},
		{admission.ClassUrgent, false, backlogDelayMax, 900 * time.Millisecond},
	} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			n.status.Store(&NodeStatus{State: api.StateLive, Signing: step.isSigner})
			for index, delay := range []time.Duration{step.passing, step.refusing, 0} {
				n.floodNode(step.class, delay)
				refusal := n.server.policy.Admit(step.class, "0", 100*getFloodCost(step.class), 0)
				refusal = cmp.Or(refusal, n.server.policy.Admit(step.class, "0", 1, 0))
				if (refusal != nil) != (index == 1) {
					t.Errorf("class %d at a delay of %s: the refusal is %+v", step.class, delay, refusal)
				}
			}
		})
	}
}

// A refusal waits only for those of the other connections, so its own work is the best bound on its time (KNOWN-26).
func TestRefusalWaitsForNothingAndHasBoundedWork(t *testing.T) {
	const allocationCountMax = 64 // It has 32.
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.exhaustBalance(admission.ClassOrder)
		request := httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/accounts/%s/preflight?market=KAL-COIN", buyer), nil)
		startTime, statusCode := time.Now(), 0
		allocationCount := testing.AllocsPerRun(50, func() {
			response := httptest.NewRecorder()
			n.server.serveRequest(response, request)
			statusCode = response.Code
		})
		if duration := time.Since(startTime); statusCode == http.StatusOK || duration > 0 || allocationCount > allocationCountMax {
			t.Errorf("status %d took %s and %.0f allocations, expected a refusal at once with at most %d", statusCode, duration, allocationCount, allocationCountMax)
		}
	})
}

func TestSilentLedgerLimitsOrdersButNoCancels(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.base.code.Store(ledger.SubmitCode(""))
		n.startSubmission(api.StageQueued, signSellerOperation(0, protocol.NoOp{}))
		time.Sleep(electionDurationMax)
		n.floodNode(admission.ClassOrder, 0)
		require.Equal(t, true, n.server.isShedding())
		require.Equal(t, (*admission.Refusal)(nil), n.server.policy.Admit(admission.ClassUrgent, "0", 1, 0))
		n.base.code.Store(ledger.SubmitAccepted)
		n.floodNode(admission.ClassOrder, 0)
		require.Equal(t, false, n.server.isShedding())
	})
}

func TestFloodedNodeAdmitsAnIdleClientAWithdrawalAndARepetition(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.floodNode(admission.ClassOrder, time.Minute)
		cancel := signSellerOperation(0, protocol.CancelOrder{})
		update := n.startSubmission(api.StageFinal, cancel).expectUpdate(ledgerRoundTrip, api.StageMempool)
		require.Equal(t, 8000, update.NextUpdateMs)
		n.exhaustBalance(admission.ClassUrgent)
		n.exhaustBalance(admission.ClassOrder)
		n.startSubmission(api.StageQueued, signSellerOperation(1, protocol.CancelOrder{})).expectError(api.CodeOverloaded, "")
		n.startSubmission(api.StageQueued, cancel).expectUpdate(0, api.StageMempool)
		withdrawnCount := 0
		for range 10 {
			response := n.startSubmission(api.StageQueued, signSellerOperation(uint64(1+withdrawnCount), sellerWithdrawal))
			if <-response.flushed; response.Code == http.StatusOK {
				withdrawnCount++
			}
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, 5, withdrawnCount) // A burst of three, and one in each 10 s.
	})
}

func TestOnlyACrowdedNodePausesOrders(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		order := signSellerOperation(1, newOrder(1, protocol.Sell, 1, 1))
		n.exhaustBalance(admission.ClassOrder)
		refusal := readNext[api.Error](n.startSubmission(api.StageQueued, order))
		require.Equal(t, "rate_limited false", fmt.Sprint(refusal.Code, " ", refusal.PauseOrders))
		n.floodNode(admission.ClassOrder, time.Minute)
		refusal = readNext[api.Error](n.startSubmission(api.StageQueued, order))
		require.Equal(t, "overloaded true", fmt.Sprint(refusal.Code, " ", refusal.PauseOrders))
		update := readNext[api.SubmissionUpdate](n.startSubmission(api.StageQueued, signSellerOperation(0, protocol.CancelOrder{})))
		if update.PauseOrdersMs < 3000 || update.PauseOrdersMs > 4000 {
			t.Errorf("pause_orders_ms is %d, expected 3000 to 4000", update.PauseOrdersMs)
		}
	})
}

func TestOrdersYieldConnectionsToCancels(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		n.server.limits.heldConnections.Store(httpserve.DefaultConnectionsMax)
		n.startSubmission(api.StageQueued, signSellerOperation(0, newOrder(1, protocol.Sell, 1, 1))).expectError(api.CodeOverloaded, "connections")
		n.startSubmission(api.StageQueued, signSellerOperation(0, protocol.CancelOrder{})).expectUpdate(0, api.StageQueued)
	})
}

func TestFloodedSignerClosesEachConnection(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.inputDelay.Store(int64(signerFloodDelay))
		for isSigning, expected := range map[bool]string{true: "close", false: ""} {
			n.status.Store(&NodeStatus{State: api.StateLive, Signing: isSigning})
			time.Sleep(time.Second)
			response := n.startRequest("/v1/status", nil)
			<-response.flushed
			require.Equal(t, expected, response.Header().Get("Connection"))
		}
	})
}

func TestReplayLagCountsAsADelayOfOrdersOnALiveNode(t *testing.T) {
	for state, expected := range map[api.NodeState]time.Duration{api.StateLive: time.Second, api.StateHalted: 0} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			n.status.Store(&NodeStatus{State: state, LedgerHeight: 100})
			n.server.measureDelays()
			time.Sleep(4 * time.Second)
			require.Equal(t, admission.Delays{Queue: expected}, n.server.measureDelays())
		})
	}
}
