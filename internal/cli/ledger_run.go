package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// ledgerService is a producer or a mirror.
type ledgerService interface {
	Handler() http.Handler
	Run(ctx context.Context) error
	Close() error
}

// ledgerServerFlags holds the flags that a producer and a mirror share.
type ledgerServerFlags struct {
	directory     string
	listenAddress string
}

func (f *ledgerServerFlags) addTo(command *cobra.Command, limits *httpapi.Limits, defaultAddress string) {
	addLedgerDirectoryFlag(command, &f.directory)
	flags := command.Flags()
	flags.StringVar(&f.listenAddress, "listen", defaultAddress, "`host:port` of the HTTP API")
	flags.IntVar(&limits.RequestsPerSecond, "rate-limit", httpapi.DefaultRequestsPerSecond,
		"requests a second for each client address")
	flags.Func("trusted-proxy", "`CIDR` of mirrors or proxies whose X-Forwarded-For names the client (repeatable)",
		newPrefixAppender(&limits.TrustedProxies))
	flags.Func("listed-client", "`CIDR` of mirrors, gateways or old signers that go before other clients on the link (repeatable)",
		newPrefixAppender(&limits.ListedClients))
}

func newPrefixAppender(prefixes *[]netip.Prefix) func(text string) error {
	return func(text string) error {
		prefix, err := netip.ParsePrefix(text)
		*prefixes = append(*prefixes, prefix)
		return err
	}
}

// runService serves until the command's context ends, and then closes running.
func (f *ledgerServerFlags) runService(command *cobra.Command, running ledgerService, logger *slog.Logger) error {
	defer ignoreBrokenPipes()()
	serve, err := f.openListener(logger, "serving the ledger")
	if err != nil {
		return errors.Join(err, running.Close())
	}
	group, ctx := errgroup.WithContext(command.Context())
	group.Go(func() error { return serve(ctx, running.Handler()) })
	group.Go(func() error { return running.Run(ctx) })
	return errors.Join(group.Wait(), running.Close())
}

// openListener binds listenAddress. The result serves a handler until its context ends, and then releases the address.
func (f *ledgerServerFlags) openListener(logger *slog.Logger, message string) (serve func(context.Context, http.Handler) error, _ error) {
	connectionsMax, _, err := replication.DivideConnectionCapacity()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	if err := tcpsocket.SelectCongestionControl(listener); err != nil {
		logger.Warn("selecting BBR failed, so large blocks will be slow on long paths; set net.ipv4.tcp_congestion_control=bbr", "error", err)
	}
	logger.Info(message, "url", "http://"+listener.Addr().String(), "directory", f.directory)
	return func(ctx context.Context, handler http.Handler) error {
		return httpserve.ServeWithLimit(ctx, listener, handler, connectionsMax, httpserve.GetNoLimit)
	}, nil
}

