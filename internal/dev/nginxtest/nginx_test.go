//go:build nginx

package nginxtest

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/web"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

// mainConfiguration is Debian's nginx.conf, with more connections and every path in the test's directory.
const mainConfiguration = `daemon off; master_process off; pid nginx.pid; worker_rlimit_nofile 4096;
events { worker_connections 4096; }
http {
	sendfile on; tcp_nopush on; gzip on; access_log off;
	client_body_temp_path body; proxy_temp_path proxy;
	fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// bareServer is a reverse proxy as people usually write it.
const bareServer = `server {
	listen 443 ssl http2;
	ssl_certificate /etc/ssl/kaldera/fullchain.pem;
	ssl_certificate_key /etc/ssl/kaldera/privkey.pem;
	location / { proxy_pass http://127.0.0.1:%d; }
}`

// saveCertificate returns a directory with httptest's loopback certificate, which this process and its
// children then trust.
func saveCertificate(t *testing.T) string {
	server := httptest.NewTLSServer(nil)
	server.Close()
	certificate := server.TLS.Certificates[0]
	directory := t.TempDir()
	for name, block := range map[string]*pem.Block{
		"fullchain.pem": {Type: "CERTIFICATE", Bytes: certificate.Certificate[0]},
		"privkey.pem":   {Type: "PRIVATE KEY", Bytes: require.Value(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(block), 0o600))
	}
	t.Setenv("SSL_CERT_FILE", filepath.Join(directory, "fullchain.pem"))
	return directory
}

// startNginx runs servers, the node's and then the ledger's, on free loopback ports in front of the two upstream URLs.
func startNginx(t *testing.T, servers, nodeUpstream, ledgerUpstream string) (nodeURL, ledgerURL string) {
	directory := saveCertificate(t)
	servers = strings.NewReplacer("/etc/ssl/kaldera", directory,
		"127.0.0.1:8700", strings.TrimPrefix(nodeUpstream, "http://"),
		"127.0.0.1:8600", strings.TrimPrefix(ledgerUpstream, "http://")).Replace(servers)
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	var urls []string
	for _, listener := range []net.Listener{
		require.Value(net.Listen("tcp", "127.0.0.1:0")), require.Value(net.Listen("tcp", "127.0.0.1:0")),
	} {
		require.NoError(t, listener.Close())
		servers = strings.Replace(servers, "listen 443", "listen "+listener.Addr().String(), 1)
		// The test's machine may lack IPv6.
		servers = strings.Replace(servers, "listen [::]:443", "# listen", 1)
		urls = append(urls, "https://"+listener.Addr().String())
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, mainConfiguration, servers), 0o600))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It always ends by the kill of its context.
	waittest.WaitUntil(t, "nginx listens", func() bool {
		_, err := os.Stat(filepath.Join(directory, "nginx.pid"))
		return err == nil
	})
	return urls[0], urls[1]
}

func loadShippedServers() string {
	return string(require.Value(os.ReadFile("../../../deploy/nginx.conf")))
}

// loadGatewayServer returns the content of the http block of the gateway's nginx.conf.
func loadGatewayServer() string {
	_, block, _ := strings.Cut(string(require.Value(os.ReadFile("../../../deploy/nginx-gateway.conf"))), "\nhttp {")
	return strings.TrimSuffix(block, "}\n")
}

func TestNetworkBehindNginx(t *testing.T) {
	for _, test := range []struct {
		name, servers string
		hasWebSockets bool
	}{
		{"shipped configuration", loadShippedServers(), true},
		{"gateway configuration", loadGatewayServer() + fmt.Sprintf(bareServer, 8600), true},
		{"bare proxy_pass", fmt.Sprintf(bareServer+bareServer, 8700, 8600), false},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := devnettest.Start(t, 1)
			nodeURL, ledgerURL := startNginx(t, test.servers, network.Nodes()[0].URL, network.LedgerURL())
			nodes := require.Value(client.New(nodeURL))
			restartNodeWithLedgerURL(t, network, ledgerURL)
			checkWithdrawal(t, network, nodes)
			checkStream(t, network, nodes, test.hasWebSockets)
			if test.hasWebSockets {
				checkTraderStream(t, nodeURL)
			}
			checkLedger(t, network, ledgerURL)
			checkPage(t, nodeURL)
		})
	}
}

func restartNodeWithLedgerURL(t *testing.T, network *devnettest.Network, ledgerURL string) {
	node := network.Nodes()[0]
	directory := require.Value(network.SaveManifest()).Nodes[0].Directory
	nodeConfig := require.Value(config.Load(directory))
	nodeConfig.Ledger.URLs = []string{ledgerURL}
	require.NoError(t, config.Save(directory, nodeConfig))
	require.NoError(t, node.Restart())
	require.NoError(t, node.WaitForStatus(t.Context(), func(status *api.Status) bool { return status.State == api.StateLive }))
}

func checkWithdrawal(t *testing.T, network *devnettest.Network, nodes *client.Client) {
	trader := require.Value(nodes.NewTrader(t.Context(), network.Network.TraderKey(0), client.TraderOptions{}))
	defer trader.Close()
	recipient := ledger.Address{0xAA}
	var err error
	network.StepDuring(func() { _, err = trader.Deposit(t.Context(), client.Funds{Amount: "100", Asset: "COIN"}, "") })
	require.NoError(t, err)
	network.StepDuring(func() {
		_, err = trader.Withdraw(t.Context(), client.Funds{Amount: "20", Asset: "COIN"}, recipient, "")
	})
	require.NoError(t, err)
	network.StepUntil("the withdrawal is paid", func() bool {
		return require.Value(network.Ledger.GetAccount(t.Context(), recipient)).Balances["COIN"] == 20_000
	})
}

// checkStream expects a block's message, or else an error that names what the proxy lacks.
func checkStream(t *testing.T, network *devnettest.Network, nodes *client.Client, hasWebSockets bool) {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	for message, err := range nodes.Subscribe(ctx, client.Subscription{Topic: api.TopicBlocks}) {
		if !hasWebSockets {
			require.ErrorContains(t, err, "Upgrade")
			return
		}
		require.NoError(t, err)
		if message.Type != api.MessageSubscribed {
			require.Equal(t, api.TopicBlocks, message.Topic)
			return
		}
		network.Step()
	}
}

// checkTraderStream uses no client, which would fall back to HTTP.
func checkTraderStream(t *testing.T, nodeURL string) {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	connection, _, err := websocket.Dial(ctx, nodeURL+traderstream.Path, nil) //nolint:bodyclose // The library closes it.
	require.NoError(t, err)
	defer connection.CloseNow()
	readMessage := func() []byte {
		_, message, err := connection.Read(ctx)
		require.NoError(t, err)
		return message
	}
	require.Value(traderstream.DecodeGreeting(readMessage()))
	largest := traderstream.Request{Kind: traderstream.RequestSubmit, Transaction: make([]byte, traderstream.RequestMessageBytesMax-16)}
	require.NoError(t, connection.Write(ctx, websocket.MessageBinary, traderstream.AppendRequests(nil, []traderstream.Request{largest})))
	var statements []traderstream.Statement
	for len(statements) == 0 {
		statements = require.Value(traderstream.DecodeUpdate(readMessage())).Statements
	}
	require.Equal(t, api.CodeInvalidRequest, statements[0].Decline.Code)
}

// hangTimeout only ends a test that would hang.
const hangTimeout = 30 * time.Second

// checkLedger covers what a node can compensate for: a buffered stream, and the size limit of a request.
func checkLedger(t *testing.T, network *devnettest.Network, ledgerURL string) {
	proxied := require.Value(ledgerhttp.NewClient(ledgerURL))
	height := require.Value(proxied.GetInfo(t.Context())).Head.Height
	require.NoError(t, proxied.FollowBlockRange(t.Context(), height, height+3, func(*ledger.Header, []byte) error {
		network.Step() // Each block exists only after its parent has arrived, so none can wait in a buffer.
		return nil
	}))
	_, err := proxied.Step(t.Context())
	require.ErrorContains(t, err, "only direct connections")
	largest := bytes.NewReader(ledgerapi.AppendToSubmission(nil, make([]byte, ledgerapi.SubmissionBytesMax-4)))
	response := require.Value(http.Post(ledgerURL+"/v1/transactions", "application/octet-stream", largest)) //nolint:bodyclose // readBody closes it.
	require.Equal(t, 1, len(require.Value(ledgerapi.DecodeResults(readBody(t, response)))))
}

func checkPage(t *testing.T, nodeURL string) {
	fetchFile := func(name string) []byte {
		return readBody(t, require.Value(http.Get(nodeURL+"/"+name))) //nolint:bodyclose // readBody closes it.
	}
	index := fetchFile("")
	require.Equal(t, require.Value(fs.ReadFile(web.GetPage(), "index.html")), index)
	names := regexp.MustCompile(`assets/[^"]+`).FindAllString(string(index), -1)
	require.Equal(t, true, len(names) > 0)
	for _, name := range names {
		require.Equal(t, require.Value(fs.ReadFile(web.GetPage(), name)), fetchFile(name))
	}
}

func readBody(t *testing.T, response *http.Response) []byte {
	defer response.Body.Close()
	require.Equal(t, "HTTP/2.0 200 OK", response.Proto+" "+response.Status)
	return require.Value(io.ReadAll(response.Body))
}
