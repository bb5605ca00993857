package ledgerapi

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func FuzzDecodeAccountTable(f *testing.F) {
	table := &AccountTable{
		Block: ledger.BlockRef{Height: 7, Hash: ledger.Hash{1}}, Coins: []string{"COIN", "USD"}, IsComplete: true,
		Accounts: []AccountState{{
			Address: ledger.Address{2}, Sequences: [ledger.LaneCount]uint64{3, 4, 5, 6}, AuthorityVersion: 8, Balances: [TableCoinsMax]uint64{9, 1 << 63},
		}},
	}
	require.Equal(f, table, require.Value(DecodeAccountTable(table.Encode())))
	f.Add(table.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := DecodeAccountTable(body); err == nil {
			require.Equal(t, body, decoded.Encode())
		}
	})
}
