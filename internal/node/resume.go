package node

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// A replay is slow if it covers less than a tenth of the way to the resume point in replaySampleDuration.
const (
	replaySampleDuration = 200 * time.Millisecond
	replaySamplesMax     = 10
)

// runResumePoints skips to the last run's resume point if the replay is slow, and then saves new ones. A
// fast replay is preferred, because it also restores the history, the streams and the price feed.
func (n *node) runResumePoints(ctx context.Context, loadedHeight uint64) {
	resumeHeight, path := n.resumePoints.FindNewest()
	if resumeHeight > loadedHeight {
		wait.Sleep(ctx, replaySampleDuration)
		if n.getControllerStatus().Head.Height <= loadedHeight+(resumeHeight-loadedHeight)/replaySamplesMax {
			n.loadResumePoint(path)
		}
	}
	n.resumePoints.Run(ctx)
}

func (n *node) loadResumePoint(path string) {
	chain, err := n.resumePoints.LoadChain(path)
	if err != nil {
		n.Logger.Warn("loading the resume point failed; the replay continues", "error", err)
		return
	}
	n.skipToChain(chain, "the resume point")
}
