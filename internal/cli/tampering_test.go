package cli_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// tamperFunc returns the replacement of one line of a successful response. It may also change the response's header.
type tamperFunc func(response *http.Response, line []byte) []byte

// startTamperingProxy returns the URL of a proxy of nodeURL that applies each of tampers to each line.
func startTamperingProxy(t *testing.T, nodeURL string, tampers ...tamperFunc) string {
	proxy := &httputil.ReverseProxy{
		FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(require.Value(url.Parse(nodeURL)))
			request.Out.Header.Del("Accept-Encoding")
		},
	}
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode != http.StatusOK {
			return nil
		}
		original, lines := response.Body, bufio.NewReader(response.Body)
		readLine := func() ([]byte, error) {
			line, err := lines.ReadBytes('\n')
			for index := 0; index < len(tampers) && len(line) > 0; index++ {
				line = tampers[index](response, line)
			}
			return line, err
		}
		line, err := readLine() // The first line may change the header, so it precedes that.
		reader, writer := io.Pipe()
		response.Header.Del("Content-Length")
		response.Body, response.ContentLength = reader, -1
		go func() {
			defer original.Close()
			defer writer.Close()
			for ; ; line, err = readLine() {
				if _, writeErr := writer.Write(line); err != nil || writeErr != nil {
					return
				}
			}
		}()
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// tamperRoute modifies the responses of the route whose path ends in name.
func tamperRoute[Response any](name string, modify func(*Response)) tamperFunc {
	return func(response *http.Response, line []byte) []byte {
		var body Response
		if path.Base(response.Request.URL.Path) != name || json.Unmarshal(line, &body) != nil {
			return line
		}
		modify(&body)
		return append(require.Value(json.Marshal(body)), '\n')
	}
}

// tamperProgress modifies each statement about a submitted transaction.
func tamperProgress(modify func(*api.TransactionProgress)) tamperFunc {
	return tamperRoute("submissions", func(update *api.SubmissionUpdate) {
		for index := range update.Transactions {
			modify(&update.Transactions[index])
		}
	})
}

// tamperDescriptor serves a consistent network of the proxy's own.
func tamperDescriptor(modify func(*protocol.Network)) tamperFunc {
	return tamperRoute("network", func(network *api.Network) {
		described := require.Value(protocol.DecodeNetwork(network.Descriptor))
		modify(described)
		network.Descriptor, network.NetworkID, network.CustodyAddress = described.Encode(), described.ComputeID(), described.CustodyAddress
	})
}

func replaceText(pattern, replacement string) tamperFunc {
	expression := regexp.MustCompile(pattern)
	return func(_ *http.Response, line []byte) []byte { return expression.ReplaceAll(line, []byte(replacement)) }
}

var (
	invertStatus = tamperProgress(func(progress *api.TransactionProgress) {
		if outcome := progress.Outcome; outcome != nil && len(outcome.Operations) > 0 {
			inverted := api.OperationOutcome{Kind: outcome.Operations[0].Kind, Status: api.OperationApplied, Summary: "It was credited."}
			if outcome.Operations[0].Status == api.OperationApplied {
				inverted.Status, inverted.Reason = api.OperationRejected, &api.Reason{Code: "payout_queue_full"}
			}
			outcome.Operations[0] = inverted
		}
	})
	claimExpiry = tamperProgress(func(progress *api.TransactionProgress) {
		*progress = api.TransactionProgress{ID: progress.ID, Stage: api.StageRefused, Refusal: &api.Refusal{Code: ledger.SubmitExpired, Final: true}}
	})
	claimFinality = tamperProgress(func(progress *api.TransactionProgress) {
		progress.Stage, progress.Outcome = api.StageFinal, &api.TransactionLookup{
			ID: progress.ID, Inclusion: &api.Inclusion{Height: 1, Final: true}, Operations: []api.OperationOutcome{{Status: api.OperationApplied}},
		}
	})
	raiseHeightsAndTimes = replaceText(`"(height|final_height|timestamp_ms|block_interval_ms)":`, `"$1":9`)
	withholdReceipts     = tamperRoute("receipt", func(receipt *api.Receipt) { *receipt = api.Receipt{} })
)

