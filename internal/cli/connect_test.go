package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CLIENT-824
func TestConnectorSettlesThroughARemoteNodeWithoutANetworkID(t *testing.T) {
	network := devnettest.Start(t, 1)
	command, flags := newConnectCommand(), new(connectFlags)
	command.SetContext(t.Context())
	command.Annotations = map[string]string{} // It is its own root.
	flags.options.Key = network.Network.TraderKey(0)
	// The client treats the unspecified address as remote, but it reaches this machine.
	remote := require.Value(client.New(strings.Replace(network.Nodes()[0].URL, "127.0.0.1", "0.0.0.0", 1)))
	require.Equal(t, false, remote.IsLoopback())
	nodes := require.Value(flags.selectNodes(command, remote))
	trader := require.Value(nodes.NewTrader(t.Context(), flags.options.Key, client.TraderOptions{}))
	defer trader.Close()
	account := require.Value(trader.Ledger().GetAccount(t.Context(), trader.Address()))
	result := make(chan error, 1)
	go func() {
		_, err := trader.SettleTransaction(t.Context(), &client.UnconfirmedError{
			TransactionID: ledger.Hash{1}, ChainID: trader.Network().ChainID, Sender: trader.Address(),
			Lane: protocol.LaneData, Sequence: account.Sequences[protocol.LaneData],
		})
		result <- err
	}()
	network.StepUntil("the settlement has ended", func() bool { return len(result) > 0 })
	require.Equal(t, true, errors.As(<-result, new(*client.RefusedError)))
}
