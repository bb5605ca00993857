package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// failOverToLastNode leaves a claim unanswered on nodes 0 and 1, and returns its request to node 2.
func (s *scriptedNodes) failOverToLastNode() *scriptedRequest {
	s.startClaim()
	s.takeRequest(0)
	s.takeRequest(1)
	request := s.takeRequest(2)
	request.reportProgress(1, inMempool)
	return request
}

func TestSecondSilentNodeCostsOnlyTheFailoverTimeout(t *testing.T) {
	runWithScriptedNodes(t, 3, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		startTime := time.Now()
		s.failOverToLastNode()
		require.Equal(t, true, time.Since(startTime) <= api.FirstUpdateMsMax*time.Millisecond+2*networkDelayFloor+failoverTimeout)
	})
}

func TestFailoverAfterAPauseKeepsTheWholeTimeout(t *testing.T) {
	runWithScriptedNodes(t, 3, TraderOptions{}, func(_ *testing.T, s *scriptedNodes) {
		s.client.nodes.pause.recordRefusal(errNodePausing)
		s.startClaim()
		s.takeRequest(0)
		s.takeRequest(1)
		s.expectNoRequest(failoverTimeout + networkDelayFloor)
	})
}

func TestOpenWaitLeavesANodeThatAnotherRequestFoundSilent(t *testing.T) {
	runWithScriptedNodes(t, 3, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.startClaim()
		s.takeRequest(0).reportProgress(1, inMempool)
		s.failOverToLastNode()
		require.Equal(t, 1, len(s.requests))
		s.takeRequest(2)
	})
}

func TestStalledOrBusyNodeIsNotLeftForASilentOne(t *testing.T) {
	runWithScriptedNodes(t, 3, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.failOverToLastNode().reportProgress(1+inclusionStallBlocks, inMempool)
		startTime := time.Now()
		request := <-s.requests
		for request.nodeIndex != 2 {
			request = <-s.requests // Both silent nodes get a request too, for which nothing waits.
		}
		request.failWith(errNodeBusy)
		require.Equal(t, true, time.Since(startTime) < failoverTimeout)
		require.Equal(t, 2, s.client.nodes.currentIndex.Load())
	})
}

func TestRefusalIsBelievedOnceEveryOtherNodeHasTimedOut(t *testing.T) {
	runWithScriptedNodes(t, 3, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError := s.startClaim()
		refuseFor := func(duration time.Duration) {
			for timeout := time.After(duration); ; {
				select {
				case request := <-s.requests:
					if request.nodeIndex == 0 {
						request.reportProgress(1, newRefused(ledger.SubmitUnauthorized))
					}
				case <-timeout:
					return
				}
			}
		}
		refuseFor(nodeRequestTimeout)
		requirePending(t, getError)
		refuseFor(2 * nodeRequestTimeout)
		require.ErrorContains(t, getError(), string(ledger.SubmitUnauthorized))
	})
}

// partitionedNodes answers from the host "stale" with a stale status, and never from any other host.
type partitionedNodes struct{}

func (partitionedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "stale" {
		return newJSONResponse(http.StatusOK, api.Status{State: api.StateLive, AsOf: api.AsOf{Stale: true}})
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestReadWaitsOnceForSilentNodesWhileTheOtherIsStale(t *testing.T) {
	for _, urls := range [][]string{{"http://a", "http://b", "http://stale"}, {"http://a", "http://stale", "http://b"}, {"http://stale", "http://a", "http://b"}} {
		synctest.Test(t, func(t *testing.T) {
			const detectionDelay = requestProbeDelay + probeTimeout + candidateProbeTimeout
			nodes := require.Value(New(urls...)).WithHTTPClient(&http.Client{Transport: partitionedNodes{}})
			measureRead := func() time.Duration {
				startTime := time.Now()
				require.Value(nodes.SelectLiveNode(t.Context()))
				return time.Since(startTime)
			}
			require.Equal(t, detectionDelay, measureRead())
			require.Equal(t, 0, measureRead())
			time.Sleep(silenceMemory)
			require.Equal(t, detectionDelay, measureRead())
		})
	}
}

func TestEachNodeThatGoesSilentAfterALineIsLeftInTime(t *testing.T) {
	const nodeCount = 6
	for nextUpdateMs, delayMax := range map[uint64]time.Duration{2000: 7 * time.Second, 3800: 7 * time.Second, 8000: 11 * time.Second} {
		runWithScriptedNodes(t, nodeCount, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
			s.startClaim()
			lineTime := time.Now()
			for nodeIndex := range nodeCount {
				request := s.takeRequest(nodeIndex)
				if delay := time.Since(lineTime); delay > delayMax {
					t.Fatalf("with next_update_ms %d, node %d was left after %s, expected at most %s", nextUpdateMs, nodeIndex-1, delay, delayMax)
				}
				request.sendLine(api.SubmissionUpdate{AsOf: api.AsOf{Height: 1}, NextUpdateMs: nextUpdateMs}, inMempool)
				lineTime = time.Now()
			}
		})
	}
}
