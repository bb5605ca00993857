package client

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"path"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	clockStartHeight = 1000
	clockIntervalMs  = 200
)

// clockNode is how a node reports its height and block interval.
type clockNode string

const (
	currentClock clockNode = "current"
	// slowClock is current, and takes slowClockDelay for each answer.
	slowClock clockNode = "slow"
	// laggingClock lacks heightToleranceBlocks blocks, and is not stale.
	laggingClock clockNode = "lagging"
	// mirroredClock lacks more blocks, is not yet stale, and gets no answer from the ledger in time.
	mirroredClock clockNode = "mirrored"
	// staleClock and haltedClock can read the ledger.
	staleClock   clockNode = "stale"
	haltedClock  clockNode = "halted"
	silentClock  clockNode = "silent"
	stoppedClock clockNode = "stopped"
	foreignClock clockNode = "foreign"
	// postponingClock overstates the height and understates the interval, and hasteningClock does the opposite. Both
	// report a false genesis hash.
	postponingClock clockNode = "postponing"
	hasteningClock  clockNode = "hastening"

	slowClockDelay = 600 * time.Millisecond
)

// clockNodes is an http.RoundTripper whose host names are indexes of nodes.
type clockNodes struct {
	startTime time.Time
	// getNode returns the node at index.
	getNode func(index int) clockNode
}

func (n clockNodes) getTrueHeight() uint64 {
	return clockStartHeight + uint64(time.Since(n.startTime).Milliseconds())/clockIntervalMs
}

func (n clockNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	node := n.getNode(require.Value(strconv.Atoi(request.URL.Host)))
	if delay := map[clockNode]time.Duration{slowClock: slowClockDelay, silentClock: time.Hour}[node]; delay > 0 {
		if err := sleep(request.Context(), delay); err != nil {
			return nil, err
		}
	}
	status := api.Status{State: api.StateLive, AsOf: api.AsOf{Height: n.getTrueHeight()}, GenesisHash: ledger.Hash{1}}
	network, ledgerHeight := newTestNetwork(), status.Height
	network.BlockIntervalMs, network.Parameters = clockIntervalMs, map[string]string{protocol.RulesVersion.String(): "3"}
	switch node {
	case stoppedClock:
		return nil, errConnection
	case laggingClock:
		status.Height -= heightToleranceBlocks
	case mirroredClock:
		if request.URL.Host != "0" {
			network.BlockIntervalMs = 0 // It has not read the interval in time either.
		}
		if status.Height -= 10; request.URL.Query().Has("fresh") {
			return nil, errConnection
		}
	case staleClock:
		status.Height, status.Stale = 500, true
	case haltedClock:
		if status.Height, status.State = 500, api.StateHalted; request.URL.Query().Has("fresh") { // It runs release 4d932fe.
			return newJSONResponse(http.StatusBadRequest, api.Error{Code: api.CodeInvalidRequest})
		}
	case foreignClock:
		status.Height, ledgerHeight, status.GenesisHash, network.ChainID, network.BlockIntervalMs = 7, 7, ledger.Hash{2}, "other", 50
	case postponingClock:
		status.Height, ledgerHeight, status.GenesisHash, network.BlockIntervalMs = status.Height+15, ledgerHeight+15, ledger.Hash{3}, 2
	case hasteningClock:
		status.Height, ledgerHeight, status.GenesisHash, network.BlockIntervalMs = status.Height-15, ledgerHeight-15, ledger.Hash{3}, 60_000
	default:
	}
	network.AsOf, network.GenesisHash, network.CustodyAddress = status.AsOf, status.GenesisHash, ledger.Address{9}
	if path.Dir(request.URL.Path) == "/v1/blocks" {
		return newJSONResponse(http.StatusOK, api.Block{Checkpoint: protocol.Checkpoint{BlockHash: ledger.Hash{4}}, Final: true})
	}
	switch path.Base(request.URL.Path) {
	case "status":
		return newJSONResponse(http.StatusOK, status)
	case "network":
		return newJSONResponse(http.StatusOK, network)
	case "preflight":
		return newJSONResponse(http.StatusOK, api.Preflight{
			AsOf: status.AsOf, State: status.State, CustodyAddress: network.CustodyAddress, LedgerAccount: new(api.LedgerAccount),
		})
	default:
		return newJSONResponse(http.StatusOK, api.LedgerAccount{Exists: true, Height: ledgerHeight})
	}
}

