package connect

import (
	"flag"
	"net/http"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

var directoryFault = flag.String("directory-fault", "", "`lost` or `restored`: what happens to the connector's directory before each test")

// applyDirectoryFault lets an earlier process trade, and then leaves no directory, or a copy from before its order.
func (f *fixture) applyDirectoryFault() {
	if *directoryFault == "" {
		return
	} else if *directoryFault != "lost" && *directoryFault != "restored" {
		f.t.Fatalf("-directory-fault is %q, expected lost or restored", *directoryFault)
	}
	remainingDirectory := filepath.Join(f.t.TempDir(), "connect")
	f.options.Directory = f.t.TempDir()
	if *directoryFault == "restored" {
		f.startConnector()
		f.stepUntilReady()
		f.stopConnector()
		require.NoError(f.t, os.CopyFS(remainingDirectory, os.DirFS(f.options.Directory)))
	}
	f.startConnector()
	require.Equal(f.t, http.StatusOK, f.callWithBlocks("POST order?symbol=ORECOIN&type=LIMIT&timeInForce=IOC&side=SELL&quantity=1&price=5").status)
	f.stopConnector()
	f.options.Directory = remainingDirectory
	const windowSize = 1024
	f.startSequence = require.Value(f.Ledger.GetAccount(f.t.Context(), f.options.Key.Address())).Sequences[protocol.LaneData] + windowSize
	f.earlierOrderCount = 1
}
