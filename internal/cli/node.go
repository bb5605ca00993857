package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/ledger"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Set up and run an operator's node"}
	command.AddCommand(newNodeInitCommand(), newNodeRunCommand())
	return command
}

func addNodeDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", ".", "the node's directory, which holds "+config.FileName)
	cobra.CheckErr(command.MarkFlagDirname("dir"))
}

func addProducerKeyFlag(command *cobra.Command, settings *config.Config) {
	command.Flags().StringVar(&settings.Ledger.ProducerKey, "producer-key", "", "on an EVM chain, the public `key` of your own deriver")
}

type nodeInitResult struct {
	ConfigFile     string           `json:"config_file"`
	KeyFile        string           `json:"key_file"`
	SigningKey     ledger.PublicKey `json:"signing_key"`
	SigningAddress string           `json:"signing_address"`
	Endpoint       string           `json:"endpoint"`
}

func newNodeInitCommand() *cobra.Command {
	var directory, genesisFile string
	settings := config.NewDefault()
	command := &cobra.Command{
		Use:   "init",
		Short: "Write a commented configuration file and a signing key",
		Example: `  kaldera node init --dir node --ledger http://127.0.0.1:8600
  kaldera node init --dir /var/lib/kaldera --ledger https://mirror.example --ledger https://ledger.example \
      --peer-listen 0.0.0.0:8900 --endpoint node.example:8900`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if genesisFile != "" {
				settings.GenesisFile, err = filepath.Abs(genesisFile)
				if err != nil {
					return err
				}
			}
			key, err := config.InitDirectory(directory, settings)
			if err != nil {
				return err
			}
			// The genesis may be copied later, and "node run" reports an invalid one.
			if genesis, err := config.LoadGenesis(genesisFile); err == nil {
				key = key.DeriveSigningKey(genesis.ChainID)
			} else if settings.Ledger.ProducerKey != "" { // Only an EVM chain has that setting.
				key = ledger.NewEVMPrivateKey(key.Seed())
			}
			result := nodeInitResult{
				ConfigFile: filepath.Join(directory, config.FileName), KeyFile: filepath.Join(directory, settings.KeyFile),
				SigningKey: key.PublicKey(), SigningAddress: formatKeyAddress(key), Endpoint: settings.Peer.GetEndpoint(),
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "Configuration    %s\nKey file         %s\n", result.ConfigFile, result.KeyFile)
				fmt.Fprintf(output, "Signing key      %s\nSigning address  %s\n", result.SigningKey, result.SigningAddress)
				fmt.Fprintf(output, "Peer endpoint    %s\n\n", result.Endpoint)
				fmt.Fprintf(output,
					"Give the owner a proof of the key: kaldera operator key-proof --dir %s --owner ADDRESS\n",
					directory)
				if genesisFile == "" {
					fmt.Fprintf(output, "Copy the network's genesis to %s.\n",
						filepath.Join(directory, settings.GenesisFile))
				}
				fmt.Fprintf(output, "Start the node with: kaldera node run --dir %s\n", directory)
			})
		},
	}
	addNodeDirectoryFlag(command, &directory)
	flags := command.Flags()
	flags.StringVar(&genesisFile, "genesis", "", "the network's genesis `file` (default DIR/genesis.json)")
	flags.StringArrayVar(&settings.Ledger.URLs, "ledger", settings.Ledger.URLs,
		"`URL` of the ledger; repeat it in order of preference")
	addProducerKeyFlag(command, settings)
	flags.StringArrayVar(&settings.Snapshot.URLs, "snapshot-url", nil,
		"API `URL` of a node to start from, which needs no trust; repeat it for more")
	flags.StringVar(&settings.API.Listen, "api-listen", settings.API.Listen,
		"`host:port` of the API, the metrics and the web page")
	flags.StringVar(&settings.Peer.Listen, "peer-listen", settings.Peer.Listen, "`host:port` on which other nodes connect")
	flags.StringVar(&settings.Peer.Endpoint, "endpoint", "", "`host:port` that other nodes dial (default --peer-listen)")
	flags.StringVar(&settings.Region, "region", "", "`name` of this machine's region, which the node publishes")
	flags.StringVar(&settings.Provider, "provider", "", "`name` of this machine's hosting provider, which the node publishes")
	return command
}
