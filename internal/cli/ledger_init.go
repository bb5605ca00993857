package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// faucetSupplyUnits is the faucet's initial balance of each coin, in whole units.
const faucetSupplyUnits = 100_000_000

type ledgerInitFlags struct {
	directory          string
	watermarkDirectory string
	chainID            string
	coins              []string
	fundedAccounts     []string
	priorityAddresses  []string
	profile            ledger.Profile
	hasFaucet          bool
}

func newLedgerInitCommand() *cobra.Command {
	var settings ledgerInitFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a ledger directory with a new producer key",
		Long: `Create a ledger directory with a new producer key.

To launch an exchange, pass the address of a bootstrap key to --priority. That address becomes the
custody account once the key hands it to the operators' multisig.`,
		Example: `  kaldera ledger init --dir ledger --faucet
  kaldera ledger init --dir ledger --priority "$CUSTODY" --fund "$TRADER:COIN=1000,USD=250.5" --fund "$OPERATOR"`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return initLedger(command, &settings) },
	}
	addLedgerDirectoryFlag(command, &settings.directory)
	addWatermarkDirectoryFlag(command, &settings.watermarkDirectory)
	addProfileFlag(command, &settings.profile, "of the ledger")
	flags := command.Flags()
	flags.StringVar(&settings.chainID, "chain-id", "",
		"name of the chain, which every signature covers (default: a unique one)")
	flags.StringSliceVar(&settings.coins, "coin", []string{"COIN:3", "USD:3"}, "a coin as `SYMBOL:DECIMALS` (repeatable)")
	flags.StringArrayVar(&settings.fundedAccounts, "fund", nil,
		"create an account: `ADDRESS[:COIN=AMOUNT,...]` (repeatable)")
	flags.StringSliceVar(&settings.priorityAddresses, "priority", nil,
		"create an account whose transactions go first: `ADDRESS` (repeatable)")
	flags.BoolVar(&settings.hasFaucet, "faucet", false, "add a faucet that gives coins to anyone")
	return command
}

func initLedger(command *cobra.Command, settings *ledgerInitFlags) error {
	options := service.InitOptions{
		ProducerKey: keyfile.Generate(), WatermarkDirectory: cmp.Or(settings.watermarkDirectory, replication.GetDefaultWatermarkDirectory()),
	}
	genesis, err := settings.buildGenesis(options.ProducerKey.PublicKey())
	if err != nil {
		return err
	}
	if settings.hasFaucet {
		options.FaucetKey = keyfile.Generate()
		faucet := ledgersim.GenesisAccount{Address: options.FaucetKey.Address()}
		for _, coin := range genesis.Coins {
			faucet.Balances = append(faucet.Balances, faucetSupplyUnits*protocol.ComputeScale(coin.Decimals))
		}
		genesis.Accounts = append(genesis.Accounts, faucet)
	}
	if err := service.Init(settings.directory, genesis, options); err != nil {
		return err
	}
	result := map[string]any{
		"chain_id": genesis.ChainID, "producer_key": genesis.ProducerKey, "profile": genesis.Profile, "head": genesis.ComputeBlockRef(),
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Created ledger %s with producer key %s.\nStart it with: kaldera ledger run --dir %q\n",
			genesis.ChainID, genesis.ProducerKey, settings.directory)
	})
}

func (f *ledgerInitFlags) buildGenesis(producerKey ledger.PublicKey) (*ledgersim.Genesis, error) {
	genesis := &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion,
		// Two ledgers with one chain id would accept each other's transactions.
		ChainID:     ledger.ChainID(cmp.Or(f.chainID, fmt.Sprintf("kaldera-%.12s", producerKey))),
		ProducerKey: producerKey,
		Profile:     f.profile,
		TimestampMs: uint64(time.Now().UnixMilli()),
	}
	for _, text := range f.coins {
		symbol, decimalsText, _ := strings.Cut(text, ":")
		decimals, err := strconv.ParseUint(decimalsText, 10, 8)
		if err != nil {
			return nil, fmt.Errorf("--coin %.40q does not have the form SYMBOL:DECIMALS, such as USD:3", text)
		}
		genesis.Coins = append(genesis.Coins, ledger.Coin{Symbol: strings.ToUpper(symbol), Decimals: uint8(decimals)})
	}
	for _, text := range f.fundedAccounts {
		account, err := parseFundedAccount(text, genesis.Coins)
		if err != nil {
			return nil, fmt.Errorf("--fund: %w", err)
		}
		genesis.Accounts = append(genesis.Accounts, account)
	}
	for _, text := range f.priorityAddresses {
		address, err := ledger.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("--priority: %w", err)
		}
		index := slices.IndexFunc(genesis.Accounts, func(account ledgersim.GenesisAccount) bool {
			return account.Address == address
		})
		if index < 0 {
			index, genesis.Accounts = len(genesis.Accounts), append(genesis.Accounts,
				ledgersim.GenesisAccount{Address: address})
		}
		genesis.Accounts[index].IsPriority = true
	}
	return genesis, nil
}

// parseFundedAccount parses ADDRESS[:COIN=AMOUNT,...].
func parseFundedAccount(text string, coins []ledger.Coin) (account ledgersim.GenesisAccount, err error) {
	addressText, balancesText, hasBalances := strings.Cut(text, ":")
	account.Address, err = ledger.ParseAddress(addressText)
	if err != nil || !hasBalances {
		return account, err
	}
	account.Balances = make([]uint64, len(coins))
	for balanceText := range strings.SplitSeq(balancesText, ",") {
		symbol, amountText, _ := strings.Cut(balanceText, "=")
		coinIndex := ledgersim.FindCoin(coins, strings.ToUpper(strings.TrimSpace(symbol)))
		if coinIndex < 0 || account.Balances[coinIndex] != 0 {
			return account, fmt.Errorf("balance %.40q is not COIN=AMOUNT, or its coin is unknown or repeated", balanceText)
		}
		account.Balances[coinIndex], err = protocol.ParseAmount(strings.TrimSpace(amountText),
			coins[coinIndex].Decimals)
		if err != nil {
			return account, err
		}
	}
	return account, nil
}
