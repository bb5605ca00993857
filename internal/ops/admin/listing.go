package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// DefaultLimitBasisPoints lets 200 listed markets fit into protocol.ListedBasisPointsMax.
	DefaultLimitBasisPoints = 25
	// DefaultDecimals is that of the default catalog's tokens.
	DefaultDecimals = 3
)

// ListingRequest describes a listing in decimal text. An empty size or a LimitBasisPoints of 0 selects the market's present
// value, or else the default.
type ListingRequest struct {
	Symbol string
	// Issuer, SupplyMax, InitialSupply and Decimals apply only to a new token.
	Issuer                   ledger.Recipient
	SupplyMax, InitialSupply string
	Decimals                 *uint8
	// Prices has the initial price of each market, by the symbol of its coin.
	Prices                           map[string]string
	TickSize, LotSize, OrderValueMin string
	LimitBasisPoints                 uint64
}

// CastListingVote sends owner's vote for request, unless the vote cannot pass.
func CastListingVote(ctx context.Context, owner *client.Trader, request ListingRequest, activation Activation) (*api.TransactionLookup, error) {
	governance, err := getVotingGovernance(ctx, owner)
	if err != nil {
		return nil, err
	}
	markets, err := owner.Client().WithMinHeight(governance.Height).ListMarkets(ctx)
	if err != nil {
		return nil, err
	}
	vote, err := governance.buildListingVote(markets.Items, request, activation)
	if err != nil {
		return nil, err
	}
	return owner.VoteListing(ctx, vote, request.Issuer)
}

func (g *Governance) checkListingRules() error {
	if !g.parameters.GetRules().HasListings {
		return fmt.Errorf("%w: rules version %d has no listings", client.ErrOutdatedRules, g.parameters[protocol.RulesVersion])
	}
	return nil
}

func (g *Governance) computeListingNotice() uint64 {
	return max(g.parameters[protocol.NoticeBlocks], protocol.ListingDelayBlocks)
}

func (g *Governance) buildListingVote(markets []api.Market, request ListingRequest, activation Activation) (vote protocol.ListingVote, err error) {
	vote.Symbol = strings.ToUpper(request.Symbol)
	var replaced api.Listing
	if index := slices.IndexFunc(g.ScheduledListings, func(other api.Listing) bool { return other.Token == vote.Symbol }); index >= 0 {
		if replaced = g.ScheduledListings[index]; !g.parameters.GetRules().ReplacesScheduledListings {
			return vote, fmt.Errorf("a listing of %s has passed, and needs no more votes; another can follow its activation in block %d",
				vote.Symbol, replaced.ActivationHeight)
		}
	}
	listing := api.Listing{Token: vote.Symbol, Markets: []api.ListingMarket{}}
	decimals, err := g.parseToken(request, replaced.NewToken, &vote, &listing)
	if err = cmp.Or(g.checkListingRules(), err); err != nil {
		return vote, err
	}
	basisPointSum := g.ListedBasisPoints
	for _, terms := range replaced.Markets {
		basisPointSum -= terms.LimitBasisPoints - min(terms.LimitBasisPoints, findOpenBasisPoints(markets, vote.Symbol, terms.Coin))
	}
	for _, coinSymbol := range slices.Sorted(maps.Keys(request.Prices)) {
		coin, err := g.catalog.FindAsset(coinSymbol)
		if err != nil || !g.catalog.IsCoin(coin) || !vote.Markets[coin].IsZero() {
			return vote, fmt.Errorf("%.40q is not a coin of the exchange, or has two prices", coinSymbol)
		}
		present := g.findPresentTerms(markets, vote.Symbol, coin, decimals)
		for _, terms := range replaced.Markets { // The catalog may lack the markets of a new token.
			if terms.Coin == g.catalog.Assets[coin].Symbol && replaced.NewToken != nil && replaced.NewToken.Decimals == decimals {
				present.TickSize, present.LotSize, present.OrderValueMin, present.LimitBasisPoints = terms.TickSize, terms.LotSize, terms.OrderValueMin, terms.LimitBasisPoints
			}
		}
		if vote.Markets[coin], err = g.parseMarketTerms(request, request.Prices[coinSymbol], coin, decimals, present); err != nil {
			return vote, fmt.Errorf("market %s/%s: %w", vote.Symbol, g.catalog.Assets[coin].Symbol, err)
		}
		basisPoints := vote.Markets[coin].LimitBasisPoints
		basisPointSum += basisPoints - min(basisPoints, findOpenBasisPoints(markets, vote.Symbol, g.catalog.Assets[coin].Symbol))
	}
	if err = g.catalog.ValidateListing(&vote); replaced.NewToken != nil {
		err = g.catalog.ValidateReplacement(vote, vote.Token) // parseToken has compared the token's terms.
	}
	if err != nil {
		return vote, err
	}
	if basisPointSum > protocol.ListedBasisPointsMax {
		return vote, fmt.Errorf("the listed markets would have %d basis points of the limit, the maximum is %d; they have %d now",
			basisPointSum, protocol.ListedBasisPointsMax, g.ListedBasisPoints)
	}
	listing.Markets = api.DescribeListingMarkets(g.catalog, &vote, decimals)
	var heights []uint64
	for _, tally := range g.OpenProposals {
		if tally.Listing != nil {
			if listing.ActivationHeight = tally.Listing.ActivationHeight; reflect.DeepEqual(*tally.Listing, listing) {
				heights = append(heights, listing.ActivationHeight)
			}
		}
	}
	listing.ActivationHeight = cmp.Or(activation.Height, replaced.ActivationHeight)
	isRepetition := activation.Height != 0 || (len(heights) == 0 && activation.Delay == (client.Period{}))
	if isRepetition && reflect.DeepEqual(replaced, listing) {
		return vote, fmt.Errorf("this listing of %s has passed, and needs no more votes; it activates in block %d", vote.Symbol, replaced.ActivationHeight)
	}
	vote.ActivationHeight, err = g.resolveActivation(activation, heights, g.computeListingNotice())
	return vote, err
}

