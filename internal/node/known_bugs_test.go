package node

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func TestExpectedFailureNodeWithoutTheLedgersHeadersSkipsNoLostBlock(t *testing.T) {
	t.Parallel()
	const lostHeight = 30
	network := startResumedNetwork(t)
	node := network.skipSavedHeads(network.signLostHeads(lostHeight), http.NotFound)
	waittest.WaitUntil(t, "the node has halted or has the snapshot's state", func() bool {
		status := node.getStatus()
		return status.Halt != nil || status.Height > lostHeight
	})
	require.ExpectedFailure(t, "REPLICA-14", node.getStatus().Halt == nil)
}
