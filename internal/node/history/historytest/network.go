package historytest

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The size of a Network's genesis.
const (
	OperatorCount = 4
	TraderCount   = 4
)

// Network is a ledger without rules and one replay of it. One goroutine produces blocks; ReadChain and
// FollowBlocks may be called from any.
type Network struct {
	*replaytest.Producer
	Genesis *protocol.Genesis
	// Events holds the events of the current branch, from block 1.
	Events []*event.Block

	t     testing.TB
	mutex sync.RWMutex
	chain *replay.Chain
	// produced holds every block in the order of production, replaced ones included.
	produced []*ledger.Block
	extended chan struct{}
}

// NewNetwork returns a network at its start block.
func NewNetwork(t testing.TB) *Network { return NewNetworkWithRules(t, protocol.SupportedRulesVersion) }

// NewNetworkWithRules is NewNetwork for a genesis with rulesVersion.
func NewNetworkWithRules(t testing.TB, rulesVersion uint64) *Network {
	genesis := replaytest.NewGenesis(OperatorCount, TraderCount)
	genesis.Parameters[protocol.RulesVersion] = rulesVersion
	return NewNetworkFromGenesis(t, genesis)
}

// NewNetworkFromGenesis returns a network at the start block of genesis.
func NewNetworkFromGenesis(t testing.TB, genesis *protocol.Genesis) *Network {
	chain, err := replay.New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return &Network{
		Producer: replaytest.NewProducer(genesis),
		Genesis:  genesis,
		t:        t,
		chain:    chain,
		extended: make(chan struct{}),
	}
}

// ApplyBlock produces a block of transactions, replays it and returns its events.
func (n *Network) ApplyBlock(transactions ...ledger.IncludedTransaction) *event.Block {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	block, err := n.chain.Apply(n.Produce(transactions...))
	if err != nil {
		n.t.Fatal(err)
	}
	n.Events, n.produced = append(n.Events[:block.Height-1], block), append(n.produced, block.Source)
	close(n.extended)
	n.extended = make(chan struct{})
	return block
}

// ReadChain calls read while no block is being applied.
func (n *Network) ReadChain(read func(*replay.Chain)) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	read(n.chain)
}

// GetOutstandingBatches returns the custody transactions that the next block can include.
func (n *Network) GetOutstandingBatches() (transactions []ledger.IncludedTransaction) {
	for _, batch := range n.chain.State().Payouts().Outstanding() {
		transactions = append(transactions, replaytest.IncludeBatch(batch))
	}
	return transactions
}

// FollowBlocks implements the method of ledger.Client. It also repeats past forks, as a follower
// at the head would have seen them.
func (n *Network) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	for sentCount := 0; ; {
		n.mutex.RLock()
		unsent, extended := slices.Clone(n.produced[sentCount:]), n.extended
		n.mutex.RUnlock()
		sentCount += len(unsent)
		for _, block := range slices.DeleteFunc(unsent, func(block *ledger.Block) bool { return block.Height < fromHeight }) {
			if err := handle(ledger.BlockUpdate{HeadHeight: block.Height, Encoded: block.Encode()}); err != nil {
				return err
			}
		}
		select {
		case <-extended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
