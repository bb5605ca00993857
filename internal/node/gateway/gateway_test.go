package gateway

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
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
