package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CLIENT-192: the node restarts between the two reads.
func TestGovernanceNeverHasTheGenesisParametersOfASyncingNode(t *testing.T) {
	described := protocol.Network{ChainID: "test", ProducerKey: ledger.PublicKey{1}, CustodyAddress: ledger.Address{1}, Catalog: protocol.NewDefaultCatalog()}
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var response any = api.Network{AsOf: api.AsOf{Height: 1, Stale: true}, NetworkID: described.ComputeID(), Descriptor: described.Encode()}
		if request.URL.Path == "/v1/signers" {
			response = api.Signers{AsOf: api.AsOf{Height: 100}}
		} else if request.URL.Query().Has("min_height") {
			writer.WriteHeader(http.StatusServiceUnavailable)
			response = api.Error{Code: api.CodeSyncing, Detail: "this node is syncing"}
		}
		require.NoError(t, json.NewEncoder(writer).Encode(response))
	}))
	defer node.Close()
	_, err := GetGovernance(t.Context(), require.Value(client.New(node.URL)))
	require.ErrorContains(t, err, "syncing")
}
