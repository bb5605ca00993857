package launch

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// Summary is a genesis and the figures that operators compare before they start. Amounts are decimal text.
type Summary struct {
	Genesis *protocol.Genesis `json:"-"`
	// NetworkID, Hash and StartHeight are zero after a dry run.
	NetworkID     ledger.Hash    `json:"network_id,omitzero"`
	Hash          ledger.Hash    `json:"genesis_hash,omitzero"`
	StartHeight   uint64         `json:"start_height"`
	ChainID       ledger.ChainID `json:"chain_id"`
	Profile       ledger.Profile `json:"profile"`
	Custody       ledger.Address `json:"custody_address"`
	OperatorCount int            `json:"operator_count"`
	AccountCount  int            `json:"account_count"`
	// BondAsset is the unit of TotalWeight, Threshold, Limit, ForfeitMin and CustodyCap.
	BondAsset   string          `json:"bond_asset"`
	TotalWeight string          `json:"total_weight"`
	Threshold   string          `json:"threshold"`
	Limit       string          `json:"limit"`
	ForfeitMin  string          `json:"forfeit_min"`
	CustodyCap  string          `json:"custody_cap,omitempty"`
	Supplies    []Supply        `json:"supplies"`
	Assets      []AssetSummary  `json:"assets"`
	Markets     []MarketSummary `json:"markets"`
	// EVM names the coins' tokens, on an EVM chain.
	EVM *ledger.EVMParameters `json:"evm,omitempty"`
	// ChangedParameters holds the parameters that differ from their defaults.
	ChangedParameters map[string]uint64 `json:"changed_parameters"`
	// HasCustodyPriority is a condition of the refund deadline: custody's transactions go first.
	HasCustodyPriority bool               `json:"has_custody_priority"`
	Restitution        *RestitutionReport `json:"restitution,omitempty"`
}

// Supply accounts for one asset: Allocated + Bonded = Total.
type Supply struct {
	Asset     string `json:"asset"`
	Allocated string `json:"allocated"`
	Bonded    string `json:"bonded"`
	Total     string `json:"total"`
}

// AssetSummary is an asset of the catalog.
type AssetSummary struct {
	Symbol        string `json:"symbol"`
	IsCoin        bool   `json:"is_coin"`
	Decimals      uint8  `json:"decimals"`
	WithdrawalMin string `json:"withdrawal_min"`
	// Issuer can raise the supply of a listed token up to SupplyMax. A primary asset has neither.
	Issuer    ledger.Address `json:"issuer,omitzero"`
	SupplyMax string         `json:"supply_max,omitempty"`
}

// MarketSummary is a market of the catalog. The initial prices of the bond asset value the first limit.
type MarketSummary struct {
	Symbol        string `json:"symbol"`
	InitialPrice  string `json:"initial_price"`
	TickSize      string `json:"tick_size"`
	LotSize       string `json:"lot_size"`
	OrderValueMin string `json:"order_value_min"`
	// LimitBasisPoints is the part of the limit that a listed market has. It is 0 for a primary market.
	LimitBasisPoints uint64 `json:"limit_basis_points,omitzero"`
}

// Verify returns an error unless a node would accept genesis on this ledger, and genesis holds each
// of entries as its owner signed it.
func Verify(ctx context.Context, base ledgerapi.Client, genesis *protocol.Genesis, entries []*Entry) (*Summary, error) {
	if err := checkEntries(genesis, entries); err != nil {
		return nil, err
	}
	details, err := checkGenesis(ctx, base, genesis)
	if err != nil {
		return nil, err
	}
	if err := checkOwnerKeys(ctx, base, entries, genesis.Start.Height); err != nil {
		return nil, err
	}
	return summarizeLaunch(genesis).addLedgerDetails(&details), nil
}

func checkEntries(genesis *protocol.Genesis, entries []*Entry) error {
	for _, entry := range entries {
		operator, err := convertEntry(genesis, entry)
		if err != nil {
			return err
		}
		if !slices.Contains(genesis.Operators, operator) {
			return fmt.Errorf("the genesis lacks operator %s with the key, bond and endpoint of its entry", entry.Owner)
		}
	}
	return nil
}

