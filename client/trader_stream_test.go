package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func runWithStreams(t *testing.T, options TraderOptions, test func(*testing.T, *traderFixture)) {
	runWithTrader(t, options, func(t *testing.T, f *traderFixture) {
		f.hasStreams = true
		test(t, f)
	})
}

func (f *traderFixture) startCancel() func() error {
	return f.startOperation(protocol.CancelOrder{ID: 1})
}

func TestStreamReportsEachConfirmationAndAFork(t *testing.T) {
	for confirmation, blockCount := range map[Confirmation]int{ConfirmSubmitted: 0, ConfirmIncluded: 1, ConfirmFinal: finalBlocks} {
		runWithStreams(t, TraderOptions{Confirmation: confirmation}, func(t *testing.T, f *traderFixture) {
			getError := f.startOrder()
			for range blockCount {
				requirePending(t, getError)
				f.base.produceBlocks(1)
			}
			require.NoError(t, getError())
			f.base.produceBlocks(finalBlocks)

			f.startCancel()
			f.base.produceBlocks(ledger.FinalityDepth)
			f.base.dropBlocks(ledger.FinalityDepth)
			require.Equal(t, 1, f.sender.GetStats().PendingCount)
			f.base.produceBlocks(finalBlocks)
			require.Equal(t, SenderStats{FinalCount: 2}, f.sender.GetStats())
			f.requireExecuted("PlaceOrder", "CancelOrder")
			require.Equal(t, 1, f.nodes[0].connectionCount.Load())
		})
	}
}

func TestStreamOfAFaultyNodeDelaysAnOrderButItExecutesOnce(t *testing.T) {
	for behavior, blockCount := range map[nodeBehavior]int{
		refusesConnections: 1, overloaded: 1, claimsRefusal: 1, stale: 1, silent: 3, claimsMempool: inclusionStallBlocks + 1,
	} {
		t.Run(fmt.Sprint("behavior ", behavior), func(t *testing.T) {
			runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
				f.setBehaviors(behavior)
				getError := f.startOrder()
				f.base.produceBlocks(blockCount)
				require.NoError(t, getError())
				f.base.produceBlocks(20)
				f.requireExecuted("PlaceOrder")
				require.Equal(t, SenderStats{FinalCount: 1}, f.sender.GetStats())
			})
		})
	}
}

// API-63: a node that had been overloaded was left only after 11 s.
func TestNodeThatIsCutOffIsLeftWithinASecond(t *testing.T) {
	for _, hasCredit := range []bool{true, false} {
		runWithStreams(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
			if !hasCredit {
				f.nodes[0].creditBytes.Store(1)
			}
			require.NoError(t, f.startOrder()())
			f.base.produceBlocks(1) // The node now announces a long silence.
			f.setBehaviors(silent)
			calls := []func() error{f.startOrder(), f.startCancel()}
			time.Sleep(time.Second)
			require.NoError(t, errors.Join(calls[0](), calls[1]()))
		})
	}
}

func TestBusyNodeIsLeftOnlyAfterTheHeartbeatOfItsStatus(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.nodes[0].busyHeartbeatMs.Store(2000)
		require.NoError(t, f.startOrder()())
		f.base.produceBlocks(1)
		f.setBehaviors(silent)
		waitForCancel := f.startCancel()
		time.Sleep(2400 * time.Millisecond)
		require.Equal(t, 0, f.nodes[1].connectionCount.Load())
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, 1, f.nodes[1].connectionCount.Load())
		require.NoError(t, waitForCancel())
	})
}

func TestOrdersWaitForCreditWithoutDelayingACancel(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.nodes[0].creditBytes.Store(1)
		calls := []func() error{f.startOrder(), f.startOrder(), f.startCancel()}
		f.base.produceBlocks(1)
		requirePending(t, calls[1])
		f.nodes[0].creditBytes.Store(0)
		f.base.produceBlocks(2)
		require.NoError(t, errors.Join(calls[0](), calls[1](), calls[2]()))
		f.requireExecuted("PlaceOrder", "CancelOrder", "PlaceOrder")
		require.Equal(t, 3, f.nodes[0].submissionCount.Load())
	})
}

