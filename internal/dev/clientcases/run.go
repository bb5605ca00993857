package clientcases

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// The languages, the transports and the ledgers.
const (
	golang, typeScript = "go", "typescript"
	stream, plainHTTP  = "stream", "http"
	simulated, geth    = "simulated", "geth"
)

// Network is a manually stepped network of the standard profile. Run never calls Step or Postpone concurrently.
type Network struct {
	NodeURL string
	// Keys have USD in their wallets and KAL on the exchange. As many cases run at once.
	Keys []*ledger.PrivateKey
	// Step produces a block, and waits until the node has it.
	Step func()
	// Postpone removes the top block by a fork, and produces blockCount blocks without a transaction of sender.
	Postpone func(sender ledger.Address, blockCount int)
	// GetWalletUSD returns a balance in base units according to the ledger itself.
	GetWalletUSD func(holder ledger.Address) (uint64, error)
	// OtherNodeURL is a node of another exchange with the same chain id. Only the simulated ledger has one.
	OtherNodeURL string
	// EVMURL is geth's endpoint, and BlockedRecipient a wallet that USD refuses. Only geth has them.
	EVMURL           string
	BlockedRecipient ledger.Address
}

type runner struct {
	Network
	node          *client.Client
	typeScriptURL string
	freeKeys      chan *ledger.PrivateKey
}

// combination counts its cases that have submitted on a stream, and those that have over HTTP.
type combination struct {
	language, transport            string
	streamCaseCount, httpCaseCount atomic.Int64
}

// Run runs every case in each combination of language and transport, as a subtest.
func Run(t *testing.T, network Network) {
	r := &runner{network, require.Value(client.New(network.NodeURL)), startTypeScriptDriver(t), make(chan *ledger.PrivateKey, len(network.Keys))}
	for _, key := range network.Keys {
		r.freeKeys <- key
	}
	combinations := []*combination{
		{language: golang, transport: stream}, {language: golang, transport: plainHTTP},
		{language: typeScript, transport: stream}, {language: typeScript, transport: plainHTTP},
	}
	r.stepDuring(func() {
		var group sync.WaitGroup
		for _, tested := range testCases {
			for _, path := range combinations {
				if !tested.stepsBlocks {
					group.Go(func() { r.runCase(t, tested, path) })
				}
			}
		}
		group.Wait()
	})
	for _, tested := range testCases {
		for _, path := range combinations {
			if tested.stepsBlocks {
				r.runCase(t, tested, path)
			}
		}
	}
	for _, path := range combinations {
		// A client falls back to HTTP if its handshake is slow, so a few cases may on a busy machine.
		if onStream, overHTTP := path.streamCaseCount.Load(), path.httpCaseCount.Load(); path.transport == stream && overHTTP > max(onStream, 1) {
			t.Errorf("%s has submitted over HTTP in %d cases, and on a stream in only %d", path.language, overHTTP, onStream)
		}
	}
}

func (r *runner) runCase(t *testing.T, tested testCase, path *combination) {
	ledgerName := simulated
	if r.EVMURL != "" {
		ledgerName = geth
	}
	t.Run(fmt.Sprintf("%s/%s/%s", tested.name, path.language, path.transport), func(t *testing.T) {
		for _, name := range []string{path.language, ledgerName} {
			if reason, isExcluded := tested.exclusions[name]; isExcluded {
				t.Skipf("not applicable to %s: %s", name, reason)
			}
		}
		defer func() { // Otherwise the parent test would end first, and the stack would be lost.
			if value := recover(); value != nil {
				t.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		key := <-r.freeKeys
		defer func() { r.freeKeys <- key }()
		s := r.openSession(t, key, path, tested.stepsBlocks)
		defer s.closeClient()
		tested.run(s)
		require.Equal(t, 0, s.readState().orderCount)
		if s.proxy.hasHTTPSubmission.Load() {
			path.httpCaseCount.Add(1)
		} else if s.proxy.hasStreamSubmission.Load() {
			path.streamCaseCount.Add(1)
		}
	})
}

// stepDuring produces blocks until run, which has a timeout of its own, has returned.
func (r *runner) stepDuring(run func()) {
	var hasReturned atomic.Bool
	go func() {
		defer hasReturned.Store(true)
		run()
	}()
	for !hasReturned.Load() {
		r.Step()
	}
}
