package accounts

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestFullTableBecomesIncompleteAndIgnoresAnUnlistedCoin(t *testing.T) {
	full := &state{
		AccountTable: &ledgerapi.AccountTable{IsComplete: true, Accounts: make([]ledgerapi.AccountState, ledgerapi.TableAccountsMax)},
		indexes:      map[ledger.Address]int32{{}: 0},
	}
	operations := []ledger.Operation{{Authority: new(ledger.Authority)}, {Transfer: &ledger.Transfer{To: ledger.Address{1}, Coin: "OTHER", Amount: 1}}}
	full.applyBlock(extractChanges(&ledger.Block{Transactions: []ledger.IncludedTransaction{{Transaction: ledger.Transaction{Operations: operations}}}}, ledger.Hash{}))
	require.Equal(t, false, full.IsComplete)
	require.Equal(t, ledgerapi.AccountState{Sequences: [ledger.LaneCount]uint64{1}, AuthorityVersion: 1}, full.Accounts[0])
}

func TestTableOfAnOrphanOrOfTooOldABlockIsDiscarded(t *testing.T) {
	f := newFixture(t, 5)
	tooOld := f.ledger.CopyAccountTable()
	for range recentBlocksMax + 1 {
		f.addBlocks(f.produceBlock())
	}
	orphaned := f.ledger.CopyAccountTable()
	orphaned.Block.Hash[0]++
	for _, loaded := range []*ledgerapi.AccountTable{tooOld, orphaned} {
		f.table.Load(loaded)
		require.Equal(t, false, f.table.IsLoaded())
	}
}

const recentBlocksMax = downloadMsMax / ledger.DefaultIntervalMs
