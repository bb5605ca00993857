package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestClientThatRetriesGetsTheNextReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		work := &statements{replay: new(statementReplay)}
		for _, clientKey := range []string{"once", "second", "absent", "second", "absent"} {
			require.Equal(t, false, work.admitReplay(clientKey))
		}
		work.replay = nil
		require.Equal(t, []bool{false, true}, []bool{work.admitReplay("first"), work.admitReplay("second")})
		time.Sleep(replayQueueTimeout + time.Second)
		require.Equal(t, true, work.admitReplay("first"))
	})
}

func TestClientThatDoesNotRetryKeepsNoReplayFromOthers(t *testing.T) {
	work := &statements{replay: new(statementReplay)}
	require.Equal(t, false, work.admitReplay("refused"))
	work.replay = nil
	require.Equal(t, true, work.admitReplay("later"))
}

func TestCostliestRequestFitsTheBurstOfEveryRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newClientLimits(Options{RequestsPerSecondMax: 1}, ledger.ProfileStandard)
		for _, cost := range []int{costAdmission, costMax, detailFillsMax / detailFillsPerCost} {
			require.NoError(t, limits.chargeClient(client{key: "client"}, cost))
		}
	})
}

func TestOrderDetailsAreChargedForTheirFills(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		transactions := []ledger.IncludedTransaction{
			n.NewDeposit(buyer, replaytest.Coin, 10_000_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4000, 300_000)),
		}
		for range detailFillsPerCost {
			transactions = append(transactions, n.NewOperations(buyer, newOrder(1, protocol.Buy, 4000, 1000)))
		}
		n.publishBlock(transactions...)
		synctest.Wait()
		input := &orderInput{AddressInput: AddressInput{Address: seller}, DetailsInput: DetailsInput{Details: true}, ID: 1}
		sender := client{key: "client"}
		n.server.limits.requestRate.tryCharge(sender, burstSeconds*DefaultRequestsPerSecondMax-1)
		require.Value(n.server.getOrderFromHistory(context.WithValue(t.Context(), clientContextKey{}, sender), input))
		_, err := n.server.getOrderFromHistory(context.WithValue(t.Context(), clientContextKey{}, sender), input)
		require.Equal(t, true, hasCode(err, api.CodeRateLimited))

		ctx := context.WithValue(t.Context(), clientContextKey{}, sender)
		_, err = n.server.getPortfolio(ctx, &portfolioInput{AddressInput: input.AddressInput})
		require.Equal(t, true, hasCode(err, api.CodeRateLimited))
		list := &ordersInput{AddressInput: input.AddressInput, DetailsInput: input.DetailsInput}
		list.Limit, list.ToMs = 1, timeMsMax
		for _, list.Status = range []string{api.OrderOpen, "closed"} {
			_, err = n.server.listOrders(ctx, list)
			require.Equal(t, true, hasCode(err, api.CodeRateLimited))
			n.publishSigned(signSellerOperation(0, protocol.CancelOrder{ID: 1}))
		}
	})
}

// stalledResponse blocks each write until its deadline is set to the present.
type stalledResponse struct {
	*httptest.ResponseRecorder
	interrupted chan struct{}
}

func (r stalledResponse) Write([]byte) (int, error) {
	<-r.interrupted
	return 0, http.ErrHandlerTimeout
}

func (r stalledResponse) SetWriteDeadline(deadline time.Time) error {
	if deadline.Equal(time.Now()) {
		close(r.interrupted)
	}
	return nil
}

func TestUnreadResponsesAreBoundedAndFreeTheMetricsHandler(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		servedCount := 0
		n.options.Metrics = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, 1<<20))
			servedCount++
		})
		server := require.Value(New(n.options))
		server.limits.downloads = httpserve.NewBudget(3 << 20)
		responses := make([]stalledResponse, 5)
		for index := range responses {
			responses[index] = stalledResponse{httptest.NewRecorder(), make(chan struct{})}
			go server.serveRequest(responses[index], httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
			synctest.Wait()
		}
		servedCountBeforeReads, blockedCount := servedCount, 0
		for _, response := range responses {
			select {
			case <-response.interrupted:
			default:
				blockedCount++
				close(response.interrupted)
			}
		}
		require.Equal(t, []int{5, 3}, []int{servedCountBeforeReads, blockedCount})
	})
}

func TestUnreadPagesAndLinesCountTowardTheTotal(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.gateway.Activate()
		large := n.NewOperations(seller, slices.Repeat([]protocol.Operation{protocol.CancelOrder{ID: 1}}, 200)...)
		n.publishBlock(large)
		synctest.Wait()
		n.server.limits.downloads = httpserve.NewBudget(unreservedBodyBytesMax)
		id := computeID(large).String()
		for _, path := range []string{"/v1/transactions/" + id, "/v1/submissions/" + id + "?until=included"} {
			response := stalledResponse{httptest.NewRecorder(), make(chan struct{})}
			go n.server.serveRequest(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			synctest.Wait()
			select {
			case <-response.interrupted:
			default:
				close(response.interrupted)
				t.Errorf("the unread response of %s exceeds the total, but was not evicted", path)
			}
		}
	})
}
