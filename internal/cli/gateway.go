package cli

import (
	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/node/config"
)

func newGatewayCommand() *cobra.Command {
	var directory string
	settings := config.NewGatewayDefault()
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve traders from a node that has no bond",
		Long: `Serve the API, the streams and the web page until SIGINT or SIGTERM.

A gateway replays the ledger like any node, but signs nothing and accepts no peers. It needs no
configuration file, and it recomputes whatever is lost from its directory. With --snapshot-url it
starts from another node's snapshot, which it verifies. It logs to standard error.`,
		Example: `  kaldera gateway --dir gateway --genesis genesis.json --ledger http://127.0.0.1:8600 --listen 127.0.0.1:8800
  kaldera gateway --dir /var/lib/kaldera-gateway --genesis genesis.json --trusted-proxy 127.0.0.1/32 \
      --ledger https://mirror.example --ledger https://ledger.example --snapshot-url https://node.example`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.PrepareGatewayDirectory(directory, settings); err != nil {
				return err
			}
			return runConfiguredNode(command, settings, newDefaultEnvironment)
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`directory` for the snapshots and the history")
	flags.StringVar(&settings.GenesisFile, "genesis", "", "the network's genesis `file`")
	flags.StringVar(&settings.GenesisHash, "genesis-hash", "", "the published `hash` that the genesis must have")
	flags.StringSliceVar(&settings.Ledger.URLs, "ledger", nil, "`URL` of a ledger replica or mirror, the nearest first; repeat it")
	addProducerKeyFlag(command, settings)
	flags.StringSliceVar(&settings.Snapshot.URLs, "snapshot-url", nil, "API `URL` of a node to start from, which needs no trust; repeat it")
	flags.StringVar(&settings.API.Listen, "listen", settings.API.Listen, "`host:port` of the API, the metrics and the web page")
	flags.Func("trusted-proxy", "`CIDR` of reverse proxies whose X-Forwarded-For names the client (repeatable)",
		newPrefixAppender(&settings.API.TrustedProxies))
	flags.IntVar(&settings.API.RequestsPerSecondMax, "requests-per-second-max", settings.API.RequestsPerSecondMax,
		"request rate allowed to each client address")
	flags.IntVar(&settings.API.SubscribersMax, "subscribers-max", settings.API.SubscribersMax, "number of WebSocket connections")
	flags.Uint32Var(&settings.API.HistoryMiBMax, "history-mib-max", settings.API.HistoryMiBMax, "disk space of the history, in MiB")
	flags.StringVar(&settings.Log.Level, "log-level", settings.Log.Level, "debug, info, warn or error")
	flags.StringVar(&settings.Log.Format, "log-format", settings.Log.Format, "text or json")
	for _, name := range []string{"dir", "genesis", "ledger"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
