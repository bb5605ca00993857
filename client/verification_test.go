package client

import (
	"context"
	"errors"
	"net/http"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (f *traderFixture) startTransfer() func() error {
	return f.startCall(func() (*api.TransactionLookup, error) {
		return f.Transfer(f.t.Context(), Funds{Amount: "0.005", Asset: testCoin}, newTestKey(recipientIndex).Address())
	})
}

func (f *traderFixture) startSettlement(id ledger.Hash, sequence uint64) func() error {
	return f.startCall(func() (*api.TransactionLookup, error) {
		return f.SettleTransaction(f.t.Context(), &UnconfirmedError{ChainID: testChainID, TransactionID: id, Sender: f.keyAddress, Sequence: sequence})
	})
}

func (f *traderFixture) replaceReceipts(replace func(*http.Request) any) {
	f.reportedResources = func(request *http.Request) any {
		if path.Base(request.URL.Path) == "receipt" {
			return replace(request)
		}
		return nil
	}
}

func denyReceipt(*http.Request) any {
	return api.Error{Status: http.StatusConflict, Code: api.CodeNoReceipt}
}

func TestPaymentNeedsOneHonestNodeAndNoOther(t *testing.T) {
	for _, behaviors := range [][]nodeBehavior{{honest, refusesConnections, silent}, {claimsFinality}, {claimsRefusal}, {claimsFinality, claimsFinality}} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(behaviors...)
			getError := f.startTransfer()
			requirePending(t, getError)
			f.base.produceBlocks(finalBlocks + 2)
			require.NoError(t, getError())
			requireReceived(t, f.base, 5)
		})
	}
}

func TestPaymentWithoutAReceiptIsUnconfirmedAndNeverShownAsFinal(t *testing.T) {
	var reports []Progress
	runWithTrader(t, TraderOptions{OnProgress: func(progress Progress) { reports = append(reports, progress) }}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(claimsFinality, claimsFinality, claimsFinality)
		getError := f.startTransfer()
		time.Sleep(submit.UnconfirmedTimeout + time.Second)
		requireUnconfirmed(t, getError())
		require.ErrorContains(t, getError(), "no receipt proves")
		for _, report := range reports {
			require.Equal(t, []any{api.StageIncluded, false}, []any{report.Stage, report.Outcome.Inclusion.Final})
		}
	})
}

func TestRequireReceiptsKeepsANodeFromInventingAnOrder(t *testing.T) {
	options := TraderOptions{Confirmation: ConfirmSubmitted, SenderOptions: SenderOptions{RequireReceipts: true}}
	runWithTrader(t, options, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(claimsFinality, claimsFinality, claimsFinality)
		getError := f.startOrder()
		time.Sleep(submit.UnconfirmedTimeout + time.Second)
		requireUnconfirmed(t, getError())
	})
}

// A node hides the executed transaction, and says that it has expired and that its no-op is final.
func TestExpiryIsNoFailureWithoutAReceiptOfAnotherTransaction(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.replaceReceipts(func(*http.Request) any { return api.Receipt{} })
		getError, request := s.startTransfer(), s.takeRequest(0)
		require.Value(s.base.SubmitTransactions(t.Context(), require.Value(ledger.DecodeSignedTransaction(request.Transactions[0]))))
		request.reportProgress(1_000_000, newRefused(ledger.SubmitExpired))
		s.takeRequest(0).reportProgress(1_000_003, newExecuted(api.StageFinal, true, appliedOutcome))
		s.base.produceBlocks(finalBlocks)
		requirePending(t, getError)
		s.reportedResources = nil
		s.takeRequest(0).reportProgress(1_000_004, newFinalRefusal(ledger.SubmitSequenceConsumed))
		require.NoError(t, getError())
		requireReceived(t, s.base, 5)
	})
}

func TestPaymentThroughRemoteNodesNeedsTheNetworkIDOrTrust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newMemoryNodes(newMemoryLedger(t), honest)
		nodes.alterResource = func(_ *http.Request, resource any) any {
			if network, isNetwork := resource.(*api.Network); isNetwork {
				network.Parameters[protocol.RulesVersion.String()] = "4"
			}
			return resource
		}
		pinned := nodes.newClient()
		for view, expected := range map[*Client]error{pinned.WithNetworkID(ledger.Hash{}): ErrNetworkIDRequired, pinned: ErrOutdatedRules, pinned.WithTrustedNodes(): nil} {
			f := &traderFixture{nodes, require.Value(view.NewTrader(t.Context(), newTestKey(0), TraderOptions{})), t}
			f.replaceReceipts(denyReceipt)
			getError := f.startTransfer()
			f.base.produceBlocks(finalBlocks)
			if f.Close(); !errors.Is(getError(), expected) {
				t.Errorf("the transfer returned %v, expected %v", getError(), expected)
			}
		}
		requireReceived(t, nodes.base, 5)
		_, err := pinned.WithNetworkID(ledger.Hash{1}).GetNetwork(t.Context())
		require.ErrorContains(t, err, ErrOtherExchange.Error())
	})
}

