//go:build nginx

package nginxtest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// nginx has no limit on the total size of its temporary files, so the shipped files must not make it write any.
func TestNginxWritesNoTemporaryFile(t *testing.T) {
	content := make([]byte, 900<<10)
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = writer.Write(content) // The client notices a failure.
	}))
	defer upstream.Close()
	directory := t.TempDir()
	setTemporaryDirectory := func(servers string) string {
		return strings.ReplaceAll(servers, "server {", fmt.Sprintf("server { client_body_temp_path %s; proxy_temp_path %[1]s;", directory))
	}
	nodeURL, ledgerURL := startNginx(t, setTemporaryDirectory(loadShippedServers()), upstream.URL, upstream.URL)
	gatewayURL, _ := startNginx(t, setTemporaryDirectory(loadGatewayServer()), upstream.URL, upstream.URL)
	// nginx unlinks each file at once, which leaves only a change of the directory's time.
	initialTime := time.Unix(1, 0)
	require.NoError(t, os.Chtimes(directory, initialTime, initialTime))

	http1 := &http.Transport{Protocols: new(http.Protocols)}
	http1.Protocols.SetHTTP1(true)
	for _, transport := range []http.RoundTripper{http1, http.DefaultTransport} {
		for _, url := range []string{nodeURL, ledgerURL, gatewayURL} {
			// The second body has no Content-Length.
			for _, body := range []io.Reader{bytes.NewReader(content), io.MultiReader(bytes.NewReader(content))} {
				response, err := (&http.Client{Transport: transport}).Post(url, "application/octet-stream", body)
				require.NoError(t, err)
				require.Equal(t, int64(len(content)), require.Value(io.Copy(io.Discard, response.Body)))
				require.NoError(t, response.Body.Close())
			}
		}
	}
	require.Equal(t, initialTime.Unix(), require.Value(os.Stat(directory)).ModTime().Unix())
}
