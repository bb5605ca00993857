package ledgerclient

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestPeerWithoutAStreamGetsTheBlocksBeforeItsSourcesSnapshotAndItsShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, peer := startScriptedFollower(t, senderKey, 1), startScriptedFollower(t, producerKey, 1)
		source.snapshotHeight.Store(2)
		source.Restart()
		synctest.Wait()
		source.endpoints[0].streamBlocks(3)
		source.connectPeer(t, peer)
		peer.connectPeer(t, source)
		advanceClock(2 * scriptedTimeout)
		require.Equal(t, 3, peer.consumedHeight.Load())
		require.Equal(t, 1, peer.routeCount.Load())

		set := scriptedChain[4].Set
		source.endpoints[0].fetchShards = serveShards(set, 0)
		source.endpoints[0].updates <- set.GetUpdate(3)
		synctest.Wait()
		require.Equal(t, uint64(set.Manifest.ComputeShardBytes()), source.GetCounters().ForwardedBytes)
	})
}

func serveShards(set *shard.Set, delay time.Duration) func(context.Context, shard.Request, func(shard.Update) error) error {
	return func(ctx context.Context, request shard.Request, handle func(shard.Update) error) error {
		request.Block.Height = 0
		return shardEndpoint{sets: []*shard.Set{set}, shardDelay: delay}.FetchShards(ctx, request, nil, handle)
	}
}

func TestRefusedBlockIsDeliveredAgainAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 1)
		s.refusedHeight.Store(1)
		s.endpoints[0].streamBlocks(1)
		require.Equal(t, 0, s.consumedHeight.Load())
		advanceClock(reconnectDelay)
		require.Equal(t, 1, s.consumedHeight.Load())
	})
}

func TestEndlessShardResponseIsEndedAndTheNextEndpointTakesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 2)
		set := scriptedChain[1].Set
		s.endpoints[0].fetchShards = func(_ context.Context, _ shard.Request, handle func(shard.Update) error) (err error) {
			for err == nil {
				err = handle(set.GetUpdate(0))
			}
			return err
		}
		s.endpoints[1].fetchShards = serveShards(set, 0)
		s.endpoints[0].updates <- shard.Update{Manifest: set.Manifest}
		advanceClock(scriptedTimeout)
		require.Equal(t, 1, s.consumedHeight.Load())
		require.Equal(t, []int32{1, 0}, []int32{s.client.activeIndex.Load(), s.fetchOffset.Load()})
	})
}

func TestOnlyEndpointGetsATimeoutForEachShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 1)
		set := scriptedChain[1].Set
		s.endpoints[0].fetchShards = serveShards(set, callTimeout-1)
		s.endpoints[0].updates <- shard.Update{Manifest: set.Manifest}
		advanceClock(2 * callTimeout)
		require.Equal(t, 1, s.consumedHeight.Load())
	})
}

func TestFetchEndsWithItsBlockAndTheBlockedStreamContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 1)
		fetches := make(chan context.Context, 9)
		s.endpoints[0].fetchShards = func(ctx context.Context, _ shard.Request, _ func(shard.Update) error) error {
			fetches <- ctx
			<-ctx.Done()
			return ctx.Err()
		}
		for height := 1; height <= 5; height++ {
			s.endpoints[0].updates <- shard.Update{Manifest: scriptedChain[height].Manifest}
			synctest.Wait()
		}
		require.Equal(t, 4, s.GetHeights().Stream)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorContains(t, s.offerUpdate(ended, shard.Update{Manifest: scriptedChain[5].Manifest}), "canceled")
		s.runStep(func() {
			require.NoError(t, s.engine.HandleFetchedUpdate(shard.Update{Block: scriptedChain[1].encoded}))
		})
		synctest.Wait()
		require.ErrorContains(t, (<-fetches).Err(), "canceled")
		require.Equal(t, 5, s.GetHeights().Stream)
		require.Equal(t, 1, len(fetches))
	})
}

