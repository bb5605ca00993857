package mirror_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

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
			abandoned, current, timestamp := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{}), time.Now().Add(time.Hour)
			abandoned.SubmitTransactions(abandoned.Client, abandoned.SignPayments(1)...)
			abandoned.ProduceBlocksAt(7, timestamp)
			current.ProduceBlocksAt(test.ledgerHeight, timestamp.Add(test.timestampOffset))
			upstreamURL := current.URL
			for range 2 { // The second mirror follows the first.
				directory := t.TempDir()
				running := abandoned.StartMirror(directory, abandoned.URL)
				running.WaitForBlock(7)
				running.Stop()
				running = current.StartMirror(directory, upstreamURL)
				running.WaitForRefusal()
				upstreamURL = running.Client.GetActiveURL()
			}
		})
	}
}

func TestContradictedMirrorRefusesAcrossRestartsUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	f, other, directory := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{}), t.TempDir()
	other.ProduceBlocksAt(6, time.Now().Add(time.Hour))
	running := f.StartMirror(directory, f.URL)
	restartMirror := func(upstreamURL string) {
		running.Stop()
		running = f.StartMirror(directory, upstreamURL)
	}
	unavailableURL := f.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/": http.NotFound})
	running.WaitForBlock(f.ProduceBlocks(4).Height)
	restartMirror(other.URL)
	running.WaitForRefusal()
	restartMirror(unavailableURL)
	require.Equal(t, http.StatusServiceUnavailable, running.RequestFirstBlock())

	restartMirror(f.URL)
	running.WaitForBlock(4)
	require.Equal(t, http.StatusOK, running.RequestFirstBlock())
	restartMirror(unavailableURL)
	require.Equal(t, http.StatusOK, running.RequestFirstBlock())
}

func TestOrphanedForgedAndNewerHeadersDoNotContradictAMirror(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	f.ProduceBlocks(4)
	forged := (&ledger.Block{Header: ledger.Header{Height: 1}}).Sign(ledgertest.ChainID, f.Keys[0])
	answers := []ledgerapi.SignedHeads{f.FetchHeads(2, 3, 4), f.FetchHeads(3, 4), {Headers: [][]byte{forged}}, {}}
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	directory := t.TempDir()
	running := f.StartMirror(directory, f.URL)
	running.WaitForBlock(5)
	running.Stop()
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	answers = append(answers, f.FetchHeads(3, 4, 5), f.FetchHeads(4, 5, 6), f.FetchHeads(0))
	pending := make(chan ledgerapi.SignedHeads)
	running = f.StartMirror(directory, f.StartFaultyUpstream(map[string]http.HandlerFunc{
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
	require.Equal(t, http.StatusOK, running.RequestFirstBlock())
}

func TestKeepaliveOfALaggingMirrorHasItsOwnHeight(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixture(t, 2, service.Config{})
	first := require.Value(f.Client.GetBlock(t.Context(), f.ProduceBlocks(1).Height))
	running := f.StartMirror(t.TempDir(), f.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, request *http.Request) {
		_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 100, Encoded: first})
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}}))
	running.WaitForBlock(1)
	var keepalive ledgerapi.Frame
	waittest.WaitUntil(t, "the mirror sends a keepalive", func() bool {
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, running.Client.GetActiveURL()+"/v1/blocks?from=50", nil))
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
	f, lagging := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{})
	running := f.StartMirror(t.TempDir(), f.URL, lagging.URL)
	running.WaitForBlock(f.ProduceBlocks(5).Height)
	err := running.Client.FollowBlocks(t.Context(), 5, func(ledger.BlockUpdate) error { return f.Close() })
	require.ErrorContains(t, err, "EOF")
	ctx, cancel := context.WithTimeout(t.Context(), servicetest.HangTimeout/2)
	defer cancel()
	response := servicetest.RecordResponse(running.Mirror.Handler(), servicetest.NewLocalRequest("GET /v1/blocks", "").WithContext(ctx))
	require.NoError(t, ctx.Err())
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
}

func TestMirrorServesNoBlockWhileItsUpstreamHasAnotherChain(t *testing.T) {
	t.Parallel()
	abandoned, current, directory := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{}), t.TempDir()
	abandoned.SubmitTransactions(abandoned.Client, abandoned.SignPayments(1)...)
	current.ProduceBlocks(6)
	running := abandoned.StartMirror(directory, abandoned.URL)
	running.WaitForBlock(abandoned.ProduceBlocks(4).Height)
	running.Stop()
	handler := current.StartMirror(directory, current.URL).Mirror.Handler()
	waittest.WaitUntil(t, "the mirror refuses block 1", func() bool {
		return servicetest.RecordResponse(handler, servicetest.NewLocalRequest("GET /v1/blocks/1", "")).Code == http.StatusServiceUnavailable
	})
}

func TestMirrorServesItsBlocksAfterAnUpstreamSendsAnOutdatedBlock(t *testing.T) {
	t.Parallel()
	f, directory := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true}), t.TempDir()
	f.ProduceBlocks(4)
	ancestor, orphan := require.Value(f.Client.GetBlock(t.Context(), 1)), require.Value(f.Client.GetBlock(t.Context(), 3))
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	running := f.StartMirror(directory, f.URL)
	running.WaitForBlock(5)
	running.Stop()
	blocks := make(chan []byte)
	laggingURL := f.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, request *http.Request) {
		select {
		case encoded := <-blocks:
			// A mirror reports its upstream's height before it has applied the fork.
			_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 5, Encoded: encoded})
		case <-request.Context().Done():
		}
	}})
	handler := f.StartMirror(directory, laggingURL).Mirror.Handler()
	for _, encoded := range [][]byte{orphan, ancestor} {
		blocks <- encoded
		blocks <- encoded // The mirror reconnects only after it has handled the block.
		require.Equal(t, http.StatusOK, servicetest.RecordResponse(handler, servicetest.NewLocalRequest("GET /v1/blocks/1", "")).Code)
	}
}
