package client

import (
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// statusClaim is what a node says in its status. A negative delayMs omits that field.
type statusClaim struct {
	delayMs, heightOffset int
	isStale               bool
}

// moveFixture has three nodes whose statuses the test sets.
type moveFixture struct {
	*traderFixture
	claims         atomic.Pointer[[3]statusClaim]
	inclusionDelay time.Duration
}

func runWithClaims(t *testing.T, claims [3]statusClaim, test func(*testing.T, *moveFixture)) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, base *traderFixture) {
		f := &moveFixture{traderFixture: base}
		f.claims.Store(&claims)
		f.base.produceBlocks(10)
		f.greetedIntervalMs, f.alterResource = testBlockIntervalMs/4, func(request *http.Request, resource any) any {
			if request.URL.Path != nodepool.StatusPath {
				return resource
			}
			claim, head := f.claims.Load()[require.Value(strconv.Atoi(request.URL.Host))], require.Value(f.base.GetInfo(request.Context())).Head
			status := api.Status{State: api.StateLive, AsOf: api.AsOf{Height: uint64(int(head.Height) + claim.heightOffset), Stale: claim.isStale}}
			if status.GenesisHash = f.sender.network.GenesisHash; claim.delayMs >= 0 {
				status.BlockDelayMs = new(uint64(claim.delayMs))
			}
			return status
		}
		test(t, f)
	})
}

// placeOrders sends count orders in turn, each of which takes inclusionDelay and then a block interval.
func (f *moveFixture) placeOrders(t *testing.T, count int) {
	for range count {
		getError := f.startOrder()
		time.Sleep(f.inclusionDelay)
		f.base.produceBlocks(1)
		require.NoError(t, getError())
	}
}

func (f *moveFixture) getSelected() int { return f.sender.client.caller.GetSelected() }

// STREAM-5: a gateway kept its traders until it was 3 s behind.
func TestSlowNodeKeepsItsTransactionsAndLosesLaterCalls(t *testing.T) {
	runWithClaims(t, [3]statusClaim{{delayMs: 300}, {delayMs: 150}, {delayMs: 20}}, func(t *testing.T, f *moveFixture) {
		f.nodes[0].isSlow.Store(true)
		waitForOrder := f.startOrder()
		time.Sleep(2 * movePollInterval)
		waitForCancel := f.startCancel()
		require.Equal(t, 1, f.nodes[0].openCount.Load())
		f.base.produceBlocks(finalBlocks)
		require.NoError(t, errors.Join(waitForOrder(), waitForCancel()))
		f.requireExecuted("PlaceOrder", "CancelOrder")
		for node, expected := range [][2]int64{{1, 0}, {0, 0}, {1, 1}} {
			require.Equal(t, expected, [2]int64{f.nodes[node].submissionCount.Load(), f.nodes[node].openCount.Load()})
		}
	})
}

func TestComparisonSelectsOnlyAClearlyFasterNode(t *testing.T) {
	for name, test := range map[string]struct {
		claims   [3]statusClaim
		expected int
	}{
		"all are equally late":              {[3]statusClaim{{delayMs: 900}, {delayMs: 700}, {delayMs: 800}}, 0},
		"all are equally behind":            {[3]statusClaim{{heightOffset: -3}, {heightOffset: -3}, {heightOffset: -3}}, 0},
		"the others are an interval late":   {[3]statusClaim{{delayMs: 9000}, {delayMs: testBlockIntervalMs}, {delayMs: testBlockIntervalMs}}, 0},
		"the gain is small":                 {[3]statusClaim{{delayMs: 25}, {}, {}}, 0},
		"the others claim nothing":          {[3]statusClaim{{delayMs: 900}, {delayMs: -1}, {delayMs: -1}}, 0},
		"the faster one is stale":           {[3]statusClaim{{delayMs: 900}, {isStale: true}, {delayMs: 300}}, 2},
		"another invents a height":          {[3]statusClaim{{}, {heightOffset: 1000}, {}}, 0},
		"it denies its lag":                 {[3]statusClaim{{heightOffset: -2}, {heightOffset: -2}, {}}, 2},
		"another claims no delay, but lags": {[3]statusClaim{{delayMs: 900}, {heightOffset: -2}, {delayMs: 900}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClaims(t, test.claims, func(t *testing.T, f *moveFixture) {
				f.nodes[0].isSlow.Store(true)
				f.placeOrders(t, 2)
				require.Equal(t, test.expected, f.getSelected())
				require.Equal(t, 2, f.nodes[1].requestCount.Load())
			})
		})
	}
}

func TestNodeWithoutAWorkingStreamIsNotSelected(t *testing.T) {
	runWithClaims(t, [3]statusClaim{{delayMs: 900}, {}, {delayMs: 900}}, func(t *testing.T, f *moveFixture) {
		f.setBehaviors(honest, silent)
		f.nodes[0].isSlow.Store(true)
		f.placeOrders(t, 4)
		require.Equal(t, 4, f.nodes[0].submissionCount.Load())
		require.Equal(t, [2]int64{1, 0}, [2]int64{f.nodes[1].connectionCount.Load(), f.nodes[1].openCount.Load()})
	})
}

func TestLateInclusionsCauseFewComparisonsWithoutARequest(t *testing.T) {
	runWithClaims(t, [3]statusClaim{{delayMs: -1}, {}, {}}, func(t *testing.T, f *moveFixture) {
		f.inclusionDelay = testBlockIntervalMs * time.Millisecond // That is four of the greeting's intervals.
		f.placeOrders(t, 2)
		require.Equal(t, 0, f.nodes[1].requestCount.Load())
		f.placeOrders(t, 10)
		require.Equal(t, 2, f.nodes[1].requestCount.Load())
		require.Equal(t, 0, f.getSelected())
		f.claims.Store(&[3]statusClaim{{delayMs: -1, heightOffset: -2}, {}, {}})
		f.placeOrders(t, 25)
		require.Equal(t, 1, f.getSelected())
	})
}

func TestDisplacedClientComparesAgainAndReturns(t *testing.T) {
	runWithClaims(t, [3]statusClaim{{delayMs: 900}, {delayMs: 100}, {delayMs: 100}}, func(t *testing.T, f *moveFixture) {
		f.nodes[0].isSlow.Store(true)
		f.placeOrders(t, 2)
		f.nodes[0].isSlow.Store(false)
		f.claims.Store(&[3]statusClaim{{}, {delayMs: 100}, {delayMs: 100}})
		f.placeOrders(t, 20)
		require.Equal(t, 1, f.getSelected())
		f.placeOrders(t, 32)
		require.Equal(t, 0, f.getSelected())
		f.placeOrders(t, 110)
		require.Equal(t, 4, f.nodes[2].requestCount.Load())
	})
}
