package protocol

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Bounds on a Catalog. It begins with the primary assets and markets, which every rules version knows. Every coin is primary.
const (
	PrimaryAssetsMax  = 8
	PrimaryMarketsMax = 16
	AssetsMax         = 128
	// MarketsMax leaves the last MarketID to AllMarkets.
	MarketsMax = 255
)

const symbolBytesMax = 12

var symbolPattern = regexp.MustCompile(`^[A-Z][A-Z0-9]{0,11}$`)

// AssetID is an index into Catalog.Assets.
type AssetID uint8

// MarketID is an index into Catalog.Markets.
type MarketID uint8

// Asset is a coin of the base ledger, or a token that exists only on the exchange.
type Asset struct {
	Symbol   string `json:"symbol"`
	Decimals uint8  `json:"decimals"`
	IsCoin   bool   `json:"is_coin" optional:"true"`
	// WithdrawalMin is the smallest withdrawal of a coin.
	WithdrawalMin uint64 `json:"withdrawal_min,string"`
	// Issuer can raise the supply of a listed token up to SupplyMax. A primary asset has neither.
	Issuer    ledger.Address `json:"issuer,omitzero" optional:"true"`
	SupplyMax uint64         `json:"supply_max,omitzero,string" optional:"true"`
}

// Market trades a token against a coin.
type Market struct {
	Token AssetID `json:"token"`
	Coin  AssetID `json:"coin"`
	// TickSize divides every price, and LotSize every quantity.
	TickSize uint64 `json:"tick_size,string"`
	LotSize  uint64 `json:"lot_size,string"`
	// OrderValueMin is the smallest price times quantity of a new order, in the coin's base units.
	OrderValueMin uint64 `json:"order_value_min,string"`
	// InitialPrice is the reference price until the feeds set another.
	InitialPrice uint64 `json:"initial_price,string"`
	// LimitBasisPoints is the part of the limit that the bids of a listed market may hold. It is 0 for a primary market.
	LimitBasisPoints uint64 `json:"limit_basis_points,omitzero" optional:"true"`
}

// Catalog lists the assets and markets of an exchange. A listing appends to it, and no entry changes or leaves.
type Catalog struct {
	Assets  []Asset  `json:"assets"`
	Markets []Market `json:"markets"`
	// BondAsset is the token in which bonds and the limit are counted.
	BondAsset AssetID `json:"bond_asset"`
}

// NewDefaultCatalog returns Kaldera Market's assets (COIN, USD, KAL, ORE, ASH) and markets
// (KAL/COIN, KAL/USD, ORE/COIN, ORE/USD, ASH/COIN, ASH/USD), with ids in that order.
func NewDefaultCatalog() Catalog {
	const coin, usd, kal, ore, ash = 0, 1, 2, 3, 4
	newMarket := func(token, coin AssetID, price uint64) Market {
		return Market{Token: token, Coin: coin, TickSize: 1, LotSize: 10, OrderValueMin: 1_000, InitialPrice: price}
	}
	return Catalog{
		Assets: []Asset{
			coin: {Symbol: "COIN", Decimals: 3, IsCoin: true, WithdrawalMin: 1_000},
			usd:  {Symbol: "USD", Decimals: 3, IsCoin: true, WithdrawalMin: 1_000},
			kal:  {Symbol: "KAL", Decimals: 3},
			ore:  {Symbol: "ORE", Decimals: 3},
			ash:  {Symbol: "ASH", Decimals: 3},
		},
		Markets: []Market{
			newMarket(kal, coin, 4_000), newMarket(kal, usd, 1_000),
			newMarket(ore, coin, 2_000), newMarket(ore, usd, 500),
			newMarket(ash, coin, 1_000), newMarket(ash, usd, 250),
		},
		BondAsset: kal,
	}
}

// FindAsset returns the asset with the given symbol, in any letter case.
func (c *Catalog) FindAsset(symbol string) (AssetID, error) {
	if index := slices.IndexFunc(c.Assets, func(asset Asset) bool { return strings.EqualFold(asset.Symbol, symbol) }); index >= 0 {
		return AssetID(index), nil
	}
	names := make(enumNames[AssetID], 0, len(c.Assets))
	for _, asset := range c.Assets {
		names = append(names, asset.Symbol)
	}
	return names.parse("asset", symbol)
}

// FindCoin returns the asset that is the ledger's coin symbol. The ledger distinguishes letter case.
func (c *Catalog) FindCoin(symbol string) (AssetID, bool) {
	index := slices.IndexFunc(c.Assets, func(asset Asset) bool { return asset.IsCoin && asset.Symbol == symbol })
	return AssetID(max(index, 0)), index >= 0
}

// FindMarket returns the market with the given symbol, such as "KAL/COIN", in any letter case.
func (c *Catalog) FindMarket(symbol string) (MarketID, error) {
	tokenSymbol, coinSymbol, _ := strings.Cut(symbol, "/")
	for index := range c.Markets {
		if market := &c.Markets[index]; strings.EqualFold(c.Assets[market.Token].Symbol, tokenSymbol) && strings.EqualFold(c.Assets[market.Coin].Symbol, coinSymbol) {
			return MarketID(index), nil
		}
	}
	names := make(enumNames[MarketID], 0, len(c.Markets))
	for index := range c.Markets {
		names = append(names, c.FormatMarket(MarketID(index)))
	}
	return names.parse("market", symbol)
}

// FindPair returns the market that trades token against coin.
func (c *Catalog) FindPair(token, coin AssetID) (MarketID, bool) {
	for index := range c.Markets {
		if market := &c.Markets[index]; market.Token == token && market.Coin == coin {
			return MarketID(index), true
		}
	}
	return 0, false
}

