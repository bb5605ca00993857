package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "genesis",
		Short: "Launch an exchange without any party holding another's key",
		Long: `Each operator signs an entry. A coordinator assembles the entries and the token allocations, and
hands the custody account to the operators. Each operator then verifies the result.`,
		Example: `  kaldera genesis entry --key owner.key --proof key-proof.json --custody ADDRESS --bond 5000
  kaldera genesis assemble entries/*.json --allocations tokens.csv --custody-key custody.key
  kaldera genesis verify genesis.json entry.json`,
	}
	command.AddCommand(newGenesisEntryCommand(), newGenesisAssembleCommand(),
		newGenesisVerifyCommand(), newGenesisAccountsCommand(), newGenesisExportCommand())
	return command
}

func newGenesisEntryCommand() *cobra.Command {
	var ownerKey keyFlag
	var proofPath, bond, outputPath string
	var custody ledger.Address
	command := &cobra.Command{
		Use:     "entry",
		Short:   "Sign an operator's entry with its owner key",
		Long:    "Sign an entry for the coordinator. The command needs no network, and the file holds no secret.",
		Example: "  kaldera genesis entry --key owner.key --proof key-proof.json --custody ADDRESS --bond 5000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := ownerKey.loadKey()
			if err != nil {
				return err
			}
			proof, err := launch.LoadKeyProof(proofPath)
			if err != nil {
				return err
			}
			if err := selectChain(command, proof.ChainID); err != nil {
				return err
			}
			if custody = cmp.Or(custody, proof.ChainID.GetEVMCustody()); custody.IsZero() {
				return errors.New("--custody is required, unless the key proof is for an EVM chain")
			}
			entry, err := launch.SaveNewJSON(outputPath, func() (*launch.Entry, error) {
				return launch.NewEntry(proof, custody, bond, key)
			})
			if err != nil {
				return err
			}
			return printResult(command, entry, func(output io.Writer) {
				printKeyProof(output, proof)
				fmt.Fprintf(output, "Custody      %s\nBond         %s\n\nSend %s to the coordinator.\n",
					custody, bond, outputPath)
			})
		},
	}
	ownerKey.register(command)
	command.Flags().StringVar(&proofPath, "proof", "", proofFlagUsage)
	addAddressFlag(command, &custody, "custody", "custody `address` that the coordinator announced; an EVM chain's id names it")
	command.Flags().StringVar(&bond, "bond", "", "`amount` of the bond asset")
	command.Flags().StringVar(&outputPath, "output", "entry.json", "`file` to create")
	requireFlags(command, "proof", "bond")
	return command
}

