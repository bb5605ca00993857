package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/protocol"
)

func newReservesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reserves",
		Short: "Compare custody's coins with its debts and with the signers' bonds",
		Long: `Show the coins that custody has on the ledger and those that it owes, the least bond that a theft
would forfeit, and the share of the coins that this bond covers. The exit code is 1 if coins are missing.`,
		Example: "  kaldera reserves",
		Args:    cobra.NoArgs,
	}
	return runWithClient(command, func(nodes *client.Client, _ []string) error {
		reserves, err := nodes.GetReserves(command.Context())
		if err != nil {
			return err
		}
		err = printResult(command, reserves, func(output io.Writer) { printReserves(output, reserves) })
		if err == nil && !reserves.IsBacked {
			return errors.New("custody has fewer coins than it owes")
		}
		return err
	})
}

func printReserves(output io.Writer, reserves *api.Reserves) {
	printTable(output, "COIN\tIN CUSTODY\tOWED\tSHORTFALL", reserves.Coins, func(coin api.CoinReserve) []any {
		return []any{coin.Asset, coin.InCustody, coin.Owed, coin.Shortfall}
	})
	fmt.Fprintf(output, "\nAt block %d the coins owed are worth %s %s.\n", reserves.Height, reserves.OwedValue, reserves.BondAsset)
	fmt.Fprintf(output, "A theft would forfeit at least %s %s, which covers %s%% of them.\n",
		reserves.ForfeitMin, reserves.BondAsset, protocol.FormatAmount(reserves.CoveredBasisPoints, 2))
}
