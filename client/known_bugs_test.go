package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureCancelCoversTheMemoOrderOfAnEarlierDeposit(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.startCall(func() (*api.TransactionLookup, error) {
			return f.Deposit(t.Context(), Funds{"0.5", "COIN"}, "buy 1 KAL @ 0.25")
		})
		getError := f.startOperation(protocol.CancelAll{Market: protocol.AllMarkets})
		f.base.produceBlocks(finalBlocks)
		require.ExpectedFailure(t, "CLIENT-401", errors.Is(getError(), ErrPartiallyExecuted))
	})
}

func TestExpectedFailureTransactionThatLostItsSequenceNumberLongAgoIsSettled(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		competitor := ledger.Transaction{Sender: f.keyAddress, Operations: protocol.WrapOperations(protocol.ClaimFees{})}
		f.base.moveToHead(0, ledger.SignTransaction(testChainID, competitor, f.key))
		f.base.produceBlocks(finalBlocks)
		f.client.trustsNodes = false
		// A node proves the competitor by its id, but no longer finds it as the conflict of another transaction.
		f.replaceReceipts(func(request *http.Request) any {
			if strings.Contains(request.URL.Path, competitor.ComputeID(testChainID).String()) {
				return nil
			}
			return denyReceipt(request)
		})
		getError := f.startSettlement(lostTransactionID, 0)
		f.base.produceBlocks(finalBlocks)
		_, isUnconfirmed := errors.AsType[*UnconfirmedError](getError())
		require.ExpectedFailure(t, "CLIENT-60", isUnconfirmed)
	})
}

// A gateway without processor time answers new requests late. A first call waits for several in a row. The clock is simulated.
func TestExpectedFailureFirstOrderAtBusyNodesIsSentWithinTenSeconds(t *testing.T) {
	const nodeDelay = 4 * time.Second
	measureOrder := func(isConnected bool) (duration time.Duration) {
		runWithDelayingNodes(t, 3, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
			if isConnected {
				require.NoError(t, f.Connect(t.Context()))
				time.Sleep(time.Second)
			}
			nodes.requestDelay.Store(int64(nodeDelay))
			nodes.handshakeDelay.Store(int64(nodeDelay))
			startTime := time.Now()
			require.Value(f.PlaceOrder(t.Context(), Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "4", Quantity: "1"}))
			duration = time.Since(startTime)
		})
		return duration
	}
	require.Equal(t, true, measureOrder(true) <= nodeDelay)
	require.ExpectedFailure(t, "STREAM-4", measureOrder(false) > 10*time.Second)
}

func TestExpectedFailureReadSurvivesASlightlyFalseHeightOnAnEVMChain(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.network.ChainID = ledger.FormatEVMChainID(devnetChainNumber, testCustody)
		f.setBehaviors(enforcesMinHeight, enforcesMinHeight, enforcesMinHeight)
		f.observeHeight(currentLagBlocksMax)
		_, err := f.Client().GetControls(t.Context(), f.keyAddress)
		require.ExpectedFailure(t, "WEB-35", errors.Is(err, ErrUnavailable))
	})
}

func TestExpectedFailureCancelSurvivesALongFalseGapWithOneHonestNode(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(honest, honest, refusesConnections)
		f.overstateSequencesAtFirstNode(5000)
		getCancelError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(inclusionStallBlocks + 1)
		require.ExpectedFailure(t, "LAST-722", getCancelError() != nil)
	})
}

// The network's version cannot matter, because the client sees only what its one reachable node reports.
func TestExpectedFailureOrderHasADeadlineIfItsOnlyNodeUnderstatesTheRules(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(honest, refusesConnections, refusesConnections)
		f.memoryNodes.rulesVersion.Store(protocol.ConditionsRulesVersion - 1)
		require.ExpectedFailure(t, "LAST-711", f.readConditions(protocol.PlaceOrder{}).PlacementDeadline.IsZero())
	})
}

// Every node runs version 5, which rejects an operation with conditions.
func TestExpectedFailureUnusedNodeOfTwoCannotAddConditionsUnderOlderRules(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(honest, honest, refusesConnections)
		f.memoryNodes.rulesVersion.Store(protocol.ConditionsRulesVersion - 1)
		f.alterResource = reportConditionsAtSecondNode
		require.ExpectedFailure(t, "CALL-821", !f.readConditions(protocol.PlaceOrder{}).IsZero())
	})
}

// blockingContext blocks in Done until resume is closed, like a goroutine that the scheduler has preempted there.
type blockingContext struct {
	context.Context
	resume chan struct{}
}

func (c blockingContext) Done() <-chan struct{} {
	<-c.resume
	return c.Context.Done()
}

func TestExpectedFailureCancelCoversAnOrderThatIsPreemptedAtItsStart(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		ctx := blockingContext{t.Context(), make(chan struct{})}
		getOrderError := f.startCall(func() (*api.TransactionLookup, error) {
			return f.PlaceOrder(ctx, Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "4", Quantity: "1"})
		})
		getCancelError := f.startOperation(protocol.CancelAll{Market: protocol.AllMarkets})
		f.base.produceBlocks(finalBlocks)
		cancelErr := getCancelError()
		close(ctx.resume)
		require.NoError(t, cancelErr)
		synctest.Wait()
		f.base.produceBlocks(finalBlocks)
		require.ExpectedFailure(t, "CLIENT-832", getOrderError() == nil)
	})
}
