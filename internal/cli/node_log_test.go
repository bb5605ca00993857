package cli_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
)

func TestNodeSurvivesTheReaderOfItsLog(t *testing.T) {
	var requestCount atomic.Int32
	failing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer failing.Close()
	port := require.Value(url.Parse(failing.URL)).Port() // No other test can draw this port.
	directory, settings := t.TempDir(), config.NewDefault()
	settings.Ledger.URLs, settings.API.Listen, settings.Peer.Listen = []string{failing.URL}, "127.0.0.2:"+port, "127.0.0.3:"+port
	require.NoError(t, config.Save(directory, settings))
	settings = require.Value(config.Load(directory))
	require.NoError(t, keyfile.Save(settings.KeyFile, replaytest.SigningKey(0)))
	require.NoError(t, os.WriteFile(settings.GenesisFile, require.Value(json.Marshal(replaytest.NewGenesis(1, 1))), 0o600))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())

	command := exec.CommandContext(t.Context(), clitest.GetExecutable(t), "node", "run", "--dir", directory)
	command.Stderr = writer
	exits := make(chan error, 1)
	require.NoError(t, command.Start()) // It reads writer, so it must precede the deferred Close.
	go func() { exits <- command.Wait() }()
	t.Cleanup(func() { t.Log("the node ended:", <-exits) })
	waittest.WaitUntil(t, "the node retries or exits", func() bool { return requestCount.Load() >= 8 || len(exits) > 0 })
	require.Equal(t, 0, len(exits))
}
