package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// launchFlags are the flags that genesis assemble and genesis export share.
type launchFlags struct {
	ledgerURL, custodyKeyPath, fundingKeyPath, outputPath string
	parameters, prices                                    map[string]string
	profile                                               ledger.Profile
	isDryRun                                              bool
}

func (f *launchFlags) register(command *cobra.Command) {
	flags := command.Flags()
	addLedgerURLFlag(command, &f.ledgerURL)
	flags.StringVar(&f.custodyKeyPath, "custody-key", "", "key `file` of the custody account, which signs the handover")
	flags.StringVar(&f.fundingKeyPath, "funding-key", "",
		"key `file` that pays one base unit to each operator key without a ledger account")
	flags.StringVar(&f.outputPath, "output", "genesis.json", "`file` to create")
	flags.StringToStringVar(&f.parameters, "parameter", nil, "override a parameter: `NAME=VALUE`, where a period may be a time such as 7d (repeatable)")
	flags.StringToStringVar(&f.prices, "price", nil, "override an initial reference price: `MARKET=PRICE` (repeatable)")
	addProfileFlag(command, &f.profile, "that the ledger must have, if given")
	flags.Lookup("profile").DefValue = ""
	flags.BoolVar(&f.isDryRun, "dry-run", false, "check the inputs and print the totals, but send and write nothing")
}

func (f *launchFlags) loadOptions(command *cobra.Command, entryPaths []string) (_ *launch.Options, err error) {
	options := &launch.Options{
		Parameters: map[protocol.Parameter]uint64{}, Prices: f.prices, IsDryRun: f.isDryRun, Profile: selectProfile(command, f.profile),
		ReportProgress: func(step string) { printNotice(command, "%s", step) },
	}
	options.Ledger, err = ledgerhttp.NewClient(f.ledgerURL)
	if err != nil {
		return nil, err
	}
	for name, text := range f.parameters {
		parameter, value, err := parseParameterValue(name, text, func() (ledger.Profile, error) {
			info, err := options.Ledger.GetInfo(command.Context())
			return info.Profile, err
		})
		if err != nil {
			return nil, err
		}
		options.Parameters[parameter] = value
	}
	options.Entries, err = loadEntries(entryPaths)
	if err != nil {
		return nil, err
	}
	options.CustodyKey, err = loadOptionalKey(f.custodyKeyPath)
	if err != nil {
		return nil, err
	}
	options.FundingKey, err = loadOptionalKey(f.fundingKeyPath)
	return options, err
}

func loadOptionalKey(path string) (*ledger.PrivateKey, error) {
	if path == "" {
		return nil, nil
	}
	return keyfile.Load(path)
}

// runLaunch saves the genesis that build returns and prints its summary.
func (f *launchFlags) runLaunch(
	command *cobra.Command, entryPaths []string, build func(*launch.Options) (*launch.Summary, error),
) error {
	options, err := f.loadOptions(command, entryPaths)
	if err != nil {
		return err
	}
	var summary *launch.Summary
	if f.isDryRun {
		summary, err = build(options)
	} else {
		_, err = launch.SaveNewJSON(f.outputPath, func() (*protocol.Genesis, error) {
			summary, err = build(options)
			if err != nil {
				return nil, err
			}
			return summary.Genesis, nil
		})
	}
	if err != nil {
		return err
	}
	return printResult(command, summary, func(output io.Writer) { printGenesisSummary(output, summary) })
}

func newGenesisAssembleCommand() *cobra.Command {
	var flags launchFlags
	var allocationsPath, decimalSeparator, catalogPath string
	command := &cobra.Command{
		Use:   "assemble ENTRY...",
		Short: "Build a genesis and hand custody to the operators",
		Long: `Build a genesis from the operators' entries and a CSV file of token allocations, hand the custody
account to the operators' multisig, and print the genesis hash and the supplies.

The CSV file has a column "address" and one column for each token. Bonds are in addition to it.
Every input is checked before the handover, which cannot be undone. The command can be repeated
with the same entries, after an interruption or to correct the allocations.`,
		Example: `  kaldera genesis assemble entries/*.json --allocations tokens.csv --dry-run
  kaldera genesis assemble entries/*.json --allocations tokens.csv --custody-key custody.key --funding-key treasury.key`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, entryPaths []string) (err error) {
			catalog := new(protocol.NewDefaultCatalog())
			if catalogPath != "" {
				catalog, err = launch.LoadCatalog(catalogPath)
				if err != nil {
					return err
				}
			}
			printNotice(command, "reading %s", allocationsPath)
			tokens, err := launch.LoadAllocations(allocationsPath, catalog, decimalSeparator)
			if err != nil {
				return err
			}
			return flags.runLaunch(command, entryPaths, func(options *launch.Options) (*launch.Summary, error) {
				return launch.Assemble(command.Context(), options, *catalog, tokens)
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&allocationsPath, "allocations", "", "CSV `file` of token allocations")
	command.Flags().StringVar(&decimalSeparator, "decimal-separator", "",
		"the CSV file's decimal `separator`, . or , (default: what its numbers prove)")
	command.Flags().StringVar(&catalogPath, "catalog", "",
		"JSON `file` of assets and markets (default: KAL, ORE and ASH against COIN and USD)")
	requireFlags(command, "allocations")
	return command
}

func newGenesisExportCommand() *cobra.Command {
	var flags launchFlags
	command := &cobra.Command{
		Use:   "export HALTED_GENESIS ENTRY...",
		Short: "Build the successor of an exchange that a theft halted",
		Long: `Replay the halted exchange from the ledger and build a genesis for a new custody account and the
operators of the entries. Tokens carry over, and each new bond comes from its owner's tokens.

Coins in the old custody account count as lost. Coins paid into the new account beforehand, and
then the thieves' bonds, go to the traders who lost coins, in proportion to their losses.`,
		Example: `  kaldera genesis export halted/genesis.json entries/*.json --dry-run
  kaldera genesis export halted/genesis.json entries/*.json --custody-key new-custody.key --funding-key treasury.key`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			halted, err := config.LoadGenesis(arguments[0])
			if err != nil {
				return err
			}
			return flags.runLaunch(command, arguments[1:], func(options *launch.Options) (*launch.Summary, error) {
				return launch.Export(command.Context(), options, halted)
			})
		},
	}
	flags.register(command)
	return command
}
