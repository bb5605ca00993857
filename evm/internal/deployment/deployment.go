package deployment

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// FormatVersion is the newest value of Deployment.Version. Version 2 derives blocks with a reserve for each seat, and carries remainders.
const FormatVersion = 2

// SelectVersion returns the Deployment.Version of the exchange with genesis, which never changes.
func SelectVersion(genesis *protocol.Genesis) uint64 {
	if genesis.Parameters.GetRules().DerivesWithReserves {
		return 2
	}
	return 1
}

// CoinCount is the number of tokens that a custody contract holds.
const CoinCount = ledger.EVMCoinCount

// Deployment holds every input of derivation besides the EVM chain. All derivers of a network have the same one.
type Deployment struct {
	Version uint64 `json:"version"`
	// ChainNumber is the id of the EVM chain.
	ChainNumber uint64         `json:"chain_number"`
	Custody     common.Address `json:"custody"`
	Coins       []Coin         `json:"coins"`
	// BlocksPerHeight EVM blocks form a ledger block. Height h ends with the EVM block h * BlocksPerHeight.
	BlocksPerHeight uint64 `json:"blocks_per_height"`
	// IntervalMs is the expected time between two heights.
	IntervalMs uint64 `json:"interval_ms"`
	// Start is the last height that ends before the contract's creation, and StartTimeMs is its timestamp.
	Start       ledger.BlockRef `json:"start"`
	StartTimeMs uint64          `json:"start_time_ms"`
	// Authority is that of the contract's constructor.
	Authority ledger.Authority `json:"authority"`
}

// Coin is an ERC-20 token without transfer fees and without rebasing.
type Coin struct {
	// Symbol and Decimals are the ledger's.
	Symbol   string         `json:"symbol"`
	Decimals uint8          `json:"decimals"`
	Token    common.Address `json:"token"`
	// Scale is the number of the token's base units in one base unit of the ledger.
	Scale uint64 `json:"scale,string"`
}

// ScaleAmount converts base units of the ledger to those of the token.
func (c *Coin) ScaleAmount(amount uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(amount), new(big.Int).SetUint64(c.Scale))
}

// ConvertAmount converts base units of the token to those of the ledger, rounded down and at most math.MaxUint64.
func (c *Coin) ConvertAmount(amount *big.Int) uint64 {
	if quotient := new(big.Int).Div(amount, new(big.Int).SetUint64(c.Scale)); quotient.IsUint64() {
		return quotient.Uint64()
	}
	return math.MaxUint64
}

// HasReserves reports whether each seat has a reserve in the budgets of a height.
func (d *Deployment) HasReserves() bool { return d.Version >= 2 }

// CarriesRemainders reports whether the parts of a sender's deposits below one base unit of the ledger add up.
func (d *Deployment) CarriesRemainders() bool { return d.Version >= 2 }

// GetChainID returns the id of the derived ledger.
func (d *Deployment) GetChainID() ledger.ChainID {
	return ledger.FormatEVMChainID(d.ChainNumber, ledger.Address(d.Custody))
}

// DescribeParameters returns the part of d that the genesis repeats.
func (d *Deployment) DescribeParameters() *ledger.EVMParameters {
	parameters := &ledger.EVMParameters{BlocksPerHeight: d.BlocksPerHeight}
	for _, coin := range d.Coins {
		parameters.Coins = append(parameters.Coins, ledger.EVMCoin{Symbol: coin.Symbol, Token: ledger.Address(coin.Token), Scale: coin.Scale})
	}
	return parameters
}

// FindCoin returns the index in d.Coins of the coin with the given symbol, or -1.
func (d *Deployment) FindCoin(symbol string) int {
	return slices.IndexFunc(d.Coins, func(coin Coin) bool { return coin.Symbol == symbol })
}

// Save writes d as the JSON file at path.
func (d *Deployment) Save(path string) error {
	encoded, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	return fileio.Save(path, append(encoded, '\n'), 0o644)
}

// Load reads and validates the JSON file at path.
func Load(path string) (*Deployment, error) {
	encoded, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	loaded, err := Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

// Decode parses and validates the JSON form of a deployment.
func Decode(encoded []byte) (*Deployment, error) {
	decoded := new(Deployment)
	if err := strictjson.Decode(encoded, decoded); err != nil {
		return nil, err
	}
	return decoded, decoded.validate()
}

func (d *Deployment) validate() error {
	switch {
	case d.Version == 0 || d.Version > FormatVersion:
		return fmt.Errorf("version %d is not supported, expected 1 to %d", d.Version, FormatVersion)
	case !d.GetChainID().IsEVM():
		return fmt.Errorf("chain_number is %d, expected a positive number of at most 15 digits", d.ChainNumber)
	case d.IntervalMs == 0 || d.IntervalMs > math.MaxInt32:
		return fmt.Errorf("interval_ms is %d, expected 1 to %d", d.IntervalMs, math.MaxInt32)
	case d.Start.Hash.IsZero() || d.Start.Height > math.MaxInt64/2/ledger.EVMBlocksPerHeightMax:
		return errors.New("start has no hash, or a height that no EVM chain reaches")
	case !d.Authority.HasOwners():
		return errors.New("authority names no owners")
	}
	return cmp.Or(d.DescribeParameters().Validate(), d.Authority.Validate())
}
