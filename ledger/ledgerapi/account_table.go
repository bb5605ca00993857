package ledgerapi

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Limits on an AccountTable.
const (
	TableAccountsMax = 1 << 19
	TableCoinsMax    = 8
	// TableBytesMax allows for the longest encoding of every number.
	TableBytesMax = TableAccountsMax * 160
)

const accountTableFormatVersion = 1

// AccountState is the part of a ledger.Account that a follower can update from blocks.
type AccountState struct {
	Address          ledger.Address
	Sequences        [ledger.LaneCount]uint64
	AuthorityVersion uint64
	// Balances holds base units, indexed like AccountTable.Coins.
	Balances [TableCoinsMax]uint64
}

// AccountTable is the ledger's accounts after one block, in order of creation.
type AccountTable struct {
	Block ledger.BlockRef
	// Coins holds the symbol of each coin.
	Coins []string
	// IsComplete is false if the ledger has more than TableAccountsMax accounts.
	IsComplete bool
	Accounts   []AccountState
}

// Encode returns the response body of GET /v1/accounts.
func (t *AccountTable) Encode() []byte {
	body := append(codec.AppendUint([]byte{accountTableFormatVersion}, t.Block.Height), t.Block.Hash[:]...)
	body = codec.AppendCount(body, len(t.Coins))
	for _, symbol := range t.Coins {
		body = codec.AppendBytes(body, symbol)
	}
	body = codec.AppendCount(codec.AppendBool(body, t.IsComplete), len(t.Accounts))
	for index := range t.Accounts {
		account := &t.Accounts[index]
		body = append(body, account.Address[:]...)
		account.visitNumbers(len(t.Coins), func(number *uint64) { body = codec.AppendUint(body, *number) })
	}
	return body
}

// DecodeAccountTable decodes the result of AccountTable.Encode.
func DecodeAccountTable(body []byte) (*AccountTable, error) {
	reader := codec.NewReader(body)
	reader.ReadVersion("account table", accountTableFormatVersion)
	table := &AccountTable{Block: ledger.BlockRef{Height: reader.ReadUint()}}
	reader.ReadFixed(table.Block.Hash[:])
	for range reader.ReadCount("coins", TableCoinsMax) {
		table.Coins = append(table.Coins, reader.ReadString("coin", ledger.CoinBytesMax))
	}
	table.IsComplete = reader.ReadBool()
	table.Accounts = make([]AccountState, reader.ReadCount("accounts", TableAccountsMax))
	for index := range table.Accounts {
		account := &table.Accounts[index]
		reader.ReadFixed(account.Address[:])
		account.visitNumbers(len(table.Coins), func(number *uint64) { *number = reader.ReadUint() })
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode account table: %w", err)
	}
	return table, nil
}

// visitNumbers calls visit with each number of a, in the order of the encoding.
func (a *AccountState) visitNumbers(coinCount int, visit func(*uint64)) {
	for lane := range a.Sequences {
		visit(&a.Sequences[lane])
	}
	visit(&a.AuthorityVersion)
	for coinIndex := range coinCount {
		visit(&a.Balances[coinIndex])
	}
}
