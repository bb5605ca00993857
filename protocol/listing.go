package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// ListedBasisPointsMax is the part of the limit that all listed markets can have. The primary markets reserve the rest.
	ListedBasisPointsMax = BasisPointsPerUnit / 2
	// ListingDelayBlocks is the least distance from the block in which a listing passes to the one whose catalog gains its entries. The first
	// is final by then, so an id has one meaning on every branch. It is also the least notice of a listing.
	ListingDelayBlocks = ledger.FinalityDepth + 1
	// ListingEntryLeadMs is the time from a new token's entry into the catalog to its activation, if ListingDelayBlocks allows that.
	// It covers several checkpoints, so clients have a proof of the token when its markets open.
	ListingEntryLeadMs = 2 * ledger.MinuteMs
	// ListingsHashField is the index of ComputeListingsDigest in the preimage of the state hash.
	ListingsHashField = 9
)

// IsListed reports whether a is a listed token, and not a primary asset.
func (a *Asset) IsListed() bool { return a.SupplyMax != 0 }

// IsListed reports whether m is a listed market, and not a primary one.
func (m *Market) IsListed() bool { return m.LimitBasisPoints != 0 }

// CountPrimaryAssets returns the AssetID of the first listed token.
func (c *Catalog) CountPrimaryAssets() (count int) {
	for count < len(c.Assets) && !c.Assets[count].IsListed() {
		count++
	}
	return count
}

// CountPrimaryMarkets returns the MarketID of the first listed market.
func (c *Catalog) CountPrimaryMarkets() (count int) {
	for count < len(c.Markets) && !c.Markets[count].IsListed() {
		count++
	}
	return count
}

// Truncate returns c's first assets and markets. It shares their memory, but appending to it leaves c unchanged.
func (c *Catalog) Truncate(assetCount, marketCount int) Catalog {
	return Catalog{Assets: slices.Clip(c.Assets[:assetCount]), Markets: slices.Clip(c.Markets[:marketCount]), BondAsset: c.BondAsset}
}

// SelectPrimary returns c without its listed tokens and markets.
func (c *Catalog) SelectPrimary() Catalog {
	return c.Truncate(c.CountPrimaryAssets(), c.CountPrimaryMarkets())
}

// CountEntries returns the number of assets and markets. Of two catalogs of one network, the one with more has all of the other's.
func (c *Catalog) CountEntries() int { return len(c.Assets) + len(c.Markets) }

// Extends reports whether every id of earlier has the same meaning in c. It ignores the terms that a vote can change.
func (c *Catalog) Extends(earlier *Catalog) bool {
	return c.BondAsset == earlier.BondAsset && len(c.Assets) >= len(earlier.Assets) && len(c.Markets) >= len(earlier.Markets) &&
		slices.Equal(c.Assets[:len(earlier.Assets)], earlier.Assets) &&
		slices.EqualFunc(c.Markets[:len(earlier.Markets)], earlier.Markets, func(a, b Market) bool { return a.Token == b.Token && a.Coin == b.Coin })
}

// HasListings reports whether c has a listed token or market.
func (c *Catalog) HasListings() bool {
	return c.CountPrimaryAssets()+c.CountPrimaryMarkets() < c.CountEntries()
}

// AppendListings appends the encoding of c's listed tokens and markets to buffer.
func (c *Catalog) AppendListings(buffer []byte) []byte {
	tokens, markets := c.Assets[c.CountPrimaryAssets():], c.Markets[c.CountPrimaryMarkets():]
	buffer = codec.AppendCount(buffer, len(tokens))
	for _, token := range tokens {
		buffer = append(append(codec.AppendBytes(buffer, token.Symbol), token.Decimals), token.Issuer[:]...)
		buffer = codec.AppendUint(buffer, token.SupplyMax)
	}
	buffer = codec.AppendCount(buffer, len(markets))
	for _, market := range markets {
		buffer = append(buffer, byte(market.Token), byte(market.Coin))
		for _, value := range []uint64{market.TickSize, market.LotSize, market.OrderValueMin, market.InitialPrice, market.LimitBasisPoints} {
			buffer = codec.AppendUint(buffer, value)
		}
	}
	return buffer
}

// ReadListings returns c's primary entries followed by those of a result of AppendListings. It reports errors, also an invalid
// result, through reader, and then returns only the primary entries.
func (c *Catalog) ReadListings(reader *codec.Reader) Catalog {
	primary := c.SelectPrimary()
	catalog := primary
	for range reader.ReadCount("listed tokens", AssetsMax) {
		catalog.Assets = append(catalog.Assets, Asset{
			Symbol: reader.ReadString("symbol", symbolBytesMax), Decimals: reader.ReadUint8(), Issuer: readAddress(reader), SupplyMax: reader.ReadUint(),
		})
	}
	for range reader.ReadCount("listed markets", MarketsMax) {
		catalog.Markets = append(catalog.Markets, Market{
			Token: AssetID(reader.ReadUint8()), Coin: AssetID(reader.ReadUint8()), TickSize: reader.ReadUint(), LotSize: reader.ReadUint(),
			OrderValueMin: reader.ReadUint(), InitialPrice: reader.ReadUint(), LimitBasisPoints: reader.ReadUint(),
		})
	}
	if err := catalog.Validate(); err != nil {
		reader.Failf("%v", err)
	} else if catalog.CountPrimaryAssets()+catalog.CountPrimaryMarkets() != primary.CountEntries() {
		reader.Failf("a listed token has no maximum supply, or a listed market no part of the limit")
	}
	if reader.Err() != nil {
		return primary
	}
	return catalog
}

