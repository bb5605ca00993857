package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/ledger"
)

func addWatermarkDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "watermark-dir", "",
		"memory-backed `directory` for the watermark that detects an old disk; a reboot must clear it (default: in /dev/shm)")
}

func newLedgerRecoverCommand() *cobra.Command {
	var directory string
	var replicaIndex int
	var headsPaths, nodeURLs []string
	var options service.RecoverOptions
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let the ledger resume from a stopped replica although other replicas or the signers cannot confirm it",
		Long: `Let the ledger resume from a stopped replica although other replicas or the signers cannot confirm it.

After a power loss, starting all replicas and the signers' nodes is enough. If some replicas cannot return,
stop the others, run this on each of them, and start them. The signers must still confirm the ledger's head,
unless a flag waives that. The decision is kept in memory only, until the ledger has resumed once.
The command refuses a directory that lacks a block that a given node has.`,
		Example: `  kaldera ledger recover --dir ledger --replica-index 1
  kaldera ledger recover --dir ledger --without-nodes --heads node/data/ledger-heads.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("replica-index") {
				options.ReplicaIndex = &replicaIndex
			}
			// Whoever accepts a loss waives the weaker evidence too.
			waivers := &options.Waivers
			waivers.Watermarks = waivers.Watermarks || waivers.Objections
			waivers.Reports = waivers.Reports || waivers.Watermarks
			if err := collectNodeHeads(command.Context(), &options, headsPaths, nodeURLs); err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), "Reading every block of the chain.")
			recovery, err := service.Recover(directory, options)
			if err != nil {
				return fmt.Errorf("recover %s: %w", directory, err)
			}
			return printResult(command, recovery, func(output io.Writer) {
				fmt.Fprintf(output, "Recovered at block %d with hash %s.\nStart the replica before this machine's next reboot.\n",
					recovery.Head.Height, recovery.Head.Hash)
			})
		},
	}
	addLedgerDirectoryFlag(command, &directory)
	addWatermarkDirectoryFlag(command, &options.WatermarkDirectory)
	flags := command.Flags()
	flags.IntVar(&replicaIndex, "replica-index", 0, "`index` of this replica, if the ledger has several")
	flags.BoolVar(&options.ResetsMembers, "reset-replicas", false, "forget the replicas, so that this one starts as index 0 of any --replicas, and the others start empty")
	command.MarkFlagsMutuallyExclusive("reset-replicas", "replica-index")
	flags.StringArrayVar(&headsPaths, "heads", nil, "ledger-heads.json `file` from a node's data directory (repeatable)")
	flags.StringSliceVar(&nodeURLs, "node", nil, "`URL` of a live node whose blocks the directory must hold (repeatable)")
	flags.BoolVar(&options.Waivers.Reports, "without-nodes", false, "resume without the signers' reports; a node that has more blocks can still object")
	flags.BoolVar(&options.Waivers.Watermarks, "discard-watermark", false,
		"also accept the loss of blocks that a replica remembers to have published")
	flags.BoolVar(&options.Waivers.Objections, "abandon-lost-blocks", false,
		"continue this directory's branch although another one is signed; nodes on the other branch halt")
	return command
}

func collectNodeHeads(ctx context.Context, options *service.RecoverOptions, headsPaths, nodeURLs []string) error {
	for _, path := range headsPaths {
		heads, err := service.LoadSignedHeads(path)
		if err != nil {
			return err
		}
		options.Heads = append(options.Heads, heads)
	}
	for _, nodeURL := range nodeURLs {
		node, err := client.New(nodeURL)
		if err != nil {
			return err
		}
		status, err := node.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("%w; for a stopped node, use --heads", err)
		}
		if status.State != api.StateLive {
			return fmt.Errorf("node %s is %s, so it may have newer blocks than it reports; use --heads with its ledger-heads.json", nodeURL, status.State)
		}
		options.HeightMin = max(options.HeightMin, status.Height, status.LedgerHeight)
		for _, height := range []uint64{status.FinalHeight, status.Height} {
			block, err := node.GetBlock(ctx, height)
			if err != nil {
				return fmt.Errorf("read block %d of node %s: %w; use --heads with its ledger-heads.json", height, nodeURL, err)
			}
			ref := ledger.BlockRef{Height: height, Hash: block.BlockHash}
			options.NodeBlocks = append(options.NodeBlocks, service.NodeBlock{BlockRef: ref, TimestampMs: block.TimestampMs, HeadHeight: status.Height})
		}
	}
	return nil
}
