package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/bench/traderload"
	"github.com/kaldera-market/kaldera/internal/dev/regions"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

const marketCountUsage = "`number` of markets; those beyond the default 6 are listed, and get only idle orders"

func newBenchTradersCommand() *cobra.Command {
	var settings traderload.Config
	var local traderload.LocalConfig
	command := &cobra.Command{
		Use:   "traders",
		Short: "Time many independent traders, and check their outcomes against the final chain",
		Long: `Run traders with their own keys, connections and forwarded addresses through the Go client. Calls start
on schedule whether or not earlier ones have returned.

Without --gateways, the command starts a network on this machine. With it, the command loads your test
network from bench traders-trace, whose gateways must list this machine as a trusted proxy. Several
machines each take one --shard, with otherwise equal load flags and one --start.`,
		Example: `  kaldera bench traders --traders 4000 --rate 1000
  kaldera bench traders --rate 0 --deposit-rate 0 --withdrawal-rate 0 --withdraw-all
  kaldera bench traders --gateways eu=http://a:8700,us=http://b:8700 --ledger http://mirror:8600 \
      --shards 8 --shard 0 --start 1800000000 --json`,
		Args: cobra.NoArgs,
	}
	addLoadFlags(command, &settings.Load)
	addLocalNetworkFlags(command, &local)
	flags := command.Flags()
	gateways := flags.StringSlice("gateways", nil, "`[REGION=]URL` of each gateway of a running test network")
	flags.StringSliceVar(&settings.LedgerURLs, "ledger", nil, "with --gateways, `URL` of a mirror or replica for the final check")
	flags.StringVar(&settings.Region, "region", "", "the `region` of each trader's first gateway (default: any)")
	flags.IntVar(&settings.ShardCount, "shards", 1, "`number` of machines that divide the traders")
	flags.IntVar(&settings.ShardIndex, "shard", 0, "`index` of this machine, from 0")
	startSeconds := flags.Int64("start", 0, "Unix `time` at which the load starts (default: once the traders have connected)")
	flags.IntVar(&settings.ProcessCount, "processes", 0, "`number` of worker processes (default: what the file descriptor limit requires)")
	flags.DurationVar(&settings.CallTimeout, "timeout", 10*time.Minute, "timeout of each call")
	command.MarkFlagsRequiredTogether("gateways", "ledger")
	for _, name := range []string{"dir", "signers", "markets", "gateway-count", "profile", "block-interval", "fork-probability", "fault", "fault-at", "fault-region", "regions", "idle-accounts", "idle-orders"} {
		command.MarkFlagsMutuallyExclusive("gateways", name)
	}
	command.RunE = func(*cobra.Command, []string) error {
		if settings.ShardCount > 1 && (*startSeconds == 0 || len(*gateways) == 0) {
			return errors.New("--shards needs --gateways, and the same --start on every machine")
		}
		if *startSeconds != 0 {
			settings.StartTime = time.Unix(*startSeconds, 0)
		}
		for _, text := range *gateways {
			settings.Gateways = append(settings.Gateways, traderload.ParseGateway(text))
		}
		report, err := runTraderLoad(command, settings, local)
		if err != nil {
			return err
		}
		return printTraderReport(command, report)
	}
	return command
}

func addTraderFlags(command *cobra.Command, load *traderload.Load) {
	command.Flags().IntVar(&load.TraderCount, "traders", 40_000, "`number` of traders on all machines together")
	command.Flags().Uint64Var(&load.Seed, "seed", 1, "seed of the test network's keys")
}

