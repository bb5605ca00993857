package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	testChainID      = "sender-test"
	testCoin         = "COIN"
	initialBalance   = 1000
	producerIndex    = 255
	fundedKeyCount   = 8
	testPollInterval = 100 * time.Millisecond
)

var errConnection = errors.New("connection failed")

func newTestKey(index int) *ledger.PrivateKey {
	return ledger.NewPrivateKey(ledger.Seed{1, byte(index)})
}

// memoryLedger is the real simulated ledger behind an unreliable connection.
type memoryLedger struct {
	t       *testing.T
	genesis *ledgersim.Genesis

	mutex     sync.Mutex
	simulator *ledgersim.Ledger
	// heightsByID indexes the transactions of the current chain, which executed lists in order.
	heightsByID map[ledger.Hash]uint64
	executed    []ledger.Transaction
	// changed is closed and replaced when the chain changes or the ledger restarts.
	changed                     chan struct{}
	dropsRequests, dropsReplies bool
	// repeatsRequests imitates a proxy that loses a reply and repeats the request one block later.
	repeatsRequests bool
	submittedCount  int
}

// followedLedger adds the block stream.
type followedLedger struct{ *memoryLedger }

// runWithEachTransport runs test on a fake clock, once with a Sender that uses nodes and once with one that
// follows blocks.
func runWithEachTransport(t *testing.T, test func(t *testing.T, base *memoryLedger, newSender func() *Sender)) {
	runWithSenderOptions(t, SenderOptions{PollInterval: testPollInterval}, test)
}

// runWithSenderOptions is runWithEachTransport for Senders with the given options.
func runWithSenderOptions(t *testing.T, options SenderOptions, test func(t *testing.T, base *memoryLedger, newSender func() *Sender)) {
	for name, wrap := range map[string]func(*memoryLedger) Ledger{
		"nodes": func(base *memoryLedger) Ledger {
			return newMemoryNodes(base, honest, honest).newClient().NewLedgerProxy(newTestNetwork())
		},
		"following": func(base *memoryLedger) Ledger { return followedLedger{base} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				base := newMemoryLedger(t)
				test(t, base, func() *Sender { return startSender(t, wrap(base), options) })
			})
		})
	}
}

func startSender(t testing.TB, base Ledger, options SenderOptions) *Sender {
	sender, err := NewSender(t.Context(), base, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sender.Close)
	return sender
}

func newTestGenesis() *ledgersim.Genesis {
	genesis := &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: testChainID, ProducerKey: newTestKey(producerIndex).PublicKey(),
		Coins: []ledger.Coin{{Symbol: testCoin, Decimals: 3}},
	}
	for index := range fundedKeyCount {
		genesis.Accounts = append(genesis.Accounts, ledgersim.GenesisAccount{Address: newTestKey(index).Address(),
			Balances: []uint64{initialBalance}})
	}
	return genesis
}

func newMemoryLedger(t *testing.T) *memoryLedger {
	genesis := newTestGenesis()
	simulator, err := ledgersim.New(genesis, newTestKey(producerIndex), ledgersim.Options{IntervalMs: testBlockIntervalMs})
	if err != nil {
		t.Fatal(err)
	}
	return &memoryLedger{t: t, genesis: genesis, simulator: simulator, changed: make(chan struct{})}
}

// update changes the ledger and then lets one block interval pass, in which senders react.
func (l *memoryLedger) update(change func() error) {
	l.t.Helper()
	l.mutex.Lock()
	err := errors.Join(change(), l.indexChain())
	close(l.changed)
	l.changed = make(chan struct{})
	l.mutex.Unlock()
	if err != nil {
		l.t.Fatal(err)
	}
	time.Sleep((retriesPerBlock + 2) * testPollInterval)
	synctest.Wait()
}

func (l *memoryLedger) indexChain() error {
	l.heightsByID, l.executed = map[ledger.Hash]uint64{}, nil
	for height := range l.simulator.Head().Height + 1 {
		stored, _ := l.simulator.GetBlock(height)
		block, err := ledger.DecodeBlock(stored.Encoded)
		if err != nil {
			return err
		}
		for _, included := range block.Transactions {
			l.heightsByID[included.ComputeID(testChainID)] = height
			l.executed = append(l.executed, included.Transaction)
		}
	}
	return nil
}

func (l *memoryLedger) produceBlocks(blockCount int) {
	for range blockCount {
		l.update(func() error { l.simulator.ProduceBlock(uint64(time.Now().UnixMilli())); return nil })
	}
}

func (l *memoryLedger) setFaults(dropsRequests, dropsReplies bool) {
	l.update(func() error { l.dropsRequests, l.dropsReplies = dropsRequests, dropsReplies; return nil })
}

// restart loses the mempool.
func (l *memoryLedger) restart() { l.update(func() error { return l.reload(0) }) }

// dropBlocks is the harshest fork: a longer branch of empty blocks, and an empty mempool.
func (l *memoryLedger) dropBlocks(depth uint64) {
	l.update(func() error {
		err := l.reload(depth)
		for range depth + 1 {
			l.simulator.ProduceBlock(uint64(time.Now().UnixMilli()))
		}
		return err
	})
}

