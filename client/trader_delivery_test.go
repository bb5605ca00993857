package client

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// traderFixture is a Trader on a fake clock, with three memoryNodes.
type traderFixture struct {
	*memoryNodes
	*Trader
	t *testing.T
}

func runWithTrader(t *testing.T, options TraderOptions, test func(*testing.T, *traderFixture)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newMemoryNodes(newMemoryLedger(t), honest, honest, honest)
		trader := require.Value(nodes.newClient().NewTrader(t.Context(), newTestKey(0), options))
		defer trader.Close()
		test(t, &traderFixture{nodes, trader, t})
	})
}

// startCall returns a function that reports the call's error, or errPending.
func (f *traderFixture) startCall(call func() (*api.TransactionLookup, error)) func() error {
	var result atomic.Pointer[error]
	result.Store(&errPending)
	go func() {
		_, err := call()
		result.Store(&err)
	}()
	synctest.Wait()
	return func() error { return *result.Load() }
}

var errPending = errors.New("the call has not returned")

func (f *traderFixture) startOrder() func() error {
	return f.startCall(func() (*api.TransactionLookup, error) {
		return f.PlaceOrder(f.t.Context(), Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "4", Quantity: "1"})
	})
}

func (f *traderFixture) startOperation(operation protocol.Operation) func() error {
	return f.startCall(func() (*api.TransactionLookup, error) { return f.Execute(f.t.Context(), operation) })
}

func (f *traderFixture) requireExecuted(expectedTypes ...string) {
	f.t.Helper()
	var types []string
	for _, transaction := range f.base.executed {
		types = append(types, reflect.TypeOf(require.Value(protocol.DecodeOperation(transaction.Operations[0].Data))).Name())
	}
	require.Equal(f.t, expectedTypes, types)
}

func (f *traderFixture) countRequests() (count int64) {
	for index := range f.nodes {
		count += f.nodes[index].requestCount.Swap(0)
	}
	return count
}

func TestOrderCostsTwoRequestsUntilItIsFinal(t *testing.T) {
	for _, confirmation := range []Confirmation{ConfirmSubmitted, ConfirmIncluded, ConfirmFinal} {
		runWithTrader(t, TraderOptions{Confirmation: confirmation}, func(t *testing.T, f *traderFixture) {
			require.Equal(t, 1, f.countRequests())
			getError := f.startOrder()
			f.base.produceBlocks(30)
			require.NoError(t, getError())
			require.Equal(t, 1, f.sender.GetStats().FinalCount)
			require.Equal(t, 2, f.countRequests())
		})
	}
}

func TestBusyTraderSharesRequestsAndLearnsEveryFinality(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		var calls []func() error
		for range 6 {
			for range 50 {
				calls = append(calls, f.startOrder())
			}
			time.Sleep(time.Second)
			f.base.produceBlocks(1)
		}
		for _, getError := range calls {
			require.NoError(t, getError())
		}
		getError := f.startCall(func() (*api.TransactionLookup, error) { return nil, f.WaitAllFinal(t.Context()) })
		f.base.produceBlocks(ledger.FinalityDepth - 1)
		require.Equal(t, true, errors.Is(getError(), errPending))
		f.base.produceBlocks(1)
		require.NoError(t, getError())
		if count := f.countRequests(); count > 60 || f.sender.GetStats().FinalCount != len(calls) {
			t.Errorf("%d orders took %d requests, and the counters are %+v", len(calls), count, f.sender.GetStats())
		}
	})
}

