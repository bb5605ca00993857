package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// submitFiller makes the next block large enough for shards.
func (n *testNetwork) submitFiller() {
	trader, operations := replaytest.TraderKey(0), make([]ledger.Operation, 2*shard.BlockBytesMin/ledger.DataBytesMax)
	for index := range operations {
		operations[index].Data = make([]byte, ledger.DataBytesMax)
		_, _ = rand.Read(operations[index].Data[1:])
	}
	n.submitTransaction(ledger.Transaction{Sender: trader.Address(), Operations: operations}, trader)
}

func TestLargeBlocksArriveAsShardsAlthoughAnOwnerCorruptsThem(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 4)
	network.nodes[3].setFaults(fault.Settings{Shards: faulty.WrongShards})
	network.startNodes()
	node := network.nodes[0]
	node.waitForMetric("kaldera_connected_weight_ratio", 1)
	// A shard is verified only if it arrives before the block is complete.
	waittest.WaitUntil(t, "shards are forwarded and the faulty owner is banned", func() bool {
		network.submitFiller()
		network.requestWithdrawal()
		network.expectPaymentInNextBlock()
		var banCount float64
		for _, correct := range network.nodes[:3] {
			banCount += correct.getMetric("kaldera_delivery_banned_peers_total")
		}
		return banCount > 0 && node.getMetric("kaldera_delivery_forwarded_bytes_total") > 0
	})
	network.waitForAgreement(network.nodes...)
}

// fetchRefusingLedger is a node's environment and its ledger endpoint, which serves no fetch until isRepaired.
type fetchRefusingLedger struct {
	DefaultEnvironment
	ledgerapi.Client
	isRepaired atomic.Bool
}

func (l *fetchRefusingLedger) NewLedgerClient(string, ledger.ChainID) (ledgerapi.Client, error) {
	return l, nil
}

func (l *fetchRefusingLedger) FetchShards(ctx context.Context, request shard.Request, keys []*ledger.PrivateKey, handle func(shard.Update) error) error {
	if !l.isRepaired.Load() {
		return ledger.ErrNotFound
	}
	return l.Client.FetchShards(ctx, request, keys, handle)
}

func TestNodeWithoutPeersReportsLateDeliveryUntilTheLedgerRepairsTheBlock(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 4)
	node, endpoint := network.nodes[0], &fetchRefusingLedger{Client: network.ledger.Client}
	node.environment = endpoint
	node.start()
	network.produceBlocks(3)
	network.waitForAgreement(node)
	network.submitFiller()
	network.produceBlocks(1)
	waittest.WaitUntil(t, "the status names delivery", func() bool {
		return strings.Contains(node.getStatus().Settlement.Detail, "block delivery") && node.getMetric("kaldera_delivery_ledger_requests_total") > 1
	})
	node.waitForMetric("kaldera_delivery_late", 1)
	require.Equal(t, 3, node.getStatus().Height)
	var queue api.Queue
	_, body := node.getResponse("/v1/queue")
	require.NoError(t, json.Unmarshal(body, &queue))
	require.Equal(t, []any{api.SettlementPaying, false, ""}, []any{queue.Settlement.State, queue.Settlement.DeliveryLate, queue.Settlement.Detail})
	endpoint.isRepaired.Store(true)
	waittest.WaitUntil(t, "a block arrives in time", func() bool {
		network.produceBlocks(1)
		network.waitForAgreement(node)
		return node.getMetric("kaldera_delivery_late") == 0
	})
}