func TestUrgentCallFailsTheWaitingCallThatWouldOutliveIt(t *testing.T) {
	ladder := protocol.ReplaceLadder{FirstID: 10, Asks: []protocol.Quote{{Price: 1, Quantity: 1}, {Price: 2, Quantity: 1}}}
	for _, step := range []struct {
		waiting           []protocol.Operation
		unrelated, urgent protocol.Operation
	}{
		{[]protocol.Operation{ladder}, protocol.CancelAll{Market: 1}, protocol.CancelOrder{ID: 99}},
		{[]protocol.Operation{protocol.GrantTradeKey{Key: ledger.Address{1}, ExpiryHeight: 99}}, protocol.RevokeTradeKey{Key: ledger.Address{2}}, protocol.RevokeTradeKey{Key: ledger.Address{1}}},
		{[]protocol.Operation{ladder, protocol.ScheduleCancelAll{}}, protocol.CancelAll{Market: 1}, protocol.ScheduleCancelAll{}},
	} {
		runWithStreams(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
			f.nodes[0].creditBytes.Store(1)
			require.NoError(t, f.startOrder()())
			getError := f.startCall(func() (*api.TransactionLookup, error) { return f.Execute(t.Context(), step.waiting...) })
			require.NoError(t, f.startOperation(step.unrelated)())
			requirePending(t, getError)
			require.NoError(t, f.startOperation(step.urgent)())
			require.ErrorContains(t, getError(), errOvertaken.Error())
		})
	}
}

func TestCancelUsesHTTPIfEveryNodeLacksConnectionsForAStream(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(lacksConnections, lacksConnections, lacksConnections)
		getError := f.startCancel()
		f.base.produceBlocks(1)
		require.NoError(t, getError())
	})
}

func TestCreditCountsTheBytesThatTheNodeCounts(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		require.NoError(t, errors.Join(f.startCancel()(), f.startOperation(protocol.PlaceOrder{})()))
		f.base.produceBlocks(1)
		sizeBytes := len(ledger.SignTransaction(testChainID, f.base.executed[1], f.key).Encode())
		f.nodes[0].creditBytes.Store(int64(sizeBytes))
		f.base.produceBlocks(1)
		getError := f.startOperation(protocol.PlaceOrder{})
		requirePending(t, getError)
		f.nodes[0].creditBytes.Add(1)
		f.base.produceBlocks(1)
		require.NoError(t, getError())
	})
}

func TestOrderWithoutCreditFailsUnsigned(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		for index := range f.nodes {
			f.nodes[index].creditBytes.Store(1)
		}
		var calls []func() error
		for range 200 {
			calls = append(calls, f.startOrder())
		}
		time.Sleep(orderTimeout)
		f.base.produceBlocks(1)
		failureCount := 0
		for _, getError := range calls {
			if errors.Is(getError(), ErrOverloaded) {
				failureCount++
			}
		}
		require.ErrorContains(t, calls[len(calls)-1](), "nothing was sent")
		require.Equal(t, len(calls)-failureCount, len(f.base.executed))
	})
}

func TestClientsShareOneStreamUntilTheLastTraderCloses(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		other := require.Value(f.newClient().WithSharedConnections(f.client).NewTrader(t.Context(), newTestKey(1), f.options))
		defer other.Close()
		f.startCancel()
		getError := f.startCall(func() (*api.TransactionLookup, error) { return other.CancelOrder(t.Context(), 1) })
		f.Close()
		f.base.produceBlocks(1)
		require.NoError(t, getError())
		require.Equal(t, 1, f.nodes[0].connectionCount.Load())
	})
}

func TestTraderMovesFromHTTPToAStreamThatHasBecomeAvailable(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		require.NoError(t, f.startCancel()())
		f.base.produceBlocks(30)
		f.hasStreams = true
		require.NoError(t, f.startCancel()())
		synctest.Wait()
		f.countRequests()
		require.NoError(t, f.startCancel()())
		require.Equal(t, 0, f.countRequests())
		f.base.produceBlocks(finalBlocks)
		require.Equal(t, SenderStats{FinalCount: 3}, f.sender.GetStats())
	})
}

