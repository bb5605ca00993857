package replaytest

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/testnet"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The assets of NewGenesis.
const (
	Coin protocol.AssetID = iota
	USD
	KAL
	ORE
	ASH
)

// The markets of NewGenesis. Their initial prices are 4, 1, 2, 0.5, 1 and 0.25.
const (
	KALCoin protocol.MarketID = iota
	KALUSD
	ORECoin
	OREUSD
	ASHCoin
	ASHUSD
)

const (
	// ChainID is the chain of NewGenesis.
	ChainID ledger.ChainID = "kaldera-test"
	// Bond is each operator's bond, in base units.
	Bond = 5_000_000
	// TokenBalance is each trader's balance of each token, in base units.
	TokenBalance = 1_000_000_000
)

// derivedKeys caches the result of deriveKey by name, since property tests ask for the same few
// keys thousands of times.
var derivedKeys sync.Map

func deriveKey(role string, index int) *ledger.PrivateKey {
	name := fmt.Sprintf("replaytest/%s/%d", role, index)
	key, found := derivedKeys.Load(name)
	if !found {
		key, _ = derivedKeys.LoadOrStore(name, ledger.NewPrivateKey(sha256.Sum256([]byte(name))))
	}
	return key.(*ledger.PrivateKey)
}

// ProducerKey returns the key that signs the blocks.
func ProducerKey() *ledger.PrivateKey { return deriveKey("producer", 0) }

// OwnerKey returns the owner key of operator index.
func OwnerKey(index int) *ledger.PrivateKey { return deriveKey("owner", index) }

// SigningKey returns the signing key of operator index.
func SigningKey(index int) *ledger.PrivateKey { return deriveKey("signing", index) }

// TraderKey returns the key of trader index.
func TraderKey(index int) *ledger.PrivateKey { return deriveKey("trader", index) }

// TraderAddress returns the address of trader index.
func TraderAddress(index int) ledger.Address { return TraderKey(index).Address() }

// NewGenesis returns a genesis at height 0 with NewCatalog and NewParameters. Traders start with
// tokens and no coins.
func NewGenesis(operatorCount, traderCount int) *protocol.Genesis {
	genesis := &protocol.Genesis{
		Version:     protocol.GenesisFormatVersion,
		ChainID:     ChainID,
		ProducerKey: ProducerKey().PublicKey(),
		Start:       ledger.BlockRef{Hash: new(ledger.Header).ComputeHash(ChainID)},
		Custody:     protocol.Custody{Address: deriveKey("custody", 0).Address()},
		Catalog:     testnet.NewCatalog(),
		Parameters:  testnet.NewParameters(ledger.ProfileStandard),
	}
	genesis.Parameters[protocol.SignersMin] = 1
	// A test that counts batches meets none that carries only a checkpoint.
	genesis.Parameters[protocol.CheckpointIntervalBlocks] = genesis.Parameters[protocol.SnapshotIntervalBlocks]
	for index := range operatorCount {
		genesis.Operators = append(genesis.Operators, protocol.GenesisOperator{
			Owner: OwnerKey(index).Address(), SigningKey: SigningKey(index).PublicKey(), Bond: Bond,
		})
	}
	for index := range traderCount {
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
			Owner: TraderAddress(index), Balances: []uint64{KAL: TokenBalance, ORE: TokenBalance, ASH: TokenBalance},
		})
	}
	return genesis
}