func runWithClockNodes(t *testing.T, nodeURLs []string, getNode func(index int) clockNode, test func(*testing.T, *Trader, clockNodes)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := clockNodes{time.Now(), getNode}
		client := require.Value(New(nodeURLs...)).WithHTTPClient(&http.Client{Transport: nodes})
		trader := require.Value(client.NewOfflineTrader(t.Context(), ledger.Address{1}, TraderOptions{}))
		defer time.Sleep(time.Minute) // The probes of watchNode must time out before the synctest bubble ends.
		defer trader.Close()
		test(t, trader, nodes)
	})
}

var clockNodeURLs = []string{"http://0", "http://1", "http://2", "http://3"}

// listClockCombinations returns every list of up to four nodes with at most one liar whose first node the client selects.
// The order of the others has no effect, because they are asked concurrently.
func listClockCombinations() (combinations [][]clockNode) {
	all := []clockNode{currentClock, slowClock, laggingClock, postponingClock, hasteningClock, staleClock, haltedClock, silentClock, stoppedClock, foreignClock}
	var appendLists func(list, candidates []clockNode)
	appendLists = func(list, candidates []clockNode) {
		if len(list) > len(clockNodeURLs) || countClockNodes(list, postponingClock, hasteningClock) > 1 {
			return
		}
		combinations = append(combinations, list)
		for index, node := range candidates {
			appendLists(append(slices.Clone(list), node), candidates[index:])
		}
	}
	for _, first := range all[:5] {
		appendLists([]clockNode{first}, all)
	}
	return combinations
}

func countClockNodes(list []clockNode, counted ...clockNode) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(node clockNode) bool { return !slices.Contains(counted, node) }))
}

// getUnsignedTransaction returns the transaction of a call of an offline Trader, or its error.
func getUnsignedTransaction(_ *api.TransactionLookup, err error) (*ledger.Transaction, error) {
	if required, isRequired := errors.AsType[*SignatureRequiredError](err); isRequired {
		return &required.File.Transaction, nil
	}
	return nil, err
}

