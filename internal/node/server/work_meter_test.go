package server

import (
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// getDebtRecords returns the records for which the client of startRequest has yet to pay.
func getDebtRecords(meter *workMeter) int {
	debt, _ := meter.debts.Peek("192.0.2.1")
	return int(max(0, time.Until(debt.paidTime)) * time.Duration(meter.recordsPerSecond) / time.Second)
}

func (n *steppedNode) publishSellerFills(fillCount int) {
	transactions := []ledger.IncludedTransaction{
		n.NewDeposit(buyer, replaytest.Coin, 1000*uint64(fillCount), ""), n.NewOperations(seller, newOrder(1000, protocol.Sell, 4000, 250*uint64(fillCount+1))),
	}
	for range fillCount {
		transactions = append(transactions, n.NewOperations(buyer, newOrder(1, protocol.Buy, 4000, 250)))
	}
	require.Equal(n.t, fillCount, len(n.publishBlock(transactions...).Trades))
	for range ledger.FinalityDepth + 1 {
		n.publishSigned()
	}
}

func TestReadsAreChargedForTheRecordsThatTheyScanOrRender(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const fillCount, ladderCount = 1000, 10
		ladders := n.NewOperations(seller, newLadders(ladderCount)...)
		n.publishBlock(ladders)
		n.publishSellerFills(fillCount)
		for path, expectedMin := range map[string]int{
			fmt.Sprintf("/v1/accounts/%s/fills?limit=1&market=ORE-USD", seller): fillCount,
			fmt.Sprintf("/v1/transactions/%s", computeID(ladders)):              ladderCount * protocol.LadderQuotesMax / 2,
			"/v1/tickers": 1,
		} {
			time.Sleep(debtMax)
			response := n.startRequest(path, nil)
			if recordCount := getDebtRecords(n.server.work); response.Code != http.StatusOK || recordCount < expectedMin {
				t.Errorf("%s has status %d and cost %d records, expected at least %d", path, response.Code, recordCount, expectedMin)
			}
		}
	})
}

func TestClientInDebtWaitsAndTakesNoWorkerOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, workers := newWorkMeter(DefaultRequestsPerSecondMax, 1), newWorkerPool(1)
		costly, other := newClientContext(t, "costly"), newClientContext(t, "other")
		meter.chargeWork(getClient(costly), 3*meter.recordsPerSecond)
		meter.chargeWork(getClient(other), 1000)
		startTime := time.Now()
		require.Equal(t, true, require.Value(meter.acquireWorker(costly, workers)) == meter.costlyWorkers)
		require.Equal(t, true, require.Value(meter.acquireWorker(other, workers)) == workers)
		require.Equal(t, 3*time.Second-debtAllowance, time.Since(startTime))
		workers.releaseWorker()
		time.Sleep(debtAllowance + costlyDuration)
		require.Equal(t, true, require.Value(meter.acquireWorker(costly, workers)) == workers)
	})
}

func TestStatementIsChargedForTheRecordsAfterItsPeriod(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const fillCount = 6000
		endMs := n.Events[0].Source.TimestampMs
		n.publishSellerFills(fillCount)
		work := &statements{reading: newWorkerPool(1), meter: newWorkMeter(DefaultRequestsPerSecondMax, 1)}
		ctx, input := newClientContext(t, "192.0.2.1"), &statementInput{AddressInput: AddressInput{seller}, TimeInput: TimeInput{ToMs: endMs}}
		period := require.Value(readHistory(ctx, n.server, 0, input.resolvePeriod))
		work.meter.costlyWorkers.acquireWorker(ctx, "other")
		result := make(chan error)
		go func() {
			_, err := n.server.readStatement(ctx, work, period, nil)
			result <- err
		}()
		synctest.Wait()
		require.Equal(t, []int{1, 1}, []int{work.reading.idleCount, len(work.meter.costlyWorkers.queues)})
		work.meter.costlyWorkers.releaseWorker()
		require.NoError(t, <-result)
		require.Equal(t, true, getDebtRecords(work.meter) >= fillCount)
		require.Equal(t, []int{1, 1}, []int{work.reading.idleCount, work.meter.costlyWorkers.idleCount})
	})
}

func TestOutcomeOfALadderCountsItsQuotes(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.gateway.Activate()
		ladders := n.NewOperations(seller, newLadders(10)...)
		n.publishBlock(ladders)
		synctest.Wait()
		n.server.limits.waitOutcomeRate = newClientRate(1, 400)
		var stages []api.Stage
		for range 2 {
			response := n.startRequest(fmt.Sprintf("/v1/submissions/%s?until=included", computeID(ladders)), nil)
			stages = append(stages, readNext[api.SubmissionUpdate](response).Transactions[0].Stage)
		}
		require.Equal(t, []api.Stage{api.StageIncluded, api.StageMempool}, stages)
	})
}

func TestLargestOutcomeFitsTheBurstOfEveryRate(t *testing.T) {
	limits := newClientLimits(Options{RequestsPerSecondMax: 1}, ledger.ProfileStandard)
	require.Equal(t, true, limits.chargeOutcomes(client{key: "client"}, ledger.TransactionBytesMax))
}

func TestLargeUpdateWaitsForTheReplayAndTheHistory(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.options.Gate.BeginBlock()
		n.publishSigned()
		resumed := make(chan uint64, 1)
		go func() {
			n.server.hub.WaitForFeed()
			resumed <- n.server.getHistoryHeight()
		}()
		synctest.Wait()
		require.Equal(t, 0, len(resumed))
		n.server.options.Gate.EndBlock(false)
		require.Equal(t, n.Height(), <-resumed)
	})
}

func TestOnlyALiveGatewayIndexesWhileItsReplayIsBehind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0))))
	for _, test := range []struct {
		isGateway, isIndexed bool
		state                api.NodeState
	}{{true, true, api.StateLive}, {true, false, api.StateSyncing}, {false, false, api.StateLive}} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			n.options.IsGateway, n.options.HistoryDirectory = test.isGateway, t.TempDir()
			n.server = require.Value(New(n.options))
			var running sync.WaitGroup
			running.Go(func() { n.server.followChain(t.Context()) })
			t.Cleanup(running.Wait)
			n.status.Store(&NodeStatus{State: test.state})
			n.server.options.Gate.BeginBlock()
			n.publishSigned()
			require.Equal(t, test.isIndexed, n.server.getHistoryHeight() == n.Height())
		})
	}
}

func TestGatewayRendersBesideOneBlockButNotBesideABacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0))))
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.options.IsGateway = true
		gateway := require.Value(New(n.options))
		gateway.options.Gate.BeginBlock()
		for lagBlocks, expected := range map[uint64]time.Duration{1: 0, 2: feedWaitTimeout} {
			n.status.Store(&NodeStatus{State: api.StateLive, LedgerHeight: n.Height() + lagBlocks})
			startTime := time.Now()
			gateway.waitForFeed()
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}