func TestSettlementFillsAGapAndIsRefusedOnceItsNoOpIsFinal(t *testing.T) {
	for _, isTrusted := range []bool{false, true} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			if isTrusted {
				f.client.trustsNodes = true
				f.replaceReceipts(denyReceipt)
			}
			getError := f.startSettlement(lostTransactionID, 2)
			f.base.produceBlocks(finalBlocks - 1)
			requirePending(t, getError)
			f.base.produceBlocks(1)
			require.ErrorContains(t, getError(), "a final block has given sequence number 2")
			f.requireExecuted("NoOp", "NoOp", "NoOp")
		})
	}
}

func TestSettlementThroughAClosedTraderEndsWithoutABlock(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.Close()
		err := f.startSettlement(lostTransactionID, 0)()
		requireUnconfirmed(t, err)
		require.ErrorContains(t, err, ErrClosed.Error())
	})
}

func TestSettlementRepeatsAReadThatLacksTheFinalOutcome(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		transaction := ledger.Transaction{Sender: f.keyAddress, Operations: protocol.WrapOperations(protocol.CancelOrder{ID: 1})}
		id := transaction.ComputeID(testChainID)
		f.base.moveToHead(0, ledger.SignTransaction(testChainID, transaction, f.key))
		f.base.produceBlocks(finalBlocks)
		startTime := time.Now()
		f.reportedResources = func(request *http.Request) any {
			if path.Base(request.URL.Path) != id.String() {
				return nil
			} else if time.Since(startTime) == 0 {
				return newExecuted(api.StageIncluded, false, appliedOutcome).Outcome // The node lags.
			}
			final := newExecuted(api.StageFinal, true, api.OperationOutcome{Kind: "cancel_order", Status: api.OperationApplied, Order: &api.Order{ID: 1}})
			return final.Outcome
		}
		outcome := require.Value(f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, TransactionID: id, Sender: f.keyAddress}))
		require.Equal(t, &api.Order{ID: 1}, outcome.Operations[0].Order)
	})
}

func TestSettlementOfAnOldConflictNeedsItsOwnNoOpOrATrustedNode(t *testing.T) {
	for name, test := range map[string]struct {
		competitor           protocol.Operation
		isTrusted, isDecided bool
	}{"earlier settlement": {protocol.NoOp{}, false, true}, "other": {protocol.ClaimFees{}, false, false}, "trusted": {protocol.ClaimFees{}, true, true}} {
		t.Run(name, func(t *testing.T) {
			runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
				competitor := ledger.Transaction{Sender: f.keyAddress, Operations: protocol.WrapOperations(test.competitor)}
				f.base.moveToHead(0, ledger.SignTransaction(testChainID, competitor, f.key))
				f.base.produceBlocks(finalBlocks)
				f.client.trustsNodes = test.isTrusted
				f.replaceReceipts(func(request *http.Request) any {
					if path.Base(path.Dir(request.URL.Path)) == competitor.ComputeID(testChainID).String() {
						return nil
					}
					return denyReceipt(request)
				})
				getError := f.startSettlement(lostTransactionID, 0)
				f.base.produceBlocks(finalBlocks)
				if test.isDecided {
					require.ErrorContains(t, getError(), string(ledger.SubmitSequenceConsumed))
				} else {
					requireUnconfirmed(t, getError())
				}
			})
		})
	}
}

func TestNodesCannotInventTheNoOpThatSettlesAPayment(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(claimsFinality, claimsFinality, claimsFinality)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := f.SettleTransaction(ctx, &UnconfirmedError{ChainID: testChainID, TransactionID: lostTransactionID, Sender: f.keyAddress})
		requireUnconfirmed(t, err)
	})
}