func TestDeadlinesWithEveryCombinationOfNodes(t *testing.T) {
	for _, list := range listClockCombinations() {
		honestCount := countClockNodes(list, currentClock, slowClock, laggingClock, staleClock, haltedClock)
		isFirstHonest := countClockNodes(list[:1], postponingClock, hasteningClock) == 0
		isAlone := countClockNodes(list, foreignClock) == len(list)-1
		runWithClockNodes(t, clockNodeURLs[:len(list)], func(index int) clockNode { return list[index] }, func(t *testing.T, trader *Trader, nodes clockNodes) {
			// checkHeight allows the lag of a current node, and a block that the rounding of a reading's age loses.
			checkHeight := func(use string, height, trueHeightMin uint64) {
				lag := heightToleranceBlocks * uint64(min(countClockNodes(list, laggingClock), 1))
				if height+lag+1 < trueHeightMin || height > nodes.getTrueHeight() {
					t.Errorf("%v: the %s counts from block %d at block %d", list, use, height, nodes.getTrueHeight())
				}
			}
			// checkError reports whether a call has succeeded.
			checkError := func(use string, isSuccessExpected bool, err error) bool {
				if isSuccessExpected != (err == nil) || (err != nil && !errors.Is(err, ErrUnavailable)) {
					t.Errorf("%v: the %s returned the error %v", list, use, err)
				}
				return err == nil
			}
			// checkDeadline checks a transaction that needs a second node or an anchor.
			checkDeadline := func(use string, transaction *ledger.Transaction, err error, startHeight uint64, getHeight func() uint64) {
				isDisputed := honestCount == 1 && countClockNodes(list, postponingClock, hasteningClock) == 1
				switch {
				case isDisputed && errors.Is(err, ErrUnavailable): // It succeeds only if the ledger's progress ends the dispute.
				case !checkError(use, true, err):
				case honestCount < 2 && !isAlone && (transaction.Anchor.Hash.IsZero() || transaction.Anchor.Height+ledger.FinalityDepth < getHeight()):
					t.Errorf("%v: the %s counts from block %d with the anchor %v", list, use, getHeight(), transaction.Anchor)
				case honestCount > 1 && !transaction.Anchor.Hash.IsZero():
					t.Errorf("%v: the confirmed %s has an anchor", list, use)
				case isDisputed && !isFirstHonest:
					// The liar can stay within the tolerance of the honest vote.
					checkHeight(use, max(getHeight()-heightToleranceBlocks, min(getHeight(), startHeight)), startHeight)
				case honestCount > 0:
					checkHeight(use, getHeight(), startHeight)
				}
			}

			// The first call waits only for two silent nodes, or for one and a vote against the claim. The second waits for none.
			for _, silentDelay := range []time.Duration{candidateProbeTimeout, silentVoterTimeout} {
				silentCount := countClockNodes(list, silentClock)
				if silentCount == 0 || honestCount > 1 || len(list) == 2 {
					silentDelay = 0
				}
				startTime := time.Now()
				height := require.Value(trader.GetCurrentHeight(t.Context()))
				if delay := time.Since(startTime); delay > silentDelay && !slices.Contains(list, slowClock) {
					t.Errorf("%v: GetCurrentHeight took %s, expected at most %s", list, delay, silentDelay)
				}
				if isFirstHonest || honestCount > 1 {
					checkHeight("switch", height, nodes.getTrueHeight())
				}
				time.Sleep(2 * time.Second)
			}
			if intervalMs := require.Value(trader.GetBlockIntervalMs(t.Context(), false)); intervalMs != clockIntervalMs && (isFirstHonest || honestCount > 1) {
				t.Errorf("%v: the interval of a switch is %d ms", list, intervalMs)
			}
			intervalMs, err := trader.GetBlockIntervalMs(t.Context(), true)
			if checkError("interval", honestCount > 1 || isAlone, err) && honestCount > 0 && intervalMs != clockIntervalMs {
				t.Errorf("%v: the interval of a grant is %d ms", list, intervalMs)
			}

			startHeight := nodes.getTrueHeight()
			grant, err := getUnsignedTransaction(trader.GrantTradeKey(t.Context(), ledger.Address{2}, 10))
			checkDeadline("grant", grant, err, startHeight, func() uint64 {
				return require.Value(protocol.DecodeOperation(grant.Operations[0].Data)).(protocol.GrantTradeKey).ExpiryHeight - 10
			})
			startHeight = nodes.getTrueHeight()
			withdrawal, err := getUnsignedTransaction(trader.Execute(t.Context(), protocol.Withdraw{Amount: 1}))
			checkDeadline("file", withdrawal, err, startHeight, func() uint64 { return withdrawal.ExpiryHeight - OfflineExpiryBlocks })
			// Only a dispute prevents the file of a switch, and two nodes that differ by 15 blocks are one.
			_, err = getUnsignedTransaction(trader.CancelAllAfter(t.Context(), 10))
			hasOneOfEach := honestCount == 1 && countClockNodes(list, postponingClock, hasteningClock) == 1
			checkError("switch file", !hasOneOfEach || (isFirstHonest && err == nil), err)
			require.Value(getUnsignedTransaction(trader.CancelAllAfter(t.Context(), 0)))
			require.Value(getUnsignedTransaction(trader.Execute(t.Context(), protocol.CancelAll{})))
		})
	}
}

func TestOneNodeCannotMoveAConfirmedHeightBeyondTheTolerance(t *testing.T) {
	now := time.Now()
	falseHeights := []uint64{0, 1_000_000, math.MaxUint64}
	for height := range uint64(30) {
		falseHeights = append(falseHeights, 90+height)
	}
	for _, honestHeights := range [][]uint64{{100}, {100, 100}, {100, 103}, {100, 110}, {100, 105, 110}} {
		for _, claim := range falseHeights {
			for _, falseVote := range falseHeights {
				// The liar answers first, so that its interval would age its own readings most.
				votes := []clockReading{{falseVote, 1, now.Add(-time.Second)}}
				for _, height := range honestHeights {
					votes = append(votes, clockReading{height, 3000, now.Add(-time.Second / 2)})
				}
				height, _ := decideClock(clockReading{claim, 1, now.Add(-time.Second)}, votes, now)
				isInRange := height.value >= 100 && height.value <= slices.Max(honestHeights)+heightToleranceBlocks
				if (height.isConfirmed && !isInRange) || (!height.isConfirmed && len(honestHeights) > 1) {
					t.Errorf("claim %d, false vote %d, honest votes %v: the height is %+v", claim, falseVote, honestHeights, height)
				}
			}
		}
	}
}

