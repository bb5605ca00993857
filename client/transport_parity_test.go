package client

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPriceIsCheckedAfterAFailoverToHTTP(t *testing.T) {
	for bid, expectedType := range map[string]string{"4": "PlaceOrder", "40": "NoOp"} {
		runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
			f.startOrder()
			f.base.produceBlocks(finalBlocks)
			f.alterResource = func(_ *http.Request, resource any) any {
				if state, isPreflight := resource.(api.Preflight); isPreflight {
					state.Market.Bid = bid
				}
				return resource
			}
			f.hasStreams = false
			f.client.caller.Replace(0, 1)
			getError := f.startOrder()
			f.base.produceBlocks(finalBlocks)
			f.requireExecuted("PlaceOrder", expectedType)
			if expectedType == "NoOp" {
				require.ErrorContains(t, getError(), ErrFarPrice.Error())
			} else {
				require.NoError(t, getError())
			}
		})
	}
}

func TestOrderThatExecutedBeforeAFailoverToHTTPIsNotCalledFar(t *testing.T) {
	runWithStreams(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		require.NoError(t, f.Connect(t.Context()))
		time.Sleep(time.Millisecond)
		getError := f.startOrder()
		f.alterResource = func(_ *http.Request, resource any) any {
			if state, isPreflight := resource.(api.Preflight); isPreflight {
				state.Market.Bid = "40"
			}
			return resource
		}
		f.hasStreams = false
		f.setBehaviors(refusesConnections)
		f.base.produceBlocks(2 * finalBlocks)
		require.NoError(t, getError())
		f.requireExecuted("PlaceOrder")
	})
}

func TestNodeOfAnotherExchangeGetsNoTransaction(t *testing.T) {
	for _, hasStreams := range []bool{true, false} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			require.Value(f.readPreflight(t.Context(), preflightRequest{}))
			f.hasStreams, f.genesisHash = hasStreams, ledger.Hash{0xee}
			f.ignoresGenesisHeader = hasStreams
			getError := f.startCancel()
			f.hasStreams = false // A proxy's refusal does not undo a greeting.
			f.base.produceBlocks(finalBlocks)
			require.Equal(t, true, errors.As(getError(), new(*UnconfirmedError)))
			require.Equal(t, false, errors.Is(getError(), ErrOtherExchange))
			f.startCancel()
			f.base.produceBlocks(finalBlocks)
			f.requireExecuted()

			f.genesisHash = testGenesisHash
			getError = f.startCancel()
			f.base.produceBlocks(2 * finalBlocks)
			require.NoError(t, getError())
		})
	}
}

func TestTransactionWithAnOutdatedAuthorityVersionDoesNotBlockItsLane(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		require.Value(f.readPreflight(t.Context(), preflightRequest{}))
		authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: f.key.PublicKey(), Weight: 1}}}
		rotation := ledger.Transaction{Sender: f.keyAddress, Lane: protocol.LaneKeyRotation, Operations: []ledger.Operation{{Authority: authority}}}
		require.Value(f.base.SubmitTransactions(t.Context(), ledger.SignTransaction(testChainID, rotation, f.key)))
		f.base.produceBlocks(finalBlocks)
		getFirstError := f.startOrder()
		f.base.produceBlocks(4 * finalBlocks)
		require.ErrorContains(t, getFirstError(), string(ledger.SubmitWrongAuthority))
		require.Equal(t, true, errors.As(getFirstError(), new(*RefusedError)))
		getSecondError := f.startCancel()
		f.base.produceBlocks(finalBlocks)
		require.NoError(t, getSecondError())
	})
}

func TestNodeCannotMakeAnUnsentPaymentAlreadySubmitted(t *testing.T) {
	for _, status := range []string{api.TransactionPending, api.TransactionIncluded} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
			f.alterResource = func(_ *http.Request, resource any) any {
				if _, isStatus := resource.(api.LedgerTransaction); isStatus {
					return api.LedgerTransaction{Status: status}
				}
				return resource
			}
			withdrawal := ledger.Transaction{Sender: f.keyAddress, Lane: protocol.LaneData, Operations: protocol.WrapOperations(protocol.Withdraw{Amount: 1})}
			signed := ledger.SignTransaction(testChainID, withdrawal, f.key)
			require.Value(f.Submit(t.Context(), signed))
			f.base.produceBlocks(finalBlocks)
			f.requireExecuted("Withdraw")
			if status == api.TransactionIncluded {
				_, err := f.Submit(t.Context(), signed)
				require.Equal(t, true, errors.Is(err, ErrAlreadySubmitted))
			}
		})
	}
}
