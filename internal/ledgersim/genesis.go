package ledgersim

import (
	"errors"
	"fmt"
	"math/bits"
	"regexp"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// GenesisFormatVersion is the Genesis.Version of a new ledger.
	GenesisFormatVersion = uint64(ledger.Version2)
	// CoinsMax caps the coins of a ledger.
	CoinsMax = 8

	decimalsMax = 9
	// specialAccountsMax caps the genesis accounts with an authority or priority, which are listed in one response.
	specialAccountsMax = 1024
)

var (
	chainIDPattern    = regexp.MustCompile(fmt.Sprintf(`^[[:graph:]]{1,%d}$`, ledger.ChainIDBytesMax))
	coinSymbolPattern = regexp.MustCompile(fmt.Sprintf(`^[A-Z][A-Z0-9]{0,%d}$`, ledger.CoinBytesMax-1))
)

// Genesis is the state of a ledger after block 0, whose hash commits to all of it.
type Genesis struct {
	// Version is the header version of block 0.
	Version     uint64
	ChainID     ledger.ChainID
	ProducerKey ledger.PublicKey
	TimestampMs uint64
	// Profile is named by the interval in the header of block 0, so header version 1 has only ledger.ProfileStandard.
	Profile  ledger.Profile
	Coins    []ledger.Coin
	Accounts []GenesisAccount
}

// GenesisAccount is an account that exists from block 0.
type GenesisAccount struct {
	Address ledger.Address
	// Balances holds base units, indexed like Genesis.Coins. Missing entries are 0.
	Balances []uint64
	// Authority, if set, controls the account in place of the key that Address derives from.
	Authority *ledger.Authority
	// IsPriority lets the account become custody, whose transactions go first in each block. See Ledger.SetCustody.
	IsPriority bool
}

// Validate returns an error that names the first invalid field of g.
func (g *Genesis) Validate() error {
	switch {
	case g.Version == 0 || g.Version > GenesisFormatVersion:
		return fmt.Errorf("version %d is not supported, expected 1 to %d", g.Version, GenesisFormatVersion)
	case g.Version < uint64(ledger.Version2) && g.Profile != ledger.ProfileStandard:
		return fmt.Errorf("profile %s needs version %d, found %d", g.Profile, ledger.Version2, g.Version)
	case !chainIDPattern.MatchString(string(g.ChainID)):
		return fmt.Errorf("chain id %.80q is not 1 to %d visible ASCII characters", g.ChainID, ledger.ChainIDBytesMax)
	case g.ChainID.IsEVM():
		return fmt.Errorf("chain id %q names a custody contract on an EVM chain", g.ChainID)
	case g.ProducerKey.IsZero():
		return errors.New("producer key is missing")
	case len(g.Coins) == 0 || len(g.Coins) > CoinsMax:
		return fmt.Errorf("found %d coins, expected 1 to %d", len(g.Coins), CoinsMax)
	}
	for index, coin := range g.Coins {
		if FindCoin(g.Coins, coin.Symbol) != index || !coinSymbolPattern.MatchString(coin.Symbol) {
			return fmt.Errorf("coin symbol %.40q is duplicated or does not match %s", coin.Symbol, coinSymbolPattern)
		}
		if coin.Decimals > decimalsMax {
			return fmt.Errorf("coin %s has %d decimals, the maximum is %d", coin.Symbol, coin.Decimals, decimalsMax)
		}
	}
	return g.validateAccounts()
}

// validateAccounts also bounds each coin's supply, so that no balance can overflow later.
func (g *Genesis) validateAccounts() error {
	var supplies amounts
	specialCount := 0
	isListed := make(map[ledger.Address]bool, len(g.Accounts))
	for _, account := range g.Accounts {
		if isListed[account.Address] {
			return fmt.Errorf("account %s is listed twice", account.Address)
		}
		isListed[account.Address] = true
		if len(account.Balances) > len(g.Coins) {
			return fmt.Errorf("account %s has %d balances for %d coins",
				account.Address, len(account.Balances), len(g.Coins))
		}
		for coinIndex, balance := range account.Balances {
			var carry uint64
			supplies[coinIndex], carry = bits.Add64(supplies[coinIndex], balance, 0)
			if carry != 0 {
				return fmt.Errorf("supply of %s overflows 64 bits", g.Coins[coinIndex].Symbol)
			}
		}
		if account.Authority != nil {
			if err := validateAuthority(account.Authority); err != nil {
				return fmt.Errorf("account %s: %w", account.Address, err)
			}
		}
		if account.Authority != nil || account.IsPriority {
			specialCount++
		}
	}
	if specialCount > specialAccountsMax {
		return fmt.Errorf("%d accounts have an authority or priority, the maximum is %d", specialCount, specialAccountsMax)
	}
	return nil
}

// ComputeBlockRef returns the height and hash of block 0.
func (g *Genesis) ComputeBlockRef() ledger.BlockRef {
	// The signature is outside the block hash, so any key yields the same hash.
	return g.signBlock(g.buildState(), ledger.NewPrivateKey(ledger.Seed{})).Ref()
}

func (g *Genesis) buildState() *state {
	built := newState(g.ChainID, g.Coins, len(g.Accounts))
	for _, listed := range g.Accounts {
		index := built.ensureAccount(listed.Address)
		created := &built.accounts[index]
		created.authority, created.isListed = listed.Authority, listed.IsPriority
		copy(created.balances[:], listed.Balances)
	}
	return built
}

// signBlock returns block 0, whose parent hash is a digest of the genesis state.
func (g *Genesis) signBlock(initial *state, producer *ledger.PrivateKey) *Block {
	parent := computeGenesisDigest(g.ChainID, g.ProducerKey, initial.appendTo(nil))
	header := ledger.Header{Parent: parent, TimestampMs: g.TimestampMs}
	if g.Version >= uint64(ledger.Version2) {
		header.IntervalMs = g.Profile.IntervalMs()
	}
	return signBlock(g.ChainID, producer, header, nil)
}
