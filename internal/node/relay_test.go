package node

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRelayedNodeSignsAndHeartbeatsThroughItsPeer(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2) // Every batch needs both nodes.
	relayedNode := network.nodes[1]
	relayedNode.waitForMetric("kaldera_connected_weight_ratio", 1)
	network.produceBlocks(ledger.FinalityDepth + 1)
	network.waitForAgreement(network.nodes...)
	relayedNode.setFaults(fault.Settings{LedgerDisconnected: true})

	// The block of this withdrawal needs several chunks.
	trader := replaytest.TraderKey(0)
	filler := slices.Repeat([]ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}, 60)
	for range 10 {
		network.submitTransaction(ledger.Transaction{Sender: trader.Address(), Operations: filler}, trader)
	}
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()

	network.requestWithdrawal()
	network.waitForAgreement(network.nodes...)
	require.Value(network.ledger.Fork(1, ledgerapi.ForkReorder))
	network.expectPaymentInNextBlock()

	getSequence := func() uint64 {
		return network.getAccount(replaytest.SigningKey(1).Address()).Sequences[protocol.LaneNode]
	}
	sequence := getSequence()
	waittest.WaitUntil(t, "the cut-off node's heartbeat is in a block", func() bool {
		network.produceBlocks(1)
		network.waitForAgreement(network.nodes...)
		return getSequence() > sequence
	})
	relayedNode.waitForMetric("kaldera_ledger_relayed", 1)

	relayedNode.start()
	require.Equal(t, api.StateSyncing, relayedNode.getStatus().State) // The answer also orders the start before the next block.
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()

	relayedNode.setFaults(fault.Settings{})
	relayedNode.waitForMetric("kaldera_ledger_relayed", 0)
	network.nodes[0].stop()
	network.produceBlocks(1)
	network.waitForAgreement(relayedNode)
}

func TestPeerThatRestartedFromASnapshotRelaysTheBlocksBeforeIt(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 4)
	connectedNodes, relayedNode := network.nodes[:3], network.nodes[3]
	network.produceBlocks(snapshotIntervalBlocks - snapshotGainBlocksMin/2) // The lag stays too small for a snapshot fetch.
	network.waitForAgreement(network.nodes...)
	isolation := fault.Settings{LedgerDisconnected: true}
	for index := range connectedNodes {
		isolation.BlockedPeers = append(isolation.BlockedPeers, replaytest.SigningKey(index).PublicKey())
	}
	relayedNode.setFaults(isolation)
	network.produceCertifiedSnapshot(connectedNodes...)
	for _, node := range connectedNodes {
		node.config.Peer.Seeds = []string{relayedNode.config.Peer.Listen}
		node.start()
	}
	network.waitForAgreement(connectedNodes...)
	require.Equal(t, true, relayedNode.getStatus().Height < snapshotIntervalBlocks)

	relayedNode.setFaults(fault.Settings{LedgerDisconnected: true})
	network.waitForAgreement(network.nodes...)
}

// silencingWriter discards what is written while isSilent is set.
type silencingWriter struct {
	io.Writer
	isSilent *atomic.Bool
}

func (w silencingWriter) Write(content []byte) (int, error) {
	if w.isSilent.Load() {
		return len(content), nil
	}
	return w.Writer.Write(content)
}

// startSilencingProxy returns the URL of a TCP proxy of the ledger, whose connections stay open when silent.
func (n *testNetwork) startSilencingProxy(isSilent *atomic.Bool) string {
	listener := listenOnLoopback(n.t)
	copyBytes := func(destination, source net.Conn) {
		context.AfterFunc(n.t.Context(), func() { _ = source.Close() })
		_, _ = io.Copy(silencingWriter{destination, isSilent}, source)
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", strings.TrimPrefix(n.ledger.URL, "http://"))
			if err != nil {
				return
			}
			go copyBytes(inbound, outbound)
			go copyBytes(outbound, inbound)
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestPayoutsContinueWhenALedgerLinkGoesSilent(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 2)
	var isSilent atomic.Bool
	network.nodes[1].config.Ledger.URLs = []string{network.startSilencingProxy(&isSilent)}
	network.startNodes()
	network.produceBlocks(ledger.FinalityDepth + 1)
	network.waitForAgreement(network.nodes...)
	isSilent.Store(true)
	for range 2 {
		network.requestWithdrawal()
		network.expectPaymentInNextBlock()
	}
	network.nodes[1].waitForMetric("kaldera_ledger_relayed", 1)
}
