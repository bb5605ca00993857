package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
)

type prepareOptions struct {
	directory, listenAddress          string
	hostNames, ledgerURLs, mirrorURLs []string
	waitForFinality                   bool
}

func newScenarioPrepareCommand() *cobra.Command {
	var options prepareOptions
	command := &cobra.Command{
		Use:   "prepare NAME|TRACE --dir DIR --hosts HOST,... --ledger URL",
		Short: "Write the keys, genesis and configurations of a test network on separate machines",
		Long: `Write DIR/ledger and one directory DIR/nodes/INDEX for each host. The files depend only on the
arguments, so either copy DIR to the machines or run the same command on each.

Every key derives from the seed. Never put real funds on such a network.`,
		Example: "  kaldera scenario prepare steady --dir net --hosts alpha,beta,gamma,delta --ledger http://alpha:8600",
	}
	source := addTraceFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return prepareHosts(command, source, arguments[0], options)
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "output directory")
	flags.StringSliceVar(&options.hostNames, "hosts", nil, "host name or IP address of each node")
	flags.StringSliceVar(&options.ledgerURLs, "ledger", nil, "URL of the ledger, or of each of its replicas")
	flags.StringSliceVar(&options.mirrorURLs, "mirrors", nil,
		"for each host, the URL of the mirror or replica that it prefers")
	flags.StringVar(&options.listenAddress, "listen", "", "IP address that the nodes bind (default: each node's host)")
	flags.BoolVar(&options.waitForFinality, "wait-for-finality", false, "make the nodes sign only final blocks")
	for _, name := range []string{"dir", "hosts", "ledger"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func prepareHosts(command *cobra.Command, source *traceSource, argument string, options prepareOptions) error {
	hosts, err := options.listHosts()
	if err != nil {
		return err
	}
	if _, isBuiltin := scenario.FindBuiltin(argument); isBuiltin && !source.flags.Changed("nodes") {
		cobra.CheckErr(source.flags.Set("nodes", strconv.Itoa(len(hosts))))
	}
	trace, err := source.loadTrace(argument)
	if err != nil {
		return err
	}
	network, err := devnet.PrepareHosts(options.directory, trace.Genesis, source.seed, hosts, options.waitForFinality)
	if err != nil {
		return err
	}
	described := network.Exchange.DescribeNetwork()
	result := map[string]any{"network_id": described.ComputeID(), "genesis_hash": described.GenesisHash, "custody_address": network.Custody}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, `Wrote %d nodes with genesis hash %s and network id %[6]s. Next:

  kaldera ledger run --dir %[3]s/ledger --listen HOST:PORT   # on the ledger's machine; replicas add --replicas and --replica-index
  kaldera node run --dir %[3]s/nodes/INDEX                   # on each host
  kaldera scenario play %[4]s --ledger %[5]s   # with the same seed and shape flags
`, len(hosts), described.GenesisHash, options.directory, argument, strings.Join(options.ledgerURLs, ","), described.ComputeID())
	})
}

func (o *prepareOptions) listHosts() ([]devnet.Host, error) {
	if len(o.mirrorURLs) > 0 && len(o.mirrorURLs) != len(o.hostNames) {
		return nil, fmt.Errorf("--mirrors has %d URLs, expected one for each of the %d hosts",
			len(o.mirrorURLs), len(o.hostNames))
	}
	hosts := make([]devnet.Host, len(o.hostNames))
	for index, name := range o.hostNames {
		hosts[index] = devnet.Host{Name: name, ListenAddress: o.listenAddress, LedgerURLs: o.ledgerURLs}
		if len(o.mirrorURLs) > 0 {
			preferredURL := o.mirrorURLs[index]
			otherURLs := slices.DeleteFunc(slices.Clone(o.ledgerURLs), func(url string) bool { return url == preferredURL })
			hosts[index].LedgerURLs = append([]string{preferredURL}, otherURLs...)
		}
	}
	return hosts, nil
}

func newScenarioPlayCommand() *cobra.Command {
	var options scenario.PlayOptions
	command := &cobra.Command{
		Use:   "play NAME|TRACE --ledger URL",
		Short: "Submit a trace's transactions to a network that scenario prepare wrote",
		Long: `Submit one block of the trace for each block of a running ledger, and wait until all are final.
Faults are skipped. Check the result with kaldera audit.`,
		Example: "  kaldera scenario play steady --ledger http://alpha:8600",
	}
	source := addTraceFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		trace, err := source.loadTrace(arguments[0])
		if err != nil {
			return err
		}
		options.Seed, options.OnProgress = source.seed, newBlockProgress(command)
		report, err := scenario.Play(command.Context(), trace, options)
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "Blocks %d to %d: %d transactions final, %d resubmitted, %d lines skipped.\n",
				report.FirstHeight, report.LastHeight, report.FinalCount, report.ResubmittedCount, report.SkippedLineCount)
			fmt.Fprintf(output, "The slowest block took %d ms to submit; %d were late.\n",
				report.SubmitMsMax, report.LateBlockCount)
			for _, expectation := range report.Expectations {
				fmt.Fprintln(output, expectation)
			}
		})
	}
	command.Flags().Uint64Var(&options.FirstHeight, "first-height", 0, "ledger block for the trace's first block (default: soon)")
	command.Flags().IntVar(&options.ShardCount, "shards", 1, "number of players that share the traders; needs the same --first-height")
	command.Flags().IntVar(&options.ShardIndex, "shard", 0, "index of this player")
	command.Flags().StringSliceVar(&options.LedgerURLs, "ledger", nil, "URL of the ledger, or of each of its replicas")
	cobra.CheckErr(command.MarkFlagRequired("ledger"))
	return command
}