func TestFaultyFirstNodeDelaysAnOrderButItExecutesOnce(t *testing.T) {
	for behavior, blockCount := range map[nodeBehavior]int{
		refusesConnections: 1, overloaded: 1, syncing: 1, diesAfterForwarding: 1, claimsRefusal: 1, stale: 1,
		silentAfterForwarding: 3, silent: 4, claimsMempool: inclusionStallBlocks + 1, reportsFrozenHeight: 10,
	} {
		t.Run(fmt.Sprint("behavior ", behavior), func(t *testing.T) {
			runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
				f.setBehaviors(behavior)
				getError := f.startOrder()
				f.base.produceBlocks(blockCount)
				require.NoError(t, getError())
				getError = f.startOrder()
				f.base.produceBlocks(1)
				require.NoError(t, getError())
				f.base.produceBlocks(20)
				f.requireExecuted("PlaceOrder", "PlaceOrder")
			})
		})
	}
}

func TestSlowNodeCausesNoFailoverAndFewRequests(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.responseDelay = 1600 * time.Millisecond
		var calls []func() error
		for range 100 {
			calls = append(calls, f.startOrder())
			time.Sleep(20 * time.Millisecond)
		}
		f.base.produceBlocks(4)
		for _, getError := range calls {
			require.NoError(t, getError())
		}
		if count := f.countRequests(); count > 40 || f.nodes[1].submissionCount.Load() > 0 {
			t.Errorf("100 orders took %d requests, of which %d were submissions to the second node", count, f.nodes[1].submissionCount.Load())
		}
	})
}

func TestSilentNodesGetFewRequestsAndNoOldOrdersAfterwards(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(silent, silent, silent)
		var calls []func() error
		for range 300 {
			calls = append(calls, f.startOrder())
			time.Sleep(100 * time.Millisecond)
		}
		if count := f.nodes[0].submissionCount.Load(); count > 2*transport.OpenRequestsMax {
			t.Errorf("a silent node got %d submissions in 30 s", count)
		}
		time.Sleep(orderTimeout)
		f.setBehaviors(honest, honest, honest)
		f.base.produceBlocks(20)
		successCount := 0
		for _, getError := range calls {
			if !errors.Is(getError(), ErrOverloaded) {
				require.NoError(t, getError())
				successCount++
			}
		}
		orders := slices.DeleteFunc(f.base.executed, func(executed ledger.Transaction) bool { return api.IsUrgent(executed.Operations) })
		require.Equal(t, successCount, len(orders))
		require.ErrorContains(t, calls[transport.RequestCredit/2](), ErrOverloaded.Error())
	})
}

// This is the expected failure of CLIENT-400.
func TestDefaultClientBelievesOneNodesReportOfSuccess(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(claimsFinality)
		require.NoError(t, f.startOrder()())
		f.base.produceBlocks(finalBlocks)
		f.requireExecuted()
	})
}

func TestRefusalWaitsForABusySecondNode(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(claimsRefusal, overloaded, refusesConnections)
		getError := f.startOrder()
		f.base.produceBlocks(finalBlocks)
		f.setBehaviors(claimsRefusal, honest)
		f.base.produceBlocks(finalBlocks)
		require.NoError(t, getError())
		f.requireExecuted("PlaceOrder")
	})
}

func TestClientResubmitsWhatAForkDropsAfterTheCallReturned(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		calls := []func() error{f.startOrder(), f.startOrder(), f.startOrder()}
		f.base.produceBlocks(1)
		require.NoError(t, errors.Join(calls[0](), calls[1](), calls[2]()))
		f.base.dropBlocks(1)
		f.base.produceBlocks(inclusionStallBlocks + finalBlocks)
		f.requireExecuted("PlaceOrder", "PlaceOrder", "PlaceOrder")
		require.Equal(t, 0, f.sender.GetStats().PendingCount)
	})
}

func TestCancelCarriesTheOrderBeforeItButNotTheOneAfterIt(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		for range lingerRequestCount {
			f.startOrder()
		}
		f.setBehaviors(overloaded, overloaded, overloaded)
		calls := []func() error{f.startOrder(), f.startOperation(protocol.CancelOrder{ID: 1}), f.startOrder()}
		time.Sleep(time.Second)
		f.base.produceBlocks(1)
		requirePending(t, calls[2])
		require.NoError(t, errors.Join(calls[0](), calls[1]()))
		f.requireExecuted(append(slices.Repeat([]string{"PlaceOrder"}, lingerRequestCount), "PlaceOrder", "CancelOrder")...)
	})
}