func addLoadFlags(command *cobra.Command, load *traderload.Load) {
	addTraderFlags(command, load)
	flags := command.Flags()
	flags.DurationVar(&load.Duration, "duration", time.Minute, "period in which calls start")
	flags.IntVar(&load.OrderRate, "rate", 1000, "orders and cancels a second, divided among the traders by Zipf's law")
	flags.IntVar(&load.MakerRate, "maker-rate", 0, "quotes that all makers replace in a second")
	flags.IntVar(&load.MakerCount, "makers", 60, "`number` of makers, five of which send two thirds of the quotes")
	flags.IntVar(&load.LadderQuoteCount, "ladder-quotes", 100, "`number` of quotes in a maker's call")
	flags.IntVar(&load.TradersPerConnection, "traders-per-connection", 1, "`number` of traders that share a client, as a broker's do")
	flags.IntVar(&load.ColdPercent, "cold-percent", 10, "`percent` of the clients that connect only with their first call, which the report times apart")
	flags.IntVar(&load.DepositRate, "deposit-rate", 30, "deposits a second")
	flags.IntVar(&load.WithdrawalRate, "withdrawal-rate", 30, "withdrawals a second")
	flags.IntVar(&load.BurstRate, "burst-rate", 0, "replaces --rate during the burst (default: no burst)")
	flags.DurationVar(&load.BurstStart, "burst-at", 30*time.Second, "time from the start of the load to the burst")
	flags.DurationVar(&load.BurstDuration, "burst-duration", time.Minute, "length of the burst")
	flags.BoolVar(&load.WithdrawAll, "withdraw-all", false, "every trader also withdraws once within --duration")
	flags.BoolVar(&load.OpenStreams, "streams", false, "every trader has the stream and the reads of an open web page")
	flags.BoolVar(&load.AsksOnly, "asks-only", false, "place only resting asks, which leaves the bids of bench traders-bids alone")
}

func addLocalNetworkFlags(command *cobra.Command, local *traderload.LocalConfig) {
	flags := command.Flags()
	flags.StringVar(&local.Directory, "dir", "", "new `directory` that keeps the local network's logs (default: a temporary one)")
	flags.IntVar(&local.SignerCount, "signers", 7, "`number` of signers of the local network")
	flags.IntVar(&local.GatewayCount, "gateway-count", 6, "`number` of gateways of the local network")
	flags.IntVar(&local.MarketCount, "markets", 0, marketCountUsage)
	addProfileFlag(command, &local.Profile, "of the local network")
	addBlockIntervalFlag(command, &local.BlockInterval)
	flags.Float64Var(&local.ForkProbability, "fork-probability", 0, "`share` of the local network's blocks that fork")
	flags.StringVar(&local.Fault, "fault", "", "`fault` of the local network: "+strings.Join(traderload.ListFaults(), ", "))
	flags.DurationVar(&local.FaultOffset, "fault-at", 15*time.Second, "time from the start of the load to the fault")
	flags.StringVar(&local.FaultRegion, "fault-region", "A", "the `region` that cut-region cuts off, or that bank-run wipes")
	addStateFlags(command, &local.State)
	flags.BoolVar(&local.HasRegions, "regions", false, "put the local network in the profile's regions, with their round trips (needs root)")
	completeFlag(command, "fault", traderload.ListFaults()...)
}

func addStateFlags(command *cobra.Command, state *traderload.State) {
	command.Flags().IntVar(&state.IdleAccountCount, "idle-accounts", 0, "`number` of further accounts that exist before the load")
	command.Flags().IntVar(&state.IdleOrderCount, "idle-orders", 0, "`number` of asks that rest far above the market before the load")
}

func runTraderLoad(command *cobra.Command, settings traderload.Config, local traderload.LocalConfig) (_ *traderload.Report, err error) {
	settings.Executable, err = os.Executable()
	if err != nil {
		return nil, err
	}
	hooks := traderload.Hooks{ReportPhase: func(description string) { printNotice(command, "%s", description) }}
	if len(settings.Gateways) > 0 {
		return traderload.Run(command.Context(), settings, hooks)
	}
	if local.Topology = regions.Standard; local.Profile == ledger.ProfileFast {
		local.Topology = regions.Fast
	}
	if local.HasRegions {
		if err := regions.IsolateProcess(); err != nil {
			return nil, err
		}
	}
	if local.Directory == "" {
		local.Directory, err = os.MkdirTemp("", "kaldera-traders-")
		if err != nil {
			return nil, err
		}
		defer func() {
			// An error may name a log file in the directory.
			if err == nil || command.Context().Err() != nil {
				err = cmp.Or(err, os.RemoveAll(local.Directory))
			}
		}()
	}
	return traderload.RunLocal(command.Context(), settings, local, hooks)
}

