package client

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (f *traderFixture) signDataTransaction(operation protocol.Operation) *ledger.SignedTransaction {
	transaction := ledger.Transaction{Sender: f.key.Address(), Lane: protocol.LaneData, Operations: protocol.WrapOperations(operation)}
	return ledger.SignTransaction(testChainID, transaction, f.key)
}

func (f *traderFixture) startSubmit(signed *ledger.SignedTransaction) func() error {
	return f.startCall(func() (*api.TransactionLookup, error) { return f.Submit(f.t.Context(), signed) })
}

func TestSignedTransactionIsNotRefusedBeforeItsCompetitorIsFinal(t *testing.T) {
	for _, competitorDepth := range []int{0, 1} {
		for _, isCompetitorDropped := range []bool{false, true} {
			runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
				require.Value(f.base.SubmitTransactions(t.Context(), f.signDataTransaction(protocol.NoOp{})))
				f.base.produceBlocks(competitorDepth)
				getError := f.startSubmit(f.signDataTransaction(protocol.ClaimFees{}))
				requirePending(t, getError)
				if isCompetitorDropped {
					f.base.dropBlocks(uint64(competitorDepth))
				}
				f.base.produceBlocks(3 * finalBlocks)
				if isCompetitorDropped {
					require.NoError(t, getError())
					f.requireExecuted("ClaimFees")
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

func TestPaymentWhoseSequenceNumberAnOrderTookIsSettledAsRefused(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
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
