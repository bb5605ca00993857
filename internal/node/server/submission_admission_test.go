package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestFloodedNodeAdmitsItsMinimumRateAWithdrawalAndARepetition(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.overload = newOverloadControl(func() time.Duration { return time.Minute }, func() bool { return false }, func() bool { return false })
		time.Sleep(time.Minute)
		cancel := signSellerOperation(0, protocol.CancelOrder{})
		update := n.startSubmission(api.StageFinal, cancel).expectUpdate(ledgerRoundTrip, api.StageMempool)
		require.Equal(t, overloadedUpdateInterval-updateMargin, computeHeartbeatDelay(update))
		n.server.overload.minRates[classUrgent].SetBurst(0)
		n.startSubmission(api.StageQueued, signSellerOperation(1, protocol.CancelOrder{})).expectError(api.CodeOverloaded, "")
		n.startSubmission(api.StageQueued, cancel).expectUpdate(0, api.StageMempool)
		n.startSubmission(api.StageQueued, signSellerOperation(1, sellerWithdrawal)).expectUpdate(0, api.StageQueued)
	})
}

type closedListener struct{ net.Listener }

func (closedListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }

func TestSignerPacesNewConnectionsOnlyDuringAndShortlyAfterAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		control := newOverloadControl(func() time.Duration { return delay }, func() bool { return true }, nil)
		listener := &pacedListener{Listener: closedListener{}, isFlooded: control.isSignerOverloaded}
		for _, step := range []struct{ delay, elapsed, expected time.Duration }{
			{0, 0, 0}, {time.Minute, time.Minute, floodedAcceptInterval}, {0, time.Second, floodedAcceptInterval}, {0, time.Second, 0},
		} {
			delay = step.delay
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
		n.server.overload.lacksConnections = func() bool { return true }
		sequence := uint64(0)
		isAdmitted := func(orderCount int, last protocol.Operation) bool {
			var transactions [][]byte
			for _, operation := range append(slices.Repeat([]protocol.Operation{newOrder(1, protocol.Sell, 4000, 1000)}, orderCount), last) {
				transactions, sequence = append(transactions, signSellerOperation(sequence, operation).Encode()), sequence+1
			}
			time.Sleep(time.Duration(len(transactions)) * time.Second / DefaultRequestsPerSecondMax)
			_, err := n.server.forwardTransactions(newClientContext(t, "client"), transactions, false)
			require.Equal(t, true, err == nil || hasCode(err, api.CodeOverloaded))
			return err == nil
		}
		require.Equal(t, []bool{false, true}, []bool{isAdmitted(1, protocol.NoOp{}), isAdmitted(0, protocol.NoOp{})})
		for _, expected := range []bool{true, true, true, true, false} {
			require.Equal(t, expected, isAdmitted(api.SubmitTransactionsMax-1, protocol.CancelOrder{}))
		}
		require.Equal(t, true, isAdmitted(0, protocol.CancelOrder{}))
		require.Equal(t, true, isAdmitted(api.SubmitTransactionsMax-1, protocol.CancelAll{}))
		time.Sleep(10 * time.Second)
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
