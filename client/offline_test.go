package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// reportLedgerTransactions makes every node answer each read of a ledger transaction with status, and each lookup with outcome.
func (f *traderFixture) reportLedgerTransactions(status api.LedgerTransaction, outcome api.TransactionLookup) {
	f.reportedResources = func(request *http.Request) any {
		switch {
		case strings.HasPrefix(request.URL.Path, "/v1/ledger/transactions/"):
			return status
		case strings.HasPrefix(request.URL.Path, transactionsPath):
			return outcome
		default:
			return nil
		}
	}
}

func (f *traderFixture) signDataTransaction(operation protocol.Operation) *ledger.SignedTransaction {
	transaction := ledger.Transaction{Sender: f.key.Address(), Lane: protocol.LaneData, Operations: protocol.WrapOperations(operation)}
	return ledger.SignTransaction(testChainID, transaction, f.key)
}

func (f *traderFixture) startSubmit(signed *ledger.SignedTransaction) func() error {
	f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionUnknown}, api.TransactionLookup{})
	return f.startCall(func() (*api.TransactionLookup, error) { return f.Submit(f.t.Context(), signed) })
}

func TestSignedTransactionIsNotRefusedBeforeItsCompetitorIsFinal(t *testing.T) {
	for _, competitorDepth := range []int{0, 1} {
		for _, isCompetitorDropped := range []bool{false, true} {
			runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
				require.Value(f.base.SubmitTransactions(t.Context(), f.signDataTransaction(protocol.NoOp{})))
				f.base.produceBlocks(competitorDepth)
				getError := f.startSubmit(f.signDataTransaction(testWithdrawal))
				requirePending(t, getError)
				if isCompetitorDropped {
					f.base.dropBlocks(uint64(competitorDepth))
				}
				f.base.produceBlocks(3 * finalBlocks)
				if isCompetitorDropped {
					require.NoError(t, getError())
					f.requireExecuted("Withdraw")
				} else {
					_, isRefused := errors.AsType[*RefusedError](getError())
					require.Equal(t, true, isRefused)
					f.requireExecuted("NoOp")
				}
			})
		}
	}
}

func TestSignedTransactionWithARevocableRefusalIsUnconfirmedAndNotSent(t *testing.T) {
	for keyIndex, expectedCode := range map[int]ledger.SubmitCode{0: ledger.SubmitInsufficientFunds, recipientIndex: ledger.SubmitUnknownAccount} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			request := newPayment(keyIndex, 1, initialBalance+1)
			transaction := ledger.Transaction{Sender: request.Key.Address(), Lane: request.Lane, Operations: request.Operations}
			err := f.startSubmit(ledger.SignTransaction(testChainID, transaction, request.Key))()
			requireUnconfirmed(t, err)
			require.ErrorContains(t, err, string(expectedCode))
			require.Equal(t, 0, f.base.submittedCount)
		})
	}
}

func TestSettledTransactionThatTheExchangeDidNotExecuteIsNoSuccess(t *testing.T) {
	for _, transfers := range [][]api.WalletTransfer{nil, {{To: ledger.Address{1}}}} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			signed := f.signDataTransaction(testWithdrawal)
			require.Value(f.base.SubmitTransactions(t.Context(), signed))
			f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionIncluded, IncludedHeight: 1},
				api.TransactionLookup{Inclusion: &api.Inclusion{Height: 1, Final: true}, WalletTransfers: transfers})
			getError := f.startCall(func() (*api.TransactionLookup, error) {
				return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, TransactionID: signed.ComputeID(), Sender: f.key.Address(), Lane: protocol.LaneData})
			})
			f.base.produceBlocks(3 * finalBlocks)
			if transfers == nil {
				requireUnconfirmed(t, getError())
			} else {
				require.NoError(t, getError())
			}
		})
	}
}

func TestSettlementNeedsASecondNodeAndEndsWithoutOne(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(honest, refusesConnections, refusesConnections)
		f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionUnknown}, api.TransactionLookup{})
		getError := f.startCall(func() (*api.TransactionLookup, error) {
			return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address(), Lane: protocol.LaneData})
		})
		f.base.produceBlocks(2 * finalBlocks)
		time.Sleep(traderRetryBudget)
		requireUnconfirmed(t, getError())
		require.ErrorContains(t, getError(), "list only a node that you trust")
	})
}

func TestOneNodeCannotInventTheNoOpThatSettlesAPayment(t *testing.T) {
	for _, hasOrderTakenSequence := range []bool{false, true} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(claimsFinality, claimsMempool, claimsMempool)
			f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionUnknown}, api.TransactionLookup{})
			if hasOrderTakenSequence {
				f.setBehaviors(claimsMempool)
				f.startOrder()
			}
			getError := f.startCall(func() (*api.TransactionLookup, error) {
				return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address(), Lane: protocol.LaneData})
			})
			f.setBehaviors(claimsFinality)
			f.base.produceBlocks(60)
			requireUnconfirmed(t, getError())
		})
	}
}