func TestOrderThatANodeMayHoldIsNeverShed(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(diesAfterForwarding, overloaded, overloaded)
		getError := f.startOrder()
		f.base.produceBlocks(5)
		require.Equal(t, true, errors.Is(getError(), errPending))
		f.setBehaviors(honest)
		f.base.produceBlocks(1)
		require.NoError(t, getError())
		f.requireExecuted("PlaceOrder")
	})
}

func TestCallWaitsForUnavailableNodesWithinItsBudget(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(syncing, refusesConnections, syncing)
		getError := f.startOrder()
		time.Sleep(traderRetryBudget)
		require.Equal(t, true, errors.Is(getError(), ErrUnavailable))

		getError = f.startOrder()
		f.base.produceBlocks(5)
		f.setBehaviors(honest)
		f.base.produceBlocks(3)
		require.NoError(t, getError())
		f.requireExecuted("PlaceOrder")
	})
}

func TestFinalHeightOfHeartbeatMakesNoDroppedTransactionFinal(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(omitsChanges)
		submission := sendRequests(t, f.sender, newPayment(0, recipientIndex, 5))[0]
		f.base.produceBlocks(1)
		f.base.dropBlocks(1)
		f.base.produceBlocks(1)
		require.Equal(t, 0, f.sender.GetStats().FinalCount)
		f.base.produceBlocks(paymentStallBlocks + finalBlocks)
		requireFinal(t, f.base, submission)
	})
}

func TestRefusedTransactionCannotExecuteThroughLostNode(t *testing.T) {
	for _, lost := range []nodeBehavior{silent, diesAfterForwarding} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(lost)
			submission := sendRequests(t, f.sender, newPayment(0, recipientIndex, initialBalance+1))[0]
			held := require.Value(ledger.DecodeSignedTransaction(*f.nodes[0].lastTransaction.Load()))
			f.setBehaviors(refusesConnections)
			f.base.produceBlocks(12)
			require.ErrorContains(t, submission.Err(), string(ledger.SubmitInsufficientFunds))

			sendRequests(t, f.sender, newPayment(1, 0, 1))
			f.base.produceBlocks(1)
			require.Equal(t, ledger.SubmitSequenceConsumed, require.Value(f.base.SubmitTransactions(t.Context(), held))[0].Code)
		})
	}
}

func TestOverloadDelaysNoCancelThatSharesRequestWithLaterOperation(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(overloaded, overloaded, overloaded)
		sendRequests(t, f.sender, NewDataRequest(f.key, protocol.CancelOrder{ID: 1}), NewDataRequest(f.key, protocol.ClaimFees{}))
		f.base.produceBlocks(1)
		f.requireExecuted("CancelOrder")
		f.setBehaviors(honest)
		f.base.produceBlocks(2)
		f.requireExecuted("CancelOrder", "ClaimFees")
	})
}

func TestOverstatedSequenceNumberCostsOnlyNoOps(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(overstatesSequences)
		getError := f.startOrder()
		f.base.produceBlocks(inclusionStallBlocks + 1)
		require.NoError(t, getError())
		f.requireExecuted("NoOp", "NoOp", "PlaceOrder")
	})
}

// LEADS-4: the read of a shared key's sequence number gave up at once.
func TestReadOfTheSequenceNumberWaitsForTheLedger(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted, SenderOptions: SenderOptions{IsKeyShared: true}}, func(t *testing.T, f *traderFixture) {
		recoveryTime := time.Now().Add(10 * time.Second)
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Query().Has("fresh") && time.Now().Before(recoveryTime) {
				return api.Error{Status: http.StatusBadGateway, Code: api.CodeLedgerUnavailable}
			}
			return nil
		}
		require.Value(f.CancelOrder(t.Context(), 1))
	})
}