func (s *Summary) addLedgerDetails(details *ledgerapi.Details) *Summary {
	s.HasCustodyPriority = slices.Contains(details.ListPrioritized(), s.Custody)
	return s
}

// summarizeLaunch adds the figures that depend on the start block.
func summarizeLaunch(genesis *protocol.Genesis) *Summary {
	summary, network := summarizeGenesis(genesis), genesis.DescribeNetwork()
	summary.NetworkID, summary.Hash, summary.StartHeight = network.ComputeID(), network.GenesisHash, network.StartHeight
	return summary
}

func summarizeGenesis(genesis *protocol.Genesis) *Summary {
	set, bondAsset := registry.NewGenesisSet(genesis), genesis.BondAsset
	summary := &Summary{
		Genesis: genesis, ChainID: genesis.ChainID, Profile: genesis.Profile(), Custody: genesis.Custody.Address,
		OperatorCount: len(genesis.Operators), AccountCount: len(genesis.Allocations),
		BondAsset:         genesis.Assets[bondAsset].Symbol,
		TotalWeight:       genesis.FormatAmount(bondAsset, set.TotalWeight),
		Threshold:         genesis.FormatAmount(bondAsset, set.Authority.Threshold),
		Limit:             genesis.FormatAmount(bondAsset, set.Collateral),
		ForfeitMin:        genesis.FormatAmount(bondAsset, set.ComputeForfeitMin()),
		ChangedParameters: map[string]uint64{},
		EVM:               genesis.EVM,
	}
	if custodyCap := registry.NewRegistry(genesis).ComputeCustodyCap(); custodyCap > 0 {
		summary.CustodyCap = genesis.FormatAmount(bondAsset, custodyCap)
	}
	bonded := make([]uint64, len(genesis.Assets))
	for _, operator := range genesis.Operators {
		bonded[bondAsset] += operator.Bond
	}
	for index, total := range genesis.ComputeSupplies() {
		asset := protocol.AssetID(index)
		summary.Supplies = append(summary.Supplies, Supply{
			Asset: genesis.Assets[asset].Symbol, Allocated: genesis.FormatAmount(asset, total-bonded[asset]),
			Bonded: genesis.FormatAmount(asset, bonded[asset]), Total: genesis.FormatAmount(asset, total),
		})
	}
	for index, defaultValue := range protocol.NewParameters(genesis.Profile()) {
		if value := genesis.Parameters[index]; value != defaultValue {
			summary.ChangedParameters[protocol.Parameter(index).String()] = value
		}
	}
	summary.addCatalog(&genesis.Catalog)
	return summary
}

func (s *Summary) addCatalog(catalog *protocol.Catalog) {
	for index, asset := range catalog.Assets {
		summary := AssetSummary{
			Symbol: asset.Symbol, IsCoin: asset.IsCoin, Decimals: asset.Decimals,
			WithdrawalMin: catalog.FormatAmount(protocol.AssetID(index), asset.WithdrawalMin),
		}
		if asset.IsListed() {
			summary.Issuer, summary.SupplyMax = asset.Issuer, catalog.FormatAmount(protocol.AssetID(index), asset.SupplyMax)
		}
		s.Assets = append(s.Assets, summary)
	}
	for index, market := range catalog.Markets {
		s.Markets = append(s.Markets, MarketSummary{
			Symbol: catalog.FormatMarket(protocol.MarketID(index)), InitialPrice: catalog.FormatAmount(market.Coin, market.InitialPrice),
			TickSize: catalog.FormatAmount(market.Coin, market.TickSize), LotSize: catalog.FormatAmount(market.Token, market.LotSize),
			OrderValueMin: catalog.FormatAmount(market.Coin, market.OrderValueMin), LimitBasisPoints: market.LimitBasisPoints,
		})
	}
}
