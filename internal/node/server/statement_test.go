package server

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var payoutID = regexp.MustCompile("[0-9a-f]{32}")

func (n *testNode) getStatement(owner ledger.Address, query string) [][]string {
	n.t.Helper()
	response := n.sendRequest(http.MethodGet, "/v1/accounts/"+owner.String()+"/statement?"+query, "")
	if response.statusCode != http.StatusOK {
		n.t.Fatalf("response is %d %s", response.statusCode, response.body)
	}
	return require.Value(csv.NewReader(bytes.NewReader(response.body)).ReadAll())
}

func (n *testNode) formatPeriod(firstHeight, lastHeight int) string {
	return fmt.Sprintf("from_ms=%d&to_ms=%d", n.Events[firstHeight-1].Source.TimestampMs, n.Events[lastHeight-1].Source.TimestampMs)
}

func startPrunedNode(t *testing.T, network *historytest.Network, configure func(*Options)) *testNode {
	n := newTestNode(t, network)
	n.options.HistoryBytesMax = 60 << 10
	configure(&n.options)
	n.startServer()
	for _, block := range network.Events {
		n.server.PublishBlock(block)
	}
	waittest.WaitUntil(t, "deposits are pruned", func() (isPruned bool) {
		err := n.server.history.Read(func(view *history.View) { isPruned = view.GetCoverage(history.ClassFunds).RetainedFrom > 10 })
		return err == nil && isPruned
	})
	return n
}

// A replay takes both balances from the state, so equality also checks the balances that the history derives.
func TestStatementFromHistoryEqualsStatementByReplay(t *testing.T) {
	complete, operator := startTestNode(t), replaytest.OwnerKey(0).Address()
	random := rand.New(rand.NewPCG(5, 0))
	complete.publishRandomBlocks(random, 30)
	complete.publishBlock(
		complete.NewOperations(buyer, protocol.TransferToken{Asset: replaytest.KAL, Amount: 7000, To: operator},
			protocol.Withdraw{Asset: replaytest.Coin, Amount: 1000, To: seller, Memo: `=1+1,"a"`}),
		complete.NewOperations(operator, protocol.Bond{Amount: 5000}, protocol.ClaimFees{}))
	complete.publishBlock()
	complete.publishBlock()
	complete.publishRandomBlocks(random, 20)
	pruned := startPrunedNode(t, complete.Network, func(*Options) {})

	types, memos := map[string]bool{}, map[string]bool{}
	for _, owner := range []ledger.Address{buyer, seller, operator} {
		for _, query := range []string{"", "to_ms=1", complete.formatPeriod(1, 1), complete.formatPeriod(8, 40), complete.formatPeriod(5, 5)} {
			rows := complete.getStatement(owner, query)
			require.Equal(t, rows, pruned.getStatement(owner, query))
			sums := map[string]int{}
			for _, row := range rows[1:] {
				kind, asset := row[2], row[3]
				units := require.Value(strconv.Atoi(strings.Replace(row[4]+row[5], ".", "", 1)))
				if kind == "closing_balance" {
					require.Equal(t, sums[asset], units)
				}
				sums[asset] += units
				types[kind], memos[payoutID.ReplaceAllString(row[11], "ID")] = true, true
			}
		}
	}
	require.Equal(t,
		strings.Fields("allocation bond buy closing_balance deposit deposit_refund fee fee_claim opening_balance sell transfer withdrawal"),
		slices.Sorted(maps.Keys(types)))
	require.Equal(t, []string{"", `'kaldera:withdrawal:ID =1+1,"a"`, "'kaldera:withdrawal:ID rent"}, slices.Sorted(maps.Keys(memos)))
}

func TestNodeReplaysOneStatementAtATime(t *testing.T) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	n := startPrunedNode(t, source.Network, withShortWaitTimeout)
	n.waitForCompleteHistory()
	path := "/v1/accounts/" + buyer.String() + "/statement"
	n.backfillMutex.Lock()
	progress := decodeResponse[api.StatementProgress](n, n.sendRequest(http.MethodGet, path, ""), http.StatusAccepted)
	require.Equal(t, api.StatementProgress{FinalHeight: 48}, progress)
	n.expectError("/v1/accounts/"+seller.String()+"/statement", http.StatusServiceUnavailable, api.CodeOverloaded, "running another")
	n.expectError(path+"?from_ms=253402300799999", http.StatusBadRequest, api.CodeInvalidRequest, "last final block")
	n.backfillMutex.Unlock()
	expected := source.sendRequest(http.MethodGet, path, "").body
	waittest.WaitUntil(t, "the replay ends", func() bool { return bytes.Equal(expected, n.sendRequest(http.MethodGet, path, "").body) })
}

func TestStatementBeforeTheLaunchHasZeroBalances(t *testing.T) {
	n := startTestNode(t)
	n.publishRandomBlocks(rand.New(rand.NewPCG(7, 0)), 5)
	rows := n.getStatement(seller, fmt.Sprint("to_ms=", n.Events[0].Source.TimestampMs-1))
	require.Equal(t, 1+2*len(n.options.Genesis.Assets), len(rows))
	for _, row := range rows[1:] {
		require.Equal(t, "0.000", row[5])
	}
}