func TestDelayIsReportedOnlyWhileAnIdleConsumerWaitsAndUntilTheNextBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 1)
		advanceClock(time.Minute)
		s.endpoints[0].headHeight.Store(1)
		advanceClock(time.Second + 2*scriptedTimeout)
		require.Equal(t, 0, s.GetExcessiveDelay())
		advanceClock(time.Second)
		require.Equal(t, time.Second+2*scriptedTimeout, s.GetExcessiveDelay())
		s.blockDuration.Store(int64(time.Minute))
		s.endpoints[0].streamBlocks(1)
		s.endpoints[0].headHeight.Store(2)
		advanceClock(time.Minute / 2)
		require.Equal(t, time.Second+2*scriptedTimeout, s.GetExcessiveDelay())

		s.endpoints[0].streamBlocks(2, 3)
		require.Equal(t, 3, s.reportedHeight.Load())
		advanceClock(time.Minute)
		require.Equal(t, 0, s.GetExcessiveDelay())
	})
}

func TestUnreachableLedgerIsReportedAndRetriedAtAFixedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 2)
		s.endpoints[0].isDown.Store(true)
		s.endpoints[1].isDown.Store(true)
		advanceClock(time.Second)
		s.endpoints[0].streamBlocks(1)
		advanceClock(silentProbesMax * time.Second)
		require.Equal(t, false, s.IsLedgerUnreachable())
		require.Equal(t, uint64(2+silentProbesMax*time.Second/reconnectDelay), s.endpoints[0].streamCount.Load()+s.endpoints[1].streamCount.Load())
		advanceClock(1)
		require.Equal(t, true, s.IsLedgerUnreachable())
		s.endpoints[1].isDown.Store(false)
		advanceClock(time.Second)
		require.Equal(t, false, s.IsLedgerUnreachable())
	})
}

func TestLeaderChangeKeepsAnEndpointOnlyAfterProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 2)
		for expectedIndex := range int32(2) {
			s.endpoints[0].streamBlocks(1)
			s.endpoints[0].failures <- ledgerhttp.ErrLeaderChanged
			synctest.Wait()
			require.Equal(t, expectedIndex, s.client.activeIndex.Load())
		}
		advanceClock(2 * wait.FailbackDelayInitial) // The preferred endpoint still shows height 0.
		require.Equal(t, 1, s.client.activeIndex.Load())
		s.endpoints[1].updates <- shard.Update{}
		synctest.Wait()
		require.Equal(t, []uint64{2, 2}, []uint64{s.client.StreamFailures.Load(), s.connectCount.Load()})
	})
}

func TestFailureOfAnotherEndpointDoesNotDelayTheReturnToThePreferredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, producerKey, 3)
		s.abandonEndpoint(0)
		advanceClock(wait.FailbackDelayInitial - 5*time.Second)
		s.abandonEndpoint(1)
		require.Equal(t, 2, s.client.activeIndex.Load())
		advanceClock(10 * time.Second)
		require.Equal(t, 0, s.client.activeIndex.Load())
	})
}

func TestStreamWhoseLagGrowsIsLeftOnlyForAnotherEndpointAndWithBackoff(t *testing.T) {
	for _, test := range []struct {
		endpointCount, checksPerBlock int
		expectedLags                  []uint64
	}{{2, stallChecksMax, []uint64{3, 5, 9}}, {2, stallChecksMax - 1, nil}, {1, stallChecksMax, nil}} {
		detector := stallDetector{endpointCount: test.endpointCount}
		var lags []uint64
		for _, lag := range []uint64{2, 1, 2, 3, 4, 5, 6, 7, 8, 9} {
			detector.behindCount = test.checksPerBlock
			if detector.checkSpeed(lag, true) {
				lags = append(lags, lag)
			}
		}
		require.Equal(t, test.expectedLags, lags)
		detector.checkStream(delivery.Heights{}, 0)
		require.Equal(t, 0, detector.slowCount)
	}
}

func TestStallTimeoutsStopDoubling(t *testing.T) {
	for bytesPerCheck, expected := range map[int64]int64{0: stallChecksMax << idleDoublingsMax, frameProgressBytesMin: frameChecksInitial << frameDoublingsMax} {
		detector, checkCount := stallDetector{endpointCount: 1, stallCount: frameDoublingsMax + 1}, int64(1)
		for !detector.checkStream(delivery.Heights{Signed: 1, Accepted: 1}, checkCount*bytesPerCheck) {
			checkCount++
		}
		require.Equal(t, expected, checkCount)
	}
}

