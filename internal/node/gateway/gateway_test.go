package gateway

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// tableLedger fails its first two downloads of the accounts.
type tableLedger struct {
	Ledger
	head      ledger.BlockRef
	callCount atomic.Int32
}

func (l *tableLedger) GetAccountTable(context.Context) (*ledgerapi.AccountTable, error) {
	if l.callCount.Add(1) <= 2 {
		return nil, io.EOF
	}
	return &ledgerapi.AccountTable{Block: l.head}, nil
}

func TestAccountsAreLoadedWithBackoffAfterActivationAndAfterEachGap(t *testing.T) {
	network, base := historytest.NewNetwork(t), new(tableLedger)
	var blocks []*chainfeed.Block
	for range 4 {
		blocks = append(blocks, chainfeed.NewBlock(network.Genesis, network.ApplyBlock()))
	}
	synctest.Test(t, func(t *testing.T) {
		var branch chainfeed.Branch
		g := New(network.Genesis, base, nil, slog.New(slog.DiscardHandler))
		go g.Run(t.Context())
		addBlock := func(index int, expectedCallCount int32) {
			base.head = ledger.BlockRef{Height: blocks[index].Height, Hash: blocks[index].BlockHash}
			g.AddBlock(branch.Advance(blocks[index]))
			synctest.Wait()
			require.Equal(t, expectedCallCount, base.callCount.Load())
		}
		addBlock(0, 0)
		g.Activate()
		time.Sleep(2 * loadDelayInitial)
		require.Equal(t, false, g.Accounts.IsLoaded())
		time.Sleep(2 * loadDelayInitial)
		require.Equal(t, true, g.Accounts.IsLoaded())
		addBlock(1, 3)
		addBlock(3, 4)
	})
}

// admittingLedger accepts each transaction once, and answers no repetition.
type admittingLedger struct {
	Ledger
	table        *ledgerapi.AccountTable
	arrivalCount atomic.Int32
}

func (l *admittingLedger) GetAccountTable(context.Context) (*ledgerapi.AccountTable, error) {
	return l.table, nil
}

func (l *admittingLedger) SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	if l.arrivalCount.Add(1) > 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return []ledger.SubmitResult{{ID: transactions[0].ComputeID(), Code: ledger.SubmitAccepted}}, nil
}

func TestTransactionThatABlockInvalidatesLeavesStageMempool(t *testing.T) {
	key := replaytest.TraderKey(0)
	newTransfer := func(amount uint64) ledger.Operation {
		return ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address{1}, Coin: "USD", Amount: amount}}
	}
	rotation := ledger.Operation{Authority: &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: replaytest.TraderKey(1).PublicKey(), Weight: 1}}}}
	for name, test := range map[string]struct {
		included     ledger.Operation
		expiryHeight uint64
		expected     api.Stage
	}{
		"valid": {newTransfer(4), 3, api.StageMempool}, "unaffordable": {newTransfer(5), 0, api.StageQueued},
		"expired": {newTransfer(4), 2, api.StageQueued}, "rotated": {rotation, 0, api.StageQueued},
	} {
		t.Run(name, func(t *testing.T) {
			network := historytest.NewNetwork(t)
			first := chainfeed.NewBlock(network.Genesis, network.ApplyBlock())
			second := chainfeed.NewBlock(network.Genesis, network.ApplyBlock(network.NewTransaction(key.Address(), test.included)))
			base := &admittingLedger{table: &ledgerapi.AccountTable{
				Block: ledger.BlockRef{Height: first.Height, Hash: first.BlockHash}, Coins: []string{"COIN", "USD"},
				Accounts: []ledgerapi.AccountState{{Address: key.Address()}},
			}}
			base.table.Accounts[0].Balances[1] = 10
			pending := ledger.Transaction{Sender: key.Address(), Lane: 2, ExpiryHeight: test.expiryHeight, Operations: []ledger.Operation{newTransfer(6)}}
			submitted := require.Value(forwarder.DecodeTransaction(ledger.SignTransaction(network.Genesis.ChainID, pending, key).Encode()))
			synctest.Test(t, func(t *testing.T) {
				var branch chainfeed.Branch
				var state atomic.Value
				g := New(network.Genesis, base, nil, slog.New(slog.DiscardHandler))
				go g.Run(t.Context())
				g.Activate()
				g.AddBlock(branch.Advance(first))
				require.Value(g.Forwarder.Submit(forwarder.Request{
					Transactions: []*forwarder.Transaction{submitted}, HandleChange: func(changed forwarder.State) { state.Store(changed.Stage) },
				}))
				time.Sleep(time.Second)
				require.Equal(t, any(api.StageMempool), state.Load())
				g.AddBlock(branch.Advance(second))
				require.Equal(t, any(test.expected), state.Load())
				time.Sleep(time.Second)
				require.Equal(t, test.expected == api.StageQueued, base.arrivalCount.Load() > 1)
			})
		})
	}
}
