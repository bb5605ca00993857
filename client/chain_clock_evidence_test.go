package client

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// runWithOneAnsweringNode runs test at block 10, with two of three nodes down.
func runWithOneAnsweringNode(t *testing.T, test func(*testing.T, *traderFixture)) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.network.Parameters = map[string]string{protocol.RulesVersion.String(): "3"}
		f.setBehaviors(honest, refusesConnections, refusesConnections)
		f.base.produceBlocks(10)
		test(t, f)
	})
}

func (f *traderFixture) startGrant(blockCount uint32) func() error {
	return f.startCall(func() (*api.TransactionLookup, error) {
		return f.GrantTradeKey(f.t.Context(), newTestKey(1).Address(), blockCount)
	})
}

func requireRefusal(t *testing.T, expectedCode ledger.SubmitCode, err error) {
	t.Helper()
	if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || refusal.Code != expectedCode {
		t.Fatalf("the error is %v, expected the refusal %s", err, expectedCode)
	}
}

// CLIENT-190: a grant was refused for lack of a second node.
func TestGrantThroughTheLastNodeSurvivesAFork(t *testing.T) {
	runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
		getError := f.startGrant(100)
		f.base.dropBlocks(ledger.FinalityDepth)
		f.base.produceBlocks(4)
		require.NoError(t, getError())
		require.Equal(t, protocol.WrapOperations(protocol.GrantTradeKey{Key: newTestKey(1).Address(), ExpiryHeight: 110}), f.base.executed[0].Operations)
	})
}

func TestLedgerRefusesAGrantFromAnOverstatedHeightAndAdmitsALaterCancel(t *testing.T) {
	runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
		f.reportHeads([3]uint64{1_000_000})
		getGrantError := f.startGrant(100)
		getCancelError := f.startOperation(protocol.CancelOrder{ID: 1})
		f.base.produceBlocks(2)
		f.requireExecuted("NoOp", "CancelOrder")
		f.base.produceBlocks(4)
		requireRefusal(t, ledger.SubmitUnknownAnchor, getGrantError())
		require.NoError(t, getCancelError())
	})
}

func TestLedgerRefusesAGrantFromAnUnderstatedHeight(t *testing.T) {
	runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
		f.base.update(func() error {
			for range anchoredExpiryBlocks {
				f.base.simulator.ProduceBlock(0)
			}
			return nil
		})
		f.reportHeads([3]uint64{10})
		getError := f.startGrant(1000)
		f.base.produceBlocks(6)
		requireRefusal(t, ledger.SubmitExpired, getError())
		f.requireExecuted()
	})
}

func TestGrantIsNotSentWithoutAFinalAnchor(t *testing.T) {
	for _, block := range []api.Block{{Final: true}, {Checkpoint: protocol.Checkpoint{BlockHash: ledger.Hash{1}}}} {
		runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
			f.alterResource = func(_ *http.Request, resource any) any {
				if _, isBlock := resource.(api.Block); isBlock {
					return block
				}
				return resource
			}
			_, err := f.GrantTradeKey(t.Context(), newTestKey(1).Address(), 100)
			require.Equal(t, true, errors.Is(err, ErrUnavailable))
			require.Equal(t, 0, f.nodes[0].submissionCount.Load())
		})
	}
}

// reportIntervals sets the block interval of each node.
func (f *traderFixture) reportIntervals(intervalsMs map[string]uint64) {
	f.alterResource = func(request *http.Request, resource any) any {
		if network, isNetwork := resource.(*api.Network); isNetwork {
			network.BlockIntervalMs = intervalsMs[request.URL.Host]
		}
		return resource
	}
}

func TestOnlyTheStandardIntervalOfAGrantNeedsNoSecondNode(t *testing.T) {
	for _, intervalMs := range []uint64{standardIntervalMs - 1, standardIntervalMs, standardIntervalMs + 1} {
		runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
			f.reportIntervals(map[string]uint64{"0": intervalMs})
			_, err := f.GetBlockIntervalMs(t.Context(), true)
			require.Equal(t, intervalMs != standardIntervalMs, errors.Is(err, ErrUnavailable))
		})
	}
}