func TestOrderOnAStreamNeedsNoReadAndItsNodeJudgesItsPrice(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.startOrder()
		f.base.produceBlocks(int(2 * liveStatusTime.Milliseconds() / testBlockIntervalMs))
		f.countRequests()
		getError := f.startOrder()
		f.base.produceBlocks(1)
		require.NoError(t, getError())
		f.startCall(func() (*api.TransactionLookup, error) {
			return f.PlaceOrder(t.Context(), Order{Market: "KAL/USD", Side: protocol.Sell, Price: "4", Quantity: "1"})
		})
		require.Equal(t, 0, f.countRequests())

		f.setBehaviors(hasMovedPrices)
		getError = f.startOrder()
		requirePending(t, getError) // The node may have kept the order.
		f.base.produceBlocks(finalBlocks)
		require.ErrorContains(t, getError(), ErrFarPrice.Error())
		require.ErrorContains(t, getError(), "the market is at 8")
		f.requireExecuted("PlaceOrder", "PlaceOrder", "PlaceOrder", "NoOp")
	})
}

func TestConcurrentFirstOrdersMakeOneReadOfASlowNode(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.responseDelay = 400 * time.Millisecond
		f.countRequests()
		var calls []func() error
		for _, market := range []string{"KAL/COIN", "KAL/USD", "KAL/USD"} {
			calls = append(calls, f.startCall(func() (*api.TransactionLookup, error) {
				return f.PlaceOrder(t.Context(), Order{Market: market, Side: protocol.Sell, Price: "4", Quantity: "1"})
			}))
			time.Sleep(300 * time.Millisecond) // The last starts during the handshake.
		}
		f.base.produceBlocks(1)
		require.NoError(t, errors.Join(calls[0](), calls[1](), calls[2]()))
		require.Equal(t, 1, f.countRequests())
	})
}

func TestSenderKeepsItsDebtBoundedUnlessACancelFollows(t *testing.T) {
	runWithStreams(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.nodes[0].creditBytes.Store(1)
		const requestCount = 12
		// Eight exceed the overdraft whether or not the first update has lowered the initial credit yet.
		filler := Request{Key: f.key, Lane: protocol.LaneData, Operations: slices.Repeat([]ledger.Operation{{Data: make([]byte, 4096)}}, 33)}
		go f.sender.Send(t.Context(), slices.Repeat([]Request{filler}, requestCount)...) //nolint:errcheck // The counts show its effect.
		synctest.Wait()
		require.Equal(t, 8, f.nodes[0].submissionCount.Load())
		f.startCancel()
		require.Equal(t, requestCount+1, f.nodes[0].submissionCount.Load())
	})
}

func TestSendOnAStreamReturnsWhileTheLedgerIsDown(t *testing.T) {
	runWithStreams(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.overstateSequence(0)
		f.base.setFaults(true, false)
		getError := f.startCall(func() (*api.TransactionLookup, error) {
			_, err := f.sender.Send(t.Context(), NewDataRequest(f.key, protocol.CancelOrder{ID: 1}))
			return nil, err
		})
		time.Sleep(time.Second)
		require.NoError(t, getError())
	})
}

func TestConnectedTraderPlacesOrdersWithoutARequestAlsoAfterAFailover(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		placeOrder := func() {
			getError := f.startOrder()
			f.base.produceBlocks(1)
			require.NoError(t, getError())
		}
		require.NoError(t, f.Connect(t.Context()))
		synctest.Wait()
		require.Equal(t, 1, f.nodes[0].connectionCount.Load())
		requestCount := f.nodes[0].requestCount.Load()
		placeOrder()
		require.Equal(t, requestCount, f.nodes[0].requestCount.Load())

		f.client.caller.Replace(0, 1)
		require.Equal(t, true, f.sender.hasLiveStream())
		placeOrder()
		require.Equal(t, []int64{1, 0}, []int64{f.nodes[1].connectionCount.Load(), f.nodes[1].requestCount.Load()})
	})
}