func TestOnlyASignedHeaderRaisesTheHeightOfLaterReads(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.base.produceBlocks(3)
		getError, report := s.startOrder(), newExecuted(api.StageFinal, true, appliedOutcome)
		report.Outcome.Height = 1e9
		forged := s.getSignedHead()
		forged = append([]byte{forged[0], 100}, forged[2:]...)
		s.takeRequest(0).sendLine(api.SubmissionUpdate{Head: forged}, report)
		require.NoError(t, getError())
		require.Equal(t, 3, s.Client().heightMin)
	})
}

func TestRejectionOfAnOrderIsReturnedAtTheChosenLevel(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, s *scriptedNodes) {
		getOrderError, orderRequest := s.startOrder(), s.takeRequest(0)
		getClaimError, claimRequest := s.startClaim(), s.takeRequest(0)
		orderRequest.reportProgress(1, newExecuted(api.StageIncluded, false, rejectedOutcome))
		claimRequest.reportProgress(1, newExecuted(api.StageIncluded, false, rejectedOutcome))
		require.ErrorContains(t, getOrderError(), "was rejected in a block that is not yet final")
		requirePending(t, getClaimError)

		getLateErrors := s.startWaitAllFinal()
		orderRequest.reportProgress(4, newExecuted(api.StageFinal, true, appliedOutcome))
		claimRequest.reportProgress(4, newExecuted(api.StageFinal, true, rejectedOutcome))
		require.ErrorContains(t, getClaimError(), "was rejected (")
		require.ErrorContains(t, getLateErrors(), ErrExecutedAfterRejection.Error())
	})
}

func TestWaitAllFinalComparesEachOperationOfAProvisionalRejection(t *testing.T) {
	for _, test := range []struct {
		final    []api.OperationOutcome
		expected string
	}{
		{[]api.OperationOutcome{rejectedOutcome, appliedOutcome}, ""},
		{[]api.OperationOutcome{appliedOutcome, rejectedOutcome}, ErrExecutedAfterRejection.Error()},
		{[]api.OperationOutcome{rejectedOutcome, rejectedOutcome}, "undone operation 1"},
	} {
		runWithScriptedNodes(t, 1, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, s *scriptedNodes) {
			getError := s.startCall(func() (*api.TransactionLookup, error) {
				return s.Execute(t.Context(), protocol.CancelOrder{ID: 1}, protocol.CancelOrder{ID: 2})
			})
			request, early, final := s.takeRequest(0), newExecuted(api.StageIncluded, false, rejectedOutcome), newExecuted(api.StageFinal, true, appliedOutcome)
			early.Outcome.Operations, final.Outcome.Operations = []api.OperationOutcome{rejectedOutcome, appliedOutcome}, test.final
			request.reportProgress(1, early)
			require.ErrorContains(t, getError(), "not yet final")
			getLateErrors := s.startWaitAllFinal()
			request.reportProgress(4, final)
			if test.expected == "" {
				require.NoError(t, getLateErrors())
			} else {
				require.ErrorContains(t, getLateErrors(), test.expected)
			}
		})
	}
}

func TestPaymentSkipsASequenceNumberThatAnotherProgramUsedLongAgo(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		for range 2 {
			getError := f.startTransfer()
			f.base.produceBlocks(finalBlocks)
			require.NoError(t, getError())
			sendRequests(t, startSender(t, followedLedger{f.base}, SenderOptions{}), newPayment(0, 1, 1))
			f.base.produceBlocks(finalBlocks)
		}
	})
}

func TestInventedOrderDoesNotBlockItsLane(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(honest)
		f.overstateSequence(0)
		f.sender.update(func() { // The machine's state after a node has called an order final without forwarding it.
			f.sender.machine.Add(submit.Delivery{ID: lostTransactionID, Lane: f.getLane(protocol.LaneData)})
			f.sender.machine.Tick()
			request := f.sender.machine.TakeOutputs(nil)[0].Node
			f.sender.machine.ApplyUpdate(request, &api.SubmissionUpdate{Transactions: []api.TransactionProgress{{ID: lostTransactionID, Stage: api.StageFinal}}})
			f.sender.machine.TakeOutputs(nil)
		})
		getError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(inclusionStallBlocks + finalBlocks + 1)
		require.NoError(t, getError())
		f.requireExecuted("NoOp", "CancelOrder")
	})
}

func TestDepositOfOneUnitWithAMemoIsAPayment(t *testing.T) {
	operations := append(protocol.WrapOperations(protocol.NoOp{}), ledger.Operation{Transfer: &ledger.Transfer{Amount: 1, Memo: "withdraw 5 COIN"}})
	if !verify.HasPayment(operations) {
		t.Error("HasPayment is false, expected true")
	}
}