// FormatMarket returns the symbol of an existing market, such as "KAL/COIN".
func (c *Catalog) FormatMarket(market MarketID) string {
	return c.Assets[c.Markets[market].Token].Symbol + "/" + c.Assets[c.Markets[market].Coin].Symbol
}

// FormatAmount returns amount of an existing asset as decimal text. A price is an amount of the
// market's coin, and a quantity an amount of its token.
func (c *Catalog) FormatAmount(asset AssetID, amount uint64) string {
	return FormatAmount(amount, c.Assets[asset].Decimals)
}

// ParseAmount converts decimal text to base units of an existing asset.
func (c *Catalog) ParseAmount(asset AssetID, text string) (uint64, error) {
	return ParseAmount(text, c.Assets[asset].Decimals)
}

// Validate returns an error that names the first invalid asset or market.
func (c *Catalog) Validate() error {
	primary := c.SelectPrimary()
	if len(primary.Assets) > PrimaryAssetsMax || len(primary.Markets) == 0 || len(primary.Markets) > PrimaryMarketsMax {
		return fmt.Errorf("found %d assets and %d markets, expected at most %d and 1 to %d; further ones must be listed, with supply_max or limit_basis_points",
			len(primary.Assets), len(primary.Markets), PrimaryAssetsMax, PrimaryMarketsMax)
	}
	if len(c.Assets) > AssetsMax || len(c.Markets) > MarketsMax {
		return fmt.Errorf("found %d assets and %d markets, expected at most %d and %d", len(c.Assets), len(c.Markets), AssetsMax, MarketsMax)
	}
	if !primary.IsToken(c.BondAsset) {
		return fmt.Errorf("bond_asset %d is not the index of a token with a fixed supply", c.BondAsset)
	}
	for index, asset := range c.Assets {
		if first, _ := c.FindAsset(asset.Symbol); int(first) != index {
			return fmt.Errorf("asset symbol %.40q is duplicated", asset.Symbol)
		}
		if err := asset.validateSymbolAndDecimals(); err != nil {
			return err
		}
		if err := asset.validateListing(); err != nil && (index >= len(primary.Assets) || !asset.Issuer.IsZero()) {
			return err
		}
		if _, found := primary.FindPair(c.BondAsset, AssetID(index)); asset.IsCoin && !found {
			return fmt.Errorf("coin %s has no market against the bond asset, which the limit needs", asset.Symbol)
		}
	}
	return c.validateMarkets(&primary)
}

func (a *Asset) validateSymbolAndDecimals() error {
	if !symbolPattern.MatchString(a.Symbol) {
		return fmt.Errorf("asset symbol %.40q does not match %s", a.Symbol, symbolPattern)
	}
	if a.Decimals > DecimalsMax {
		return fmt.Errorf("asset %s has %d decimals, the maximum is %d", a.Symbol, a.Decimals, DecimalsMax)
	}
	return nil
}

func (c *Catalog) validateMarkets(primary *Catalog) error {
	for index, market := range c.Markets {
		if first, _ := c.FindPair(market.Token, market.Coin); int(first) != index ||
			!c.IsToken(market.Token) || !c.IsCoin(market.Coin) {
			return fmt.Errorf("market %d (token %d, coin %d) is duplicated or does not pair a token with a coin",
				index, market.Token, market.Coin)
		}
		if !market.hasValidTerms() {
			return newTermsError(c.FormatMarket(MarketID(index)))
		}
		if !market.IsListed() && (index >= len(primary.Markets) || !primary.IsToken(market.Token)) {
			return fmt.Errorf("market %s needs limit_basis_points, because its token or an earlier market is listed", c.FormatMarket(MarketID(index)))
		}
	}
	return nil
}

func (m *Market) hasValidTerms() bool {
	return min(m.TickSize, m.LotSize, m.OrderValueMin, m.InitialPrice) > 0 &&
		max(m.TickSize, m.LotSize, m.OrderValueMin, m.InitialPrice) <= AmountMax && m.LimitBasisPoints <= ListedBasisPointsMax
}

func newTermsError(market string) error {
	return fmt.Errorf("market %s: tick_size, lot_size, order_value_min and initial_price must be 1 to %d, "+
		"and limit_basis_points of a listed market 1 to %d", market, AmountMax, ListedBasisPointsMax)
}

// IsCoin reports whether asset exists and is a coin.
func (c *Catalog) IsCoin(asset AssetID) bool {
	return int(asset) < len(c.Assets) && c.Assets[asset].IsCoin
}

// IsToken reports whether asset exists and is a token.
func (c *Catalog) IsToken(asset AssetID) bool {
	return int(asset) < len(c.Assets) && !c.Assets[asset].IsCoin
}

// appendTo appends the primary entries.
func (c *Catalog) appendTo(buffer []byte) []byte {
	c = new(c.SelectPrimary())
	buffer = codec.AppendCount(buffer, len(c.Assets))
	for _, asset := range c.Assets {
		buffer = append(codec.AppendBytes(buffer, asset.Symbol), asset.Decimals)
		buffer = codec.AppendUint(codec.AppendBool(buffer, asset.IsCoin), asset.WithdrawalMin)
	}
	buffer = codec.AppendCount(buffer, len(c.Markets))
	for _, market := range c.Markets {
		buffer = append(buffer, byte(market.Token), byte(market.Coin))
		buffer = codec.AppendUints(buffer, []uint64{
			market.TickSize, market.LotSize, market.OrderValueMin, market.InitialPrice,
		})
	}
	return append(buffer, byte(c.BondAsset))
}
