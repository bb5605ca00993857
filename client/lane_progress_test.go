package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLaneRecoversALongBacklogThatItsNodeAndTheLedgerHaveLost(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		const orderCount = 4 * api.SubmitTransactionsMax
		for range orderCount {
			f.startOrder()
		}
		time.Sleep(time.Second)
		f.base.restart()
		f.base.produceBlocks(2)
		require.Equal(t, orderCount, len(f.base.executed))
	})
}

func TestBlocksOfEndedRequestsCountTowardAStall(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.overstateSequence(2)
		s.startClaim()
		for height := range uint64(inclusionStallBlocks) {
			request := s.takeRequest(0)
			request.reportProgress(height, inMempool)
			request.reportProgress(height+1, inMempool)
			request.failWith(errConnection)
		}
		var transactionCount int
		for transactionCount < 3 { // Two no-ops and the claim.
			transactionCount += len(s.takeRequest(0).Transactions)
		}
		require.Equal(t, 3, transactionCount)
	})
}

func (f *traderFixture) overstateSequence(sequence uint64) {
	account := ledger.Account{Address: f.keyAddress}
	account.PendingSequences[protocol.LaneData] = sequence
	f.sender.SetAccount(account)
}

func (f *traderFixture) overstateSequencesAtFirstNode(excess uint64) {
	f.alterResource = func(request *http.Request, resource any) any {
		account, _ := resource.(*api.LedgerAccount)
		if preflight, isPreflight := resource.(api.Preflight); isPreflight {
			account = preflight.LedgerAccount
		}
		if account != nil && request.URL.Host == "0" {
			account.Sequences[protocol.LaneData] += excess
			account.PendingSequences[protocol.LaneData] += excess
		}
		return resource
	}
}

// LAST-722. With IsKeyShared, the number comes from a read of the account instead of the preflight.
func TestCancelIsSignedWithTheNumberOfTwoNodesThatContradictALongGap(t *testing.T) {
	for _, isKeyShared := range []bool{false, true} {
		options := TraderOptions{Confirmation: ConfirmIncluded}
		options.IsKeyShared = isKeyShared
		runWithTrader(t, options, func(t *testing.T, f *traderFixture) {
			f.overstateSequencesAtFirstNode(5000)
			getError := f.startOperation(protocol.CancelOrder{ID: 1})
			f.base.produceBlocks(1)
			require.NoError(t, getError())
			f.requireExecuted("CancelOrder")
		})
	}
}

func TestOneNodeCannotLowerAHighSequenceNumber(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(honest, honest, refusesConnections)
		f.overstateSequencesAtFirstNode(5000)
		claimed := laneSequences{protocol.LaneData: 5000}
		require.Equal(t, claimed, require.Value(f.sender.confirmSequences(t.Context(), f.keyAddress, claimed)))

		f.overstateSequence(5000)
		f.countRequests()
		claimed[protocol.LaneData] += reportedGapLengthMax
		require.Equal(t, claimed, require.Value(f.sender.confirmSequences(t.Context(), f.keyAddress, claimed)))
		require.Equal(t, 0, f.countRequests())
	})
}

// CALL-822. With IsKeyShared, the number comes from a read of the account instead of the preflight.
func TestCallThatEndsDuringASequencePollStoresNoNumber(t *testing.T) {
	for _, isKeyShared := range []bool{false, true} {
		options := TraderOptions{Confirmation: ConfirmIncluded}
		options.IsKeyShared = isKeyShared
		runWithTrader(t, options, func(t *testing.T, f *traderFixture) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			f.overstateSequencesAtFirstNode(5000)
			overstate := f.alterResource
			f.alterResource = func(request *http.Request, resource any) any {
				if request.URL.Host != "0" && request.URL.Query().Has("fresh") && ctx.Err() == nil {
					<-request.Context().Done()
					time.Sleep(time.Millisecond) // The poll ends before this answer.
				}
				return overstate(request, resource)
			}
			getError := f.startCall(func() (*api.TransactionLookup, error) { return f.CancelOrder(ctx, 1) })
			cancel()
			time.Sleep(2 * time.Millisecond)
			require.Equal(t, true, errors.Is(getError(), context.Canceled))

			getError = f.startOperation(protocol.CancelOrder{ID: 1})
			f.base.produceBlocks(1)
			require.NoError(t, getError())
			f.requireExecuted("CancelOrder")
		})
	}
}

