package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestEachRouteHasItsOverloadClass(t *testing.T) {
	var delay atomic.Int64
	n := startTestNode(t, withRealLedger(t, nil), withShortWaitTimeout, func(options *Options) {
		options.getInputDelay = func() time.Duration { return time.Duration(delay.Load()) }
	})
	n.server.overload.bulkRate.SetBurst(0)
	var sequence uint64
	submitOperation := func(operation protocol.Operation) int {
		sequence++
		request := api.SubmissionRequest{Transactions: [][]byte{signSellerOperation(sequence, operation).Encode()}, Until: api.StageQueued}
		return n.postJSON(api.SubmissionsPath, request).statusCode
	}
	for _, isSigning := range []bool{true, false} {
		n.status.Store(&NodeStatus{State: api.StateLive, Signing: isSigning})
		// With an hour of delay, only a class whose minimum rate has tokens passes.
		delay.Store(int64(time.Hour))
		for passingClass := range classCount {
			for class, minRate := range n.server.overload.minRates {
				minRate.SetBurst(0)
				if requestClass(class) >= passingClass {
					minRate.SetLimit(math.MaxInt64)
					minRate.SetBurst(math.MaxInt32)
				}
			}
			expected := append(slices.Repeat([]int{http.StatusServiceUnavailable}, 1+int(passingClass)), http.StatusOK, http.StatusOK, http.StatusOK)
			require.Equal(t, expected[:1+classCount], []int{
				n.sendRequest(http.MethodGet, "/v1/markets/KAL-COIN/trades", "").statusCode,
				n.sendRequest(http.MethodGet, fmt.Sprintf("/v1/accounts/%s/preflight?market=KAL-COIN", replaytest.TraderAddress(0)), "").statusCode,
				submitOperation(newOrder(1, protocol.Sell, 1, 1)), submitOperation(protocol.CancelOrder{}),
			})
		}
		response, err := http.Get(n.url + "/v1/status")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []any{http.StatusOK, isSigning}, []any{response.StatusCode, response.Close})
	}
}

// panickingBackend fails in every private replay.
type panickingBackend struct {
	Backend
	panicCount atomic.Int64
}

func (b *panickingBackend) LoadChain(uint64) (*replay.Chain, error) {
	b.panicCount.Add(1)
	panic("faulty replay")
}

func TestServerOutlivesPanicsOfItsReplays(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	backend := &panickingBackend{Backend: n.testBackend}
	n.options.Backend = backend
	for range 10 {
		n.ApplyBlock()
	}
	n.startServer()
	n.publishBlock()
	waittest.WaitUntil(t, "the backfill has panicked", func() bool { return backend.panicCount.Load() == 1 })

	stream := n.openStream()
	cursor := api.FormatStreamCursor(ledger.BlockRef{Height: 5, Hash: n.Events[4].BlockHash})
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicBlocks, Cursor: cursor})
	require.Equal(t, api.CodeCursorExpired, stream.readMessage().Error.Code)

	period := statementPeriod{}
	statementReplay := require.Value(n.server.joinReplay(new(statements), "client", period.Request, period, false))
	<-statementReplay.finished
	require.ErrorContains(t, statementReplay.err, "faulty replay")

	n.publishBlock()
	require.Equal(t, 12, getJSON[api.Page[api.Ticker]](n, "/v1/tickers").Height)
	require.Equal(t, 3, backend.panicCount.Load())
}

// overloadFixture is an overloadControl on a fake clock.
type overloadFixture struct {
	*overloadControl
	delay                        time.Duration
	isSigner, isOutOfConnections bool
}

func runWithOverloadControl(t *testing.T, test func(*testing.T, *overloadFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := new(overloadFixture)
		f.overloadControl = newOverloadControl(
			func() time.Duration { return f.delay }, func() bool { return f.isSigner }, func() bool { return f.isOutOfConnections })
		f.samplePressure()
		test(t, f)
	})
}

func (f *overloadFixture) removeMinRates() {
	for _, minRate := range f.minRates {
		minRate.SetBurst(0)
	}
}

// countAdmitted sends one request of class from each of clientCount clients.
func (f *overloadFixture) countAdmitted(class requestClass, clientCount int) (admittedCount int) {
	for index := range clientCount {
		if f.admitRequest(class, client{key: fmt.Sprint(index)}) == nil {
			admittedCount++
		}
	}
	return admittedCount
}

// admitEachClass reports whether a preflight, an order and a cancel are admitted.
func (f *overloadFixture) admitEachClass() []bool {
	return []bool{
		f.admitRequest(classPreflight, client{}) == nil,
		f.admitSubmission(client{}, false, false) == nil,
		f.admitSubmission(client{}, true, false) == nil,
	}
}

func TestOverloadRefusesHistoryThenOrdersThenCancels(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		f.bulkRate.SetBurst(0)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		for isSigner, delayDivisor := range map[bool]time.Duration{false: 1, true: signerDelayFactor} {
			for delayUs, isRefused := range map[time.Duration]bool{39_999: false, 40_001: true} {
				f.isSigner, f.delay = isSigner, delayUs*time.Microsecond/delayDivisor
				require.Equal(t, isRefused, hasCode(f.waitForBulkCapacity(ended), api.CodeOverloaded))
			}
			for delayUs, shedClassCount := range map[time.Duration]int{124_999: 0, 125_001: 1, 212_499: 1, 212_501: 2, 874_999: 2, 875_001: 3} {
				f.isSigner, f.delay = isSigner, delayUs*time.Microsecond/delayDivisor
				for class := range classCount {
					require.Equal(t, int(class) < shedClassCount, f.computeAdmittedShare(class) < 1)
				}
			}
		}
	})
}

