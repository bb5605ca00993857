package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// runWithHighSequence runs test with three nodes, of which only the first answers. It reports a number that starts a sequence poll.
func runWithHighSequence(t *testing.T, test func(*testing.T, *traderFixture)) {
	runWithDelayingNodes(t, 3, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		f.setBehaviors(honest, honest, refusesConnections)
		nodes.frozenHost.Store(new("1"))
		f.alterResource = func(_ *http.Request, resource any) any {
			account, _ := resource.(*api.LedgerAccount)
			if preflight, isPreflight := resource.(api.Preflight); isPreflight {
				account = preflight.LedgerAccount
			}
			if account != nil {
				account.PendingSequences[protocol.LaneTransfer] = 5000
			}
			return resource
		}
		test(t, f)
	})
}

func (f *traderFixture) executeWithTimeout(timeout time.Duration, operation protocol.Operation) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	_, err := f.Execute(ctx, operation)
	return err
}

// CALL-830
func TestCallsWithShortTimeoutsSucceedOnceAnInterruptedSequencePollHasEnded(t *testing.T) {
	const timeout = nodepool.PollTimeout / 10
	runWithHighSequence(t, func(t *testing.T, f *traderFixture) {
		for startTime := time.Now(); time.Since(startTime) <= timeout+nodepool.PollTimeout; time.Sleep(timeout) {
			_ = f.executeWithTimeout(timeout, protocol.CancelOrder{ID: 1})
		}
		require.NoError(t, f.executeWithTimeout(timeout, protocol.CancelOrder{ID: 1}))
	})
}

// CALL-831
func TestSequencePollTakesHalfOfACallsTimeout(t *testing.T) {
	runWithHighSequence(t, func(t *testing.T, f *traderFixture) {
		startTime := time.Now()
		require.NoError(t, f.executeWithTimeout(800*time.Millisecond, protocol.CancelOrder{ID: 1}))
		require.Equal(t, 400*time.Millisecond, time.Since(startTime))
	})
}

// CALL-831. The answers so far decide, so one silent node of three removes no condition.
func TestRulesPollTakesHalfOfACallsTimeout(t *testing.T) {
	for _, hasConditions := range []bool{false, true} {
		runWithDelayingNodes(t, 3, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
			nodes.rulesVersion.Store(protocol.ConditionsRulesVersion - 1)
			nodes.frozenHost.Store(new("2"))
			if f.alterResource = reportConditionsAtSecondNode; !hasConditions {
				f.setBehaviors(honest, refusesConnections, honest)
			}
			startTime := time.Now()
			require.NoError(t, f.executeWithTimeout(800*time.Millisecond, protocol.PlaceOrder{}))
			require.Equal(t, 400*time.Millisecond, time.Since(startTime))
			f.base.produceBlocks(finalBlocks)
			require.Equal(t, hasConditions, !f.getLastConditions().PlacementDeadline.IsZero())
		})
	}
}

func TestExpectedFailureFirstCallWithAShortTimeoutSucceedsDespiteASilentNode(t *testing.T) {
	runWithHighSequence(t, func(t *testing.T, f *traderFixture) {
		err := f.executeWithTimeout(100*time.Millisecond, protocol.CancelOrder{ID: 1})
		require.ExpectedFailure(t, "CALL-831", errors.Is(err, context.DeadlineExceeded))
	})
}
