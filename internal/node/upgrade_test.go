package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The first release wrote testdata/network-v1.tar.gz: it ran the trace beside it with storedSeed, and then its nodes
// on the resulting chain. It reported storedStateHash for storedHeight. Never regenerate the archive.
const (
	storedSeed      = 1
	storedHeight    = 21
	storedStateHash = "03ffb92fe2c0f1b8b34305c1251e5c2dd2ba252020fb92d607fba8d231a2bdd6"
)

// relocatedEnvironment never dials the endpoints in a stored genesis, whose ports the test does not own.
type relocatedEnvironment struct {
	DefaultEnvironment
	peer.Network
	genesis *protocol.Genesis
}

func (e relocatedEnvironment) NewPeerNetwork(key *ledger.PrivateKey, config peer.Config) (_ peer.Network, err error) {
	e.Network, err = e.DefaultEnvironment.NewPeerNetwork(key, config)
	return e, err
}

func (e relocatedEnvironment) SetPeers(endpoints map[ledger.PublicKey]string) {
	endpoints = maps.Clone(endpoints)
	for _, operator := range e.genesis.Operators {
		if endpoints[operator.SigningKey] == operator.Endpoint {
			endpoints[operator.SigningKey] = ""
		}
	}
	e.Network.SetPeers(endpoints)
}

func (relocatedEnvironment) OpenStream(context.Context, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}

func openStoredNetwork(t *testing.T) *testNetwork {
	directory := t.TempDir()
	require.NoError(t, exec.Command("tar", "--no-same-owner", "-xzf", "testdata/network-v1.tar.gz", "-C", directory).Run())
	network := &testNetwork{t: t, genesis: require.Value(config.LoadGenesis(filepath.Join(directory, "genesis.json")))}
	ledgerDirectory := filepath.Join(directory, "ledger")
	require.Value(service.Recover(ledgerDirectory, service.RecoverOptions{
		WatermarkDirectory: ledgertest.GetWatermarkDirectory(ledgerDirectory),
		Waivers:            consensus.Waivers{Reports: true}, // That release saved no headers for a report.
	}))
	network.ledger = ledgertest.Open(t, ledgerDirectory, service.Config{IsManual: true, EnableAdmin: true})
	for index := range network.genesis.Operators {
		settings := require.Value(config.Load(filepath.Join(directory, "nodes", fmt.Sprint(index))))
		settings.Ledger.URLs = []string{network.ledger.URL}
		network.nodes = append(network.nodes, &testNode{
			t: t, config: settings, logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", index),
			peerListener: listenOnLoopback(t), environment: relocatedEnvironment{genesis: network.genesis},
		})
	}
	return network
}

func (n *testNode) waitForResponse(path, expected string) {
	n.t.Helper()
	waittest.WaitUntil(n.t, path+" contains "+expected, func() bool {
		_, body := n.getResponse(path)
		return bytes.Contains(body, []byte(expected))
	})
}

func TestDataOfTheFirstReleaseStartsWithoutAReplayAndRebuildsItsHistory(t *testing.T) {
	t.Parallel()
	network := openStoredNetwork(t)
	node := network.nodes[0]
	node.config.Ledger.URLs = []string{network.startLyingMirror(ledger.PublicKey{})}
	node.start()
	network.waitForAgreement(node)
	node.waitForResponse(fmt.Sprint("/v1/blocks/", storedHeight), storedStateHash)
	node.waitForResponse("/v1/status", `"complete":false`)

	// The history has a new format, and its rebuild needs the first blocks, which that mirror refuses.
	node.stop()
	node.config.Ledger.URLs = []string{network.ledger.URL}
	node.start()
	trader := workload.DeriveKey(storedSeed, workload.RoleTrader, 0).Address()
	node.waitForResponse(fmt.Sprintf("/v1/accounts/%s/fills", trader), `"quantity":"10.000"`)
}

// This is also the expected failure of OPS-401.
func TestStoredNetworkUnderOldRulesServesReadsAndSignsNothing(t *testing.T) {
	t.Parallel()
	network := openStoredNetwork(t)
	require.NoError(t, os.RemoveAll(network.nodes[3].config.DataDirectory))
	network.startNodes()
	trader := workload.DeriveKey(storedSeed, workload.RoleTrader, 0)
	network.includeOperations(trader, protocol.Withdraw{Amount: withdrawalAmount, To: trader.Address()})
	for range 3 {
		network.waitForAgreement(network.nodes...)
		network.produceBlocks(1)
		block := require.Value(ledger.DecodeBlock(require.Value(network.ledger.Client.GetBlock(t.Context(), network.getAccount(trader.Address()).Height))))
		require.Equal(t, 0, len(block.Transactions))
	}
	for _, node := range network.nodes {
		node.waitForResponse(fmt.Sprint("/v1/blocks/", storedHeight), storedStateHash)
		node.waitForResponse("/v1/status", "only replays rules version 1; run release 5461ec3")
		statusCode, _ := node.getResponse("/readyz")
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		require.Equal(t, false, node.getStatus().Signing)
	}
}
