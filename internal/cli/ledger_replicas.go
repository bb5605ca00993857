package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const replicaChangeHelp = `

Blocks continue meanwhile. The command returns once the change is complete, and can be interrupted and repeated.
It reads only the producer key from --dir.`

func newLedgerReplicasCommand() *cobra.Command {
	command := &cobra.Command{Use: "replicas", Short: "List, add, remove and move the replicas of a running ledger"}
	command.AddCommand(newReplicasListCommand(),
		newReplicaChangeCommand(&cobra.Command{
			Use: "add ADDRESS", Short: "Add a replica that runs with --join, and let it vote once it has the chain", Args: cobra.ExactArgs(1),
			Example: "  kaldera ledger replicas add delta:8610 --url http://delta:8600 --dir ledger",
		}, 0, -1),
		newReplicaChangeCommand(&cobra.Command{
			Use: "remove ADDRESS", Short: "Remove a replica, which may be stopped", Args: cobra.ExactArgs(1),
			Example: "  kaldera ledger replicas remove delta:8610 --dir ledger",
		}, -1, 0),
		newReplicaChangeCommand(&cobra.Command{
			Use: "move OLD_ADDRESS NEW_ADDRESS", Short: "Add a replica that runs with --join, and then remove another", Args: cobra.ExactArgs(2),
			Example: "  kaldera ledger replicas move alpha:8610 delta:8610 --url http://delta:8600 --dir ledger",
		}, 1, 0))
	return command
}

func newReplicasListCommand() *cobra.Command {
	var ledgerURLs []string
	command := &cobra.Command{
		Use: "list", Short: "Show the replicas", Example: "  kaldera ledger replicas list", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ledgerClient, err := connectLedgerAdmin(command.Context(), ledgerURLs)
			if err != nil {
				return err
			}
			replicas, err := ledgerClient.GetReplicas(command.Context())
			if err != nil {
				return err
			}
			return printReplicas(command, replicas)
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	return command
}

// newReplicaChangeCommand completes command. addedIndex and removedIndex select its arguments, or are negative.
func newReplicaChangeCommand(command *cobra.Command, addedIndex, removedIndex int) *cobra.Command {
	var ledgerURLs []string
	var directory string
	var change ledgerapi.ReplicaChange
	command.Long = command.Short + "." + replicaChangeHelp
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if addedIndex >= 0 {
			change.Add = arguments[addedIndex]
		}
		if removedIndex >= 0 {
			change.Remove = arguments[removedIndex]
		}
		return changeReplicas(command, directory, ledgerURLs, change)
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	addLedgerDirectoryFlag(command, &directory)
	if addedIndex >= 0 {
		command.Flags().StringVar(&change.URL, "url", "", "`URL` at which nodes and mirrors reach the new replica's HTTP API (required)")
		cobra.CheckErr(command.MarkFlagRequired("url"))
	}
	return command
}

func changeReplicas(command *cobra.Command, directory string, ledgerURLs []string, change ledgerapi.ReplicaChange) error {
	producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
	if err != nil {
		return err
	}
	ledgerClient, info, err := fetchLedgerInfo(command, ledgerURLs)
	if err != nil {
		return err
	}
	current, err := ledgerClient.GetReplicas(command.Context())
	if err != nil {
		return err
	}
	// The ledger takes an absent replica for a removed one, so a mistyped address would turn a move into an addition.
	if change.Remove != "" && !hasAddress(current, change.Remove) && !hasAddress(current, change.Add) {
		return addHint(fmt.Errorf("replica %.80q is no member", change.Remove), "run `kaldera ledger replicas list`")
	}
	var lastReason string
	replicas, err := ledgerClient.ChangeReplicas(command.Context(), info.ChainID, producerKey, change, func(reason string) {
		if reason != lastReason {
			fmt.Fprintf(command.ErrOrStderr(), "Waiting: %s\n", reason)
		}
		lastReason = reason
	})
	if err != nil {
		return err
	}
	if change.Remove != "" {
		fmt.Fprintf(command.ErrOrStderr(), "Stop replica %s, and delete its directory.\n", change.Remove)
	}
	return printReplicas(command, replicas)
}

func hasAddress(replicas ledgerapi.Replicas, address string) bool {
	return slices.ContainsFunc(replicas.Replicas, func(replica ledgerapi.Replica) bool { return replica.Address == address })
}

func printReplicas(command *cobra.Command, replicas ledgerapi.Replicas) error {
	return printResult(command, replicas, func(output io.Writer) {
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "INDEX\tADDRESS\tROLE\tURL")
		for _, replica := range replicas.Replicas {
			role := "voter"
			if replica.IsLearner {
				role = "learner"
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", replica.Index, cmp.Or(replica.Address, "-"), role, cmp.Or(replica.URL, "-"))
		}
		_ = table.Flush() // The output reports its own errors.
	})
}
