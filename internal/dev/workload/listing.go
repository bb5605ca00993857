package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// listedBasisPoints is each listed market's part of the limit, unless a genesis has so many that they need less.
	listedBasisPoints = 25
	// listedInitialPrice is the default price of a genesis's listed markets.
	listedInitialPrice = Unit
)

// Listing holds the fields that only a list_token line has.
type Listing struct {
	Symbol string
	// Prices is indexed by the coin's AssetID. A price of 0 lists no market.
	Prices [coinCount]uint64
}

// Symbols maps the symbols of one trace to ids. It assumes that every list_token line passes.
type Symbols struct {
	catalog protocol.Catalog
	// markets is indexed by MarketID. It saves formatting the symbols for each line.
	markets []string
}

var defaultSymbols = NewSymbols(&catalog)

// NewSymbols returns the symbols of a trace that starts with initial.
func NewSymbols(initial *protocol.Catalog) *Symbols {
	s := &Symbols{catalog: initial.Truncate(len(initial.Assets), len(initial.Markets))}
	for market := range initial.Markets {
		s.markets = append(s.markets, initial.FormatMarket(protocol.MarketID(market)))
	}
	return s
}

// AddListing appends the token and the markets of listing, which must be valid.
func (s *Symbols) AddListing(listing *Listing) {
	token := protocol.AssetID(len(s.catalog.Assets))
	s.catalog.Assets = append(s.catalog.Assets, protocol.Asset{Symbol: listing.Symbol, Decimals: Decimals})
	for coin, price := range listing.Prices {
		if price > 0 {
			s.catalog.Markets = append(s.catalog.Markets, protocol.Market{Token: token, Coin: protocol.AssetID(coin)})
			s.markets = append(s.markets, s.catalog.FormatMarket(protocol.MarketID(len(s.markets))))
		}
	}
}

func (s *Symbols) findMarket(symbol string) (protocol.MarketID, error) {
	if index := slices.Index(s.markets, symbol); index >= 0 {
		return protocol.MarketID(index), nil
	}
	return s.catalog.FindMarket(symbol)
}

func (s *Symbols) formatAsset(asset protocol.AssetID) string {
	if int(asset) >= len(s.catalog.Assets) {
		return unknownSymbol
	}
	return s.catalog.Assets[asset].Symbol
}

// FormatMarket returns the symbol of market, or one that no market has.
func (s *Symbols) FormatMarket(market protocol.MarketID) string {
	if int(market) >= len(s.markets) {
		return unknownSymbol
	}
	return s.markets[market]
}

// parseListing rejects a listing that cannot pass, because the ids of all later ones would be wrong.
func (s *Symbols) parseListing(symbol string, supply uint64, prices map[string]Amount) (*Listing, error) {
	listing := &Listing{Symbol: strings.ToUpper(strings.TrimSpace(symbol))}
	for _, market := range slices.Sorted(maps.Keys(prices)) {
		token, coinSymbol, _ := strings.Cut(strings.ReplaceAll(strings.TrimSpace(market), "-", "/"), "/")
		coin, err := catalog.FindAsset(coinSymbol)
		if err != nil || coin >= coinCount || !strings.EqualFold(token, listing.Symbol) {
			return nil, fmt.Errorf("prices has the market %.40q, expected the token against COIN or USD", market)
		}
		if err := validateAmount("price of "+market, prices[market], 1); err != nil {
			return nil, err
		}
		listing.Prices[coin] = uint64(prices[market])
	}
	vote := listing.newVote(supply)
	vote.Token.Issuer[0] = 1
	if _, exists := vote.LocateToken(&s.catalog); exists {
		return nil, fmt.Errorf("token %s exists", listing.Symbol)
	}
	if marketCountMax := len(catalog.Markets) + protocol.ListedBasisPointsMax/listedBasisPoints; len(s.markets)+len(prices) > marketCountMax {
		return nil, fmt.Errorf("the trace would have more than %d markets", marketCountMax)
	}
	return listing, cmp.Or(validateAmount("amount", Amount(supply), 1), s.catalog.ValidateListing(&vote))
}

