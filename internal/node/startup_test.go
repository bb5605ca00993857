package node

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNodeRefusesAGenesisThatContradictsTheLedger(t *testing.T) {
	t.Parallel()
	for expected, modify := range map[string]func(*protocol.Genesis){
		"chain_id":                  func(g *protocol.Genesis) { g.ChainID = "other" },
		"producer_key":              func(g *protocol.Genesis) { g.ProducerKey[0]++ },
		"no coin USD":               func(g *protocol.Genesis) { g.Assets[replaytest.USD].Decimals++ },
		`ledger's coin "USD"`:       removeUSD,
		"start.hash":                func(g *protocol.Genesis) { g.Start.Hash[0]++ },
		"operators' keys":           func(g *protocol.Genesis) { g.Operators[0].SigningKey[0]++ },
		"with threshold":            func(g *protocol.Genesis) { g.Parameters[protocol.ThresholdBasisPoints]++ },
		"authority of custody":      func(g *protocol.Genesis) { g.Custody.Address[0]++ },
		"custody.sequence":          func(g *protocol.Genesis) { g.Custody.Sequence++ },
		"custody.authority_version": func(g *protocol.Genesis) { g.Custody.AuthorityVersion++ },
		"base units of COIN":        func(g *protocol.Genesis) { g.Allocations[0].Balances[replaytest.Coin]++ },
	} {
		network := newNetwork(t, 1)
		modify(network.genesis)
		network.saveGenesis()
		if err := network.nodes[0].runUntilFailure(); !errors.Is(err, errGenesisMismatch) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run returned %v, expected a mismatch of %q", err, expected)
		}
	}
}

func TestNodeRefusesAFalseAuthorityWhoseRecordIsPruned(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	network.genesis.Operators[0].SigningKey[0]++
	network.saveGenesis()
	network.nodes[0].config.Ledger.URLs = []string{network.startProxy(map[string]http.HandlerFunc{
		"/v1/accounts/{address}/at/0": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) },
	})}
	require.ErrorContains(t, network.nodes[0].runUntilFailure(), "the authority of custody")
}

func removeUSD(genesis *protocol.Genesis) {
	genesis.Assets[replaytest.USD].IsCoin = false
	genesis.Markets = genesis.Markets[:1]
}

func TestNodeStartsIfOneEndpointConfirmsTheGenesis(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	network.nodes[0].config.Ledger.URLs = []string{newNetwork(t, 2).ledger.URL, network.ledger.URL}
	network.startNodes()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}

func TestNodeRefusesAGenesisWithAnotherHash(t *testing.T) {
	t.Parallel()
	node := newNetwork(t, 1).nodes[0]
	node.config.GenesisHash = strings.Repeat("0", 64)
	if err := node.runUntilFailure(); !strings.Contains(err.Error(), "but genesis_hash is") {
		t.Errorf("Run returned %v", err)
	}
}

func TestSecondNodeOnADataDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	node := newNetwork(t, 1).nodes[0]
	lock, err := lockDataDirectory(node.config.DataDirectory)
	require.NoError(t, err)
	defer lock.Close()
	if err := node.runUntilFailure(); !strings.Contains(err.Error(), "in use by another node") {
		t.Errorf("Run returned %v", err)
	}
}

func (n *testNode) runUntilFailure() error {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	n.config.API.Listen, n.config.Peer.Listen = "127.0.0.1:0", "127.0.0.1:0"
	return errors.Join(Run(ctx, Options{Config: n.config, Logger: n.logger, Environment: DefaultEnvironment{}}), errors.New("the node stopped"))
}

func TestNodeAnswersNothingFromAnotherLedger(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	otherGenesis, keys := ledgertest.NewGenesis(1)
	other := ledgertest.Start(t, otherGenesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()})
	node := network.nodes[0]
	node.config.Ledger.URLs = []string{network.ledger.URL, other.URL}
	network.startNodes()
	require.NoError(t, network.ledger.Close())
	index := 0
	waittest.WaitUntil(t, "the node reports that the ledger is unavailable", func() bool {
		address := keys[0].Address()
		index++
		address[0] += byte(index) // No cache may answer.
		statusCode, _ := node.getResponse("/v1/ledger/accounts/" + address.String())
		return statusCode == http.StatusBadGateway
	})
}
