package ledgerclient

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestOldBlockAfterAnOutageLeavesTheLedgerUnreachableUntilAProbeShowsItsHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedFollower(t, senderKey, 1)
		endpoint := s.endpoints[0]
		endpoint.isDown.Store(true)
		endpoint.headHeight.Store(5)
		advanceClock((silentProbesMax+1)*time.Second + time.Millisecond)
		endpoint.isDown.Store(false)
		endpoint.streamBlocks(1)
		require.Equal(t, true, s.IsLedgerUnreachable())
		advanceClock(time.Second)
		require.Equal(t, false, s.IsLedgerUnreachable())
		require.Equal(t, 5, s.reportedHeight.Load())
	})
}

// CLIENT-135: a lagging mirror streams old blocks while the probes that it forwards time out.
func TestOnlyARecentBlockOrAProbeKeepsTheLedgerReachableForAGateway(t *testing.T) {
	const blockAgeMax = silentProbesMax * time.Second
	for _, blockAge := range []time.Duration{blockAgeMax, blockAgeMax + time.Millisecond} {
		for _, hasFailingProbes := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := newScriptedFollower(senderKey, 1)
				endpoint := s.endpoints[0]
				s.config.Keys, s.client.endpoints[0] = nil, wholeBlockEndpoint{endpoint}
				s.startTasks(t)
				advanceClock(1500 * time.Millisecond)
				endpoint.isDown.Store(hasFailingProbes)
				advanceClock(blockAge - time.Since(s.startTime))
				endpoint.streamBlocks(1)
				advanceClock(3 * time.Second)
				require.Equal(t, 1, s.consumedHeight.Load())
				require.Equal(t, hasFailingProbes && blockAge > blockAgeMax, s.IsLedgerUnreachable())
			})
		}
	}
}

type wholeBlockEndpoint struct{ *scriptedEndpoint }

func (e wholeBlockEndpoint) FollowBlocks(ctx context.Context, height uint64, handle func(ledger.BlockUpdate) error) error {
	return e.FollowShards(ctx, height, nil, func(update shard.Update) error { return handle(ledger.BlockUpdate{Encoded: update.Block}) })
}

func TestReaderLeavesAnEndpointThatWithholdsAnExistingBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy := &scriptedEndpoint{updates: make(chan shard.Update, 1)}
		healthy.updates <- shard.Update{Block: scriptedChain[1].encoded}
		client := &Client{endpoints: []ledgerapi.Client{wholeBlockEndpoint{new(scriptedEndpoint)}, wholeBlockEndpoint{healthy}}}
		var errs []error
		for _, headHeight := range []uint64{0, 1, 1} {
			client.headHeight.Store(headHeight)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			errs = append(errs, client.FollowBlocks(ctx, 1, func(ledger.BlockUpdate) error { return io.EOF }))
			cancel()
		}
		for index, expected := range []error{context.DeadlineExceeded, context.Canceled, io.EOF} {
			require.Equal(t, true, errors.Is(errs[index], expected))
		}
	})
}

// electingEndpoint holds each query until answerTime, as a replica does during an election.
type electingEndpoint struct {
	*scriptedEndpoint
	answerTime time.Time
}

func (e electingEndpoint) GetInfo(ctx context.Context) (ledger.Info, error) {
	wait.Sleep(ctx, time.Until(e.answerTime))
	return e.scriptedEndpoint.GetInfo(ctx)
}

func TestEndpointWithAnOldHeadDoesNotDecideTheStartHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScriptedFollower(senderKey, 2)
		s.endpoints[0].headHeight.Store(1)
		s.endpoints[1].headHeight.Store(5)
		s.client.endpoints[1] = electingEndpoint{s.endpoints[1], time.Now().Add(3 * time.Second)}
		startHeights := make(chan uint64, 2)
		s.config.HandleInitialProbe = func() { startHeights <- s.reportedHeight.Load() }
		s.startTasks(t)
		s.endpoints[0].streamBlocks(1)
		require.Equal(t, 1, s.consumedHeight.Load()) // The replay does not wait for the slow endpoint.
		require.Equal(t, 0, len(startHeights))
		require.Equal(t, 5, <-startHeights)
	})
}

