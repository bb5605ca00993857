//go:build nginx

package nginxtest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// startStallingProxies returns the URL of each shipped server, in front of an upstream that reads no request body,
// sends the first byte of its response, and then waits.
func startStallingProxies(t *testing.T) map[string]string {
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		controller := http.NewResponseController(writer)
		_ = controller.EnableFullDuplex()
		_, _ = writer.Write([]byte{1})
		_ = controller.Flush() // The client notices a failure.
		<-t.Context().Done()
	}))
	t.Cleanup(upstream.Close)
	nodeURL, ledgerURL := startNginx(t, loadShippedServers(), upstream.URL, upstream.URL)
	gatewayURL, _ := startNginx(t, loadGatewayServer(), upstream.URL, upstream.URL)
	return map[string]string{"node": nodeURL, "ledger": ledgerURL, "gateway": gatewayURL}
}

func TestNginxBuffersNeitherRequestsNorResponses(t *testing.T) {
	for server, url := range startStallingProxies(t) {
		t.Run(server, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			remainder, _ := io.Pipe()
			context.AfterFunc(ctx, func() { _ = remainder.Close() })
			body := io.MultiReader(strings.NewReader("{"), remainder)
			response, err := http.DefaultClient.Do(require.Value(http.NewRequestWithContext(ctx, http.MethodPost, url, body)))
			require.NoError(t, err)
			defer response.Body.Close()
			defer cancel() // Closing the response waits for the request body.
			_, err = io.ReadFull(response.Body, make([]byte, 1))
			require.NoError(t, err)
		})
	}
}

func TestNginxLimitsTheOpenRequestsOfOneAddress(t *testing.T) {
	for _, test := range []struct {
		server, path string
		countMax     int
	}{
		{"ledger", "/v1/blocks", 64},
		{"ledger", "/v1/blocks/7", 64},
		{"ledger", "/v1/info", 768},
		{"node", "/v1/status", 1280},
		{"gateway", "/v1/status", 1280},
	} {
		t.Run(fmt.Sprint(test.server, test.path), func(t *testing.T) {
			url := startStallingProxies(t)[test.server] + test.path
			for range test.countMax {
				response := require.Value(http.Get(url)) //nolint:bodyclose // The cleanup closes it.
				t.Cleanup(func() { _ = response.Body.Close() })
				require.Equal(t, http.StatusOK, response.StatusCode)
			}
			// The transport would repeat a reset request if it could rewind the body.
			_, err := http.Post(url, "text/plain", io.MultiReader(strings.NewReader("{"))) //nolint:bodyclose // There is no response.
			require.ErrorContains(t, err, "stream error")

			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(true)
			response := require.Value((&http.Client{Transport: transport}).Get(url)) //nolint:bodyclose // The next line closes it.
			defer response.Body.Close()
			require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
		})
	}
}
