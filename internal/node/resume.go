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
func (r *recovery) runResumePoints(ctx context.Context, loadedHeight uint64) {
	resumeHeight, path := r.checkpoints.resumePoints.FindNewest()
	if resumeHeight > loadedHeight {
		wait.Sleep(ctx, replaySampleDuration)
		if r.steps.getControllerStatus().Head.Height <= loadedHeight+(resumeHeight-loadedHeight)/replaySamplesMax {
			r.loadResumePoint(path)
		}
	}
	r.checkpoints.resumePoints.Run(ctx)
}

func (r *recovery) loadResumePoint(path string) {
	chain, err := r.checkpoints.resumePoints.LoadChain(path)
	if err != nil {
		r.Logger.Warn("loading the resume point failed; the replay continues", "error", err)
		return
	}
	r.skipToChain(chain, "the resume point")
}
