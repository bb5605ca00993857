package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

func newLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limit [ADDRESS]",
		Short: "Show the collateral limit and the funds in custody",
		Long: `Show the limit that the signers' bonds set, and the funds that it secures. The limit covers
the coins in open bids. Idle balances, unpaid payouts and tokens in asks are outside it.
With an address, also show how much of the account limit its bids use.`,
		Example: "  kaldera limit\n  kaldera limit ADDRESS",
		Args:    cobra.MaximumNArgs(1),
	}
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		limit, err := fetchLimit(command, nodes, arguments)
		if err != nil {
			return err
		}
		queue, err := nodes.GetQueue(command.Context())
		if err != nil {
			return err
		}
		result := struct {
			*api.Limit
			Queue *api.Queue `json:"queue"`
		}{limit, queue}
		return printResult(command, result, func(output io.Writer) { printLimit(output, limit, queue) })
	})
}

func fetchLimit(command *cobra.Command, nodes *client.Client, arguments []string) (*api.Limit, error) {
	ctx := command.Context()
	if len(arguments) == 0 {
		return nodes.GetLimit(ctx)
	}
	account, err := parseAccount(command, arguments[0])
	if err != nil {
		return nil, err
	}
	return nodes.GetAccountLimit(ctx, account)
}

func printLimit(output io.Writer, limit *api.Limit, queue *api.Queue) {
	fmt.Fprintf(output, "Limit          %s %s at block %d\n", limit.Limit, limit.BondAsset, limit.Height)
	fmt.Fprintf(output, "In open bids   %s %s\n", limit.HeldValue, limit.BondAsset)
	fmt.Fprintf(output, "Account limit  %s %s\n", limit.AccountLimit, limit.BondAsset)
	if limit.AccountHeldValue != "" {
		fmt.Fprintf(output, "Account's bids %s %s\n", limit.AccountHeldValue, limit.BondAsset)
	}
	fmt.Fprintf(output, "In custody     %s %s\n", limit.CustodyValue, limit.BondAsset)
	if limit.CustodyCap != "" {
		fmt.Fprintf(output, "Custody cap    %s %s; a deposit that would exceed it is refunded\n", limit.CustodyCap, limit.BondAsset)
	}
	fmt.Fprintf(output, "Payouts        %d limit refunds and %d withdrawals queued, %d sealed\n\n",
		queue.LimitRefundCount, queue.WithdrawalCount, queue.SealedCount)
	printTable(output, "ASSET\tIN ORDERS\tIDLE\tUNPAID\tFEES", limit.Assets, func(asset api.AssetExposure) []any {
		return []any{asset.Asset, asset.Held, asset.Idle, asset.Unpaid, asset.Fees}
	})
}
