package client

import (
	"errors"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOneNodeCannotFalsifyTheCurrentHeight(t *testing.T) {
	for _, test := range []struct {
		// A node with head 0 is silent. An expectedHeight of 0 means an error.
		heads          [3]uint64
		expectedHeight uint64
		expectedDelay  time.Duration
	}{
		{[3]uint64{1_000_000, 100, 101}, 101, 0},
		{[3]uint64{1, 100, 101}, 101, 0},
		{[3]uint64{100, 1, 99}, 100, 0},
		{[3]uint64{100, 1_000_000, 99}, 100, 0},
		{[3]uint64{100, 0, 99}, 100, 0},
		{[3]uint64{100, 0, 0}, 100, candidateProbeTimeout},
		{[3]uint64{100, 1_000_000, 0}, 100, candidateProbeTimeout},
		{[3]uint64{1_000_000, 100, 0}, 0, candidateProbeTimeout},
	} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.reportHeads(test.heads)
			startTime := time.Now()
			height, err := f.getUndisputedHeight(t.Context())
			if errors.Is(err, errDisputedHeight) {
				height = 0
			}
			if height != test.expectedHeight || (err != nil) != (height == 0) || time.Since(startTime) != test.expectedDelay {
				t.Errorf("%+v: getUndisputedHeight returned %d, %v after %s", test, height, err, time.Since(startTime))
			}
		})
	}
}

func TestOneDisputingNodeStopsAGrantButNoSwitch(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.network.Parameters = map[string]string{protocol.RulesVersion.String(): "3"}
		f.reportHeads([3]uint64{100, 75, 0})
		require.Value(f.CancelAllAfter(t.Context(), 10))
		require.Value(f.CancelAllAfter(t.Context(), 0))
		f.base.produceBlocks(1)
		require.Equal(t, protocol.WrapOperations(protocol.ScheduleCancelAll{Height: 111}), f.base.executed[0].Operations)
		_, err := f.GrantTradeKey(t.Context(), newTestKey(1).Address(), 10)
		require.ErrorContains(t, err, errDisputedHeight.Error())
	})
}

func TestHeadsOfAnotherExchangeAreIgnored(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportedResources = func(*http.Request) any {
			return api.Status{State: api.StateLive, GenesisHash: ledger.Hash{1}}
		}
		require.Equal(t, 100, require.Value(f.compareWithHeads(100)))
	})
}

func TestFalseGenesisHashDoesNotExcludeNodesOfTheSameChain(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.network.GenesisHash = ledger.Hash{2}
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Path != statusPath {
				return nil
			}
			return api.Status{State: api.StateLive, AsOf: api.AsOf{Height: 100}, GenesisHash: ledger.Hash{1}}
		}
		require.Equal(t, 100, require.Value(f.compareWithHeads(1_000_000)))
	})
}

func TestCurrentHeightIncludesBlocksOfTheWaitForSilentNodes(t *testing.T) {
	// A laterHead of 0 means that the first node becomes silent too.
	for laterHead, expectedHeight := range map[uint64]uint64{107: 107, 1_000_000: 100 + heightMarginBlocks, 50: 100, 0: 100} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.reportHeads([3]uint64{100, 0, 0})
			reportFirstHead := f.alterResource
			f.reportHeads([3]uint64{laterHead, 0, 0})
			reportLaterHead, startTime := f.alterResource, time.Now()
			f.alterResource = func(request *http.Request, resource any) any {
				if time.Since(startTime) < candidateProbeTimeout {
					return reportFirstHead(request, resource)
				}
				return reportLaterHead(request, resource)
			}
			require.Equal(t, expectedHeight, require.Value(f.GetCurrentHeight(t.Context())))
			time.Sleep(time.Minute) // The probes of watchNode outlast the call, and must time out before the synctest bubble ends.
		})
	}
}

// TestSilentNodesDoNotDelayTheCurrentHeight is an expected failure: CLIENT-112.
func TestSilentNodesDoNotDelayTheCurrentHeight(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportHeads([3]uint64{100, 0, 0})
		startTime := time.Now()
		require.Value(f.GetCurrentHeight(t.Context()))
		if delay := time.Since(startTime); delay != candidateProbeTimeout {
			t.Fatalf("GetCurrentHeight took %s, but CLIENT-112 is marked as expected to fail", delay)
		}
	})
}

func TestOverstatedHeightIsNotRevisedToTheSameNodesHead(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportHeads([3]uint64{999_900, 100, 101})
		require.Equal(t, 101, f.observeHeight(t.Context(), 1_000_000))
	})
}

// TestFalseHeightIsRefusedWhileOtherNodesAreSilent is an expected failure: CLIENT-91.
func TestFalseHeightIsRefusedWhileOtherNodesAreSilent(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportHeads([3]uint64{1_000_000, 0, 0})
		if height, err := f.GetCurrentHeight(t.Context()); height != 1_000_000 || err != nil {
			t.Fatalf("GetCurrentHeight returned %d, %v, but CLIENT-91 is marked as expected to fail", height, err)
		}
	})
}

// TestOneNodeCannotFalsifyTheBlockInterval is an expected failure: CLIENT-110. The CLI converts a time with this interval.
func TestOneNodeCannotFalsifyTheBlockInterval(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		falseNetwork := *f.Network()
		falseNetwork.BlockIntervalMs = 2
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Host == "0" && request.URL.Path == "/v1/network" {
				return &falseNetwork
			}
			return nil
		}
		trader := require.Value(f.newClient().NewTrader(t.Context(), newTestKey(0), TraderOptions{}))
		defer trader.Close()
		if intervalMs := trader.Network().BlockIntervalMs; intervalMs != 2 {
			t.Fatalf("BlockIntervalMs is %d, but CLIENT-110 is marked as expected to fail", intervalMs)
		}
	})
}

// reportHeads sets the height in each node's status and preflight. A node with head 0 does not answer.
func (f *traderFixture) reportHeads(heads [3]uint64) {
	f.alterResource = func(request *http.Request, resource any) any {
		head := heads[require.Value(strconv.Atoi(request.URL.Host))]
		if head == 0 {
			<-request.Context().Done()
			return nil
		}
		switch resource := resource.(type) {
		case api.Status:
			resource.Height = head
			return resource
		case api.Preflight:
			resource.Height = head
			return resource
		default:
			return resource
		}
	}
}