// CALL-823
func TestHighSequenceNumberWaitsForNoSecondNodeWithoutAThird(t *testing.T) {
	runWithDelayingNodes(t, 2, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		nodes.frozenHost.Store(new("1"))
		claimed, startTime := laneSequences{protocol.LaneData: 5000}, time.Now()
		require.Equal(t, claimed, require.Value(f.sender.confirmSequences(t.Context(), f.keyAddress, claimed)))
		require.Equal(t, 0, time.Since(startTime))
	})
}

// CALL-824
func TestOtherNodesCannotLowerASequenceNumberOnAnEVMChain(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.sender.chainID = ledger.ChainID("eip155-1337-" + strings.Repeat("11", 20))
		claimed := laneSequences{protocol.LaneData: 5000}
		require.Equal(t, claimed, require.Value(f.sender.confirmSequences(t.Context(), f.keyAddress, claimed)))
	})
}

func TestLongGapIsFilledAtTheFirstStall(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.overstateSequence(768)
		getError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(inclusionStallBlocks + 1)
		require.NoError(t, getError())
	})
}

func TestGapThatCannotBeFilledEndsOneCall(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.overstateSequence(1e9)
		requireUnconfirmed(t, f.startOrder()())
		getError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(1)
		require.NoError(t, getError())
	})
}

func TestGapOfThousandsDelaysNoLaterCancel(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.overstateSequence(5000)
		getOrderError := f.startOrder()
		f.base.produceBlocks(inclusionStallBlocks)
		getCancelError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(1)
		require.Equal(t, 1, len(f.base.executed))
		require.NoError(t, getCancelError())
		requireUnconfirmed(t, getOrderError())
	})
}

func TestUnpaidWithdrawalsDelayNoOrder(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		unpaid := api.OperationOutcome{Status: api.OperationApplied, Payout: &api.Payout{Status: api.PayoutSealed}}
		for range transport.OpenRequestsMax {
			s.startOperation(testWithdrawal)
			s.takeRequest(0).reportProgress(1, newExecuted(api.StageIncluded, false, unpaid))
		}
		time.Sleep(testBlockIntervalMs * time.Millisecond)
		s.startOrder()
		require.Equal(t, 2, len(s.requests)) // One has all withdrawals.
	})
}

func TestRateLimitLeavesFewOrdersBeforeACancel(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(limitsRate, limitsRate, limitsRate)
		for range 3 * api.SubmitTransactionsMax {
			f.startOrder()
		}
		f.startOperation(protocol.CancelOrder{ID: 1})
		f.setBehaviors(honest, honest, honest)
		f.base.produceBlocks(5)
		cancelIndex := slices.IndexFunc(f.base.executed, func(executed ledger.Transaction) bool { return api.IsUrgent(executed.Operations) })
		require.Equal(t, []int{1, 3*api.SubmitTransactionsMax + 1}, []int{cancelIndex, len(f.base.executed)})
	})
}

func TestCancelCarriesMorePredecessorsThanOneRequestHolds(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(overloaded, overloaded, overloaded)
		sendRequests(t, f.sender, slices.Repeat([]Request{NewDataRequest(f.key, protocol.ClaimFees{})}, 3*api.SubmitTransactionsMax)...)
		getError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(2)
		require.NoError(t, getError())
	})
}

func TestOrdersWhoseCallsHaveEndedStillCountAsUnsent(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(silent, silent, silent)
		for range 3 * api.SubmitTransactionsMax {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, err := f.Execute(ctx, protocol.PlaceOrder{})
			cancel()
			require.Equal(t, true, errors.Is(err, context.DeadlineExceeded))
		}
		require.Equal(t, transport.RequestCredit, f.sender.GetStats().PendingCount)
	})
}
