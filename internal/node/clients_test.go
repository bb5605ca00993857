package node

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func TestNodeThatIsDisconnectedOrFarBehindMarksItsAnswersStale(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	for detail, faults := range map[string]fault.Settings{"no ledger endpoint": {LedgerDisconnected: true}, "blocks ahead": neverApplyBlocks} {
		node.setFaults(faults)
		waittest.WaitUntil(t, "the node is stale", func() bool {
			if !faults.LedgerDisconnected {
				network.produceBlocks(1)
			}
			status := node.getStatus()
			return status.Stale && strings.Contains(status.Detail, detail)
		})
		if statusCode, _ := node.getResponse("/readyz"); statusCode != http.StatusServiceUnavailable {
			t.Errorf("/readyz of a stale node has status %d", statusCode)
		}
		for _, path := range []string{"/v1/limit", "/v1/markets/KAL-COIN/book", "/v1/tickers"} {
			if _, body := node.getResponse(path); !strings.Contains(string(body), `"stale":true`) {
				t.Errorf("%s of a stale node is %s", path, body)
			}
		}
		node.setFaults(fault.Settings{})
		waittest.WaitUntil(t, "the node is current", func() bool { return !node.getStatus().Stale })
	}
}

func TestPayoutsContinueWhileClientsStallOnEveryPort(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	settings := network.nodes[0].config
	for address, expectedReply := range map[string]string{
		strings.TrimPrefix(network.ledger.URL, "http://"): "too much data in transit",
		settings.API.Listen:  "too much data in transit",
		settings.Peer.Listen: "",
	} {
		const clientCount = 150
		replies := make(chan []byte, clientCount)
		for range clientCount {
			socket, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer socket.Close()
			_, err = io.WriteString(socket, "POST /v1/transactions HTTP/1.1\r\nHost: test\r\nContent-Length: 500000\r\n\r\n[[[")
			require.NoError(t, err)
			go func() {
				reply, _ := io.ReadAll(socket) // The server may reset the connection after its reply.
				replies <- reply
			}()
		}
		if reply := <-replies; !strings.Contains(string(reply), expectedReply) {
			t.Errorf("%s answered %q, expected %q", address, reply, expectedReply)
		}
	}
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}

func TestNodeThatLoadedASnapshotServesEveryBlock(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 3)
	network.requestWithdrawal()
	network.produceCertifiedSnapshot(network.nodes...)
	empty := network.nodes[2]
	empty.wipeData()
	empty.setFaults(neverApplyBlocks)
	empty.start()
	empty.waitForMetric("kaldera_height", snapshotIntervalBlocks)
	empty.setFaults(fault.Settings{})
	network.waitForAgreement(network.nodes...)
	for height := range empty.getStatus().Height + 1 {
		path := fmt.Sprint("/v1/blocks/", height)
		waittest.WaitUntil(t, "the backfill reaches "+path, func() bool {
			statusCode, _ := empty.getResponse(path)
			return statusCode != http.StatusServiceUnavailable
		})
		_, expected := network.nodes[0].getResponse(path)
		if statusCode, actual := empty.getResponse(path); statusCode != http.StatusOK || string(actual) != string(expected) {
			t.Errorf("%s is %s, expected %s", path, actual, expected)
		}
	}
}