func TestStatementMemoIsNoFormulaWithAnySeparator(t *testing.T) {
	n := startTestNode(t)
	n.publishRandomBlocks(rand.New(rand.NewPCG(5, 0)), 30)
	const memo = "rent;=1+1;May\t@A1| -2\n+3"
	n.publishBlock(n.NewOperations(buyer, protocol.Withdraw{Asset: replaytest.Coin, Amount: 1000, To: seller, Memo: memo}))
	n.publishBlock()
	n.publishBlock()
	encoded := string(n.sendRequest(http.MethodGet, "/v1/accounts/"+buyer.String()+"/statement", "").body)
	if expected := " rent;'=1+1;May\t'@A1|' -2\n'+3\"\n"; !strings.Contains(encoded, expected) {
		t.Errorf("the statement lacks the cell %q:\n%s", expected, encoded)
	}
}

func TestStatementOmitsNoKnownBlockOfAnEndedPeriod(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	withShortWaitTimeout(&n.options)
	n.startServer()
	for range 2 + ledger.FinalityDepth {
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 1000, ""))
	}
	path := "/v1/accounts/" + buyer.String() + "/statement?"
	n.waitForCompleteHistory()
	n.expectError(path+n.formatPeriod(1, 3), http.StatusServiceUnavailable, api.CodeBehind, "")

	stale := n.GetStatus()
	stale.IsLedgerUnreachable = true
	n.status.Store(&stale)
	n.expectError(path, http.StatusServiceUnavailable, api.CodeBehind, "")
	waittest.WaitUntil(t, "a stale node serves a period of its final blocks", func() bool {
		return n.sendRequest(http.MethodGet, path+n.formatPeriod(1, 2), "").statusCode == http.StatusOK
	})
}

func TestStatementThatStartsAfterTheFinalBlockIsInvalidOnlyIfNoNodeCanServeIt(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		head := n.Events[len(n.Events)-1].Source
		n.server.options.getTime = func() time.Time { return time.UnixMilli(int64(head.TimestampMs)) }
		expectCode := func(fromMs uint64, expectedCode string) {
			n.startRequest(fmt.Sprintf("/v1/accounts/%s/statement?from_ms=%d", seller, fromMs), nil).expectError(expectedCode, "final block")
		}
		expectCode(head.TimestampMs, api.CodeBehind)
		expectCode(head.TimestampMs+1, api.CodeInvalidRequest)
		n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{Cause: "upgrade"}})
		expectCode(head.TimestampMs, api.CodeBehind)
		n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{Cause: "theft", TransactionID: ledger.Hash{1}}})
		expectCode(head.TimestampMs, api.CodeInvalidRequest)
	})
}

// unreadableBackend has no readable snapshot.
type unreadableBackend struct{ Backend }

func (unreadableBackend) LoadChain(uint64) (*replay.Chain, error) { return nil, syscall.EIO }

func TestStatementThatADiskFaultPreventsIsUnavailable(t *testing.T) {
	n := startTestNode(t)
	for range 30 {
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 1000, ""))
	}
	n.waitForCompleteHistory()
	period := require.Value(readHistory(newClientContext(n.t, testClientKey), n.server, 0, (&statementInput{AddressInput: AddressInput{buyer}, TimeInput: TimeInput{ToMs: timeMsMax}}).resolvePeriod))
	waittest.WaitUntil(t, "a block is saved", func() bool { return n.server.history.GetStoredBytes() > 0 })
	n.backfillMutex.Lock()
	defer n.backfillMutex.Unlock()
	waittest.WaitUntil(t, "the statement reads a truncated file", func() bool {
		n.publishBlock() // Saved blocks leave the memory at the next one.
		require.NoError(t, filepath.WalkDir(n.options.HistoryDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				_ = os.Truncate(path, 0) // The store may have deleted the file.
			}
			return nil
		}))
		_, err := n.server.readStatement(newClientContext(t, testClientKey), &statements{reading: newWorkerPool(1), meter: newWorkMeter(DefaultRequestsPerSecondMax, 1)}, period, nil)
		require.Equal(t, true, err == nil || hasCode(convertStatementError(err), api.CodeHistoryUnavailable))
		return err != nil
	})

	broken := &Server{options: Options{Genesis: n.options.Genesis, Backend: unreadableBackend{}, Ledger: n.ledger}}
	_, err := broken.replayStatement(t.Context(), period, nil)
	require.Equal(t, true, hasCode(convertStatementError(err), api.CodeHistoryUnavailable))
}

