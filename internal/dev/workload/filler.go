package workload

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// FillerAccountsMax caps Genesis.FillerAccounts.
	FillerAccountsMax = 500_000
	// fillerCoins is what a filler's accounts hold on the ledger together. Each has fillerTokens of every token.
	fillerCoins  = 5_000 * Unit
	fillerTokens = 10_000 * Unit
)

// DeriveFillerKeys returns the keys of a filler with accountCount accounts. A single account is not one of the
// many, so that one network serves both cases.
func DeriveFillerKeys(seed uint64, accountCount int) []*ledger.PrivateKey {
	keys, _ := deriveKeys(seed, RoleFiller, 1+accountCount)
	if accountCount == 1 {
		return keys[:1]
	}
	return keys[1:]
}

// addFillers adds their accounts after all others, as if they were the newest.
func (n *Network) addFillers(accountCount int) {
	tokens := slices.Repeat([]uint64{fillerTokens}, len(catalog.Assets))
	clear(tokens[:coinCount])
	for _, count := range slices.Compact([]int{min(1, accountCount), accountCount}) {
		for _, key := range DeriveFillerKeys(n.Seed, count) {
			n.Ledger.Accounts = append(n.Ledger.Accounts,
				ledgersim.GenesisAccount{Address: key.Address(), Balances: []uint64{fillerCoins / uint64(count), 0}})
			n.Exchange.Allocations = append(n.Exchange.Allocations, protocol.Allocation{Owner: key.Address(), Balances: tokens})
		}
	}
}