func denyReceipts(response *http.Response, line []byte) []byte {
	if path.Base(response.Request.URL.Path) != "receipt" {
		return line
	}
	response.StatusCode = http.StatusConflict
	return fmt.Appendf(nil, `{"code":%q}`, api.CodeNoReceipt)
}

func alterReceiptByte(response *http.Response, line []byte) []byte {
	if index := bytes.Index(line, []byte(`"leaf":"`)); index >= 0 && path.Base(response.Request.URL.Path) == "receipt" {
		line[index+20] = map[bool]byte{true: 'B', false: 'A'}[line[index+20] == 'A']
	}
	return line
}

func (s *traderSession) getLedgerBalance(address ledger.Address) uint64 {
	return require.Value(s.Ledger.GetAccount(s.t.Context(), address)).Balances["COIN"]
}

// KNOWN-13: the proxy is the only node. It can make a payment end as unconfirmed, but cannot change any part of its outcome.
func TestOnlyListedNodeCannotMisreportAPayment(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 100 COIN", "was credited")
	recipient := s.Network.Network.TraderKey(1).Address()
	for name, test := range map[string]struct {
		tampers   []tamperFunc
		hasResult bool
	}{
		"inverted status":          {[]tamperFunc{invertStatus}, true},
		"false amounts":            {[]tamperFunc{replaceText(`\b[25]\.000`, "7.000"), replaceText(`"decimals":3`, `"decimals":5`)}, true},
		"false heights and times":  {[]tamperFunc{raiseHeightsAndTimes}, true},
		"invented expiry":          {[]tamperFunc{claimExpiry}, true},
		"early finality":           {[]tamperFunc{claimFinality}, true},
		"expiry without a receipt": {[]tamperFunc{claimExpiry, withholdReceipts}, false},
		"denied receipt":           {[]tamperFunc{invertStatus, denyReceipts}, false},
		"altered receipt":          {[]tamperFunc{invertStatus, alterReceiptByte}, false},
	} {
		t.Log(name)
		flags := " --node " + startTamperingProxy(t, s.Nodes()[0].URL, test.tampers...)
		expectedBalance := s.getLedgerBalance(recipient) + 2000
		if test.hasResult {
			match := s.requireOutput(0, "withdraw 2 COIN --to $OTHER"+flags, `withdrawal of 2.000 COIN to `+recipient.String()+` was paid.*\nTransaction (\w+) \((block \d+), final`)
			s.requireOutput(0, "lookup --json "+match[1], "The transaction is in "+match[2]+" ")
			s.requireOutput(1, "deposit 5 COIN --memo cancel~7"+flags, `deposit refund of 5.000 COIN .* was paid.*unknown_order`)
		} else {
			settlement := s.requireOutput(1, "withdraw 2 COIN --to $OTHER --timeout 1s"+flags, "may still execute.*`kaldera (tx settle [^`]+)`")[1]
			s.requireOutput(1, settlement+" --timeout 200ms"+flags, "may still execute")
			s.requireOutput(0, settlement, "withdrawal of 2.000 COIN")
		}
		s.StepUntil("the recipient is paid", func() bool { return s.getLedgerBalance(recipient) >= expectedBalance })
		require.Equal(t, expectedBalance, s.getLedgerBalance(recipient))
	}
}

// CLIENT-91 and CLIENT-135: no height, time or block interval of the only node moves a deadline.
func TestOnlyListedNodeCannotMoveADeadline(t *testing.T) {
	s := startTraderSession(t)
	t.Setenv("KALDERA_NETWORK_ID", s.NetworkID.String())
	s.Step()
	owner := s.Network.Network.TraderKey(0).Address()
	status, err := http.Get(s.Nodes()[0].URL + "/v1/status")
	require.NoError(t, err)
	defer status.Body.Close()
	oldHead := status.Header.Get(api.HeadHeader)
	showOldHead := func(response *http.Response, line []byte) []byte {
		response.Header.Set(api.HeadHeader, oldHead)
		return line
	}
	for _, tamper := range []tamperFunc{raiseHeightsAndTimes, replaceText(`"(height|block_interval_ms)":\d+`, `"$1":1`), showOldHead} {
		flags := " --node " + startTamperingProxy(t, s.Nodes()[0].URL, tamper)
		for _, period := range []string{"10m", "3000"} { // A block takes 200 ms.
			startTime := time.Now()
			s.requireOutput(0, "cancel-after "+period+flags, "was scheduled")
			controls := require.Value(s.Nodes()[0].Client.GetControls(t.Context(), owner))
			start := time.UnixMilli(int64(controls.CancelAllTimeMs)).Add(-10 * time.Minute)
			if remaining := controls.CancelAllHeight - controls.Height; start.Before(startTime.Truncate(time.Millisecond)) || start.After(time.Now()) ||
				remaining > 3000 || remaining < 3000-controls.Height {
				t.Fatalf("period %s from %s has set the switch %+v", period, startTime, controls)
			}
		}
	}
}

