package connect

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newClientAfterHandover returns a client with the network id that follows a handover of the producer key. Its node claims only that handover.
func (f *fixture) newClientAfterHandover() (*client.Client, ledger.Hash) {
	network := require.Value(f.NewClient().GetNetwork(f.t.Context()))
	described := require.Value(protocol.DecodeNetwork(network.Descriptor))
	described.ProducerKey = f.options.Key.PublicKey()
	head := ledger.Block{Header: ledger.Header{Height: 1, IntervalMs: ledger.DefaultIntervalMs}}
	head.HandOver(network.ChainID, f.options.Key, described.ProducerKey)
	network.SignedHead = head.EncodeHeader()
	nodeURL := f.startProxy(f.Nodes()[0].URL, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if request.URL.Path == "/v1/network" {
			_ = json.NewEncoder(writer).Encode(network)
		} else {
			node.ServeHTTP(writer, request)
		}
	})
	return newNodeClients(nodeURL)[0].WithNetworkID(described.ComputeID()), described.ComputeID()
}

// CLIENT-800
func TestStoreIsFoundWithTheNetworkIDThatFollowsAHandover(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	nodes, networkID := f.newClientAfterHandover()
	requireOrderAfterRestart := func() {
		f.connector = require.Value(Open(t.Context(), nodes, f.options))
		f.server = httptest.NewServer(f.connector)
		_, found, err := f.connector.account.FindOrderByClientID("a")
		require.NoError(t, err)
		require.Equal(t, true, found)
		require.Equal(t, 1, len(require.Value(os.ReadDir(f.options.Directory))))
	}
	f.stopConnector()
	requireOrderAfterRestart()

	// 0.5.0 named a store after the given id.
	f.stopConnector()
	name := require.Value(os.ReadDir(f.options.Directory))[0].Name()
	require.NoError(t, os.Rename(filepath.Join(f.options.Directory, name), filepath.Join(f.options.Directory, networkID.String()[:len(name)])))
	requireOrderAfterRestart()
}

// CLIENT-801
func TestHistoryNodeIsSelectedWithTheNetworkIDThatFollowsAHandover(t *testing.T) {
	f := newFixture(t, 0)
	nodes, _ := f.newClientAfterHandover()
	f.stopConnector()
	f.options.HistoryNodes = newNodeClients(f.startPrunedNode(), f.Nodes()[1].URL)
	f.connector = require.Value(Open(t.Context(), nodes, f.options))
	f.server = httptest.NewServer(f.connector)
	require.Equal(t, true, f.connector.account.SelectHistory(t.Context(), 0) == f.options.HistoryNodes[1])
}

// CLIENT-821
func TestStoreWithTheNetworkIDOfAHandoverIsFoundWithAnotherID(t *testing.T) {
	f := newFixture(t, 0)
	f.placeLimitOrder("a", "SELL", "1", "4")
	firstID := f.connector.account.GetNetworkID()
	nodes, laterID := f.newClientAfterHandover()
	f.stopConnector()
	name := require.Value(os.ReadDir(f.options.Directory))[0].Name()
	require.NoError(t, os.Rename(filepath.Join(f.options.Directory, name), filepath.Join(f.options.Directory, laterID.String()[:len(name)])))
	f.connector = require.Value(Open(t.Context(), nodes.WithNetworkID(firstID), f.options))
	f.server = httptest.NewServer(f.connector)
	_, found, err := f.connector.account.FindOrderByClientID("a")
	require.NoError(t, err)
	require.Equal(t, true, found)
}