func printTraderReport(command *cobra.Command, report *traderload.Report) error {
	err := printResult(command, report, report.WriteText)
	if err == nil && report.ViolationCount > 0 {
		return fmt.Errorf("the check against the final chain found %d violations", report.ViolationCount)
	}
	return err
}

func newBenchTradersWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: traderload.WorkerArguments[1], Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return traderload.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func newBenchTradersTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "traders-trace",
		Short:   "Print the trace from which scenario prepare builds a network for bench traders",
		Example: "  kaldera bench traders-trace --traders 40000 --signers 100 > traders.jsonl",
		Args:    cobra.NoArgs,
	}
	traderCount := command.Flags().Int("traders", 40_000, "`number` of traders")
	signerCount := command.Flags().Int("signers", 100, "`number` of signers")
	marketCount := command.Flags().Int("markets", 0, marketCountUsage)
	var profile ledger.Profile
	addProfileFlag(command, &profile, "of the network")
	command.RunE = func(*cobra.Command, []string) error {
		genesis, err := traderload.NewGenesis(*traderCount, *signerCount)
		if err != nil {
			return err
		}
		genesis.Profile = profile
		traderload.SetMarketCount(&genesis, *marketCount)
		trace := workload.Trace{Genesis: genesis, Blocks: func(func(workload.Block, error) bool) {}}
		return trace.Encode(command.OutOrStdout())
	}
	return command
}

func newBenchTradersBidsCommand() *cobra.Command {
	var load traderload.Load
	var ledgerURLs []string
	var state traderload.State
	command := &cobra.Command{
		Use:   "traders-bids",
		Short: "Place the bids that a price drop refunds during bench traders",
		Long: `Give half of the traders one bid each. Once the signers' feeds report KAL/COIN at 1 and KAL/USD at 0.25,
all of those bids are refunded. Run bench traders with --asks-only meanwhile. With --for crash, every trader
gets a bid, and a third of the genesis prices refunds them.`,
		Example: "  kaldera bench traders-bids --traders 40000 --ledger http://ledger:8600",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if state.Bids == "none" {
				state.Bids = ""
			}
			bidCount, err := traderload.BuildState(command.Context(), ledgerURLs, load.Seed, load.TraderCount, state)
			if err != nil {
				return err
			}
			return printResult(command, map[string]int{"bid_count": bidCount}, func(output io.Writer) {
				fmt.Fprintf(output, "The transactions of %d bids are final.\n", bidCount)
			})
		},
	}
	addTraderFlags(command, &load)
	addStateFlags(command, &state)
	command.Flags().StringVar(&state.Bids, "for", traderload.BidsForPriceDrop, "the `fault` that will refund the bids: price-drop, crash, or none for no bids")
	addLedgerURLsFlag(command, &ledgerURLs)
	return command
}

func newBenchTradersMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "traders-merge REPORT...",
		Short:   "Merge the JSON reports of the shards of bench traders",
		Example: "  kaldera bench traders-merge shard0.json shard1.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var merged *traderload.Report
			for _, path := range paths {
				text, err := fileio.ReadText(path)
				if err != nil {
					return err
				}
				report, err := traderload.DecodeReport(text)
				if err == nil && merged != nil {
					err = merged.Merge(report)
				}
				if err != nil {
					return fmt.Errorf("report %s: %w", path, err)
				}
				merged = cmp.Or(merged, report)
			}
			return printTraderReport(command, merged)
		},
	}
}
