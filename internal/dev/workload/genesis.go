package workload

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/testnet"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// smallSignersMin is the minimum signer count of a network with fewer nodes than the default minimum.
const smallSignersMin = 3

// Genesis is the first line of a trace.
type Genesis struct {
	Traders int `json:"traders"`
	// Balances is what each trader starts with: coins on the ledger, tokens on the exchange.
	Balances map[string]Amount `json:"balances"`
	// Bonds has one entry for each node.
	Bonds []Amount `json:"bonds"`
	// Prices holds reference prices by market symbol. Other markets keep the default catalog's price.
	Prices map[string]Amount `json:"prices"`

	// Profile selects the ledger's values and the defaults of Parameters.
	Profile ledger.Profile `json:"profile,omitzero"`
	// Deposits is the coins that each trader starts with on the exchange, and that custody holds for it.
	Deposits map[string]Amount `json:"deposits,omitzero"`
	// Markets, unless 0, is the number of markets. Those beyond the default catalog's belong to listed tokens, and each trader
	// starts with ListedBalance of the one that SelectListedToken returns.
	Markets       int    `json:"markets,omitzero"`
	ListedBalance Amount `json:"listed_balance,omitzero"`
	// Parameters overrides exchange parameters by name.
	Parameters map[string]uint64 `json:"parameters,omitzero"`
	// TradeFeed makes nodes derive their price feeds from standing quotes instead of from price lines.
	TradeFeed bool `json:"trade_feed,omitzero"`
	// NoCustodyPriority makes custody's transfers wait in arrival order like any others.
	NoCustodyPriority bool `json:"no_custody_priority,omitzero"`
	// LedgerReplicas is 1, 3 or 5. 0 stands for 1.
	LedgerReplicas int `json:"ledger_replicas,omitzero"`
	// LedgerLinkMbitPerSecond, unless 0, limits the traffic between each replica and its clients on one machine.
	LedgerLinkMbitPerSecond uint32 `json:"ledger_link_mbit_s,omitzero"`
	// FillerAccounts, unless 0, adds the accounts of DeriveFillerKeys for this count and for a count of 1.
	FillerAccounts int `json:"filler_accounts,omitzero"`
	// OwnerFunds, if set, replaces defaultOwnerFunds.
	OwnerFunds *Amount `json:"owner_funds,omitzero"`
	// SnapshotIntervalBlocks, unless 0, sets the snapshot interval under every rules version.
	SnapshotIntervalBlocks uint64 `json:"snapshot_interval_blocks,omitzero"`
}

// NewGenesis returns a genesis with the default prices, nodeCount equal bonds, and the same balance of every asset.
func NewGenesis(traderCount int, balance Amount, nodeCount int, bond Amount) Genesis {
	genesis := Genesis{
		Traders:  traderCount,
		Balances: make(map[string]Amount),
		Bonds:    slices.Repeat([]Amount{bond}, nodeCount),
		Prices:   make(map[string]Amount),
	}
	for _, asset := range catalog.Assets {
		genesis.Balances[asset.Symbol] = balance
	}
	for index, market := range catalog.Markets {
		genesis.Prices[catalog.FormatMarket(protocol.MarketID(index))] = Amount(market.InitialPrice)
	}
	return genesis
}

// rules is a Genesis with its symbols and names resolved.
type rules struct {
	catalog    protocol.Catalog
	parameters protocol.Parameters
	// balances and deposits are indexed by AssetID.
	balances, deposits []uint64
}

