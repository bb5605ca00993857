package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/ledger"
)

func newListingVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote-listing TOKEN",
		Short: "Vote to list a token or a market",
		Long: `Vote to list TOKEN with one market for each --price. A new token needs --issuer and --supply-max, which are
final by the activation. For a token that exists, the vote opens further or delisted markets, or gives open ones another part of
the limit. It replaces a scheduled listing of TOKEN, whose issuer, decimals and maximum supply it must repeat once
"kaldera tokens" lists the token. It passes if the threshold casts identical votes within a day, notice_blocks
before the activation.`,
		Example: `  kaldera operator vote-listing GEM --issuer ADDRESS --supply-max 1000000 --price COIN=2 --activation-in 2d --key owner.key
  kaldera operator vote-listing GEM --price USD=0.5 --limit-basis-points 100 --activation-in 2d --key owner.key`,
		Args: cobra.ExactArgs(1),
	}
	request, flags := admin.ListingRequest{Prices: map[string]string{}}, command.Flags()
	addAddressFlag(command, new(ledger.Address), "issuer", "`address` that may issue the new token")
	flags.StringVar(&request.SupplyMax, "supply-max", "", "largest `amount` of the new token that can ever exist")
	flags.StringVar(&request.InitialSupply, "initial-supply", "", "`amount` that the issuer receives at the activation (default 0)")
	decimals := flags.Uint8("decimals", admin.DefaultDecimals, "`number` of decimals of the new token")
	flags.Func("price", "a market's coin and first reference price, as `COIN=PRICE`; repeat it for each market", func(text string) error {
		coin, price, isPair := strings.Cut(strings.ToUpper(text), "=")
		if _, isRepeated := request.Prices[coin]; !isPair || isRepeated {
			return fmt.Errorf("%.40q repeats a coin or does not have the form COIN=2.5", text)
		}
		request.Prices[coin] = price
		return nil
	})
	flags.Uint64Var(&request.LimitBasisPoints, "limit-basis-points", 0,
		fmt.Sprintf("`part` of the limit that each market's bids may hold (default: its present one, or %d)", admin.DefaultLimitBasisPoints))
	flags.StringVar(&request.TickSize, "tick-size", "", "`amount` of the coin that divides every price (default: one base unit)")
	flags.StringVar(&request.LotSize, "lot-size", "", "`amount` of the token that divides every quantity (default: one base unit)")
	flags.StringVar(&request.OrderValueMin, "order-value-min", "", "smallest `amount` of the coin in an order (default: as for the bond asset)")
	activation := addActivationFlags(command)
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		if request.Symbol = arguments[0]; flags.Changed("decimals") {
			request.Decimals = decimals
		}
		if text := getAddressText(command, "issuer"); text != "" {
			var err error
			if request.Issuer, err = owner.Network().ChainID.ParseRecipient(text); err != nil {
				return nil, fmt.Errorf("--issuer: %w", err)
			}
		}
		return admin.CastListingVote(ctx, owner, request, *activation)
	})
}

func newDelistingVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote-delisting (MARKET | TOKEN)",
		Short: "Vote to delist a market, or all markets of a token",
		Long: `Vote to close a market in a future block. Its orders are then closed, and their funds return to the balances.
Holders keep the token and can transfer it. The vote passes like that of a listing. The bond asset cannot be delisted.`,
		Example:           "  kaldera operator vote-delisting GEM/USD --activation-in 2d --key owner.key\n  kaldera operator vote-delisting GEM/USD --key owner.key",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArgument(0, completeFromCatalog(listMarketSymbols)),
	}
	activation := addActivationFlags(command)
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		return admin.CastDelistingVote(ctx, owner, arguments[0], *activation)
	})
}

func newIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "issue AMOUNT TOKEN",
		Short:             "Raise the supply of a token whose issuer you are",
		Long:              "Add AMOUNT to the supply of a listed token, up to its maximum, and to your balance.",
		Example:           "  kaldera issue 5000 GEM",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(1, completeFromCatalog(listAssetSymbols)),
	}
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		return trader.Issue(ctx, client.Funds{Amount: arguments[0], Asset: arguments[1]})
	})
}

// listedToken is a row of `kaldera tokens`.
type listedToken struct {
	Symbol    string         `json:"symbol"`
	Supply    string         `json:"supply"`
	SupplyMax string         `json:"supply_max"`
	Issuer    ledger.Address `json:"issuer"`
}

func newTokensCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "tokens",
		Short:   "List the tokens that have an issuer, with their supplies",
		Example: "  kaldera tokens",
		Args:    cobra.NoArgs,
	}
	return runWithClient(command, func(nodes *client.Client, _ []string) error {
		network, err := nodes.GetNetwork(command.Context())
		if err != nil {
			return err
		}
		limit, err := nodes.WithMinHeight(network.Height).GetLimit(command.Context())
		if err != nil {
			return err
		}
		result := struct {
			api.AsOf
			Tokens []listedToken `json:"tokens"`
		}{limit.AsOf, []listedToken{}}
		for _, exposure := range limit.Assets {
			if id, err := network.Catalog.FindAsset(exposure.Asset); err == nil && network.Catalog.Assets[id].IsListed() {
				token := network.Catalog.Assets[id]
				result.Tokens = append(result.Tokens, listedToken{token.Symbol, exposure.Total, network.Catalog.FormatAmount(id, token.SupplyMax), token.Issuer})
			}
		}
		return printResult(command, result, func(output io.Writer) {
			printTable(output, "TOKEN\tSUPPLY\tMAXIMUM\tISSUER", result.Tokens, func(token listedToken) []any {
				return []any{token.Symbol, token.Supply, token.SupplyMax, token.Issuer}
			})
		})
	})
}

func describeListing(listing api.Listing) string {
	description := "listing of " + listing.Token
	if token := listing.NewToken; token != nil {
		description += fmt.Sprintf(" (issuer %s, supply %s of at most %s)", token.Issuer, token.InitialSupply, token.SupplyMax)
	}
	for _, market := range listing.Markets {
		description += fmt.Sprintf(", at %s %s (tick %s, lot %s, minimum %s, %d bp of the limit)",
			market.InitialPrice, market.Coin, market.TickSize, market.LotSize, market.OrderValueMin, market.LimitBasisPoints)
	}
	return fmt.Sprintf("%s from block %d", description, listing.ActivationHeight)
}

func describeDelisting(delisting api.Delisting) string {
	return fmt.Sprintf("delisting of %s in block %d", delisting.Market, delisting.ActivationHeight)
}

func describeMarketStatus(market api.Market) string {
	switch market.Status {
	case api.MarketScheduled:
		return fmt.Sprint("opens in block ", market.OpeningHeight)
	case api.MarketDelisted:
		return market.Status
	}
	status := api.MarketOpen
	if market.Halted {
		status = api.MarketHalted
	}
	if market.DelistingHeight != 0 {
		status += fmt.Sprint(", delisted in block ", market.DelistingHeight)
	}
	return status
}
