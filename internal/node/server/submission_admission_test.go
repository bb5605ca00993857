package server

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

type closedListener struct{ net.Listener }

func (closedListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }

func TestSignerPacesNewConnectionsOnlyDuringAndShortlyAfterAFlood(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateLive, Signing: true})
		listener := &pacedListener{Listener: closedListener{}, isFlooded: n.server.isSignerOverloaded}
		for _, step := range []struct{ delay, elapsed, expected time.Duration }{
			{0, 0, 0}, {time.Minute, time.Minute, floodedAcceptInterval}, {0, time.Second, floodedAcceptInterval}, {0, time.Second, 0},
		} {
			n.inputDelay.Store(int64(step.delay))
			time.Sleep(step.elapsed)
			startTime := time.Now()
			_, err := listener.Accept()
			require.ErrorContains(t, err, "closed")
			require.Equal(t, step.expected, time.Since(startTime))
		}
	})
}

func TestFreshWalletCostsAsMuchAsAnyCallOfTheLedger(t *testing.T) {
	require.Equal(t, []int{0, costLedger - costState}, []int{new(ledgerAccountInput).getExtraCost(), (&ledgerAccountInput{Fresh: true}).getExtraCost()})
}

// refusingLedger has a faucet, and answers with statusCode. It refuses its details too unless hasDetails.
type refusingLedger struct {
	Ledger
	statusCode int
	hasDetails bool
}

func (l refusingLedger) GetDetails(context.Context) (ledgerapi.Details, error) {
	if !l.hasDetails {
		return ledgerapi.Details{}, &ledgerhttp.StatusError{StatusCode: l.statusCode}
	}
	return ledgerapi.Details{HasFaucet: true}, nil
}

func (l refusingLedger) RequestFunds(context.Context, ledger.Address) (ledger.SubmitResult, error) {
	return ledger.SubmitResult{}, &ledgerhttp.StatusError{StatusCode: l.statusCode}
}

func TestNetworkFollowsAChangedBlockInterval(t *testing.T) {
	n := startTestNode(t, func(options *Options) { options.Ledger = refusingLedger{options.Ledger, 0, true} })
	n.server.ledgerDetails.Store(&ledgerapi.Details{Info: ledger.Info{BlockIntervalMs: 3000}})
	waittest.WaitUntil(t, "the node reports the ledger's interval", func() bool { return getJSON[api.Network](n, "/v1/network").BlockIntervalMs == 0 })
}

func TestLedgersFailureIsNeitherAnAnswerNorCached(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateSyncing})
		n.server.options.Ledger = refusingLedger{n.base, http.StatusBadGateway, false}
		n.startRequest(fmt.Sprint("/v1/ledger/transactions/", ledger.Hash{}), nil).expectError(api.CodeLedgerUnavailable, "")
		n.startRequest("/v1/ledger/faucet", api.FaucetRequest{Address: buyer}).expectError(api.CodeLedgerUnavailable, "")
		for statusCode, expected := range map[int]string{http.StatusBadGateway: api.CodeLedgerUnavailable, http.StatusTooManyRequests: api.CodeRateLimited} {
			n.server.options.Ledger = refusingLedger{n.base, statusCode, true}
			n.startRequest("/v1/ledger/faucet", api.FaucetRequest{Address: buyer}).expectError(expected, "")
		}
	})
}

func TestUrgentTransactionCarriesOnlyItsClientsAllowanceOfOrders(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.policy.LimitOrders(0)
		n.server.limits.setConnectionCapacity(-8)
		sequence := uint64(0)
		isAdmitted := func(orderCount int, last protocol.Operation) bool {
			var transactions [][]byte
			for _, operation := range append(slices.Repeat([]protocol.Operation{newOrder(1, protocol.Sell, 4000, 1000)}, orderCount), last) {
				transactions, sequence = append(transactions, signSellerOperation(sequence, operation).Encode()), sequence+1
			}
			time.Sleep(time.Second)
			_, err := n.server.forwardTransactions(newClientContext(t, "client"), transactions, false)
			require.Equal(t, true, err == nil || hasCode(err, api.CodeOverloaded))
			return err == nil
		}
		require.Equal(t, []bool{false, true}, []bool{isAdmitted(1, protocol.NoOp{}), isAdmitted(0, protocol.NoOp{})})
		carriedCount := 0
		for carriedCount < 1000 && isAdmitted(api.SubmitTransactionsMax-1, protocol.CancelOrder{}) {
			carriedCount += api.SubmitTransactionsMax - 1
		}
		if carriedCount < 300 || carriedCount > 800 {
			t.Errorf("cancels carried %d orders, expected 300 to 800", carriedCount)
		}
		require.Equal(t, []bool{true, true}, []bool{isAdmitted(0, protocol.CancelOrder{}), isAdmitted(api.SubmitTransactionsMax-1, protocol.CancelAll{})})
		n.server.policy.LimitOrders(math.Inf(1))
		require.Equal(t, true, isAdmitted(api.SubmitTransactionsMax-1, protocol.CancelOrder{}))
	})
}

func TestInterruptedUploadIsNotCalledInvalid(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		for _, path := range []string{api.SubmissionsPath, "/v1/transactions"} {
			body := io.MultiReader(strings.NewReader(`{"transactions":`), iotest.ErrReader(io.ErrUnexpectedEOF))
			response := httptest.NewRecorder()
			n.server.serveRequest(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, body))
			require.Equal(t, http.StatusServiceUnavailable, response.Code)
		}
	})
}