func isOpen(market api.Market) bool {
	return market.Status == api.MarketOpen || market.Status == api.MarketHalted
}

// findOpenBasisPoints returns the part of the limit of the market of token in coin, or 0 unless that is open.
func findOpenBasisPoints(markets []api.Market, token, coin string) uint64 {
	for _, market := range markets {
		if market.Token == token && market.Coin == coin && isOpen(market) {
			return market.LimitBasisPoints
		}
	}
	return 0
}

// parseToken sets the new token of vote and of listing, and returns the token's decimals. scheduled is the new token of the
// listing that vote replaces, or nil.
func (g *Governance) parseToken(request ListingRequest, scheduled *api.TokenTerms, vote *protocol.ListingVote, listing *api.Listing) (decimals uint8, err error) {
	token, exists := vote.LocateToken(g.catalog)
	if exists && scheduled == nil {
		if request.Issuer != nil || request.SupplyMax+request.InitialSupply != "" || request.Decimals != nil {
			return 0, fmt.Errorf("%s exists, and its issuer, decimals and supplies cannot change; name only its markets", vote.Symbol)
		}
		return g.catalog.Assets[token].Decimals, nil
	}
	if request.Issuer == nil || request.SupplyMax == "" {
		return 0, fmt.Errorf("%.40s is a new token, so it needs an issuer and a maximum supply", vote.Symbol)
	}
	terms := &vote.Token
	terms.Issuer, terms.Decimals = request.Issuer.GetAddress(), *cmp.Or(request.Decimals, new(uint8(DefaultDecimals)))
	if terms.SupplyMax, err = protocol.ParseAmount(request.SupplyMax, terms.Decimals); err != nil {
		return 0, fmt.Errorf("maximum supply: %w", err)
	}
	if terms.InitialSupply, err = protocol.ParseAmount(cmp.Or(request.InitialSupply, "0"), terms.Decimals); err != nil {
		return 0, fmt.Errorf("initial supply: %w", err)
	}
	listing.NewToken = api.DescribeTokenTerms(*terms)
	if exists && (scheduled.Issuer != terms.Issuer || scheduled.Decimals != terms.Decimals || scheduled.SupplyMax != listing.NewToken.SupplyMax) {
		return 0, fmt.Errorf("the catalog has %s with issuer %s, %d decimals and a maximum supply of %s, which cannot change; "+
			"to withhold the token, repeat them with an initial supply of 0 and a distant activation, and list another symbol",
			vote.Symbol, scheduled.Issuer, scheduled.Decimals, scheduled.SupplyMax)
	}
	return terms.Decimals, nil
}

