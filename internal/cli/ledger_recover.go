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
		Short: "Let a stopped replica start although no other replica can confirm its directory",
		Long: `Let a stopped replica start although no other replica can confirm its directory.

A single replica needs this after a reboot, a move or an upgrade. Several replicas need it only when a
majority has rebooted or lost its disks while one is absent or empty. Stop all replicas first, and never start
an absent one again with its old directory. The command refuses a directory that lacks a block that a node has.`,
		Example: `  kaldera ledger recover --dir ledger --heads node/data/ledger-heads.json
  kaldera ledger recover --dir ledger --replica-index 1 --node https://node.example.com`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("replica-index") {
				options.ReplicaIndex = &replicaIndex
			}
			hasNoNodes, _ := command.Flags().GetBool("without-nodes")
			options.AcceptsLoss = hasNoNodes || options.DiscardsWatermark
			if !hasNoNodes && !options.AbandonsLostBlocks && len(headsPaths)+len(nodeURLs) == 0 {
				return fmt.Errorf("name nodes with --heads or --node, or pass --without-nodes if none follows the ledger in %s", directory)
			}
			if err := collectNodeHeads(command.Context(), &options, headsPaths, nodeURLs); err != nil {
				return err
			}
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
	flags.StringArrayVar(&headsPaths, "heads", nil, "ledger-heads.json `file` from a node's data directory (repeatable)")
	flags.StringSliceVar(&nodeURLs, "node", nil, "`URL` of a live node whose blocks the directory must hold (repeatable)")
	flags.Bool("without-nodes", false, "compare with no node, because none follows this ledger")
	flags.BoolVar(&options.DiscardsWatermark, "discard-watermark", false,
		"accept the loss of blocks that this machine has published and no given node has")
	flags.BoolVar(&options.AbandonsLostBlocks, "abandon-lost-blocks", false,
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
