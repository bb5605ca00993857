package client

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// listToken makes the nodes, which the Trader then trusts, report the token GEM with a market for each coin. A swap's route leads through it.
func (f *traderFixture) listToken() { f.listTokenWithSymbol("GEM") }

func (f *traderFixture) listTokenWithSymbol(symbol string) {
	const coin, usd = 0, 1
	network, catalog := newTestNetwork(), protocol.NewDefaultCatalog()
	token := protocol.AssetID(len(catalog.Assets))
	catalog.Assets = append(catalog.Assets, protocol.Asset{Symbol: symbol, Decimals: 3, Issuer: ledger.Address{1}, SupplyMax: 1_000_000})
	for _, quoted := range []protocol.AssetID{coin, usd} {
		catalog.Markets = append(catalog.Markets, protocol.Market{Token: token, Coin: quoted, TickSize: 1, LotSize: 10, OrderValueMin: 1000, InitialPrice: 1000, LimitBasisPoints: 10})
	}
	network.Catalog, f.client.trustsNodes = catalog, true
	f.alterResource = func(_ *http.Request, resource any) any {
		if preflight, isPreflight := resource.(api.Preflight); isPreflight {
			preflight.Available["COIN"] = "1000"
		}
		return resource
	}
	f.reportedResources = func(request *http.Request) any {
		switch {
		case strings.HasSuffix(request.URL.Path, "/network"):
			return network
		case strings.HasSuffix(request.URL.Path, "/swap-quote"):
			return api.SwapQuote{Legs: []api.SwapLeg{{Market: symbol + "/COIN"}, {Market: symbol + "/USD"}}, Received: "1"}
		}
		return nil
	}
}

// CLIENT-805
func TestSwapLeadsThroughATokenThatWasListedAfterTheTradersStart(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.listToken()
		swap, err := f.buildSwap(t.Context(), Swap{From: "COIN", To: "USD", Amount: "5"})
		require.NoError(t, err)
		require.Equal(t, 2, len(swap.Markets))
	})
}

// CLIENT-802
func TestDepositMemoNamesATokenThatWasListedAfterTheTradersStart(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.listToken()
		f.startCall(func() (*api.TransactionLookup, error) {
			return f.Deposit(t.Context(), Funds{"0.5", "COIN"}, "buy 1 GEM @ 0.25")
		})
		f.base.produceBlocks(1)
		require.Equal(t, 1, len(f.base.executed))
	})
}

func TestExpectedFailureSwapAvoidsAListingWithoutAReceipt(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.listToken()
		f.client.trustsNodes = false
		reportListing := f.reportedResources
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Query().Get("via") == "KAL" {
				return api.SwapQuote{Legs: []api.SwapLeg{{Market: "KAL/COIN"}, {Market: "KAL/USD"}}, Received: "0.9"}
			}
			return reportListing(request)
		}
		require.Value(f.buildSwap(t.Context(), Swap{From: "COIN", To: "USD", Amount: "5", Via: "KAL"}))
		_, err := f.buildSwap(t.Context(), Swap{From: "COIN", To: "USD", Amount: "5"})
		require.ExpectedFailure(t, "CLIENT-830", err != nil && strings.Contains(err.Error(), "next checkpoint"))
	})
}

func TestExpectedFailureTrueListingReplacesAFalseOne(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.listTokenWithSymbol("FAKE")
		require.Value(f.FindMarket(t.Context(), "FAKE/COIN"))
		f.listToken()
		_, err := f.FindMarket(t.Context(), "GEM/COIN")
		require.ExpectedFailure(t, "CLIENT-831", err != nil && strings.Contains(err.Error(), "FAKE/COIN"))
	})
}
