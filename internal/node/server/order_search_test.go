package server

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newAmendment(id, price uint64) protocol.ReplaceOrder {
	return protocol.ReplaceOrder{ID: id, Order: newOrder(id, protocol.Sell, price, 0), Keeps: protocol.KeepAllTerms}
}

// readDetails returns the details of seller's order 1, and the number of records that they took.
func (n *steppedNode) readDetails() (order api.Order, recordCount int) {
	synctest.Wait()
	order = require.Value(readHistory(newClientContext(n.t, testClientKey), n.server, 0, func(r *historyReader) (api.Order, error) {
		found, _ := r.findLastOrder(seller, 1)
		rendered := r.renderOrder(found, DetailsInput{Details: true})
		recordCount = r.detailFillCount
		return rendered, nil
	}))
	return order, recordCount
}

func TestDetailsOfAnAmendedOrderCountTheRecordsThatTheyScan(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const otherFillCount = 600
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9_000_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000)))
		fillHeight := n.publishBlock(n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000))).Height
		ask, bid := newOrder(2, protocol.Sell, 2_000, otherFillCount*1_000), newOrder(2, protocol.Buy, 2_000, 1_000)
		ask.Market, bid.Market = replaytest.ORECoin, replaytest.ORECoin
		transactions := []ledger.IncludedTransaction{n.NewOperations(seller, ask)}
		for range otherFillCount {
			transactions = append(transactions, n.NewOperations(buyer, bid))
		}
		require.Equal(t, otherFillCount, len(n.publishBlock(transactions...).Trades))
		amendAndRead := func(amendmentCount int) (recordCount int) {
			transactions = nil
			for index := range uint64(amendmentCount) {
				transactions = append(transactions, n.NewOperations(seller, newAmendment(1, 5_000+index)))
			}
			n.publishBlock(transactions...)
			order, recordCount := n.readDetails()
			require.Equal(t, "4.000", order.FilledValue)
			require.Equal(t, true, order.LastFill != nil && order.LastFill.Height == fillHeight)
			return recordCount
		}
		require.Equal(t, 4, amendAndRead(3)) // The three predecessors and the fill.
		require.Equal(t, true, amendAndRead(2*predecessorsMax) > otherFillCount)
	})
}

func TestLookupPaysForTheGroupsThatItSkips(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		var transactions []ledger.IncludedTransaction
		for index := range uint64(history.SkippedOrdersPerCharge + 1) {
			asks := []protocol.Quote{{Price: 5_000 + 2*index, Quantity: 1_000}, {Price: 5_001 + 2*index, Quantity: 1_000}}
			transactions = append(transactions, n.NewOperations(seller, protocol.ReplaceLadder{Market: replaytest.KALCoin, FirstID: 1, Asks: asks}))
		}
		n.publishBlock(transactions...)
		synctest.Wait()
		ctx, input := newClientContext(t, "client"), &orderInput{AddressInput: AddressInput{Address: seller}, ID: 120}
		n.server.limits.requestRate.tryCharge(getClient(ctx), burstSeconds*DefaultRequestsPerSecondMax-2)
		for _, code := range []string{api.CodeNotFound, api.CodeRateLimited} {
			_, err := n.server.getOrderFromHistory(ctx, input)
			require.Equal(t, true, hasCode(err, code))
		}
		ended, cancel := context.WithCancel(newClientContext(t, "other"))
		cancel()
		_, err := n.server.getOrderFromHistory(ended, input)
		require.Equal(t, true, hasCode(err, api.CodeOverloaded))
	})
}

func TestLookupOfAReusedIDFollowsTheOrderOfExecution(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 9_000)))
	filled, rejected := newOrder(7, protocol.Buy, 4_000, 1_000), newOrder(7, protocol.Buy, 4_000, 1_000_000)
	expectStatus := func(expected string, transactions ...ledger.IncludedTransaction) {
		t.Helper()
		n.publishBlock(transactions...)
		require.Equal(t, expected, getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/7", buyer).Order.Status)
	}
	expectStatus(api.OrderRejected, n.NewOperations(buyer, filled, rejected))
	expectStatus(api.OrderFilled, n.NewOperations(buyer, rejected, filled))
	expectStatus(api.OrderRejected, n.NewOperations(buyer, rejected, filled), n.NewOperations(buyer, rejected))
	expectStatus(api.OrderFilled, n.NewOperations(buyer, protocol.NoOp{Nonce: 1}, rejected), n.NewOperations(buyer, filled))
}