func TestPaymentWhoseSequenceNumberAnOrderTookIsSettledAsRefused(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionUnknown}, api.TransactionLookup{})
		f.startOrder()
		getError := f.startCall(func() (*api.TransactionLookup, error) {
			return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address(), Lane: protocol.LaneData})
		})
		f.base.produceBlocks(4 * finalBlocks)
		_, isRefused := errors.AsType[*RefusedError](getError())
		require.Equal(t, true, isRefused)
		getError = f.startOrder()
		f.base.produceBlocks(finalBlocks)
		require.NoError(t, getError())
		f.requireExecuted("PlaceOrder", "PlaceOrder")
	})
}

func TestFinalTransferIsSettledWithoutAnotherBlock(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionIncluded, IncludedHeight: 1, Final: true},
			api.TransactionLookup{Inclusion: &api.Inclusion{Height: 1, Final: true}, WalletTransfers: []api.WalletTransfer{{To: ledger.Address{1}}}})
		require.NoError(t, f.startCall(func() (*api.TransactionLookup, error) {
			return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address()})
		})())
	})
}

func TestTransactionOfAnotherChainIsNotSettled(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		for _, chainID := range []ledger.ChainID{"other", ""} {
			getError := f.startCall(func() (*api.TransactionLookup, error) {
				return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: chainID, TransactionID: lostTransactionID, Sender: f.key.Address()})
			})
			f.base.produceBlocks(finalBlocks)
			err := getError()
			require.ErrorContains(t, err, "the transaction is for chain")
			require.Equal(t, true, errors.As(err, new(*UnconfirmedError)))
		}
	})
}

func TestOneNodeCannotExtendTheExpiryOfAnUnsignedTransaction(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.base.produceBlocks(3)
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Host == "0" && request.URL.Path == formatLedgerAccountPath(f.key.Address()) {
				return api.LedgerAccount{Height: 1_000_000, Exists: true}
			}
			if request.URL.Path == formatLedgerAccountPath(f.key.Address()) {
				return api.LedgerAccount{Height: 3, Exists: true}
			}
			if request.URL.Host == "0" && request.URL.Path == statusPath {
				return api.Status{State: api.StateLive, AsOf: api.AsOf{Height: 999_900}}
			}
			return nil
		}
		offline := require.Value(f.client.NewOfflineTrader(t.Context(), f.key.Address(), TraderOptions{}))
		defer offline.Close()
		_, err := offline.Execute(t.Context(), protocol.NoOp{})
		required, isRequired := errors.AsType[*SignatureRequiredError](err)
		require.Equal(t, true, isRequired)
		require.Equal(t, 3+OfflineExpiryBlocks, required.File.Transaction.ExpiryHeight)
	})
}

func TestSettlementReadsAPrunedOutcomeFromOtherNodes(t *testing.T) {
	for prunedHosts, isDecided := range map[string]bool{"0": true, "1": true, "0 1": false} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionIncluded, IncludedHeight: 1, Final: true},
				api.TransactionLookup{Inclusion: &api.Inclusion{Height: 1, Final: true}, Operations: []api.OperationOutcome{appliedOutcome}})
			getRetainedResource := f.reportedResources
			f.reportedResources = func(request *http.Request) any {
				if strings.Contains(prunedHosts, request.URL.Host) && strings.HasPrefix(request.URL.Path, transactionsPath) {
					return api.Error{Status: http.StatusNotFound, Code: api.CodeNotFound}
				}
				return getRetainedResource(request)
			}
			err := f.startCall(func() (*api.TransactionLookup, error) {
				return f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address()})
			})()
			if isDecided {
				require.NoError(t, err)
			} else {
				requireUnconfirmed(t, err)
			}
		})
	}
}

func TestTransferIsSettledThroughAnOldHaltedNode(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportLedgerTransactions(api.LedgerTransaction{Status: api.TransactionIncluded, IncludedHeight: 1, Final: true},
			api.TransactionLookup{Inclusion: &api.Inclusion{Height: 1, Final: true}, WalletTransfers: []api.WalletTransfer{{To: ledger.Address{1}}}})
		getUpgradedResource := f.reportedResources
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Host != "0" && strings.HasPrefix(request.URL.Path, transactionsPath) {
				return api.TransactionLookup{Status: api.TransactionPending}
			}
			if request.URL.Path == statusPath {
				return api.Status{State: api.StateHalted, Halt: &api.Halt{TransactionID: ledger.Hash{1}}}
			}
			return getUpgradedResource(request)
		}
		_, err := f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address()})
		// One node must not call an unexecuted withdrawal a wallet transfer.
		require.ErrorContains(t, err, errNoSecondNode.Error())
		outcome, err := f.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, Sender: f.key.Address(), IsWalletTransfer: true})
		require.NoError(t, err)
		require.Equal(t, &api.Inclusion{Height: 1, Final: true}, outcome.Inclusion)
	})
}