// delayedEndpoint answers a submission after delay, with an error if it has no codes.
type delayedEndpoint struct {
	ledgerapi.Client
	delay time.Duration
	codes []ledger.SubmitCode
}

func (e delayedEndpoint) SubmitTransactions(ctx context.Context, _ ...*ledger.SignedTransaction) (results []ledger.SubmitResult, _ error) {
	if !wait.Sleep(ctx, e.delay) || e.codes == nil {
		return nil, io.EOF
	}
	for _, code := range e.codes {
		results = append(results, ledger.SubmitResult{Code: code})
	}
	return results, nil
}

func TestBroadcastReportsEachAcceptanceAndFailsOnlyWithoutAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accepted, refused = ledger.SubmitAccepted, ledger.SubmitUnknownAnchor
		client := &Client{endpoints: []ledgerapi.Client{delayedEndpoint{}}}
		_, err := client.BroadcastTransactions(t.Context(), nil)
		require.ErrorContains(t, err, "EOF")
		client.endpoints = append(client.endpoints,
			delayedEndpoint{delay: 1, codes: []ledger.SubmitCode{accepted, refused}}, delayedEndpoint{delay: 2, codes: []ledger.SubmitCode{refused, accepted}})
		require.Equal(t, []ledger.SubmitResult{{Code: accepted}, {Code: accepted}}, require.Value(client.BroadcastTransactions(t.Context(), nil)))
	})
}

func TestHedgedCallAsksEachEndpointOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		_, err := callInTurn(t.Context(), &Client{endpoints: make([]ledgerapi.Client, 2)}, 0, silenceTimeout, func(ctx context.Context, _ ledgerapi.Client) (int32, error) {
			return callCount.Add(1), mockEndpoint{isSilent: true}.waitForAnswer(ctx)
		})
		require.ErrorContains(t, err, "deadline")
		require.Equal(t, 2, callCount.Load())
	})
}

func TestFollowerWaitsForAnEndpointAndThenReportsItsHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScriptedFollower(producerKey, 1)
		s.endpoints[0].isDown.Store(true)
		s.endpoints[0].headHeight.Store(3)
		s.reportedHeight.Store(math.MaxUint64)
		s.startTasks(t)
		require.Equal(t, true, s.IsLedgerUnreachable())
		require.Equal(t, math.MaxUint64, s.reportedHeight.Load())
		s.endpoints[0].isDown.Store(false)
		advanceClock(reconnectDelay)
		require.Equal(t, 3, s.reportedHeight.Load())
		s.endpoints[0].headHeight.Store(1)
		advanceClock(time.Second)
		require.Equal(t, 3, s.GetHeights().Signed)

		s.endpoints[0].streamBlocks(1)
		s.endpoints[0].failures <- io.EOF
		advanceClock(reconnectDelay - 1)
		require.Equal(t, 1, s.endpoints[0].streamCount.Load())
	})
}

func TestLeaderRoundTripCountsTheActiveEndpointAndEndsWithTheLeader(t *testing.T) {
	for leaderIndex, expectedMs := range []uint64{5, 5, 70} {
		synctest.Test(t, func(t *testing.T) {
			s := newScriptedFollower(producerKey, 3)
			for index, durationMs := range []time.Duration{5, 2, 70} {
				s.endpoints[index].probeDuration, s.endpoints[index].isLeader = durationMs*time.Millisecond, index == leaderIndex
			}
			var roundTripMs atomic.Uint64
			s.config.HandleLeaderRoundTrip = roundTripMs.Store
			s.startTasks(t)
			advanceClock(2500 * time.Millisecond)
			require.Equal(t, expectedMs, roundTripMs.Load())
			s.endpoints[leaderIndex].isDown.Store(true)
			advanceClock(2 * time.Second)
			require.Equal(t, math.MaxUint64, roundTripMs.Load())
		})
	}
}