// resolveRules validates g. Tick sizes, lot sizes and minimums are all one base unit.
func (g *Genesis) resolveRules() (resolved rules, err error) {
	if g.Traders < 0 || g.Traders > TradersMax {
		return rules{}, fmt.Errorf("traders is missing or outside 0 to %d", TradersMax)
	}
	if len(g.Bonds) == 0 || len(g.Bonds) > NodesMax {
		return rules{}, fmt.Errorf("bonds has %d entries, expected 1 to %d", len(g.Bonds), NodesMax)
	}
	if err := validateRange("filler_accounts", g.FillerAccounts, 0, FillerAccountsMax); err != nil {
		return rules{}, err
	}
	if g.LedgerReplicas != 0 {
		if err := replication.ValidateReplicaCount(g.LedgerReplicas); err != nil {
			return rules{}, fmt.Errorf("ledger_replicas: %w", err)
		}
	}
	for node, bond := range g.Bonds {
		if err := validateAmount(fmt.Sprintf("bond of node %d", node), bond, 1); err != nil {
			return rules{}, err
		}
	}
	resolved.balances, err = resolveAmounts("balances", g.Balances)
	if err != nil {
		return rules{}, err
	}
	resolved.deposits, err = g.resolveDeposits()
	if err != nil {
		return rules{}, err
	}
	resolved.catalog, err = g.resolveCatalog()
	if err != nil {
		return rules{}, err
	}
	resolved.parameters, err = g.resolveParameters()
	return resolved, err
}

func (g *Genesis) resolveDeposits() ([]uint64, error) {
	deposits, err := resolveAmounts("deposits", g.Deposits)
	for asset, amount := range deposits {
		if amountMax := protocol.AmountMax / uint64(max(g.Traders, 1)); amount > amountMax || (amount > 0 && asset >= coinCount) {
			return nil, fmt.Errorf("deposits: %s must be a coin, with an amount of at most %s", catalog.Assets[asset].Symbol, Amount(amountMax))
		}
	}
	return deposits, err
}

func resolveAmounts(fieldName string, amounts map[string]Amount) ([]uint64, error) {
	balances := make([]uint64, len(catalog.Assets))
	for _, symbol := range slices.Sorted(maps.Keys(amounts)) {
		asset, err := catalog.FindAsset(symbol)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", fieldName, err)
		}
		if err := validateAmount("balance of "+symbol, amounts[symbol], 0); err != nil {
			return nil, err
		}
		balances[asset] = uint64(amounts[symbol])
	}
	return balances, nil
}

func (g *Genesis) resolveCatalog() (protocol.Catalog, error) {
	resolved := testnet.NewCatalog()
	if err := g.addListedMarkets(&resolved); err != nil {
		return resolved, err
	}
	for _, symbol := range slices.Sorted(maps.Keys(g.Prices)) {
		market, err := resolved.FindMarket(symbol)
		if err != nil {
			return resolved, fmt.Errorf("prices: %w", err)
		}
		if err := validateAmount("price of "+symbol, g.Prices[symbol], 1); err != nil {
			return resolved, err
		}
		resolved.Markets[market].InitialPrice = uint64(g.Prices[symbol])
	}
	return resolved, nil
}

func (g *Genesis) resolveParameters() (protocol.Parameters, error) {
	parameters := testnet.NewParameters(g.Profile)
	parameters[protocol.BondMin] = 1
	if nodeCount := uint64(len(g.Bonds)); nodeCount < parameters[protocol.SignersMin] {
		parameters[protocol.SignersMin] = min(nodeCount, smallSignersMin)
	}
	for _, name := range slices.Sorted(maps.Keys(g.Parameters)) {
		parameter, err := protocol.ParseParameter(name)
		if err == nil {
			err = parameter.ValidateGenesisValue(g.Parameters[name], g.Profile)
		}
		if err != nil {
			return parameters, err
		}
		parameters[parameter] = g.Parameters[name]
	}
	if g.SnapshotIntervalBlocks > 0 && protocol.SnapshotIntervalBlocks < parameters.CountDefined() {
		parameters[protocol.SnapshotIntervalBlocks] = g.SnapshotIntervalBlocks
	}
	return parameters, nil
}

func validateAmount(name string, amount, amountMin Amount) error {
	if amount < amountMin || uint64(amount) > protocol.AmountMax {
		return fmt.Errorf("%s must be %s to %s with at most %d decimals",
			name, amountMin, Amount(protocol.AmountMax), Decimals)
	}
	return nil
}
