package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/connect"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

// secretBytesMax keeps a key file or another wrong file from passing for a secret.
const secretBytesMax = 128

type connectFlags struct {
	key           keyFlag
	listenAddress string
	secretPath    string
	options       connect.Options
}

func newConnectCommand() *cobra.Command {
	var flags connectFlags
	command := &cobra.Command{
		Use:   "connect",
		Short: "Serve Binance's spot API on this machine, for bots that use CCXT",
		Long: "Serve Binance's spot REST and WebSocket API for one account, and print a CCXT configuration for it. " +
			"A bot sees only final fills, balances and closures, and cannot move funds.",
		Example: `  kaldera connect --key bot.key
  kaldera connect --key bot.key --listen 127.0.0.1:9000 --api-key mybot --api-secret-file secret.txt --cancel-after 0`,
		Args: cobra.NoArgs,
	}
	flags.key.register(command)
	flags.key.registerAccount(command)
	addNetworkFlags(command)
	command.Flags().StringVar(&flags.listenAddress, "listen", "127.0.0.1:8900", "`address` of the API")
	command.Flags().StringVar(&flags.options.APIKey, "api-key", "", "`key` that the bot sends (default: derived from the secret)")
	command.Flags().StringVar(&flags.secretPath, "api-secret-file", "", "`file` with the secret that signs the bot's requests (default: a random one in --dir)")
	command.Flags().StringVar(&flags.options.Directory, "dir", "", "`directory` of the orders, fills and client order ids (default: the key file's path with .connect)")
	command.Flags().DurationVar(&flags.options.CancelAfter, "cancel-after", time.Minute,
		"the exchange cancels all of the account's orders once the bot has been inactive this long; 0 turns that off")
	command.Flags().DurationVar(&flags.options.RequestTimeout, "timeout", 45*time.Second, "how long a request waits before its outcome is reported as unknown")
	return runWithClient(command, func(nodes *client.Client, _ []string) error { return flags.runConnector(command, nodes) })
}

// loadCredentials creates the default secret at the first start.
func (f *connectFlags) loadCredentials() (err error) {
	if f.secretPath == "" {
		f.secretPath = filepath.Join(f.options.Directory, "api-secret")
		if _, err = os.Stat(f.secretPath); errors.Is(err, fs.ErrNotExist) {
			err = fileio.Save(f.secretPath, []byte(rand.Text()+rand.Text()+"\n"), 0o600)
		}
		if err != nil {
			return err
		}
	}
	text, err := fileio.ReadText(f.secretPath)
	if err != nil {
		return fmt.Errorf("--api-secret-file: %w", err)
	}
	secret := strings.TrimSpace(string(text))
	if secret == "" || len(secret) > secretBytesMax || strings.ContainsAny(secret, "\r\n") {
		return fmt.Errorf("%s must hold one line of 1 to %d bytes, which is the secret", f.secretPath, secretBytesMax)
	}
	f.options.Credentials = connect.Credentials{APIKey: cmp.Or(f.options.APIKey, connect.DeriveAPIKey(secret)), Secret: secret}
	f.secretPath, err = filepath.Abs(f.secretPath)
	return err
}

// selectNodes returns the view of nodes for the key's network. Without a network id it trusts them, because it could otherwise
// never settle an unconfirmed order. A connector takes their word for every other outcome too, and sends no payment.
func (f *connectFlags) selectNodes(command *cobra.Command, nodes *client.Client) (*client.Client, error) {
	probe, err := connectToNetwork(command, nodes, f.key.path, func(selected *client.Client) (*client.Trader, error) {
		nodes = selected
		return selected.NewTrader(command.Context(), f.options.Key, client.TraderOptions{Account: f.options.Account})
	})
	if err != nil {
		return nil, err
	}
	probe.Close()
	if givenID, err := parseNetworkID(command); err != nil || !givenID.IsZero() || nodes.IsLoopback() {
		return nodes, err
	}
	if stored, err := selectNetwork(probe.Network(), false, f.key.path); err != nil || !stored.ID.IsZero() {
		return nodes, err
	}
	return nodes.WithTrustedNodes(), nil
}

func (f *connectFlags) openConnector(command *cobra.Command, nodes *client.Client) (_ *connect.Connector, err error) {
	if timeout := f.options.RequestTimeout; timeout <= 0 || timeout > connect.RequestTimeoutMax {
		return nil, fmt.Errorf("--timeout is %s, expected more than 0 and at most %s", timeout, connect.RequestTimeoutMax)
	}
	if f.options.Key, f.options.Account, err = f.key.loadKeyWithAccount(); err != nil {
		return nil, err
	}
	if f.options.Account.IsZero() {
		printNotice(command, "warning: %s can also withdraw; give the connector a trade-only key (`kaldera trade-key new`)", f.key.path)
	}
	f.options.Directory = cmp.Or(f.options.Directory, f.key.path+".connect")
	if err := os.MkdirAll(f.options.Directory, 0o700); err != nil {
		return nil, err
	}
	if err := f.loadCredentials(); err != nil {
		return nil, err
	}
	f.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if nodes, err = f.selectNodes(command, nodes); err != nil {
		return nil, err
	}
	nodeURLs, _ := command.Flags().GetStringSlice("node") // runWithClient has defined it.
	for _, nodeURL := range nodeURLs {
		node, err := client.New(nodeURL)
		if err != nil {
			return nil, err
		}
		f.options.HistoryNodes = append(f.options.HistoryNodes, node.WithSharedConnections(nodes))
	}
	return connect.Open(command.Context(), nodes, f.options)
}

func (f *connectFlags) runConnector(command *cobra.Command, nodes *client.Client) (err error) {
	connector, err := f.openConnector(command, nodes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, connector.Close()) }()
	listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", f.listenAddress)
	if err != nil {
		return addHint(err, "choose another address with --listen")
	}
	defer listener.Close()
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	if !address.Addr().IsLoopback() {
		printNotice(command, "warning: other machines can reach %s, and its traffic is not encrypted", address)
	}
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	configuration, err := connector.BuildConfiguration(address.String(), f.secretPath)
	if err == nil {
		err = printResult(command, configuration, func(output io.Writer) {
			fmt.Fprintf(output, "// JavaScript: exchange.mjs\n%s\n# Python: exchange.py\n%s\n", configuration.JavaScript, configuration.Python)
		})
	}
	if err != nil {
		return err
	}
	return serveConnector(command, connector, listener)
}

func serveConnector(command *cobra.Command, connector *connect.Connector, listener net.Listener) error {
	ctx, cancel := context.WithCancel(command.Context())
	var workers errgroup.Group
	workers.Go(func() error {
		defer cancel()
		return connector.Serve(ctx, listener)
	})
	printNotice(command, "listening on %s; requests wait until the account's state is final", listener.Addr())
	if connector.WaitUntilReady(ctx) == nil {
		printNotice(command, "ready")
	}
	return workers.Wait()
}