// CLIENT-190 is open for a period that is given as a time.
func TestExpectedFailureNewClientConvertsAGrantPeriodWithoutItsSecondNode(t *testing.T) {
	runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
		f.reportIntervals(map[string]uint64{"0": 1000})
		if _, err := f.GetBlockIntervalMs(t.Context(), true); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("GetBlockIntervalMs returned the error %v, but CLIENT-190 is marked as expected to fail", err)
		}
	})
}

// CLIENT-91: one of two nodes moved the switch, and the call succeeded.
func TestDisputedSwitchIsSetAndReportedAsUnconfirmed(t *testing.T) {
	for _, test := range []struct {
		// heads is as in reportHeads. If it is zero, the first node reports another interval than the second.
		heads      [3]uint64
		isDisputed bool
	}{
		{[3]uint64{100, 10}, true}, {[3]uint64{10, 100}, true}, {[3]uint64{}, true},
		{[3]uint64{10, 7}, false}, {[3]uint64{10, 13}, false}, {[3]uint64{10}, false},
	} {
		runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(honest, honest, refusesConnections)
			if f.reportHeads(test.heads); slices.Max(test.heads[:]) == 0 {
				f.reportIntervals(map[string]uint64{"0": 2, "1": testBlockIntervalMs})
			}
			getError := f.startCall(func() (*api.TransactionLookup, error) {
				require.Value(f.GetBlockIntervalMs(t.Context(), false))
				return f.CancelAllAfter(t.Context(), 50)
			})
			time.Sleep(2 * candidateProbeTimeout)
			f.base.produceBlocks(5)
			f.requireExecuted("ScheduleCancelAll")
			if _, isUnconfirmed := errors.AsType[*UnconfirmedError](getError()); isUnconfirmed != test.isDisputed || (!isUnconfirmed && getError() != nil) {
				t.Errorf("heads %v: the error is %v", test.heads, getError())
			}
		})
	}
}

func TestRunningTraderFollowsAChangedBlockInterval(t *testing.T) {
	for _, nodeCount := range []int{1, 2} {
		runWithOneAnsweringNode(t, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(honest, honest)
			client := require.Value(New(clockNodeURLs[:nodeCount]...)).WithHTTPClient(&http.Client{Transport: f.memoryNodes})
			trader := require.Value(client.NewTrader(t.Context(), newTestKey(0), TraderOptions{}))
			defer trader.Close()
			require.Equal(t, testBlockIntervalMs, require.Value(trader.GetBlockIntervalMs(t.Context(), true)))
			f.reportIntervals(map[string]uint64{"0": 500, "1": 500})
			require.Equal(t, 500, require.Value(trader.GetBlockIntervalMs(t.Context(), true)))
			require.Equal(t, 500, require.Value(trader.GetBlockIntervalMs(t.Context(), false)))
			f.setBehaviors(honest, refusesConnections) // The confirmed interval needs no second node any more.
			require.Equal(t, 500, require.Value(trader.GetBlockIntervalMs(t.Context(), true)))
		})
	}
}

// getHeightWithoutTheLedger returns the current height if the selected node reports falseHeight, and two others report 100.
func (f *traderFixture) getHeightWithoutTheLedger(falseHeight uint64) uint64 {
	f.reportHeads([3]uint64{falseHeight, 100, 100})
	f.reportedResources = func(request *http.Request) any {
		if request.URL.Query().Has("fresh") {
			return api.Error{Status: http.StatusBadGateway, Code: api.CodeLedgerUnavailable}
		}
		return nil
	}
	return require.Value(f.GetCurrentHeight(f.t.Context()))
}

// CLIENT-195: current nodes lost their votes while the ledger answered no query.
func TestCurrentNodesOutvoteAFalseHeightWithoutTheLedger(t *testing.T) {
	for _, falseHeight := range []uint64{1, 1_000_000} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			require.Equal(t, 100, f.getHeightWithoutTheLedger(falseHeight))
		})
	}
}

// CLIENT-91 is open if a lag of 10 s explains the difference between the heights.
func TestExpectedFailureCurrentNodesOutvoteASlightlyFalseHeightWithoutTheLedger(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		const falseHeight = 100 + heightToleranceBlocks + 2
		if height := f.getHeightWithoutTheLedger(falseHeight); height != falseHeight {
			t.Fatalf("GetCurrentHeight returned %d, but CLIENT-91 is marked as expected to fail", height)
		}
	})
}
