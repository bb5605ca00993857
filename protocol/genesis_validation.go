package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/kaldera-market/kaldera/ledger"
)

// PredecessorsMax bounds Genesis.Predecessors.
const PredecessorsMax = 64

var endpointPattern = regexp.MustCompile(`^(?:[A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4})$`)

// ValidateEndpoint returns an error unless endpoint has the form host:port.
func ValidateEndpoint(endpoint string) error {
	match := endpointPattern.FindStringSubmatch(endpoint)
	if match == nil || len(endpoint) > EndpointBytesMax {
		return fmt.Errorf("endpoint %.80q is not a host:port of at most %d bytes", endpoint, EndpointBytesMax)
	}
	if _, err := strconv.ParseUint(match[1], 10, 16); err != nil {
		return fmt.Errorf("endpoint %q has a port above 65535", endpoint)
	}
	return nil
}

// Validate returns an error that names the first invalid field of g.
func (g *Genesis) Validate() error {
	switch {
	case g.Version != GenesisFormatVersion:
		return fmt.Errorf("version %d is not supported, expected %d", g.Version, GenesisFormatVersion)
	case g.ChainID == "" || len(g.ChainID) > ledger.ChainIDBytesMax:
		return fmt.Errorf("chain_id has %d bytes, expected 1 to %d", len(g.ChainID), ledger.ChainIDBytesMax)
	case g.Start.Hash.IsZero():
		return errors.New("start.hash is missing")
	case g.Custody.Address.IsZero():
		return errors.New("custody.address is missing")
	case len(g.Predecessors) > PredecessorsMax:
		return fmt.Errorf("predecessors has %d addresses, expected at most %d", len(g.Predecessors), PredecessorsMax)
	case len(g.Predecessors) > 0 && !g.Parameters.GetRules().RefundsLateDeposits:
		return fmt.Errorf("predecessors is set, but rules version %d has none", g.Parameters[RulesVersion])
	}
	if err := g.Catalog.Validate(); err != nil {
		return err
	}
	if err := g.validateParameters(); err != nil {
		return err
	}
	if err := g.validateLedgerIdentity(); err != nil {
		return err
	}
	if err := g.validateListings(); err != nil {
		return err
	}
	if err := g.validateOperators(); err != nil {
		return err
	}
	return g.validateAllocations()
}

func (g *Genesis) validateParameters() error {
	profile, err := ledger.FindProfile(g.BlockIntervalMs)
	if err != nil {
		return err
	}
	for parameter := range g.Parameters.CountDefined() {
		if err := parameter.ValidateGenesisValue(g.Parameters[parameter], profile); err != nil {
			return err
		}
	}
	if g.Parameters[VenueClosed] != 0 {
		return fmt.Errorf("parameter %s is %d, expected 0 in a genesis", VenueClosed, g.Parameters[VenueClosed])
	}
	if profile != ledger.ProfileStandard && !g.Parameters.GetRules().HasProfiles {
		return fmt.Errorf("block_interval_ms is %d, but %s %d supports only %d",
			g.BlockIntervalMs, RulesVersion, g.Parameters[RulesVersion], ledger.DefaultIntervalMs)
	}
	return nil
}

func (g *Genesis) validateListings() error {
	if g.HasListings() && !g.Parameters.GetRules().HasListings {
		return fmt.Errorf("%s is %d, which has no listed tokens or markets", RulesVersion, g.Parameters[RulesVersion])
	}
	var basisPoints uint64
	for _, market := range g.Markets {
		basisPoints += market.LimitBasisPoints
	}
	if basisPoints > ListedBasisPointsMax {
		return fmt.Errorf("the markets' limit_basis_points sum to %d, the maximum is %d", basisPoints, ListedBasisPointsMax)
	}
	for _, asset := range g.Assets {
		if asset.Issuer == g.Custody.Address {
			return fmt.Errorf("the issuer of %s is the custody address", asset.Symbol)
		}
	}
	return nil
}

func (g *Genesis) validateOperators() error {
	if count := uint64(len(g.Operators)); count < g.Parameters[SignersMin] || count > SignersMax {
		return fmt.Errorf("operators has %d entries, expected %d (%s) to %d",
			count, g.Parameters[SignersMin], SignersMin, SignersMax)
	}
	used := map[ledger.Address]bool{{}: true, g.Custody.Address: true, ledger.PublicKey{}.Address(): true}
	for _, operator := range g.Operators {
		for _, address := range []ledger.Address{operator.Owner, operator.SigningKey.Address()} {
			if used[address] {
				return fmt.Errorf("operator %s: owner or signing_key (address %s) is missing or already in use",
					operator.Owner, address)
			}
			used[address] = true
		}
		if operator.SigningKey.IsEVM() != g.ChainID.IsEVM() {
			return fmt.Errorf("operator %s: signing_key must be a secp256k1 key on an EVM chain, and an Ed25519 key on any other", operator.Owner)
		}
		if operator.Bond < g.Parameters[BondMin] {
			return fmt.Errorf("operator %s: bond %d is below %s %d",
				operator.Owner, operator.Bond, BondMin, g.Parameters[BondMin])
		}
		if err := ValidateEndpoint(operator.Endpoint); err != nil && operator.Endpoint != "" {
			return fmt.Errorf("operator %s: %w", operator.Owner, err)
		}
	}
	return nil
}

func (g *Genesis) validateAllocations() error {
	owners := make(map[ledger.Address]bool, len(g.Allocations))
	primaryCount := g.CountPrimaryAssets()
	for index, allocation := range g.Allocations {
		owners[allocation.Owner] = true
		if len(owners) == index || allocation.Owner.IsZero() || allocation.Owner == g.Custody.Address {
			return fmt.Errorf("allocation owner %s is duplicated, missing or the custody address", allocation.Owner)
		}
		if len(allocation.Balances) < primaryCount || len(allocation.Balances) > len(g.Assets) {
			return fmt.Errorf("allocation of %s has %d balances, expected %d",
				allocation.Owner, len(allocation.Balances), len(g.Assets))
		}
	}
	for asset, supply := range g.ComputeSupplies() {
		if supplyMax := cmp.Or(g.Assets[asset].SupplyMax, AmountMax); supply > supplyMax {
			return fmt.Errorf("supply of %s exceeds %d base units", g.Assets[asset].Symbol, supplyMax)
		}
	}
	return nil
}

// ComputeSupplies returns the sum of allocations and bonds for each asset, indexed by AssetID.
// A sum above AmountMax saturates at AmountMax+1.
func (g *Genesis) ComputeSupplies() []uint64 {
	supplies := make([]uint64, len(g.Assets))
	addSupply := func(asset int, amount uint64) {
		supplies[asset] += min(amount, AmountMax+1-supplies[asset])
	}
	for _, operator := range g.Operators {
		addSupply(int(g.BondAsset), operator.Bond)
	}
	for allocation := range g.AllAllocations() {
		for asset, amount := range allocation.Balances {
			addSupply(asset, amount)
		}
	}
	return supplies
}
