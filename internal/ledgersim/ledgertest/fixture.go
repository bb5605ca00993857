package ledgertest

import (
	"encoding/binary"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
)

// ChainID is the chain of NewGenesis.
const ChainID ledger.ChainID = "ledgertest"

const (
	// Coin is the only coin of NewGenesis.
	Coin = "COIN"
	// InitialBalance is each account's balance of Coin, in base units.
	InitialBalance = 1_000_000_000
)

// NewKey returns the test key with the given index.
func NewKey(index int) *ledger.PrivateKey {
	var seed ledger.Seed
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	return ledger.NewPrivateKey(seed)
}

// NewProducerKey returns the producer key of NewGenesis.
func NewProducerKey() *ledger.PrivateKey { return NewKey(-1) }

// NewGenesis returns a genesis with accountCount funded accounts, and their keys. Account 0 has priority.
func NewGenesis(accountCount int) (*ledgersim.Genesis, []*ledger.PrivateKey) {
	genesis := &ledgersim.Genesis{
		Version:     ledgersim.GenesisFormatVersion,
		ChainID:     ChainID,
		ProducerKey: NewProducerKey().PublicKey(),
		Coins:       []ledger.Coin{{Symbol: Coin, Decimals: 3}},
	}
	keys := make([]*ledger.PrivateKey, accountCount)
	for index := range keys {
		keys[index] = NewKey(index)
		account := ledgersim.GenesisAccount{
			Address: keys[index].Address(), Balances: []uint64{InitialBalance}, IsPriority: index == 0,
		}
		genesis.Accounts = append(genesis.Accounts, account)
	}
	return genesis, keys
}

// NewAuthority returns an authority in which each of keys has weight 1.
func NewAuthority(threshold uint64, keys ...*ledger.PrivateKey) *ledger.Authority {
	authority := &ledger.Authority{Threshold: threshold}
	for _, key := range keys {
		authority.Keys = append(authority.Keys, ledger.WeightedKey{Key: key.PublicKey(), Weight: 1})
	}
	slices.SortFunc(authority.Keys, func(a, b ledger.WeightedKey) int { return a.Key.Compare(b.Key) })
	return authority
}

// NewTransfers returns count operations that each transfer amount base units of Coin.
func NewTransfers(count int, to ledger.Address, amount uint64) []ledger.Operation {
	return slices.Repeat([]ledger.Operation{{Transfer: &ledger.Transfer{To: to, Coin: Coin, Amount: amount}}}, count)
}

// NewData returns one data operation.
func NewData(payload string) []ledger.Operation { return []ledger.Operation{{Data: []byte(payload)}} }

// SignOperations returns a transaction of the account that key controls.
func SignOperations(
	key *ledger.PrivateKey, lane uint8, sequence uint64, operations []ledger.Operation,
) *ledger.SignedTransaction {
	return ledger.SignTransaction(ChainID,
		ledger.Transaction{Sender: key.Address(), Lane: lane, Sequence: sequence, Operations: operations}, key)
}
