package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/proof"
)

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
			const detectionDelay = nodepool.RequestProbeDelay + nodepool.ProbeTimeout + nodepool.CandidateProbeTimeout
			nodes := require.Value(New(urls...)).WithHTTPClient(&http.Client{Transport: partitionedNodes{}})
			measureRead := func() time.Duration {
				startTime := time.Now()
				require.Value(nodes.SelectLiveNode(t.Context()))
				return time.Since(startTime)
			}
			require.Equal(t, detectionDelay, measureRead())
			require.Equal(t, 0, measureRead())
			time.Sleep(nodepool.SilenceMemory)
			require.Equal(t, detectionDelay, measureRead())
			time.Sleep(nodepool.RequestTimeout) // The unanswered probes end.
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

func TestReceiptRequestLeavesANodeThatHasGoneSilent(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Host != "0" {
				return nil
			}
			<-request.Context().Done()
			return api.Error{Status: http.StatusServiceUnavailable, Code: api.CodeSyncing}
		}
		startTime := time.Now()
		_, err := f.sender.fetchReceipt(t.Context(), 0, proof.Query{Slot: new(proof.Slot)}, api.PartFinal, 0)
		require.Equal(t, true, err != nil)
		require.Equal(t, nodepool.RequestProbeDelay+nodepool.ProbeTimeout, time.Since(startTime)) // The clock is simulated.
		time.Sleep(nodepool.RequestTimeout)                                                       // The unanswered probe ends.
	})
}
