package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// ListingVote (sent by a signer's owner) supports listing the token Symbol, or markets of it, from block ActivationHeight on.
// It passes like a Vote that needs notice, and replaces the owner's earlier vote on Symbol.
type ListingVote struct {
	Symbol string
	// Token is zero if the catalog has the token.
	Token TokenTerms
	// Markets is indexed by the coin's AssetID. A zero element leaves that market as it is. Any other opens it, or sets
	// the sizes and the part of the limit of an open one.
	Markets          [PrimaryAssetsMax]MarketTerms
	ActivationHeight uint64
}

// TokenTerms describes a new token. Issuer receives InitialSupply at the activation, and can then issue up to SupplyMax.
type TokenTerms struct {
	Decimals                 uint8
	Issuer                   ledger.Address
	SupplyMax, InitialSupply uint64
}

// MarketTerms holds the fields of Market that a ListingVote sets.
type MarketTerms struct {
	TickSize, LotSize, OrderValueMin, InitialPrice, LimitBasisPoints uint64
}

// DelistingVote (sent by a signer's owner) supports closing Market and all of its orders at the start of block
// ActivationHeight. It passes like a Vote that needs notice. The bond asset's markets cannot be delisted.
type DelistingVote struct {
	Market           MarketID
	ActivationHeight uint64
}

// IssueToken (sent by a token's issuer) adds Amount to the supply and to the sender's balance.
type IssueToken struct {
	Asset  AssetID
	Amount uint64
}

// ListedPriceFeed (sent by a signing key or an owner) extends the sender's last PriceFeed to listed markets, in ascending
// order. It abstains in every other, so a market whose price should stay costs nothing.
type ListedPriceFeed struct{ Prices []MarketPrice }

// MarketPrice is an element of a ListedPriceFeed.
type MarketPrice struct {
	Market MarketID
	Price  uint64
}

// IsZero reports whether t lists no token.
func (t TokenTerms) IsZero() bool { return t == TokenTerms{} }

// IsZero reports whether t lists no market.
func (t MarketTerms) IsZero() bool { return t == MarketTerms{} }

func (t *MarketTerms) listFields() [5]*uint64 {
	return [...]*uint64{&t.TickSize, &t.LotSize, &t.OrderValueMin, &t.InitialPrice, &t.LimitBasisPoints}
}

func (o ListingVote) appendTo(buffer []byte) []byte {
	return o.AppendFields(append(buffer, kindListingVote))
}

// AppendFields appends the encoding of o without its kind.
func (o *ListingVote) AppendFields(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBytes(buffer, o.Symbol), !o.Token.IsZero())
	if !o.Token.IsZero() {
		buffer = append(append(buffer, o.Token.Decimals), o.Token.Issuer[:]...)
		buffer = codec.AppendUint(codec.AppendUint(buffer, o.Token.SupplyMax), o.Token.InitialSupply)
	}
	coinsIndex := len(buffer)
	buffer = append(buffer, 0)
	for coin, terms := range o.Markets {
		if !terms.IsZero() {
			buffer[coinsIndex] |= 1 << coin
			for _, field := range terms.listFields() {
				buffer = codec.AppendUint(buffer, *field)
			}
		}
	}
	return codec.AppendUint(buffer, o.ActivationHeight)
}

// ReadListingVote reads the result of AppendFields and reports errors through reader.
func ReadListingVote(reader *codec.Reader) ListingVote {
	vote := ListingVote{Symbol: reader.ReadString("symbol", symbolBytesMax)}
	if reader.ReadBool() {
		vote.Token = TokenTerms{Decimals: reader.ReadUint8(), Issuer: readAddress(reader), SupplyMax: reader.ReadUint(), InitialSupply: reader.ReadUint()}
		if vote.Token.IsZero() {
			reader.Failf("the terms of the token are all zero")
		}
	}
	coins := reader.ReadUint8()
	for coin := range vote.Markets {
		if coins&(1<<coin) == 0 {
			continue
		}
		for _, field := range vote.Markets[coin].listFields() {
			*field = reader.ReadUint()
		}
		if vote.Markets[coin].IsZero() {
			reader.Failf("the terms of the market in coin %d are all zero", coin)
		}
	}
	vote.ActivationHeight = reader.ReadUint()
	return vote
}

func (o DelistingVote) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, kindDelistingVote, byte(o.Market)), o.ActivationHeight)
}

func (o IssueToken) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, kindIssueToken, byte(o.Asset)), o.Amount)
}

func (o ListedPriceFeed) appendTo(buffer []byte) []byte {
	return AppendMarketPrices(append(buffer, kindListedPriceFeed), o.Prices)
}

// AppendMarketPrices appends the encoding of prices to buffer.
func AppendMarketPrices(buffer []byte, prices []MarketPrice) []byte {
	buffer = codec.AppendCount(buffer, len(prices))
	for _, entry := range prices {
		buffer = codec.AppendUint(append(buffer, byte(entry.Market)), entry.Price)
	}
	return buffer
}

// ReadMarketPrices reads the result of AppendMarketPrices and reports errors through reader.
func ReadMarketPrices(reader *codec.Reader) (prices []MarketPrice) {
	for range reader.ReadCount("prices", min(MarketsMax, reader.Len())) {
		prices = append(prices, MarketPrice{Market: MarketID(reader.ReadUint8()), Price: reader.ReadUint()})
	}
	return prices
}
