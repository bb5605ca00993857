package ledgersim

import "github.com/kaldera-market/kaldera/ledger/ledgerapi"

// CopyAccountTable returns the oldest ledgerapi.TableAccountsMax accounts at the head.
func (l *Ledger) CopyAccountTable() *ledgerapi.AccountTable {
	table := &ledgerapi.AccountTable{
		Block:      l.Head(),
		IsComplete: len(l.state.accounts) <= ledgerapi.TableAccountsMax,
		Accounts:   make([]ledgerapi.AccountState, min(len(l.state.accounts), ledgerapi.TableAccountsMax)),
	}
	for _, coin := range l.state.coins {
		table.Coins = append(table.Coins, coin.Symbol)
	}
	for index := range table.Accounts {
		stored := &l.state.accounts[index]
		table.Accounts[index] = ledgerapi.AccountState{
			Address: stored.address, Sequences: stored.sequences, AuthorityVersion: stored.authorityVersion, Balances: stored.balances,
		}
	}
	return table
}
