package mirror

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/liveness"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// stallCheckIntervalMax applies unless the profile's block interval is shorter.
	stallCheckIntervalMax = time.Second
	// stallChecksMax checks in a row must show another upstream ahead of a stream that delivers nothing.
	stallChecksMax = 3
	// frameProgressBytesMin is the growth of a frame between two checks that counts as delivery.
	frameProgressBytesMin = 4 << 10
)

// detectStalls moves to the upstream at index while that has a signed block that the mirror's stream withholds.
func (m *Mirror) detectStalls(ctx context.Context, index int) {
	var height uint64
	var frameBytes int64
	interval := min(stallCheckIntervalMax, time.Duration(m.genesis.Profile.IntervalMs())*time.Millisecond)
	for checkCount := 0; wait.Sleep(ctx, interval); {
		previousHeight, previousBytes := height, frameBytes
		height, frameBytes = m.feed.GetTip().GetHead().Height, m.frameProgress.GetReceivedBytes()
		if index == m.upstream.GetActiveIndex() || height != previousHeight || frameBytes >= previousBytes+frameProgressBytesMin {
			checkCount = 0
			continue
		}
		probeCtx, cancel := context.WithTimeout(ctx, failbackProbeTimeout)
		hasMoved := m.upstream.ActivateURL(probeCtx, index, height+1, func(info ledger.Info) bool {
			header, err := ledger.VerifyHeader(info.SignedHead, m.genesis.ChainID, m.producer)
			if err == nil && header.Height > m.feed.GetTip().GetHead().Height {
				checkCount++
			}
			return checkCount >= stallChecksMax
		})
		cancel()
		if hasMoved {
			checkCount = 0
			m.config.Logger.Warn("the upstream's block stream stalled; moving to an upstream that is ahead", "height", height)
		}
	}
}

// detectSilence leaves an upstream that has stopped without waiting for another's block, so the move overlaps an election.
func (m *Mirror) detectSilence(ctx context.Context) {
	interval := time.Duration(m.genesis.Profile.IntervalMs()) * time.Millisecond
	if interval > liveness.IntervalMax {
		return
	}
	upstreams := *m.upstreams.Load()
	liveness.Monitor{
		ServerCount: len(upstreams), Interval: interval, GetActiveIndex: m.upstream.GetActiveIndex,
		GetProgress: func() liveness.Progress {
			return liveness.Progress{ItemCount: m.feed.GetTip().GetHead().Height, PartialBytes: m.frameProgress.GetReceivedBytes()}
		},
		Ping: func(ctx context.Context, index int) error { return upstreams[index].Ping(ctx) },
		Replace: func(oldIndex, newIndex int) {
			m.upstream.ReplaceURL(oldIndex, newIndex)
			m.config.Logger.Warn("the upstream is silent; moving to one that answers", "upstream_index", newIndex)
		},
	}.Run(ctx)
}
