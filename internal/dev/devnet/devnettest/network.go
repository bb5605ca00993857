package devnettest

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// TraderCount traders each start with 1000 of every coin on the ledger and of every token on the exchange.
	TraderCount = 4

	traderBalance = 1_000_000
	operatorBond  = 5_000_000
	// blockInterval is what the ledger reports, from which clients derive their poll interval.
	blockInterval = 200 * time.Millisecond
	stepDelay     = 50 * time.Millisecond
	// hangTimeout only ends a test that would hang.
	hangTimeout = 2 * time.Minute
)

// Network is a running cluster that stops when its test ends.
type Network struct {
	*devnet.Cluster
	t testing.TB
}

// Start returns a network of nodeCount live nodes with equal bonds.
func Start(t testing.TB, nodeCount int) *Network {
	t.Helper()
	return StartWithGenesis(t, workload.NewGenesis(TraderCount, traderBalance, nodeCount, operatorBond))
}

// StartWithGenesis returns a network with a live node for each operator of genesis.
func StartWithGenesis(t testing.TB, genesis workload.Genesis) *Network {
	t.Helper()
	network := &Network{t: t}
	executable, err := os.Executable()
	network.check(err)
	network.Cluster, err = devnet.Open(devnet.Options{
		Directory: t.TempDir(), Executable: executable, Purpose: devnet.PurposeScenario, BlockInterval: blockInterval,
		Genesis: genesis, OnCrash: func(err error) { t.Error(err) },
	})
	network.check(err)
	t.Cleanup(func() { network.check(network.Close()) })
	network.check(network.Start(t.Context()))
	return network
}

func (n *Network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// NewClient returns a client that prefers node 0 and fails over to the others.
func (n *Network) NewClient() *client.Client {
	var urls []string
	for _, node := range n.Nodes() {
		urls = append(urls, node.URL)
	}
	nodes, err := client.New(urls...)
	n.check(err)
	return nodes
}

// NewTrader connects the trader at index through a new client.
func (n *Network) NewTrader(index int, options client.TraderOptions) *client.Trader {
	trader, err := n.NewClient().NewTrader(n.t.Context(), n.Network.TraderKey(index), options)
	n.check(err)
	n.t.Cleanup(trader.Close)
	return trader
}

// Step produces a block and waits until every responsive node has applied it.
func (n *Network) Step() {
	n.t.Helper()
	_, err := n.Ledger.Step(n.t.Context())
	n.check(err)
	n.waitForNodes()
}

// Fork replaces the top depth blocks and waits like Step.
func (n *Network) Fork(depth int, mode ledgerapi.ForkMode) {
	n.t.Helper()
	_, err := n.Ledger.Fork(n.t.Context(), depth, mode)
	n.check(err)
	n.waitForNodes()
}

// DropTransactions removes sender's transactions in the top depth blocks from the chain by a fork, and
// from the mempool by a restart of the ledger. Only a resubmission can bring them back.
func (n *Network) DropTransactions(sender ledger.Address, depth int) {
	n.t.Helper()
	before, err := n.Ledger.GetAccount(n.t.Context(), sender)
	n.check(err)
	n.check(n.Ledger.SetHold(n.t.Context(), sender, true))
	n.Fork(depth, ledgerapi.ForkReorder)
	n.KillLedger()
	n.check(n.StartLedger(n.t.Context()))
	n.check(n.Ledger.SetHold(n.t.Context(), sender, false))
	after, err := n.Ledger.GetAccount(n.t.Context(), sender)
	n.check(err)
	if after.Sequences == before.Sequences {
		n.t.Fatalf("the top %d blocks held no transaction of %s", depth, sender)
	}
}

// StepUntil produces blocks until condition holds.
func (n *Network) StepUntil(description string, condition func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(hangTimeout); !condition(); time.Sleep(stepDelay) {
		if time.Now().After(deadline) {
			n.t.Fatalf("timeout while producing blocks until %s", description)
		}
		n.Step()
	}
}

// StepDuring calls run on another goroutine and produces blocks until it returns.
func (n *Network) StepDuring(run func()) {
	n.t.Helper()
	var hasReturned atomic.Bool
	go func() {
		defer hasReturned.Store(true)
		run()
	}()
	n.StepUntil("the call returns", hasReturned.Load)
}

func (n *Network) waitForNodes() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), hangTimeout)
	defer cancel()
	info, err := n.Ledger.GetInfo(ctx)
	n.check(err)
	for _, node := range n.Nodes() {
		if node.IsResponsive() {
			n.check(node.WaitForStatus(ctx, func(status *api.Status) bool {
				return status.BlockHash == info.Head.Hash || status.State == api.StateHalted
			}))
		}
	}
}
