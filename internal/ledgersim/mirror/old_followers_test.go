package mirror_test

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestMirrorReportsItsOldFollowerToTheLedger(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixtureWithVersion(t, 1, 2, service.Config{IsManual: true})
	oldRequests := make(chan string, 1)
	upstreamURL := f.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has(ledgerapi.HeaderV2Parameter) && len(oldRequests) == 0 {
			oldRequests <- request.Method
		}
		f.Handler().ServeHTTP(writer, request)
	}})
	mirror := f.StartMirror(t.TempDir(), upstreamURL)
	mirror.WaitForBlock(0)
	require.Equal(t, 0, len(oldRequests))
	require.NoError(t, mirror.Client.ReportOldFollower(t.Context()))
	require.Equal(t, http.MethodHead, <-oldRequests)
}