func loadEntries(paths []string) (entries []*launch.Entry, err error) {
	for _, path := range paths {
		entry, err := launch.LoadEntry(path)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func newGenesisVerifyCommand() *cobra.Command {
	var ledgerURL string
	command := &cobra.Command{
		Use:   "verify GENESIS [ENTRY...]",
		Short: "Check a genesis against the ledger and print its hash, supplies and catalog",
		Long: `Check that the ledger's custody account has the authority and balances that GENESIS states, and
that GENESIS holds each ENTRY unchanged. On an EVM chain it checks the coins' tokens in place of
the account, and kaldera-evm verify checks the contract.`,
		Example: "  kaldera genesis verify genesis.json entry.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			printNotice(command, "reading %s", arguments[0])
			genesis, err := config.LoadGenesis(arguments[0])
			if err != nil {
				return err
			}
			entries, err := loadEntries(arguments[1:])
			if err != nil {
				return err
			}
			summary, err := verifyGenesis(command, ledgerURL, genesis, entries)
			if err != nil {
				return err
			}
			return printResult(command, summary, func(output io.Writer) { printGenesisSummary(output, summary) })
		},
	}
	addLedgerURLFlag(command, &ledgerURL)
	addEVMEndpointFlag(command)
	return command
}

func verifyGenesis(command *cobra.Command, ledgerURL string, genesis *protocol.Genesis, entries []*launch.Entry) (*launch.Summary, error) {
	if err := selectChain(command, genesis.ChainID); err != nil {
		return nil, err
	}
	if genesis.EVM != nil {
		endpoint, err := requireEVMEndpoint(command)
		if err != nil {
			return nil, err
		}
		return launch.VerifyEVM(command.Context(), endpoint, genesis, entries)
	}
	base, err := ledgerhttp.NewClient(ledgerURL)
	if err != nil {
		return nil, err
	}
	return launch.Verify(command.Context(), base, genesis, entries)
}

func printGenesisSummary(output io.Writer, summary *launch.Summary) {
	if summary.Hash.IsZero() {
		fmt.Fprintln(output, "Dry run: nothing was sent or written. The hash depends on the start block.")
	} else {
		fmt.Fprintf(output, "Network id    %s\nGenesis hash  %s\nStart block   %d\n", summary.NetworkID, summary.Hash, summary.StartHeight)
	}
	fmt.Fprintf(output, "Chain id      %s\nCustody       %s\n", summary.ChainID, summary.Custody)
	fmt.Fprintf(output, "Operators     %d, threshold %s of weight %s\n",
		summary.OperatorCount, summary.Threshold, summary.TotalWeight)
	fmt.Fprintf(output, "Limit         %s %s\nAccounts      %d\n", summary.Limit, summary.BondAsset, summary.AccountCount)
	capText := "deposits have no cap"
	if summary.CustodyCap != "" {
		capText = fmt.Sprintf("deposits are capped at %s %s", summary.CustodyCap, summary.BondAsset)
	}
	fmt.Fprintf(output, "Cover         a theft forfeits at least %s %s, and %s\n", summary.ForfeitMin, summary.BondAsset, capText)
	fmt.Fprintf(output, "Profile       %s, a block every %d ms\n", summary.Profile, summary.Profile.IntervalMs())
	if evm := summary.EVM; evm != nil {
		fmt.Fprintf(output, "EVM blocks    %d in each height\n", evm.BlocksPerHeight)
		for _, coin := range evm.Coins {
			fmt.Fprintf(output, "Coin          %s is token %s\n", coin.Symbol, coin.Token.FormatEVM())
		}
	}
	for parameter := range protocol.ParameterCount {
		if value, isChanged := summary.ChangedParameters[parameter.String()]; isChanged && parameter.IsPeriod() {
			fmt.Fprintf(output, "Parameter     %s = %s\n", parameter, protocol.FormatPeriod(value, summary.Profile))
		} else if isChanged {
			fmt.Fprintf(output, "Parameter     %s = %d\n", parameter, value)
		}
	}
	fmt.Fprintln(output)
	printTable(output, "ASSET\tALLOCATED\tBONDED\tSUPPLY", summary.Supplies, func(supply launch.Supply) []any {
		return []any{supply.Asset, supply.Allocated, supply.Bonded, supply.Total}
	})
	printCatalog(output, summary)
	if !summary.HasCustodyPriority && summary.EVM == nil {
		fmt.Fprintln(output, "\nThe ledger gives custody no priority, or only a share of it, so deposits can delay limit refunds beyond their deadline.\n"+
			"To give it full priority, the ledger's operator restarts every replica with --witness "+summary.Custody.String()+".")
	}
	if report := summary.Restitution; report != nil {
		printRestitution(output, report, summary.BondAsset)
	}
}

func printCatalog(output io.Writer, summary *launch.Summary) {
	fmt.Fprintln(output)
	printTable(output, "ASSET\tKIND\tDECIMALS\tMINIMUM WITHDRAWAL\tMAXIMUM SUPPLY\tISSUER", summary.Assets, func(asset launch.AssetSummary) []any {
		if asset.IsCoin {
			return []any{asset.Symbol, "coin", asset.Decimals, asset.WithdrawalMin, "-", "-"}
		}
		if asset.SupplyMax == "" {
			return []any{asset.Symbol, "token", asset.Decimals, "-", "fixed", "-"}
		}
		return []any{asset.Symbol, "token", asset.Decimals, "-", asset.SupplyMax, asset.Issuer}
	})
	fmt.Fprintln(output)
	printTable(output, "MARKET\tINITIAL PRICE\tTICK\tLOT\tMINIMUM ORDER\tPART OF THE LIMIT", summary.Markets, func(market launch.MarketSummary) []any {
		limitPart := "-"
		if market.LimitBasisPoints > 0 {
			limitPart = fmt.Sprintf("%d basis points", market.LimitBasisPoints)
		}
		return []any{market.Symbol, market.InitialPrice, market.TickSize, market.LotSize, market.OrderValueMin, limitPart}
	})
}

func printRestitution(output io.Writer, report *launch.RestitutionReport, bondAsset string) {
	fmt.Fprintf(output, "\nTheft in block %d, transaction %s, signed for:\n", report.TheftHeight, report.TheftTransactionID)
	for _, thief := range report.Thieves {
		fmt.Fprintf(output, "  %s\n", thief)
	}
	for _, market := range report.ReopenedMarkets {
		fmt.Fprintf(output, "%s was halted, and is open in the new exchange until a vote halts it again.\n", market)
	}
	if report.UnknownRulesHeight > 0 {
		fmt.Fprintf(output, "This software lacks the rules of block %d and later, so it counts every later payout as theft.\n"+
			"If the exchange went on under a newer release, discard this genesis and export with that release.\n", report.UnknownRulesHeight)
	}
	fmt.Fprintln(output)
	printTable(output, "COIN\tOWED\tOWED LATE\tRESTORED\tLOST", report.Coins, func(coin launch.CoinReport) []any {
		return []any{coin.Coin, coin.Owed, coin.OwedLate, coin.Restored, coin.Lost}
	})
	fmt.Fprintf(output, "\nThe lost coins are worth %s %s. Forfeited bonds of %s %[2]s go to %[4]d accounts.\n",
		report.LostValue, bondAsset, report.ForfeitedBonds, report.CompensatedCount)
}
