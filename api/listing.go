package api

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The values of Market.Status.
const (
	MarketOpen      = "open"
	MarketHalted    = "halted"
	MarketScheduled = "scheduled"
	MarketDelisted  = "delisted"
)

// Listing is a vote that lists a token or its markets, or one that has passed.
type Listing struct {
	Token            string          `json:"token" example:"GEM"`
	NewToken         *TokenTerms     `json:"new_token,omitempty" doc:"Absent if the token was listed before."`
	Markets          []ListingMarket `json:"markets" doc:"Each opens, or gets this part of the limit if it is open. Before rules version 6, an open one also gets these sizes."`
	ActivationHeight uint64          `json:"activation_height"`
}

// TokenTerms describes the token of a Listing.
type TokenTerms struct {
	Decimals      uint8          `json:"decimals"`
	Issuer        ledger.Address `json:"issuer"`
	SupplyMax     string         `json:"supply_max"`
	InitialSupply string         `json:"initial_supply" doc:"What the issuer receives at the activation."`
}

// ListingMarket describes one market of a Listing.
type ListingMarket struct {
	Coin             string `json:"coin"`
	InitialPrice     string `json:"initial_price"`
	TickSize         string `json:"tick_size"`
	LotSize          string `json:"lot_size"`
	OrderValueMin    string `json:"order_value_min"`
	LimitBasisPoints uint64 `json:"limit_basis_points" doc:"The part of the limit that its bids may hold. It is 0 for a primary market."`
}

// Delisting is a vote that closes a market and its orders, or one that has passed.
type Delisting struct {
	Market           string `json:"market" example:"GEM/COIN"`
	ActivationHeight uint64 `json:"activation_height"`
}

// ListingReceipt links the listed tokens and markets to a state hash that custody has published. Package proof verifies it.
type ListingReceipt struct {
	Listings   []byte              `json:"listings" doc:"The encoding of the listed tokens and markets."`
	Checkpoint protocol.Checkpoint `json:"checkpoint"`
	Fields     [][]byte            `json:"fields" doc:"The fields of the state hash that follow the block hash."`
	Batch      *InclusionProof     `json:"batch,omitempty" doc:"The custody transaction with the checkpoint. It has one header, because no fork changes a catalog."`
	EVM        *EVMCertificate     `json:"evm,omitempty" doc:"It replaces batch on an EVM chain."`
}

// DescribeTokenTerms converts the terms of a new token.
func DescribeTokenTerms(terms protocol.TokenTerms) *TokenTerms {
	return &TokenTerms{
		Decimals: terms.Decimals, Issuer: terms.Issuer,
		SupplyMax: protocol.FormatAmount(terms.SupplyMax, terms.Decimals), InitialSupply: protocol.FormatAmount(terms.InitialSupply, terms.Decimals),
	}
}

// DescribeListingMarkets converts the markets of a valid vote, whose token has tokenDecimals.
func DescribeListingMarkets(catalog *protocol.Catalog, vote *protocol.ListingVote, tokenDecimals uint8) []ListingMarket {
	markets := []ListingMarket{}
	for index, terms := range vote.Markets {
		if coin := protocol.AssetID(index); !terms.IsZero() {
			markets = append(markets, ListingMarket{
				Coin: catalog.Assets[coin].Symbol, InitialPrice: catalog.FormatAmount(coin, terms.InitialPrice),
				TickSize: catalog.FormatAmount(coin, terms.TickSize), LotSize: protocol.FormatAmount(terms.LotSize, tokenDecimals),
				OrderValueMin: catalog.FormatAmount(coin, terms.OrderValueMin), LimitBasisPoints: terms.LimitBasisPoints,
			})
		}
	}
	return markets
}
