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
	options.Entries, err = loadEntries(entryPaths)
	if err != nil {
		return nil, err
	}
	if err := selectChain(command, options.Entries[0].ChainID); err != nil {
		return nil, err
	}
	for name, text := range f.parameters {
		parameter, value, err := parseParameterValue(name, text, func() (ledger.Profile, error) {
			if getChainID(command).IsEVM() {
				return ledger.ProfileStandard, nil
			}
			info, err := options.Ledger.GetInfo(command.Context())
			return info.Profile, err
		})
		if err != nil {
			return nil, err
		}
		options.Parameters[parameter] = value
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
	var inputs assemblyInputs
	command := &cobra.Command{
		Use:   "assemble ENTRY...",
		Short: "Build a genesis and hand custody to the operators",
		Long: `Build a genesis from the operators' entries and a CSV file of token allocations, hand the custody
account to the operators' multisig, and print the genesis hash and the supplies.

The CSV file has a column "address" and one column for each token. Bonds are in addition to it.
Every input is checked before the handover, which cannot be undone. The command can be repeated
with the same entries, after an interruption or to correct the allocations.

For entries of an EVM chain it sends nothing: kaldera-evm deploy then creates the contract.`,
		Example: `  kaldera genesis assemble entries/*.json --allocations tokens.csv --dry-run
  kaldera genesis assemble entries/*.json --allocations tokens.csv --custody-key custody.key --funding-key treasury.key
  kaldera genesis assemble entries/*.json --allocations tokens.csv --evm-rpc URL --coin COIN=0x...,USD=0x... --blocks-per-height 2`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, entryPaths []string) error {
			return flags.runLaunch(command, entryPaths, func(options *launch.Options) (*launch.Summary, error) {
				return inputs.assembleGenesis(command, options)
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&inputs.allocationsPath, "allocations", "", "CSV `file` of token allocations")
	command.Flags().StringVar(&inputs.decimalSeparator, "decimal-separator", "",
		"the CSV file's decimal `separator`, . or , (default: what its numbers prove)")
	command.Flags().StringVar(&inputs.catalogPath, "catalog", "",
		"JSON `file` of assets and markets (default: KAL, ORE and ASH against COIN and USD)")
	inputs.evm.register(command)
	requireFlags(command, "allocations")
	return command
}

// assemblyInputs are the flags that only genesis assemble has.
type assemblyInputs struct {
	allocationsPath, decimalSeparator, catalogPath string
	evm                                            evmLaunchFlags
}

func (a *assemblyInputs) assembleGenesis(command *cobra.Command, options *launch.Options) (*launch.Summary, error) {
	evm, err := a.evm.loadOptions(command, getChainID(command))
	if err != nil {
		return nil, err
	}
	catalog := new(protocol.NewDefaultCatalog())
	if a.catalogPath != "" {
		catalog, err = launch.LoadCatalog(a.catalogPath, getChainID(command))
	} else if evm != nil {
		catalog, err = evm.NewDefaultCatalog(command.Context())
	}
	if err != nil {
		return nil, err
	}
	printNotice(command, "reading %s", a.allocationsPath)
	tokens, err := launch.LoadAllocations(a.allocationsPath, getChainID(command), catalog, a.decimalSeparator)
	if err != nil {
		return nil, err
	}
	if evm != nil {
		return launch.AssembleEVM(command.Context(), options, evm, *catalog, tokens)
	}
	return launch.Assemble(command.Context(), options, *catalog, tokens)
}

func newGenesisExportCommand() *cobra.Command {
	var flags launchFlags
	command := &cobra.Command{
		Use:   "export HALTED_GENESIS ENTRY...",
		Short: "Build the successor of an exchange that has closed, or that a theft halted",
		Long: `Replay the halted exchange from the ledger and build a genesis for a new custody account and the
operators of the entries. Tokens carry over, and each new bond comes from its owner's tokens.

A closing has paid out every coin. After a theft, coins in the old custody account count as lost. Coins paid into
the new account beforehand, and then the thieves' bonds, go to the traders who lost coins,
in proportion to their losses. First restart every replica of the ledger with --witness and the new
custody address; after a theft, a spare priority address is refused without it.`,
		Example: `  kaldera genesis export halted/genesis.json entries/*.json --dry-run
  kaldera genesis export halted/genesis.json entries/*.json --custody-key new-custody.key --funding-key treasury.key`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			halted, err := config.LoadGenesis(arguments[0])
			if err != nil {
				return err
			}
			if err := halted.ChainID.RefuseIfEVM("genesis export"); err != nil {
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
