package service_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (m *runningMirror) requestFirstBlock() (statusCode int) {
	return recordResponse(m.mirror.Handler(), newLocalRequest("GET /v1/blocks/1", "")).Code
}

func (m *runningMirror) waitForRefusal() {
	waittest.WaitUntil(m.t, "the mirror refuses block 1", func() bool { return m.requestFirstBlock() == http.StatusServiceUnavailable })
}

// produceBlocksAt gives each of count blocks the same timestamp.
func (f *fixture) produceBlocksAt(count int, timestamp time.Time) {
	for range count {
		require.Value(f.StepAtTime(timestamp))
	}
}

func TestMirrorsRefuseAnAbandonedBranch(t *testing.T) {
	for name, test := range map[string]struct {
		ledgerHeight    int
		timestampOffset time.Duration
	}{
		"ledger below the mirror":             {1, time.Second},
		"ledger above the mirror":             {9, time.Second},
		"earlier timestamps":                  {1, -time.Second},
		"equal timestamps and a lower head":   {3, 0},
		"equal timestamps and a greater head": {9, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			abandoned, current, timestamp := newFixture(t, 2, service.Config{}), newFixture(t, 2, service.Config{}), time.Now().Add(time.Hour)
			abandoned.submitTransactions(abandoned.Client, abandoned.signPayments(1)...)
			abandoned.produceBlocksAt(7, timestamp)
			current.produceBlocksAt(test.ledgerHeight, timestamp.Add(test.timestampOffset))
			upstreamURL := current.URL
			for range 2 { // The second mirror follows the first.
				directory := t.TempDir()
				mirror := abandoned.startMirror(directory, abandoned.URL)
				mirror.waitForBlock(7)
				mirror.stop()
				mirror = current.startMirror(directory, upstreamURL)
				mirror.waitForRefusal()
				upstreamURL = mirror.client.GetActiveURL()
			}
		})
	}
}

func TestContradictedMirrorRefusesAcrossRestartsUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	f, other, directory := newFixture(t, 2, service.Config{}), newFixture(t, 2, service.Config{}), t.TempDir()
	other.produceBlocksAt(6, time.Now().Add(time.Hour))
	mirror := f.startMirror(directory, f.URL)
	restartMirror := func(upstreamURL string) {
		mirror.stop()
		mirror = f.startMirror(directory, upstreamURL)
	}
	unavailableURL := f.startFaultyUpstream(map[string]http.HandlerFunc{"/v1/": http.NotFound})
	mirror.waitForBlock(f.produceBlocks(4).Height)
	restartMirror(other.URL)
	mirror.waitForRefusal()
	restartMirror(unavailableURL)
	require.Equal(t, http.StatusServiceUnavailable, mirror.requestFirstBlock())

	restartMirror(f.URL)
	mirror.waitForBlock(4)
	require.Equal(t, http.StatusOK, mirror.requestFirstBlock())
	restartMirror(unavailableURL)
	require.Equal(t, http.StatusOK, mirror.requestFirstBlock())
}

func TestOrphanedForgedAndNewerHeadersDoNotContradictAMirror(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, service.Config{EnableAdmin: true})
	f.produceBlocks(4)
	forged := (&ledger.Block{Header: ledger.Header{Height: 1}}).Sign(ledgertest.ChainID, f.keys[0])
	answers := []ledgerapi.SignedHeads{f.fetchHeads(2, 3, 4), f.fetchHeads(3, 4), {Headers: [][]byte{forged}}, {}}
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	directory := t.TempDir()
	mirror := f.startMirror(directory, f.URL)
	mirror.waitForBlock(5)
	mirror.stop()
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	answers = append(answers, f.fetchHeads(3, 4, 5), f.fetchHeads(4, 5, 6), f.fetchHeads(0))
	pending := make(chan ledgerapi.SignedHeads)
	mirror = f.startMirror(directory, f.startFaultyUpstream(map[string]http.HandlerFunc{
		"/v1/blocks": http.NotFound,
		"/v1/heads": func(writer http.ResponseWriter, request *http.Request) {
			select {
			case heads := <-pending:
				_ = json.NewEncoder(writer).Encode(heads)
			case <-request.Context().Done():
			}
		},
	}))
	for _, heads := range answers {
		pending <- heads // The mirror asks again only after it has handled the previous answer.
	}
	require.Equal(t, http.StatusOK, mirror.requestFirstBlock())
}

func TestKeepaliveOfALaggingMirrorHasItsOwnHeight(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, service.Config{})
	first := require.Value(f.Client.GetBlock(t.Context(), f.produceBlocks(1).Height))
	mirror := f.startMirror(t.TempDir(), f.startFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, request *http.Request) {
		_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 100, Encoded: first})
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}}))
	mirror.waitForBlock(1)
	var keepalive ledgerapi.Frame
	waittest.WaitUntil(t, "the mirror sends a keepalive", func() bool {
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, mirror.client.GetActiveURL()+"/v1/blocks?from=50", nil))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		keepalive, err = ledgerapi.DecodeFrame(response.Body)
		return err == nil
	})
	require.Equal(t, 1, keepalive.HeadHeight)
}

func TestMirrorRefusesStreamsWhileItsNextUpstreamIsBelowItsHead(t *testing.T) {
	t.Parallel()
	f, lagging := newFixture(t, 2, service.Config{}), newFixture(t, 2, service.Config{})
	mirror := f.startMirror(t.TempDir(), f.URL, lagging.URL)
	mirror.waitForBlock(f.produceBlocks(5).Height)
	err := mirror.client.FollowBlocks(t.Context(), 5, func(ledger.BlockUpdate) error { return f.Close() })
	require.ErrorContains(t, err, "EOF")
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout/2)
	defer cancel()
	response := recordResponse(mirror.mirror.Handler(), newLocalRequest("GET /v1/blocks", "").WithContext(ctx))
	require.NoError(t, ctx.Err())
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
}