// NODE-180: a node with a signing key may have no peers, or only peers behind the same mirror.
func TestOldBlockOrManifestDoesNotKeepTheLedgerReachableForANodeWithKeys(t *testing.T) {
	const blockAgeMax = silentProbesMax * time.Second
	for _, update := range []shard.Update{{Block: scriptedChain[1].encoded}, {Manifest: scriptedChain[1].Manifest}} {
		for _, blockAge := range []time.Duration{blockAgeMax, blockAgeMax + time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				s := startScriptedFollower(t, senderKey, 1)
				s.endpoints[0].fetchShards = serveShards(scriptedChain[1].Set, 0)
				advanceClock(1500 * time.Millisecond)
				s.endpoints[0].isDown.Store(true)
				advanceClock(blockAge - time.Since(s.startTime))
				require.NoError(t, s.offerUpdate(t.Context(), update))
				advanceClock(3 * time.Second)
				require.Equal(t, blockAge > blockAgeMax, s.IsLedgerUnreachable())
			})
		}
	}
}

// NODE-184: the probes fail from block 3 on, and the ledger's clock is ahead of the node's.
func TestLagOfAStreamIsDetectedWhileTheLedgersClockIsAhead(t *testing.T) {
	for name, test := range map[string]struct {
		// Block 1 arrives at 0.5 s and the others at intervals of 4 s. timestampsSeconds counts from the node's start.
		timestampsSeconds   []int
		expectedUnreachable bool
	}{
		"no lag":                        {[]int{60, 64, 68, 72, 76}, false},
		"a lag of 5 s":                  {[]int{60, 64, 65, 67, 71}, false},
		"a growing lag":                 {[]int{60, 64, 65, 66, 67}, true},
		"the ledger's clock steps back": {[]int{60, 50, 54, 58, 62}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, parent := startScriptedFollower(t, senderKey, 1), scriptedChain[0].hash
				endpoint := s.endpoints[0]
				advanceClock(500 * time.Millisecond)
				for index, seconds := range test.timestampsSeconds {
					timestamp := s.startTime.Add(time.Duration(seconds) * time.Second)
					block := ledger.Block{Header: ledger.Header{Height: uint64(index + 1), Parent: parent, TimestampMs: uint64(timestamp.UnixMilli())}}
					endpoint.isDown.Store(block.Height >= 3)
					endpoint.headHeight.Store(block.Height)
					require.NoError(t, s.offerUpdate(t.Context(), shard.Update{Block: block.Sign(testChainID, producerKey)}))
					parent = block.ComputeHash(testChainID)
					advanceClock(4 * time.Second)
				}
				require.Equal(t, 5, s.consumedHeight.Load())
				require.Equal(t, test.expectedUnreachable, s.IsLedgerUnreachable())
			})
		})
	}
}

// The clock is simulated, so the duration is exact.
func TestFastFollowerMovesItsStreamAndSubmissionsPastStoppedEndpointsDuringAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScriptedFollower(senderKey, 3)
		s.config.Profile = ledger.ProfileFast
		s.startTasks(t)
		advanceClock(3 * time.Second)
		require.Equal(t, 0, s.client.StreamFailures.Load()) // No block has come, but the endpoint answers.
		s.endpoints[0].streamBlocks(1)
		s.endpoints[0].isStopped.Store(true)
		s.endpoints[1].isStopped.Store(true)
		startTime := time.Now()
		require.Value(s.client.SubmitTransactions(t.Context()))
		require.Equal(t, time.Second, time.Since(startTime))
		s.endpoints[2].streamBlocks(2)
		require.Equal(t, []uint64{2, 1, 0}, []uint64{s.consumedHeight.Load(), s.client.StreamFailures.Load(), s.endpoints[1].streamCount.Load()})
	})
}