func (l *Listing) formatPrices() map[string]Amount {
	prices := map[string]Amount{}
	for coin, price := range l.Prices {
		if price > 0 {
			prices[l.Symbol+"/"+catalog.Assets[coin].Symbol] = Amount(price)
		}
	}
	return prices
}

// newVote leaves the issuer and the activation height to the caller.
func (l *Listing) newVote(supply uint64) protocol.ListingVote {
	vote := protocol.ListingVote{Symbol: l.Symbol, Token: protocol.TokenTerms{Decimals: Decimals, SupplyMax: supply, InitialSupply: supply}}
	for coin, price := range l.Prices {
		if price > 0 {
			vote.Markets[coin] = newMarketTerms(price, listedBasisPoints)
		}
	}
	return vote
}

func newMarketTerms(price, basisPoints uint64) protocol.MarketTerms {
	return protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: price, LimitBasisPoints: basisPoints}
}

// appendListingVotes appends every owner's vote on line, for the earliest activation of a vote in block height.
func (t *Translator) appendListingVotes(requests []Request, line *Line, height uint64) []Request {
	vote := line.Listing.newVote(line.Amount)
	vote.Token.Issuer = t.network.TraderKey(line.Trader).Address()
	vote.ActivationHeight = t.network.Exchange.Start.Height + height + max(t.network.Exchange.Parameters[protocol.NoticeBlocks], protocol.ListingDelayBlocks)
	operations := protocol.WrapOperations(vote)
	for _, sender := range t.operators {
		requests = append(requests, newRequest(sender.owner, operations))
	}
	return requests
}

// addListedMarkets extends resolved to g.Markets with the tokens T001, T002 and so on. The caller sets their issuer.
func (g *Genesis) addListedMarkets(resolved *protocol.Catalog) error {
	if g.Markets == 0 {
		return nil
	}
	if err := validateRange("markets", g.Markets, len(catalog.Markets), len(catalog.Markets)+coinCount*(protocol.AssetsMax-len(catalog.Assets))); err != nil {
		return err
	}
	listedCount := g.Markets - len(catalog.Markets)
	for index := range listedCount {
		if index%coinCount == 0 {
			token := protocol.Asset{Symbol: fmt.Sprintf("T%03d", 1+index/coinCount), Decimals: Decimals, SupplyMax: protocol.AmountMax}
			resolved.Assets = append(resolved.Assets, token)
		}
		terms := newMarketTerms(listedInitialPrice, min(listedBasisPoints, protocol.ListedBasisPointsMax/uint64(listedCount)))
		resolved.Markets = append(resolved.Markets, terms.NewMarket(protocol.AssetID(len(resolved.Assets)-1), protocol.AssetID(index%coinCount)))
	}
	return nil
}

// SelectListedToken returns the listed token of genesis that a trader starts with.
func SelectListedToken(genesis *protocol.Catalog, trader int) (token protocol.AssetID, found bool) {
	primaryCount := genesis.CountPrimaryAssets()
	if primaryCount == len(genesis.Assets) {
		return 0, false
	}
	return protocol.AssetID(primaryCount + trader%(len(genesis.Assets)-primaryCount)), true
}

// allocateListedTokens makes trader 0 the issuer of every listed token, and gives each trader amount of one.
func (n *Network) allocateListedTokens(amount uint64) {
	genesis := n.Exchange
	for token := genesis.CountPrimaryAssets(); token < len(genesis.Assets); token++ {
		genesis.Assets[token].Issuer = n.TraderKey(0).Address()
	}
	balancesByToken := map[protocol.AssetID][]uint64{}
	for trader := range n.Traders {
		token, found := SelectListedToken(&genesis.Catalog, trader)
		if !found || amount == 0 {
			return
		}
		allocation := &genesis.Allocations[trader]
		if balancesByToken[token] == nil {
			balancesByToken[token] = slices.Concat(allocation.Balances, make([]uint64, int(token)-len(allocation.Balances)), []uint64{amount})
		}
		allocation.Balances = balancesByToken[token]
	}
}
