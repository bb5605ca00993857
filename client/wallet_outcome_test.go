package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// A node with an incomplete history cannot exclude the id that the deposit does not have.
func TestDepositWithAMemoIsFoundByANodeThatExcludesNoID(t *testing.T) {
	network := &api.Network{ChainID: ledger.FormatEVMChainID(devnetChainNumber, testCustody)}
	newDeposit := func(memo string) *ledger.Transaction {
		return &ledger.Transaction{Operations: []ledger.Operation{{Transfer: &ledger.Transfer{To: testCustody, Coin: "USD", Amount: 5, Memo: memo}}}}
	}
	for _, derivedMemo := range []string{"deposit", ledger.UnreadableEVMMemo} {
		const requestCountMax = 10
		ctx, cancel := context.WithCancel(t.Context())
		derivedID, requestCount := newDeposit(derivedMemo).ComputeID(network.ChainID), 0
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var response any = api.TransactionLookup{Inclusion: &api.Inclusion{Height: 1}, Operations: []api.OperationOutcome{{Status: api.OperationRejected}}}
			if requestCount++; requestCount > requestCountMax {
				cancel()
			}
			if path.Base(request.URL.Path) != derivedID.String() {
				writer.WriteHeader(http.StatusServiceUnavailable)
				response = api.Error{Status: http.StatusServiceUnavailable, Code: api.CodeHistoryUnavailable}
			}
			_ = json.NewEncoder(writer).Encode(response) // A failure shows as a failed lookup.
		}))
		call := &walletCall{Trader: &Trader{client: require.Value(New(node.URL)), network: network, sender: &Sender{}}}
		selected := call.selectDerivedTransaction(ctx, newDeposit("deposit"), 1)
		node.Close()
		require.NoError(t, ctx.Err())
		require.Equal(t, derivedID, selected.ComputeID(network.ChainID))
		cancel()
	}
}
