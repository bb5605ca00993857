package node

import (
	"net"
	"os"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNodesWithoutALedgerLearnAReplacedKeyFromItsHolder(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 4)
	connectedNode, newKey := network.nodes[0], replaytest.SigningKey(len(network.nodes))
	for _, node := range network.nodes[1:] {
		node.setFaults(fault.Settings{LedgerDisconnected: true})
	}
	network.produceBlocks(ledger.FinalityDepth + 1)
	network.waitForAgreement(network.nodes...)

	connectedNode.stop()
	require.NoError(t, os.Remove(connectedNode.config.KeyFile))
	require.NoError(t, keyfile.Save(connectedNode.config.KeyFile, newKey))
	connectedNode.stop, connectedNode.peerListener = nil, require.Value(net.Listen("tcp", connectedNode.config.Peer.Listen))
	owner := replaytest.OwnerKey(0)
	network.includeOperations(owner, protocol.NewSetSigningKey(network.genesis.ChainID, owner.Address(), newKey))
	connectedNode.start()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}
