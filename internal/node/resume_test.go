package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSlowNodeRestartsFromARecentBlockUnlessThatIsDamaged(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	points := snapshot.NewResumePoints(filepath.Join(node.config.DataDirectory, "resume"), nil, nil)
	const resumeHeight = 2
	network.produceBlocks(resumeHeight + ledger.FinalityDepth)
	waittest.WaitUntil(t, "the resume point is saved", func() bool {
		height, _ := points.FindNewest()
		return height == resumeHeight
	})
	node.setFaults(fault.Settings{BlockDelayMs: math.MaxInt32})
	node.start()
	node.waitForMetric("kaldera_height", resumeHeight)

	node.stop()
	_, path := points.FindNewest()
	content := require.Value(os.ReadFile(path))
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	node.setFaults(fault.Settings{BlockDelayMs: uint64(replaySampleDuration.Milliseconds()) + 50})
	node.start()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}