func TestNodeThatIsListedTwiceVotesOnce(t *testing.T) {
	list := []clockNode{postponingClock, slowClock, slowClock}
	nodeURLs := []string{"http://0", "http://0/", "http://1", "http://2"}
	runWithClockNodes(t, nodeURLs, func(index int) clockNode { return list[index] }, func(t *testing.T, trader *Trader, nodes clockNodes) {
		height := require.Value(trader.GetCurrentHeight(t.Context()))
		require.Equal(t, nodes.getTrueHeight(), height)
	})
}

func TestNodesThatWereSilentVoteInTheNextSurvey(t *testing.T) {
	for _, laterNode := range []clockNode{currentClock, slowClock} {
		t.Run(fmt.Sprint(laterNode), func(t *testing.T) {
			getNode := func(index int) clockNode {
				switch {
				case index == 0:
					return postponingClock
				case time.Now().UTC().Minute() == 0: // A synctest bubble starts at midnight UTC.
					return silentClock
				default:
					return laterNode
				}
			}
			runWithClockNodes(t, clockNodeURLs[:3], getNode, func(t *testing.T, trader *Trader, nodes clockNodes) {
				require.Value(trader.GetCurrentHeight(t.Context()))
				time.Sleep(time.Minute + silentVoterTimeout)
				if laterNode == slowClock {
					// Its answer exceeds silentVoterTimeout, and makes the following survey wait for it.
					require.Value(trader.GetCurrentHeight(t.Context()))
					time.Sleep(candidateProbeTimeout)
				}
				height := require.Value(trader.GetCurrentHeight(t.Context()))
				require.Equal(t, nodes.getTrueHeight(), height)
			})
		})
	}
}

// TestSwitchIgnoresTheFalseHeightOfTheLastNode is an expected failure: the open part of CLIENT-91.
func TestSwitchIgnoresTheFalseHeightOfTheLastNode(t *testing.T) {
	list := []clockNode{postponingClock, stoppedClock, stoppedClock}
	runWithClockNodes(t, clockNodeURLs[:3], func(index int) clockNode { return list[index] }, func(t *testing.T, trader *Trader, nodes clockNodes) {
		if height, err := trader.GetCurrentHeight(t.Context()); height <= nodes.getTrueHeight() {
			t.Fatalf("GetCurrentHeight returned %d, %v, but CLIENT-91 is marked as expected to fail", height, err)
		}
	})
}

// CLIENT-135: gateways behind a lagging mirror agree on an old head.
func TestLaggingVotesShortenNoPeriod(t *testing.T) {
	for _, list := range [][]clockNode{{currentClock, mirroredClock, mirroredClock}, {mirroredClock, mirroredClock, slowClock, slowClock}} {
		runWithClockNodes(t, clockNodeURLs[:len(list)], func(index int) clockNode { return list[index] }, func(t *testing.T, trader *Trader, nodes clockNodes) {
			startHeight := nodes.getTrueHeight()
			if height := require.Value(trader.GetCurrentHeight(t.Context())); height < startHeight {
				t.Errorf("%v: the height is %d, expected at least %d", list, height, startHeight)
			}
		})
	}
}

// TestLagOfTheOnlyNodeShortensNoPeriod is an expected failure: the open part of CLIENT-135.
func TestLagOfTheOnlyNodeShortensNoPeriod(t *testing.T) {
	runWithClockNodes(t, clockNodeURLs[:1], func(int) clockNode { return mirroredClock }, func(t *testing.T, trader *Trader, nodes clockNodes) {
		if height, err := trader.GetCurrentHeight(t.Context()); err != nil || height+heightToleranceBlocks >= nodes.getTrueHeight() {
			t.Fatalf("GetCurrentHeight returned %d, %v, but CLIENT-135 is marked as expected to fail", height, err)
		}
	})
}

// TestHonestLagDisputesNoSwitch is an expected failure: CLIENT-252.
func TestHonestLagDisputesNoSwitch(t *testing.T) {
	list := []clockNode{mirroredClock, currentClock}
	runWithClockNodes(t, clockNodeURLs[:2], func(index int) clockNode { return list[index] }, func(t *testing.T, trader *Trader, _ clockNodes) {
		if _, err := getUnsignedTransaction(trader.CancelAllAfter(t.Context(), 3000)); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("CancelAllAfter returned %v, but CLIENT-252 is marked as expected to fail", err)
		}
	})
}
