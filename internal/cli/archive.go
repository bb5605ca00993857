package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/location"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/ops/archiver"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Write and check an archive of old blocks and snapshots"}
	command.AddCommand(newArchiveRunCommand(), newArchiveVerifyCommand())
	return command
}

func addArchiveFlag(command *cobra.Command, store *archive.Store) {
	command.Flags().Func("archive", "`location` of the archive: "+location.Syntax, func(text string) (err error) {
		if *store != nil {
			return fmt.Errorf("this command takes one archive, and already has %s", *store)
		}
		*store, err = location.Open(text)
		return err
	})
}

func addArchivesFlag(command *cobra.Command, stores *[]archive.Store, usage string) {
	command.Flags().Func("archive", usage+": "+location.Syntax+" (repeatable)", func(text string) error {
		store, err := location.Open(text)
		*stores = append(*stores, store)
		return err
	})
}

// addPruningFlags adds the flags that a replica and a mirror share.
func addPruningFlags(command *cobra.Command, settings *pruning.Config) {
	addArchivesFlag(command, &settings.Archives, "`location` of an archive, which turns pruning on")
	command.Flags().DurationVar(&settings.Retention, "retention", 0,
		fmt.Sprintf("ledger time for which archived blocks and their index stay on this disk (default %.0fh)", pruning.DefaultRetention.Hours()))
}

// archiverFlags holds the flags that name a ledger, its exchange and an archive.
type archiverFlags struct {
	config      archiver.Config
	ledgerURLs  []string
	genesisPath string
}

func (f *archiverFlags) addTo(command *cobra.Command) {
	addArchiveFlag(command, &f.config.Store)
	addLedgerURLsFlag(command, &f.ledgerURLs)
	command.Flags().StringVar(&f.genesisPath, "genesis", "", "the exchange's genesis `file` (default: from the ledger)")
	requireFlags(command, "archive")
}

func (f *archiverFlags) openArchiver(
	command *cobra.Command, create func(context.Context, archiver.Config) (*archiver.Archiver, error),
) (_ *archiver.Archiver, err error) {
	if f.config.Ledger, err = ledgerhttp.NewFailoverClient(f.ledgerURLs...); err != nil {
		return nil, err
	}
	if f.genesisPath != "" {
		if f.config.Genesis, err = config.LoadGenesis(f.genesisPath); err != nil {
			return nil, err
		}
	}
	f.config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	return create(command.Context(), f.config)
}

func newArchiveRunCommand() *cobra.Command {
	var settings archiverFlags
	var listenAddress string
	command := &cobra.Command{
		Use:   "run",
		Short: "Copy final blocks and certified snapshots into an archive",
		Long: `Copy the ledger's final blocks into an archive, and save certified snapshots and audit states there.
A directory must exist. S3 credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Run one process for each archive.`,
		Example: `  kaldera archive run --archive /srv/archive --genesis genesis.json
  kaldera archive run --archive s3+https://s3.example/kaldera --genesis genesis.json --ledger https://mirror.example`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer ignoreBrokenPipes()()
			running, err := settings.openArchiver(command, archiver.NewAfterOutage)
			if command.Context().Err() != nil {
				return nil // A stop during the wait for the ledger is as clean as a later one.
			}
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return fmt.Errorf("%w; choose another address with --listen", err)
			}
			running.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
			routes := http.NewServeMux()
			routes.Handle("GET /metrics", promhttp.HandlerFor(running.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 1}))
			group, ctx := errgroup.WithContext(command.Context())
			group.Go(func() error { return httpserve.Serve(ctx, listener, routes) })
			running.Run(ctx)
			return group.Wait()
		},
	}
	settings.addTo(command)
	flags := command.Flags()
	flags.StringVar(&listenAddress, "listen", "127.0.0.1:8602", "`host:port` of /metrics")
	flags.DurationVar(&settings.config.SegmentDuration, "segment-duration", archive.DefaultSegmentDuration, "ledger time after which a segment of blocks is saved")
	flags.DurationVar(&settings.config.States.Interval, "snapshot-interval", archive.DefaultStateInterval, "longest ledger time between snapshots")
	flags.Uint64Var(&settings.config.States.BlockBytes, "snapshot-block-bytes", archive.DefaultStateBlockBytes,
		"`bytes` of blocks after which a snapshot is saved earlier; at least twice the last snapshot's size")
	return command
}

func newArchiveVerifyCommand() *cobra.Command {
	var settings archiverFlags
	var repairs bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every block and snapshot of an archive",
		Long: `Check every block of an archive against the ledger's headers, every snapshot against its certificate, and every index.
The exit status is not 0 if a file is missing or invalid, or if the archive lacks a block that the ledger has pruned.`,
		Example: "  kaldera archive verify --archive /srv/archive --genesis genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			opened, err := settings.openArchiver(command, archiver.New)
			if err != nil {
				return err
			}
			result, err := opened.Verify(command.Context(), repairs)
			if err != nil {
				return err
			}
			err = printResult(command, result, func(output io.Writer) {
				for _, repaired := range result.Repaired {
					fmt.Fprintln(output, "Repaired:", repaired)
				}
				for _, problem := range result.Problems {
					fmt.Fprintln(output, "Invalid:", problem)
				}
				fmt.Fprintf(output, "Checked blocks 0 to %d in %d segments, %d snapshots and %d audit states. The ledger's last final block is %d.\n",
					result.LastHeight, result.SegmentCount, result.SnapshotCount, result.AuditStateCount, result.FinalHeight)
			})
			if err != nil || len(result.Problems) == 0 {
				return err
			}
			return fmt.Errorf("the archive has missing or invalid files (%d)", len(result.Problems))
		},
	}
	settings.addTo(command)
	command.Flags().BoolVar(&repairs, "repair", false, "write invalid segments and indexes again, and unlist invalid states; stop the archiver first")
	return command
}