func (l *memoryLedger) reload(droppedCount uint64) (err error) {
	previous := l.simulator
	l.simulator, err = ledgersim.New(l.genesis, newTestKey(producerIndex), ledgersim.Options{IntervalMs: testBlockIntervalMs})
	for height := uint64(1); height <= previous.Head().Height-droppedCount && err == nil; height++ {
		block, _ := previous.GetBlock(height)
		err = l.simulator.ReplayBlock(block.Encoded)
	}
	return err
}

func (l *memoryLedger) getBalance(keyIndex int) uint64 {
	account, _ := l.GetAccount(l.t.Context(), newTestKey(keyIndex).Address())
	return account.Balances[testCoin]
}

// isRefusalFinal returns api.Refusal.Final for a transaction that no block includes.
func (l *memoryLedger) isRefusalFinal(refused *ledger.Transaction) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.executed, func(other ledger.Transaction) bool {
		endsAuthority := other.AuthorityVersion == refused.AuthorityVersion &&
			slices.ContainsFunc(other.Operations, func(operation ledger.Operation) bool { return operation.Authority != nil })
		return other.Sender == refused.Sender && (endsAuthority || (other.Lane == refused.Lane && other.Sequence == refused.Sequence)) &&
			l.heightsByID[other.ComputeID(testChainID)] <= ledger.ComputeFinalHeight(l.simulator.Head().Height)
	})
}

func (l *memoryLedger) GetInfo(context.Context) (ledger.Info, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return ledger.Info{ChainID: testChainID, Head: l.simulator.Head()}, nil
}

func (l *memoryLedger) GetAccount(_ context.Context, address ledger.Address) (ledger.Account, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.simulator.GetAccount(address), nil
}

func (l *memoryLedger) GetTransactionStatus(_ context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := ledgerapi.TransactionStatus{ID: id, State: ledgerapi.StateUnknown, Height: l.heightsByID[id]}
	switch {
	case l.simulator.IsPending(id):
		status.State = ledgerapi.StatePending
	case status.Height > ledger.ComputeFinalHeight(l.simulator.Head().Height):
		status.State = ledgerapi.StateIncluded
	case status.Height > 0:
		status.State = ledgerapi.StateFinal
	}
	return status, nil
}

func (l *memoryLedger) SubmitTransactions(
	_ context.Context, transactions ...*ledger.SignedTransaction,
) ([]ledger.SubmitResult, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.dropsRequests {
		return nil, errConnection
	}
	l.submittedCount += len(transactions)
	results := l.simulator.Submit(transactions...)
	if l.repeatsRequests {
		l.simulator.ProduceBlock(uint64(time.Now().UnixMilli()))
		return l.simulator.Submit(transactions...), l.indexChain()
	}
	if l.dropsReplies {
		return nil, errConnection
	}
	return results, nil
}

func (l followedLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	var connected *ledgersim.Ledger
	sentHashes := map[uint64]ledger.Hash{}
	for {
		l.mutex.Lock()
		var updates []ledger.BlockUpdate
		for height := fromHeight; height <= l.simulator.Head().Height; height++ {
			if block, _ := l.simulator.GetBlock(height); sentHashes[height] != block.Hash {
				sentHashes[height] = block.Hash
				updates = append(updates, ledger.BlockUpdate{HeadHeight: l.simulator.Head().Height, Encoded: block.Encoded})
			}
		}
		hasRestarted, changed := connected != nil && connected != l.simulator, l.changed
		connected = l.simulator
		l.mutex.Unlock()
		if hasRestarted {
			return errConnection
		}
		for _, update := range updates {
			if err := handle(update); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// getSignedHeader needs the mutex.
func (l *memoryLedger) getSignedHeader(height uint64) []byte {
	block, _ := l.simulator.GetBlock(height)
	return ledger.TrimSignedHeader(block.Encoded)
}

// buildReceipt proves the final transaction, if any, with the sequence number that query names.
func (l *memoryLedger) buildReceipt(id ledger.Hash, query url.Values) *api.Receipt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for height := uint64(1); height <= ledger.ComputeFinalHeight(l.simulator.Head().Height); height++ {
		stored, _ := l.simulator.GetBlock(height)
		for index, included := range require.Value(ledger.DecodeBlock(stored.Encoded)).Transactions {
			if fmt.Sprint(included.Sender, included.Lane, included.Sequence) != query.Get("sender")+" "+query.Get("lane")+" "+query.Get("sequence") {
				continue
			}
			claim := &api.InclusionProof{Headers: [][]byte{l.getSignedHeader(height), l.getSignedHeader(height + 1), l.getSignedHeader(height + 2)}}
			if claim.Leaf, claim.Path = require.Value(ledger.OpenBodyTree(stored.Encoded)).BuildPath(index); included.ComputeID(testChainID) == id {
				return &api.Receipt{Transaction: claim}
			}
			return &api.Receipt{Conflict: claim}
		}
	}
	return new(api.Receipt)
}