func TestNetworkIDIsConfirmedOnceAndThenProtectsTheKey(t *testing.T) {
	s := startTraderSession(t)
	// The client treats the unspecified address as remote, but it reaches this machine.
	_, port, err := net.SplitHostPort(strings.TrimPrefix(s.Nodes()[0].URL, "http://"))
	require.NoError(t, err)
	remote := " --node http://0.0.0.0:" + port
	s.requireOutput(1, "deposit 1 COIN --json"+remote, "needs the network id.*--network-id")
	s.requireOutput(0, "order sell 1 KAL/COIN --price 4.2 --wait included"+remote, "is open")
	s.requireOutput(1, "deposit 1 COIN --network-id "+ledger.Hash{1}.String()+remote, "expected 0100")
	s.requireOutput(0, "deposit 2 COIN --network-id "+s.NetworkID.String()+remote, "was credited")
	s.requireOutput(0, "withdraw 1 COIN"+remote, "was paid")
	relaunchURL := startTamperingProxy(t, s.Nodes()[0].URL, tamperDescriptor(func(described *protocol.Network) { described.StartHeight++ }))
	s.requireOutput(1, "deposit 1 COIN --node "+relaunchURL, "not for this exchange")

	// A remote node must not choose among the key's networks, since the other one's keys may be public.
	require.NoError(t, keyfile.SaveNetwork(os.Getenv("KALDERA_KEY"), "devnet", keyfile.Network{ID: ledger.Hash{2}, SuppliedDescriptor: []byte{1}}))
	s.requireOutput(0, "withdraw 1 COIN"+remote, "was paid")
	require.NoError(t, keyfile.SaveNetwork(os.Getenv("KALDERA_KEY"), "other", keyfile.Network{ID: ledger.Hash{3}}))
	s.requireOutput(1, "deposit 1 COIN"+remote, `also used on chain "other".*--network-id`)

	require.NoError(t, os.Remove(os.Getenv("KALDERA_KEY")+keyfile.NetworksSuffix))
	s.requireOutput(0, "transfer 1 COIN $OTHER", "transferred")
	impostorURL := startTamperingProxy(t, s.Nodes()[0].URL, tamperDescriptor(func(described *protocol.Network) { described.CustodyAddress = ledger.Address{1} }))
	s.requireOutput(1, "deposit 1 COIN --node "+impostorURL, "not for this exchange.*another network than the one that you confirmed")
	s.requireOutput(0, "deposit 1 COIN --node "+impostorURL+","+s.Nodes()[1].URL, "was credited")
	require.Equal(t, 0, s.getLedgerBalance(ledger.Address{1}))
}

// CLIENT-7: only a final rejection has a code that is safe to repeat.
func TestRejectionBeforeFinalityIsReportedAtOnceAsUnconfirmed(t *testing.T) {
	s := startTraderSession(t)
	results := make(chan string, 1)
	go func() {
		_, stdout, _ := runLine("cancel 7 --wait included --json")
		results <- stdout
	}()
	owner := s.Network.Network.TraderKey(0).Address()
	waittest.WaitUntil(t, "the ledger has the cancel", func() bool {
		return require.Value(s.Ledger.GetAccount(t.Context(), owner)).PendingSequences[protocol.LaneData] == 1
	})
	s.Step()
	if stdout := <-results; !strings.Contains(stdout, `"code": "unconfirmed"`) || !strings.Contains(stdout, `"provisional_reason": "unknown_order"`) {
		t.Fatalf("the command printed %s, expected a provisional rejection", stdout)
	}
}