func TestOrdersYieldConnectionsToCancels(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		f.isOutOfConnections = true
		require.Equal(t, []bool{false, false, true}, f.admitEachClass())
		f.isOutOfConnections = false
		require.Equal(t, []bool{true, true, true}, f.admitEachClass())
	})
}

func TestNoBacklogOfOutcomesOrConnectionsRefusesACancel(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		for step := range 6000 {
			f.isSigner = step >= 3000
			f.delay = f.limitBacklogDelay(time.Hour)
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, 1, f.computeAdmittedShare(classUrgent))
		}
	})
}

func TestEachClientMayExitAtAnyDelay(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		f.removeMinRates()
		f.delay = time.Hour
		require.Equal(t, true, hasCode(f.admitSubmission(client{key: "flooder"}, true, false), api.CodeOverloaded))
		for index := range exitsPerClientBurst + 1 {
			require.Equal(t, index < exitsPerClientBurst, f.admitSubmission(client{key: "flooder"}, true, true) == nil)
		}
		require.NoError(t, f.admitSubmission(client{key: "other"}, true, true))
		f.delay = 0
		time.Sleep(time.Second)
		require.Equal(t, []bool{true, true, true}, f.admitEachClass())
	})
}

func TestMinimumRateCarriesABurstAndLightTrafficThroughAnyDelay(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		const clientCount = 1000
		require.Equal(t, clientCount, f.countAdmitted(classOrder, clientCount))
		f.delay = time.Hour
		require.Equal(t, burstSeconds*classLimits[classOrder].perSecondMin, f.countAdmitted(classOrder, clientCount))
		time.Sleep(time.Second)
		require.Equal(t, classLimits[classOrder].perSecondMin, f.countAdmitted(classOrder, clientCount))
	})
}

func TestEachClientGetsOneTurnOfEqualLengthInARotation(t *testing.T) {
	const share, stepCount = 0.25, 160
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		f.removeMinRates()
		var startSteps []int
		for index := range 20 {
			sender, admittedCount := client{key: fmt.Sprint(index)}, 0
			retryTime, wasAdmitted := time.Now(), f.computeRetryDelay(classOrder, sender, share) == 0
			for step := range stepCount {
				time.Sleep(rotationPeriod / stepCount)
				retryDelay := f.computeRetryDelay(classOrder, sender, share)
				require.Equal(t, true, retryDelay < retryDelayBase+retryDelayJitter)
				if retryDelay == 0 {
					admittedCount++
				}
				if retryDelay == 0 && !wasAdmitted {
					require.Equal(t, false, time.Until(retryTime) > time.Millisecond)
					startSteps = append(startSteps, step)
				}
				retryTime, wasAdmitted = time.Now().Add(retryDelay), retryDelay == 0
			}
			require.Equal(t, []int{share * stepCount, index + 1}, []int{admittedCount, len(startSteps)})
		}
		require.Equal(t, true, len(slices.Compact(startSteps)) > 1)
	})
}

func TestSharedAddressIsNotRefusedAsAWhole(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		f.removeMinRates()
		results := map[bool]bool{}
		for range 100 {
			results[f.computeRetryDelay(classOrder, client{key: "proxy", isShared: true}, 0.5) == 0] = true
		}
		require.Equal(t, 2, len(results))
	})
}

func TestRefusalsCauseFailoversAtBoundedRateAndThenPauses(t *testing.T) {
	runWithOverloadControl(t, func(t *testing.T, f *overloadFixture) {
		f.removeMinRates()
		f.delay = time.Hour
		for _, failoverCount := range []int{burstSeconds * failoversPerSecond, failoversPerSecond} {
			for index := range 2 * failoverCount {
				require.Equal(t, index >= failoverCount, f.computeOrderPause(client{}) > 0)
				refusal, _ := errors.AsType[*api.Error](f.admitRequest(classPreflight, client{}))
				require.Equal(t, index >= failoverCount, refusal.PauseOrders)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestFirstUpdateOfAnOverloadedNodePausesOrders(t *testing.T) {
	n := startTestNode(t, withRealLedger(t, nil), func(options *Options) { options.getInputDelay = func() time.Duration { return time.Hour } })
	n.server.overload.minRates[classPreflight].SetBurst(0)
	n.server.overload.failoverRate.SetBurst(0)
	request := api.SubmissionRequest{Transactions: [][]byte{signSellerOperation(0, protocol.CancelOrder{}).Encode()}, Until: api.StageQueued}
	var update api.SubmissionUpdate
	require.NoError(t, json.Unmarshal(n.postJSON(api.SubmissionsPath, request).body, &update))
	require.Equal(t, true, update.PauseOrdersMs > 0)
}

func TestRetriesLeaveAClientItsRateOfSignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, sender := newClientLimits(Options{}), client{key: "trader"}
		for range burstSeconds * DefaultRequestsPerSecondMax {
			require.NoError(t, limits.chargeClient(sender, 1))
		}
		require.NoError(t, limits.chargeSignatures(sender, burstSeconds*DefaultRequestsPerSecondMax))
		require.ErrorContains(t, limits.chargeSignatures(sender, 1), "rate of signatures")
	})
}