// findPresentTerms returns the market of symbol in coin. A new one has the finest sizes, and the minimum of the bond asset's market.
func (g *Governance) findPresentTerms(markets []api.Market, symbol string, coin protocol.AssetID, decimals uint8) api.Market {
	terms := api.Market{TickSize: g.catalog.FormatAmount(coin, 1), LotSize: protocol.FormatAmount(1, decimals), LimitBasisPoints: DefaultLimitBasisPoints}
	for _, market := range markets {
		switch {
		case market.Coin != g.catalog.Assets[coin].Symbol:
		case market.Token == symbol:
			if int(market.ID) >= g.catalog.CountPrimaryMarkets() {
				market.LimitBasisPoints = cmp.Or(market.LimitBasisPoints, DefaultLimitBasisPoints)
			}
			return market
		case market.Token == g.catalog.Assets[g.catalog.BondAsset].Symbol:
			terms.OrderValueMin = market.OrderValueMin
		}
	}
	return terms
}

func (g *Governance) parseMarketTerms(request ListingRequest, price string, coin protocol.AssetID, decimals uint8, present api.Market) (protocol.MarketTerms, error) {
	var errs []error
	parseSize := func(name, text string, decimals uint8) uint64 {
		size, err := protocol.ParseAmount(text, decimals)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		} else if size == 0 {
			errs = append(errs, fmt.Errorf("%s is %s, expected more than 0", name, text))
		}
		return size
	}
	coinDecimals := g.catalog.Assets[coin].Decimals
	terms := protocol.MarketTerms{
		InitialPrice:     parseSize("price", price, coinDecimals),
		TickSize:         parseSize("tick size", cmp.Or(request.TickSize, present.TickSize), coinDecimals),
		LotSize:          parseSize("lot size", cmp.Or(request.LotSize, present.LotSize), decimals),
		OrderValueMin:    parseSize("minimum order value", cmp.Or(request.OrderValueMin, present.OrderValueMin), coinDecimals),
		LimitBasisPoints: cmp.Or(request.LimitBasisPoints, present.LimitBasisPoints),
	}
	if len(errs) == 0 && isOpen(present) && g.parameters.GetRules().ListingKeepsOpenSizes &&
		(terms.TickSize != parseSize("tick size", present.TickSize, coinDecimals) || terms.LotSize != parseSize("lot size", present.LotSize, decimals) ||
			terms.OrderValueMin != parseSize("minimum order value", present.OrderValueMin, coinDecimals)) && present.DelistingHeight == 0 {
		return terms, errors.New("a listing does not change the sizes of an open market; use `kaldera operator vote-market`")
	}
	return terms, errors.Join(errs...)
}

// CastDelistingVote sends owner's vote to delist subject, which is a market, or a token that stands for all of its markets.
func CastDelistingVote(ctx context.Context, owner *client.Trader, subject string, activation Activation) (*api.TransactionLookup, error) {
	return sendBallots(ctx, owner, func(g *Governance) ([]protocol.Operation, error) {
		markets, err := owner.Client().WithMinHeight(g.Height).ListMarkets(ctx)
		if err = cmp.Or(err, g.checkListingRules()); err != nil {
			return nil, err
		}
		return g.buildDelistingVotes(markets.Items, subject, activation)
	})
}

func (g *Governance) buildDelistingVotes(markets []api.Market, subject string, activation Activation) (votes []protocol.Operation, _ error) {
	delistings := listRepeatableChanges(g.ScheduledDelistings, activation)
	for _, tally := range g.OpenProposals {
		if tally.Delisting != nil {
			delistings = append(delistings, *tally.Delisting)
		}
	}
	for _, market := range markets {
		if market.Status == api.MarketDelisted || !strings.EqualFold(subject, market.Symbol) && !strings.EqualFold(subject, market.Token) {
			continue
		}
		if market.Token == g.catalog.Assets[g.catalog.BondAsset].Symbol {
			return nil, fmt.Errorf("the prices of %s value the limit, so its markets cannot be delisted", market.Token)
		}
		id, err := g.catalog.FindMarket(market.Symbol)
		if err != nil {
			return nil, err
		}
		var heights []uint64
		for _, other := range delistings {
			if other.Market == market.Symbol {
				heights = append(heights, other.ActivationHeight)
			}
		}
		height, err := g.resolveActivation(activation, heights, g.computeListingNotice())
		if err != nil {
			return nil, fmt.Errorf("vote to delist %s: %w", market.Symbol, err)
		}
		if height < market.OpeningHeight {
			return nil, fmt.Errorf("%s opens in block %d, so a delisting in block %d would have no effect", market.Symbol, market.OpeningHeight, height)
		}
		votes = append(votes, protocol.DelistingVote{Market: id, ActivationHeight: height})
	}
	if len(votes) == 0 {
		return nil, fmt.Errorf("%.40q is neither a listed market nor a token that has one", subject)
	}
	return votes, nil
}
