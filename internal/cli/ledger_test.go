package cli

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

func expectCommandOutput(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) {
	t.Helper()
	var output strings.Builder
	exitCode := RunContext(t.Context(), arguments, &output, &output)
	if exitCode != expectedExitCode || !strings.Contains(output.String(), expectedText) {
		t.Fatalf("%v exited with %d and printed %q, expected %d and %q",
			arguments, exitCode, &output, expectedExitCode, expectedText)
	}
}

// startLedgerCommand runs a ledger server until the test ends and returns the URL that it logs.
func startLedgerCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	reader, writer := io.Pipe()
	exitCodes := make(chan int, 1)
	go func() {
		defer writer.Close()
		exitCodes <- RunContext(t.Context(), append(arguments, "--listen", "127.0.0.1:0"), writer, writer)
	}()
	t.Cleanup(func() {
		if exitCode := <-exitCodes; exitCode != 0 {
			t.Errorf("%v exited with %d", arguments, exitCode)
		}
	})
	url, output := readServedURL(reader)
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	if url == "" {
		t.Fatalf("%v printed %q, expected a URL", arguments, output)
	}
	return url
}

// readServedURL reads log up to the record that names the server's URL. Replication logs concurrently, so other
// records can precede it.
func readServedURL(log io.Reader) (url, skippedOutput string) {
	pattern := regexp.MustCompile(`msg="serving the ledger" url=(\S+)`)
	for lines := bufio.NewScanner(log); lines.Scan(); skippedOutput += lines.Text() + "\n" {
		if match := pattern.FindStringSubmatch(lines.Text()); match != nil {
			return match[1], skippedOutput
		}
	}
	return "", skippedOutput
}

func TestServedURLIsFoundAfterOtherLogRecords(t *testing.T) {
	log := `level=INFO msg="the ledger has a leader" term=2` + "\n" + `level=INFO msg="serving the ledger" url=http://127.0.0.1:1 directory=a`
	if url, _ := readServedURL(strings.NewReader(log)); url != "http://127.0.0.1:1" {
		t.Errorf("URL is %q, expected that of the second record", url)
	}
}

func TestLedgerCommandsCreateRunMirrorAndControlALedger(t *testing.T) {
	directory, custody := t.TempDir(), ledger.Address{1}
	expectCommandOutput(t, 0, "Created ledger kaldera-",
		"ledger", "init", "--dir", directory, "--faucet", "--priority", custody.String(),
		"--fund", custody.String()+":usd=2.5, COIN=1")
	producerURL := startLedgerCommand(t, "ledger", "run", "--dir", directory, "--manual")
	mirror, err := ledgerhttp.NewClient(startLedgerCommand(t, "ledger", "mirror", "--dir", t.TempDir(), "--ledger",
		producerURL))
	if err == nil {
		_, err = mirror.RequestFunds(t.Context(), custody)
	}
	if err != nil {
		t.Fatal(err)
	}
	expectCommandOutput(t, 0, `"height": 3`, "ledger", "step", "--ledger", producerURL, "--count", "3", "--json")
	expectCommandOutput(t, 0, "blocks 2 to 4", "ledger", "fork", "--ledger", producerURL, "--depth", "2")
	expectCommandOutput(t, 1, "fork depth is 3", "ledger", "fork", "--ledger", producerURL, "--depth", "3")
	expectCommandOutput(t, 1, "pass --genesis FILE or --node URL", "audit", "--ledger", producerURL)
	expectCommandOutput(t, 1, "node URL", "audit", "--ledger", producerURL, "--node", "no-scheme")

	account, err := mirror.GetAccount(t.Context(), custody)
	if account.Balances["USD"] != 1_002_500 || account.Balances["COIN"] != 1_001_000 {
		t.Errorf("account is %+v (error: %v), expected 1002.5 USD and 1001 COIN", account, err)
	}
	if details, err := mirror.GetDetails(t.Context()); !slices.Equal(details.PriorityAccounts, []ledger.Address{custody}) {
		t.Errorf("priority accounts are %v (error: %v), expected %s", details.PriorityAccounts, err, custody)
	}
}

func TestLedgerStepAndForkSkipASilentURL(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	expectCommandOutput(t, 0, "Created ledger", "ledger", "init", "--dir", directory, "--faucet")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	urls := "http://" + silent.Addr().String() + "," + startLedgerCommand(t, "ledger", "run", "--dir", directory, "--manual")
	expectCommandOutput(t, 0, "block 1 ", "ledger", "step", "--ledger", urls)
	expectCommandOutput(t, 0, "blocks 1 to 2", "ledger", "fork", "--ledger", urls)
}

func TestLedgerInitNamesTheInvalidFlag(t *testing.T) {
	address := ledger.Address{1}.String()
	for flag, expected := range map[string]string{
		"--coin=USD":                         "SYMBOL:DECIMALS",
		"--coin=USD:40":                      "40 decimals",
		"--priority=kal1":                    "--priority: address",
		"--fund=" + address + ":EUR=1":       "coin is unknown",
		"--fund=" + address + ":USD=1,000":   `balance "000"`,
		"--fund=" + address + ":USD=1.00001": "more than 3 decimals",
	} {
		expectCommandOutput(t, 1, expected, "ledger", "init", "--dir", t.TempDir(), flag)
	}
}

func TestLedgerRecoverRefusesANodeThatIsNotLive(t *testing.T) {
	directory, watermarkDirectory := t.TempDir(), t.TempDir()
	expectCommandOutput(t, 0, "Created", "ledger", "init", "--dir", directory, "--watermark-dir", watermarkDirectory)
	for _, state := range []string{"syncing", "halted"} {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			httpserve.WriteJSON(writer, http.StatusOK, map[string]string{"state": state})
		}))
		t.Cleanup(node.Close)
		expectCommandOutput(t, 1, "is "+state+", so it may have newer blocks",
			"ledger", "recover", "--dir", directory, "--watermark-dir", watermarkDirectory, "--node", node.URL)
	}
}

func FuzzParseLedgerFlags(f *testing.F) {
	f.Add(ledger.Address{1}.String() + ":USD=1.5")
	f.Add("120-135")
	f.Fuzz(func(t *testing.T, text string) {
		account, err := parseFundedAccount(text, []ledger.Coin{{Symbol: "USD", Decimals: 3}})
		if err == nil && slices.Max(append(account.Balances, 0)) > protocol.AmountMax {
			t.Errorf("%q yields balances %v", text, account.Balances)
		}
		if heights, err := parseHeightRange(text); err == nil && heights.First > heights.Last {
			t.Errorf("%q yields the empty range %v", text, heights)
		}
	})
}
