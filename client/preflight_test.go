package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A memoryNode reports a balance of 1,000 KAL and a price of 4.
func TestOldPreflightServesOnlyALimitOrderWithAmpleFunds(t *testing.T) {
	newAsk := func(price, quantity string) Order {
		return Order{Market: "KAL/COIN", Side: protocol.Sell, Price: price, Quantity: quantity, AllowFarPrice: true}
	}
	small, market := newAsk("5", "1"), Order{Market: "KAL/COIN", Side: protocol.Sell, Type: protocol.MarketOrder, Quantity: "1"}
	for name, test := range map[string]struct {
		first, second     Order
		between           protocol.Operation
		idleBlockCount    int
		expectedReadCount int64
	}{
		"resting order":             {first: small, second: small, idleBlockCount: 10},
		"after a cancel":            {first: small, second: small, between: protocol.CancelOrder{ID: 1}},
		"half of the balance":       {first: newAsk("5", "300"), second: newAsk("5", "200")},
		"over half of the balance":  {first: newAsk("5", "300"), second: newAsk("5", "200.001"), expectedReadCount: 1},
		"crossing order":            {first: small, second: newAsk("3.999", "1")},
		"market order":              {first: small, second: market, expectedReadCount: 1},
		"after a market order":      {first: market, second: small, expectedReadCount: 1},
		"after unchecked operation": {first: small, second: small, between: protocol.ClaimFees{}, expectedReadCount: 1},
		"expired":                   {first: small, second: small, idleBlockCount: int(liveStatusTime.Milliseconds() / testBlockIntervalMs), expectedReadCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
				finishCall := func(getError func() error) {
					f.base.produceBlocks(finalBlocks)
					require.NoError(t, getError())
				}
				finishCall(f.startCall(func() (*api.TransactionLookup, error) { return f.PlaceOrder(t.Context(), test.first) }))
				if test.between != nil {
					finishCall(f.startOperation(test.between))
				}
				f.base.produceBlocks(test.idleBlockCount)
				f.countRequests()
				finishCall(f.startCall(func() (*api.TransactionLookup, error) { return f.PlaceOrder(t.Context(), test.second) }))
				require.Equal(t, test.expectedReadCount+1, f.countRequests())

				_, err := f.PlaceOrder(t.Context(), Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "0.4", Quantity: "10"})
				require.Equal(t, true, errors.Is(err, ErrFarPrice))
			})
		})
	}
}

func TestOrderAfterARejectionReadsANewPreflight(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(reportsRejections)
		f.countRequests()
		for range 2 {
			getError := f.startOrder()
			f.base.produceBlocks(finalBlocks)
			require.ErrorContains(t, getError(), "was rejected")
			require.Equal(t, 2, f.countRequests())
		}
	})
}

func TestOrdersWithoutAnOutcomeCountAgainstAnOldPreflight(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.countRequests()
		for range 2 {
			f.startCall(func() (*api.TransactionLookup, error) {
				return f.PlaceOrder(t.Context(), Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "5", Quantity: "400"})
			})
			f.base.produceBlocks(2)
			require.Equal(t, 2, f.countRequests())
		}
	})
}

func TestTraderThatSeesNoRejectionReusesNoOldPreflight(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.countRequests()
		for range 2 {
			require.NoError(t, f.startOrder()())
			f.base.produceBlocks(finalBlocks)
			require.Equal(t, 2, f.countRequests())
		}
	})
}

func (f *traderFixture) alterPreflights(alter func(*api.Preflight)) {
	f.alterResource = func(_ *http.Request, resource any) any {
		if response, isPreflight := resource.(api.Preflight); isPreflight {
			response.LedgerAccount.Balances = map[string]string{testCoin: "1"}
			alter(&response)
			return response
		}
		return resource
	}
}

func (f *traderFixture) reportTheft() {
	f.alterResource = func(_ *http.Request, resource any) any {
		if _, isStatus := resource.(api.Status); isStatus {
			return api.Status{State: api.StateHalted, Halt: &api.Halt{TransactionID: ledger.Hash{1}}}
		}
		return resource
	}
}

func TestConfirmedBlockIntervalReportsAHalt(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.alterResource = func(_ *http.Request, resource any) any {
			switch response := resource.(type) {
			case api.Status:
				return api.Status{State: api.StateHalted}
			case api.Preflight:
				response.State = api.StateHalted
				return response
			}
			return resource
		}
		if _, err := f.GetBlockIntervalMs(t.Context(), false); err == nil || !strings.Contains(err.Error(), "is halted") {
			t.Errorf("the error is %v, expected a report of the halt", err)
		}
	})
}

func TestFarPriceIsJudgedByCurrentPrices(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.startOrder()
		f.base.produceBlocks(finalBlocks)
		f.alterPreflights(func(response *api.Preflight) { response.Market.Bid = "8" })
		require.Equal(t, true, errors.Is(f.startOrder()(), ErrFarPrice))
	})
}

func TestNoDepositFollowsARelaunch(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.alterPreflights(func(response *api.Preflight) { response.CustodyAddress = ledger.Address{2} })
		getError := f.startCall(func() (*api.TransactionLookup, error) { return f.Deposit(t.Context(), Funds{"1", testCoin}, "") })
		require.Equal(t, true, errors.Is(getError(), ErrOtherExchange))
		require.Equal(t, 0, f.base.submittedCount)
	})
}

func TestDepositIsNotSentAgainAfterATheft(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportTheft()
		f.setBehaviors(overloaded, overloaded, overloaded)
		deposit := NewTransferRequest(f.key, ledger.Transfer{To: f.network.CustodyAddress, Coin: testCoin, Amount: 1})
		submission := sendRequests(t, f.sender, deposit)[0]
		f.setBehaviors(honest, honest, honest)
		f.base.produceBlocks(5)
		requireUnconfirmed(t, submission.Err())
		require.Equal(t, 0, f.base.submittedCount)
	})
}

func TestOrderDoesNotWaitForAFrozenExchange(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportTheft()
		f.setBehaviors(reportsFrozenHeight, reportsFrozenHeight, reportsFrozenHeight)
		getError := f.startOrder()
		f.base.produceBlocks(inclusionStallBlocks + 2)
		requireUnconfirmed(t, getError())
		require.ErrorContains(t, getError(), "theft")
	})
}