func TestStatementOfAnEndedPeriodIsNotAReplayFromBeforeItsEnd(t *testing.T) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	var nowMs atomic.Int64
	n := startPrunedNode(t, source.Network, func(options *Options) {
		withShortWaitTimeout(options)
		options.getTime = func() time.Time { return time.UnixMilli(nowMs.Load()) }
	})
	deposit := n.NewDeposit(buyer, replaytest.Coin, 777_000, "")
	endMs := n.publishBlock(deposit).Source.TimestampMs
	nowMs.Store(int64(endMs))
	n.waitForCompleteHistory()
	pollStatement := func(statusCode int) (response testResponse) {
		waittest.WaitUntil(t, "the history has the head", func() bool { return n.server.getHistoryHeight() == n.getHeadRef().Height })
		waittest.WaitUntil(t, "the statement has the expected status", func() bool {
			response = n.sendRequest(http.MethodGet, fmt.Sprintf("/v1/accounts/%s/statement?to_ms=%d", buyer, endMs), "")
			return response.statusCode == statusCode
		})
		return response
	}
	n.backfillMutex.Lock()
	pollStatement(http.StatusAccepted)
	for range ledger.FinalityDepth {
		nowMs.Store(int64(n.publishBlock().Source.TimestampMs))
	}
	n.backfillMutex.Unlock()
	require.Equal(t, true, strings.Contains(string(pollStatement(http.StatusOK).body), computeID(deposit).String()))
}

// API-121: a request without min_height joins the replay of an earlier client.
func TestStatementOfAnOpenPeriodHasTheBlocksAfterTheStartOfItsReplay(t *testing.T) {
	t.Run("retained", func(t *testing.T) { checkStatementAfterLateDeposit(t, false) })
	t.Run("pruned", func(t *testing.T) { checkStatementAfterLateDeposit(t, true) })
}

func checkStatementAfterLateDeposit(t *testing.T, prunesDeposit bool) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	n := startPrunedNode(t, source.Network, withShortWaitTimeout)
	n.waitForCompleteHistory()
	pollStatement := func(statusCode int) (response testResponse) {
		waittest.WaitUntil(t, "the history has the head", func() bool { return n.server.getHistoryHeight() == n.getHeadRef().Height })
		waittest.WaitUntil(t, "the statement has the expected status", func() bool {
			response = n.sendRequest(http.MethodGet, fmt.Sprintf("/v1/accounts/%s/statement", buyer), "")
			return response.statusCode == statusCode
		})
		return response
	}
	n.backfillMutex.Lock()
	pollStatement(http.StatusAccepted)
	deposit := n.NewDeposit(buyer, replaytest.Coin, 777_000, "")
	depositHeight := n.publishBlock(deposit).Height
	for range ledger.FinalityDepth {
		n.publishBlock()
	}
	if prunesDeposit {
		n.pruneDeposit(t, depositHeight)
	}
	n.backfillMutex.Unlock()
	extended := string(pollStatement(http.StatusOK).body)
	require.Equal(t, true, strings.Contains(extended, computeID(deposit).String()))
	require.Equal(t, string(pollStatement(http.StatusOK).body), extended) // This one is a whole replay.
}

// pruneDeposit publishes blocks until the history has pruned the funds of depositHeight.
func (n *testNode) pruneDeposit(t *testing.T, depositHeight uint64) {
	n.publishRandomBlocks(rand.New(rand.NewPCG(7, 0)), 100)
	waittest.WaitUntil(t, "the deposit is pruned", func() (isPruned bool) {
		err := n.server.history.Read(func(view *history.View) { isPruned = view.GetCoverage(history.ClassFunds).RetainedFrom > depositHeight })
		return err == nil && isPruned
	})
}

// API-121: a client joins a repeated replay after the history has pruned a later block.
func TestStatementOfARepeatedReplayIsRefusedAfterAPrunedDeposit(t *testing.T) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	n := startPrunedNode(t, source.Network, func(*Options) {})
	n.waitForCompleteHistory()
	input := &statementInput{AddressInput: AddressInput{buyer}, TimeInput: TimeInput{ToMs: timeMsMax}}
	work := &statements{reading: newWorkerPool(1), meter: newWorkMeter(DefaultRequestsPerSecondMax, 1), downloads: httpserve.NewBudget(statementBytesMax)}
	period := require.Value(readHistory(newClientContext(n.t, testClientKey), n.server, 0, input.resolvePeriod))
	repetition := require.Value(n.server.joinReplay(work, "earlier client", input.getRequest(), period, true))
	repetition.pollTimer.Stop() // The earlier client keeps polling.
	<-repetition.finished
	require.NoError(t, repetition.err)

	deposit := n.NewDeposit(buyer, replaytest.Coin, 777_000, "")
	n.pruneDeposit(t, n.publishBlock(deposit).Height)
	var response *httptest.ResponseRecorder
	pollStatement := func() (err error) {
		waittest.WaitUntil(t, "the statement is served or invalid", func() bool {
			response = httptest.NewRecorder()
			err = n.server.serveStatement(newClientContext(t, "later client"), response, work, input)
			return (err == nil && response.Code == http.StatusOK) || hasCode(err, api.CodeInvalidRequest)
		})
		return err
	}
	require.ErrorContains(t, pollStatement(), "has pruned blocks")
	require.NoError(t, pollStatement()) // This one is a new replay.
	require.Equal(t, true, strings.Contains(response.Body.String(), computeID(deposit).String()))
}