// ComputeListingsDigest returns the field of the state hash that commits to a result of AppendListings.
func ComputeListingsDigest(listings []byte) ledger.Hash {
	return ledger.ComputeDigest("kaldera/listings", "", listings)
}

func (a *Asset) validateListing() error {
	if a.IsCoin || a.WithdrawalMin != 0 || a.Issuer.IsZero() || a.SupplyMax == 0 || a.SupplyMax > AmountMax {
		return fmt.Errorf("%s is listed, so it must be a token with an issuer and a supply_max of 1 to %d base units", a.Symbol, AmountMax)
	}
	return nil
}

// NewAsset returns the catalog entry of the new token of o.
func (o *ListingVote) NewAsset() Asset {
	return Asset{Symbol: o.Symbol, Decimals: o.Token.Decimals, Issuer: o.Token.Issuer, SupplyMax: o.Token.SupplyMax}
}

// NewMarket returns the catalog entry of a market with the terms t.
func (t MarketTerms) NewMarket(token, coin AssetID) Market {
	return Market{
		Token: token, Coin: coin, TickSize: t.TickSize, LotSize: t.LotSize, OrderValueMin: t.OrderValueMin,
		InitialPrice: t.InitialPrice, LimitBasisPoints: t.LimitBasisPoints,
	}
}

// LocateToken returns the id that the token of o has in c, or else the one that it would get.
func (o *ListingVote) LocateToken(c *Catalog) (token AssetID, exists bool) {
	if index := slices.IndexFunc(c.Assets, func(asset Asset) bool { return asset.Symbol == o.Symbol }); index >= 0 {
		return AssetID(index), true
	}
	return AssetID(len(c.Assets)), false
}

// ValidateListing returns an error unless vote can extend c. It does not check the notice, or the sum of the parts of the limit.
func (c *Catalog) ValidateListing(vote *ListingVote) error {
	token, exists := vote.LocateToken(c)
	if err := c.validateListedToken(vote, token, exists); err != nil {
		return err
	}
	marketCount := len(c.Markets)
	for coin, terms := range vote.Markets {
		if terms.IsZero() {
			continue
		}
		market, isKnown := c.FindPair(token, AssetID(coin))
		if !isKnown {
			marketCount++
		}
		isPrimary := isKnown && !c.Markets[market].IsListed()
		switch entry := terms.NewMarket(token, AssetID(coin)); {
		case !c.IsCoin(AssetID(coin)):
			return fmt.Errorf("asset %d is not a coin", coin)
		case isPrimary && entry.IsListed():
			return fmt.Errorf("%s is a primary market, so its limit_basis_points must be 0", c.FormatMarket(market))
		case !isPrimary && !entry.IsListed(), !entry.hasValidTerms():
			return newTermsError(vote.Symbol + "/" + c.Assets[coin].Symbol)
		case marketCount > MarketsMax:
			return fmt.Errorf("the catalog would exceed the maximum of %d markets", MarketsMax)
		}
	}
	return nil
}

// ValidateReplacement is ValidateListing for a vote that replaces the scheduled listing of a new token with the terms scheduled.
// c may have that token already. Clients keep the entries of a proved catalog, so of those terms only the initial supply can change.
// While the token can still be corrected, pass the terms of vote as scheduled.
func (c *Catalog) ValidateReplacement(vote ListingVote, scheduled TokenTerms) error {
	if scheduled.InitialSupply = vote.Token.InitialSupply; vote.Token != scheduled {
		return fmt.Errorf("a listing of %s has passed, so the vote must repeat its issuer, decimals and maximum supply", vote.Symbol)
	}
	if _, exists := vote.LocateToken(c); !exists {
		return c.ValidateListing(&vote)
	}
	if err := vote.validateNewToken(); err != nil || vote.Markets == [PrimaryAssetsMax]MarketTerms{} {
		return err
	}
	vote.Token = TokenTerms{}
	return c.ValidateListing(&vote)
}

func (t *TokenTerms) validateInitialSupply() error {
	if t.InitialSupply > t.SupplyMax {
		return fmt.Errorf("the initial supply of %d base units exceeds the maximum supply of %d", t.InitialSupply, t.SupplyMax)
	}
	return nil
}

func (c *Catalog) validateListedToken(vote *ListingVote, token AssetID, exists bool) error {
	switch {
	case exists && (token == c.BondAsset || c.IsCoin(token)):
		return fmt.Errorf("%s is a coin or the bond asset, which no listing changes", vote.Symbol)
	case exists && !vote.Token.IsZero():
		return fmt.Errorf("token %s exists, and its issuer, decimals and maximum supply cannot change", vote.Symbol)
	case exists && vote.Markets == [PrimaryAssetsMax]MarketTerms{}:
		return errors.New("the vote names neither a new token nor a market")
	case exists:
		return nil
	case len(c.Assets) == AssetsMax:
		return fmt.Errorf("the catalog would exceed the maximum of %d assets", AssetsMax)
	}
	return vote.validateNewToken()
}

func (o *ListingVote) validateNewToken() error {
	asset := o.NewAsset()
	return cmp.Or(o.Token.validateInitialSupply(), asset.validateSymbolAndDecimals(), asset.validateListing())
}