func TestPortfolioListsTheTriggerOfAPartlyFilledOrder(t *testing.T) {
	n, other := startTestNode(t), replaytest.TraderAddress(2)
	linked := newOrder(1, protocol.Sell, 4_000, 5_000)
	linked.Type, linked.Stop = protocol.OCOOrder, protocol.Stop{TriggerPrice: 3_500, StopLimitPrice: 3_400}
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""), n.NewOperations(seller, linked))
	n.publishBlock(n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000)))
	n.publishBlock(n.NewOperations(other, newOrder(1, protocol.Sell, 3_450, 50_000)))
	n.publishUntilFinal()
	portfolio := getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", seller)
	require.Equal(t, "3.400", portfolio.OpenOrders[0].Price)
	require.Equal(t, []string{"triggered"}, render.MapList(portfolio.Closures, func(closure api.Closure) string { return closure.Reason }))
}

// The page of release 0.5.0 throws an error for a closure with that reason.
func TestPortfolioListsSelfTradesApartFromItsClosures(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 90_000, ""),
		n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 1_000), newOrder(2, protocol.Buy, 4_000, 1_000)))
	portfolio := getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", seller)
	require.Equal(t, []api.Closure{}, portfolio.Closures)
	require.Equal(t, []string{"self_trade"}, render.MapList(portfolio.SelfTrades, func(closure api.Closure) string { return closure.Reason }))
}

func TestOrderBeyondTheBoundOfItsResponseKeepsItsLastFill(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		bid := newOrder(1, protocol.Buy, 4_000, 1_000)
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 90_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000)), n.NewOperations(buyer, bid, bid))
		synctest.Wait()
		require.Value(readHistory(newClientContext(n.t, testClientKey), n.server, 0, func(r *historyReader) (api.Order, error) {
			found, _ := r.findLastOrder(seller, 1)
			r.detailFillCount = detailFillsMax
			order := r.renderOrder(found, DetailsInput{Details: true})
			require.Equal(t, []any{true, "", detailFillsMax + 1}, []any{order.LastFill != nil, order.FilledValue, r.detailFillCount})
			return order, nil
		}))
	})
}

func TestDetailsFollowManyAmendmentsBehindTheBoundOnOtherFills(t *testing.T) {
	require.Equal(t, "8.000", readFilledValueBehindOtherFills(t, 2*predecessorsMax))
}

func TestExpectedFailureDetailsFollowAnyNumberOfAmendments(t *testing.T) {
	require.ExpectedFailure(t, "READ-12", readFilledValueBehindOtherFills(t, deepRecordsMax) == "")
}

// readFilledValueBehindOtherFills fills an order before and after detailFillsMax other fills, and then amends it amendmentCount times.
func readFilledValueBehindOtherFills(t *testing.T, amendmentCount int) (filledValue string) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		publishRepeated := func(owner ledger.Address, operationCount int, newOperation func(uint64) protocol.Operation) {
			var transactions []ledger.IncludedTransaction
			for _, operation := range listOperations(operationCount, newOperation) {
				transactions = append(transactions, n.NewOperations(owner, operation))
			}
			require.Equal(t, 0, len(n.publishBlock(transactions...).Outcomes.Failures))
			synctest.Wait()
		}
		amendOrder := func(amendmentCount int) {
			publishRepeated(seller, amendmentCount, func(index uint64) protocol.Operation { return newAmendment(1, 4_001-index%2) })
		}
		fillOrder := func() uint64 {
			return n.publishBlock(n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000))).Height
		}
		ask, bid := newOrder(2, protocol.Sell, 2_000, 500*(detailFillsMax+1)), newOrder(2, protocol.Buy, 2_000, 500)
		ask.Market, bid.Market = replaytest.ORECoin, replaytest.ORECoin
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 21_000_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000), ask))
		fillOrder()
		amendOrder(2)
		publishRepeated(buyer, detailFillsMax, func(uint64) protocol.Operation { return bid })
		fillHeight := fillOrder() // The scan of the account's fills finds this one, which must count once.
		amendOrder(amendmentCount)
		order, _ := n.readDetails()
		require.Equal(t, fillHeight, order.LastFill.Height)
		filledValue = order.FilledValue
	})
	return filledValue
}

// A search for the order's last fill would read each earlier amendment, and use up the limits of the client's reads.
func TestOutcomeOfAnAmendmentCostsNoHistoryRecords(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.gateway.Activate()
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9_000_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000)))
		n.publishBlock(n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000)))
		amendment := n.NewOperations(seller, newAmendment(1, 5_000))
		n.publishBlock(amendment)
		synctest.Wait()
		response := n.startRequest(fmt.Sprintf("/v1/submissions/%s?until=included", computeID(amendment)), nil)
		require.Equal(t, "1.000", readNext[api.SubmissionUpdate](response).Transactions[0].Outcome.Operations[0].Order.Filled)
		require.Equal(t, 0, getDebtRecords(n.server.work))
	})
}
