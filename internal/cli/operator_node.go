package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/ledger"
)

func newKeyProofCommand() *cobra.Command {
	var directory, signingKeyPath, outputPath, chainID string
	var owner ledger.Address
	command := &cobra.Command{
		Use:   "key-proof",
		Short: "Prove that the node's signing key agrees to sign for an owner",
		Long: `Write a key proof for the owner's machine, which passes it to genesis entry, operator bond or
operator replace-key. The file holds no secret.`,
		Example: `  kaldera operator key-proof --dir node --owner ADDRESS
  kaldera operator key-proof --dir node --owner ADDRESS --output key-proof-2.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(directory)
			if err != nil {
				return err
			}
			settings.KeyFile = cmp.Or(signingKeyPath, settings.KeyFile)
			proof, err := launch.SaveNewJSON(outputPath, func() (*launch.KeyProof, error) {
				proof, err := launch.ProveNodeKey(command.Context(), settings, ledger.ChainID(chainID), owner)
				if err != nil {
					return nil, err
				}
				return proof, selectChain(command, proof.ChainID)
			})
			if err != nil {
				return err
			}
			return printResult(command, proof, func(output io.Writer) {
				printKeyProof(output, proof)
				fmt.Fprintf(output, "\nBack up %s. Copy %s to the machine that has the owner key.\n", settings.KeyFile, outputPath)
			})
		},
	}
	addNodeDirectoryFlag(command, &directory)
	addAddressFlag(command, &owner, "owner", "`address` of the owner key")
	command.Flags().StringVar(&signingKeyPath, "signing-key", "",
		"signing key `file` (default: key_file in "+config.FileName+")")
	command.Flags().StringVar(&chainID, "chain-id", "", "chain `id` that the coordinator announced (default: that of the node's ledger)")
	command.Flags().StringVar(&outputPath, "output", "key-proof.json", "`file` to create")
	requireFlags(command, "owner")
	return command
}

func printKeyProof(output io.Writer, proof *launch.KeyProof) {
	fmt.Fprintf(output, "Chain id     %s\nOwner        %s\nSigning key  %s\nEndpoint     %s\n",
		proof.ChainID, proof.Owner, proof.SigningKey, proof.Endpoint)
}

func newSetPriceCommand() *cobra.Command {
	var directory string
	var isCleared bool
	command := &cobra.Command{
		Use:   "set-price MARKET (PRICE | --clear)",
		Short: "Set the price that the node's feed reports",
		Long: `Set a market's price in the node's price file. A running node reports it within a block. The
exchange uses the median of all signers' feeds.`,
		Example: "  kaldera operator set-price KAL/COIN 4.25 --dir node\n" +
			"  kaldera operator set-price KAL/COIN --clear --dir node",
		Args: func(command *cobra.Command, arguments []string) error {
			if isCleared {
				return cobra.ExactArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(2)(command, arguments)
		},
		ValidArgsFunction: completeArgument(0, func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			prices, err := admin.OpenPriceFile(directory)
			if err != nil {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return listMarketSymbols(prices.Catalog), cobra.ShellCompDirectiveNoFileComp
		}),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := admin.OpenPriceFile(directory)
			if err != nil {
				return err
			}
			if _, unlisted := config.SplitUnlistedPrices(file.Catalog, map[string]string{arguments[0]: ""}); len(unlisted) > 0 {
				if err := file.LoadListings(command.Context()); err != nil {
					return fmt.Errorf("the genesis lacks market %.40q, and the node did not report its listings: %w", arguments[0], err)
				}
			}
			prices, err := file.SetPrice(arguments[0], strings.Join(arguments[1:], ""))
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"price_file": file.Path, "prices": prices}, func(output io.Writer) {
				printTable(output, "MARKET\tPRICE", file.ListMarkets(prices), func(market string) []any {
					return []any{market, cmp.Or(prices[market], "(price.url or standing quotes)")}
				})
			})
		},
	}
	addNodeDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&isCleared, "clear", false, "remove the market's price, so that the node's other sources apply")
	return command
}