func newLedgerRunCommand() *cobra.Command {
	var server ledgerServerFlags
	var settings service.Config
	var replicaListenAddress string
	command := &cobra.Command{
		Use:   "run",
		Short: "Produce blocks and serve the ledger's HTTP API",
		Example: `  kaldera ledger run --dir ledger
  kaldera ledger run --dir ledger --block-interval 500ms --fork-probability 0.1 --fork-mode drop
  kaldera ledger run --dir ledger --manual
  kaldera ledger run --dir ledger --replicas alpha:8610,beta:8610,gamma:8610 --replica-index 0
  kaldera ledger run --dir ledger --join alpha:8610,beta:8610 --replica-address delta:8610`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings.EnableAdmin = settings.EnableAdmin || settings.IsManual
			settings.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if err := bindReplicaAddress(command, &settings.Membership, replicaListenAddress); err != nil {
				return err
			}
			settings.FileSystem = diskspace.NewFileSystem(vfs.Default, settings.Logger)
			settings.InspectData, settings.InspectMemo = protocol.InspectOperation, protocol.InspectMemo
			return settings.FileSystem.RunUntilStopped(command.Context(), func() error {
				producer, err := service.Open(command.Context(), server.directory, settings)
				if err != nil {
					return err
				}
				return server.runService(command, producer, settings.Logger)
			})
		},
	}
	server.addTo(command, &settings.Limits, ledgerhttp.DefaultAddress)
	addPruningFlags(command, &settings.Pruning)
	addWatermarkDirectoryFlag(command, &settings.WatermarkDirectory)
	addForkModeFlag(command, "fork-mode", &settings.ForkMode)
	flags := command.Flags()
	addBlockIntervalFlag(command, &settings.BlockInterval)
	flags.IntVar(&settings.BlockBytesMax, "block-bytes-max", 0,
		"cap on a block in `bytes`; a larger block needs faster links and nodes (default: that of the profile)")
	flags.Uint64Var(&settings.DiskReserveBytes, "disk-reserve", 0,
		"free `bytes` below which only custody, signers, cancels and withdrawals are admitted (default: 2 GiB, at most a quarter of the disk)")
	flags.IntVar(&settings.AccountsMax, "accounts-max", ledgersim.DefaultAccountsMax, "`count` of accounts from which no new address is admitted")
	flags.BoolVar(&settings.IsManual, "manual", false, "produce blocks only on step and fork; implies --admin")
	flags.DurationVar(&settings.StepGapMax, "step-gap-max", 0,
		"with --manual, the most by which a block's timestamp follows its parent's (default: no limit)")
	flags.BoolVar(&settings.EnableAdmin, "admin", false, "accept step, fork and hold from this machine")
	flags.Float64Var(&settings.ForkProbability, "fork-probability", 0,
		"chance that a timed block is a fork")
	flags.Uint64Var(&settings.Seed, "seed", 0, "seed of the forks")
	flags.Uint64Var(&settings.FaucetAmount, "faucet-amount", service.DefaultFaucetAmount,
		"whole units of each coin that the faucet pays")
	flags.StringSliceVar(&settings.Membership.Addresses, "replicas", nil,
		"`host:port` at which each of 3 to 5 replicas accepts the others; the same list on all (default: one replica)")
	flags.IntVar(&settings.Membership.Index, "replica-index", 0, "`index` of this replica in --replicas, from 0")
	flags.StringVar(&replicaListenAddress, "replica-listen", "",
		"`host:port` to bind for the other replicas (default: this replica's own address)")
	flags.Func("witness", "`address` of the custody account, which has priority and whose signers confirm the ledger's head after a power loss "+
		"(default: the priority account that was handed to operators last)", func(text string) error { return settings.Witness.UnmarshalText([]byte(text)) })
	flags.StringSliceVar(&settings.Membership.Contacts, "join", nil, "`host:port` of one or more replicas of a running ledger, to which this one is added")
	flags.StringVar(&settings.Membership.Address, "replica-address", "", "with --join, the `host:port` at which this replica accepts the others")
	command.MarkFlagsRequiredTogether("replicas", "replica-index")
	command.MarkFlagsRequiredTogether("join", "replica-address")
	command.MarkFlagsMutuallyExclusive("replicas", "join")
	return command
}

// bindReplicaAddress sets membership.Listener if the ledger has several replicas.
func bindReplicaAddress(command *cobra.Command, membership *replication.Membership, listenAddress string) (err error) {
	if membership.IsSingle() && !command.Flags().Changed("join") {
		// An empty shell variable must not start a second producer.
		if command.Flags().Changed("replicas") || listenAddress != "" {
			return fmt.Errorf("--replicas has %d addresses, expected 3 to 5", len(membership.Addresses))
		}
		return nil
	}
	if err := membership.Validate(); err != nil {
		return err
	}
	if membership.IsSingle() {
		return errors.New("--join and --replica-address are empty")
	}
	if listenAddress == "" {
		listenAddress = membership.SelectListenAddress(net.LookupIP)
	}
	membership.Listener, err = net.Listen("tcp", listenAddress)
	if err != nil {
		return fmt.Errorf("%w; check --replica-index, or choose another address with --replica-listen", err)
	}
	return nil
}

func newLedgerMirrorCommand() *cobra.Command {
	var server ledgerServerFlags
	var settings mirror.Config
	command := &cobra.Command{
		Use:     "mirror",
		Short:   "Verify and serve a ledger's blocks, and forward submissions and queries to it",
		Example: "  kaldera ledger mirror --dir mirror --ledger " + ledgerhttp.DefaultURL,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			err := mirror.WaitForUpstream(command.Context(), server.directory, settings, func(ctx context.Context, handler http.Handler) error {
				serve, err := server.openListener(settings.Logger, "forwarding heads")
				if err != nil {
					return err
				}
				return serve(ctx, handler)
			})
			if err != nil {
				return err
			}
			settings.FileSystem = diskspace.NewFileSystem(vfs.Default, settings.Logger)
			return settings.FileSystem.RunUntilStopped(command.Context(), func() error {
				running, err := mirror.Open(command.Context(), server.directory, settings)
				if err != nil {
					return err
				}
				return server.runService(command, running, settings.Logger)
			})
		},
	}
	server.addTo(command, &settings.Limits, "127.0.0.1:8601")
	addLedgerURLsFlag(command, &settings.UpstreamURLs)
	addPruningFlags(command, &settings.Pruning)
	command.Flags().Func("producer-key",
		"public `key` that must sign the blocks (default: the one that the ledger names on the first run)",
		func(text string) error { return settings.ProducerKey.UnmarshalText([]byte(text)) })
	return command
}
