package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/util/liveness"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// stallChecksMax is the number of half probe intervals for which a stream may deliver nothing although a later
	// block exists. It exceeds the time by which a distant replica follows a busy leader.
	stallChecksMax = 4
	// A whole block is arriving while its frame grows by frameProgressBytesMin between two checks. Its sender may
	// have padded it, so it has a limit too, which doubles with each stall in a row until any block gets through.
	frameProgressBytesMin = 4 << 10
	frameChecksInitial    = 32
	frameDoublingsMax     = 8
	// stallChecksMax doubles whenever every endpoint has stalled at one height, so that congestion does not end
	// each download before it has started.
	idleDoublingsMax = 2
	// A stream is too slow if one block took slowBlockChecksInitial checks, or its lag grew by the blocks of lagGrowthMsInitial.
	// Both double with each such failure until a stream has caught up, because the own link may be the cause.
	slowBlockChecksInitial = 12
	lagGrowthMsInitial     = 4 * ledger.SecondMs
)

// detectStalls ends a stream that is open but does not deliver a block that the producer has signed, or is slower
// than the producer. While the engine accepts no further height, the stream is not the bottleneck and is left open.
func (f *Follower) detectStalls(ctx context.Context) {
	detector := stallDetector{endpointCount: len(f.client.endpoints), profile: f.config.Profile, isSigner: len(f.config.Keys) > 0}
	var switchCount uint64
	var hasStalled bool
	for wait.Sleep(ctx, f.config.ProbeInterval/2) {
		// Otherwise an endpoint could use up the checks of its successor, and close its stream just before the last.
		if count := f.client.StreamFailures.Load(); count != switchCount {
			switchCount, detector.endpointProgress = count, endpointProgress{}
			if !hasStalled { // The switch came between two checks, so the successor has had only a part of this interval.
				continue
			}
		}
		heights := f.GetHeights()
		if hasStalled = detector.checkStream(heights, f.frameProgress.GetReceivedBytes()); hasStalled {
			f.mutex.Lock()
			f.endStream(fmt.Errorf("stream stalled at height %d, the ledger has %d", heights.Stream, heights.Signed))
			f.mutex.Unlock()
		}
	}
}

// stallDetector counts the checks since a stream last advanced.
type stallDetector struct {
	endpointCount int
	profile       ledger.Profile
	// isSigner is set if the stream carries shards. A block then advances it with the first of them, however large it is.
	isSigner     bool
	streamHeight uint64
	// stallCount is the number of stalls at streamHeight, and slowCount that of slow streams since one caught up.
	stallCount, slowCount int
	endpointProgress
}

// endpointProgress is the part of a stallDetector that concerns only the active endpoint.
type endpointProgress struct {
	frameBytes int64
	// idleCount counts the latest checks in a row at which no frame was arriving, and totalCount all checks.
	idleCount, totalCount int
	// behindCount counts the checks in a row, across blocks, at which the stream lacked a block that the node accepts.
	behindCount int
	// lagBlocksMin is the least lag after any block since the stream fell behind, or 0 before the first.
	lagBlocksMin uint64
	// hasCaughtUp is set once the stream has been within the blocks of lagGrowthMsInitial from the head.
	hasCaughtUp bool
}

func (d *stallDetector) checkStream(heights delivery.Heights, frameBytes int64) (hasStalled bool) {
	isBehind := heights.Stream < min(heights.Signed, heights.Accepted)
	if heights.Stream != d.streamHeight {
		d.streamHeight, d.stallCount = heights.Stream, 0
		return d.checkSpeed(heights.Signed-heights.Stream, isBehind)
	}
	if !isBehind {
		d.stallCount, d.slowCount, d.endpointProgress = 0, 0, endpointProgress{hasCaughtUp: d.hasCaughtUp}
		return false
	}
	d.idleCount++
	d.totalCount++
	d.behindCount++
	// A signer's current frames are small, so a slow one is no excuse. After the switch it is, in case the own link is the cause.
	expectsSmallFrames := d.isSigner && d.hasCaughtUp && d.endpointCount > 1
	if frameBytes >= d.frameBytes+frameProgressBytesMin && !expectsSmallFrames {
		d.idleCount = 0
	}
	d.frameBytes = frameBytes
	if d.idleCount < stallChecksMax<<min(d.stallCount/d.endpointCount, idleDoublingsMax) && d.totalCount < frameChecksInitial<<min(d.stallCount, frameDoublingsMax) {
		return false
	}
	d.stallCount++
	d.endpointProgress = endpointProgress{}
	return true
}

// checkSpeed runs when a block has just arrived, so ending the stream discards little of the next.
func (d *stallDetector) checkSpeed(lagBlocks uint64, isBehind bool) (isTooSlow bool) {
	previous := d.endpointProgress
	d.endpointProgress = endpointProgress{lagBlocksMin: min(cmp.Or(previous.lagBlocksMin, lagBlocks), lagBlocks)}
	d.hasCaughtUp = previous.hasCaughtUp || lagBlocks <= d.profile.CountBlocks(lagGrowthMsInitial)
	if isBehind {
		d.behindCount = previous.behindCount + 1
	}
	fallsBehind := previous.behindCount >= stallChecksMax && lagBlocks >= d.lagBlocksMin+d.profile.CountBlocks(lagGrowthMsInitial)<<d.slowCount
	isTooSlow = d.endpointCount > 1 && (fallsBehind || previous.totalCount >= slowBlockChecksInitial<<d.slowCount)
	if isTooSlow {
		d.slowCount++
	}
	return isTooSlow
}

var errSilentEndpoint = errors.New("the endpoint does not answer, and another does")

// detectSilence leaves an endpoint that has stopped without waiting for another's block, so the move overlaps an election.
func (f *Follower) detectSilence(ctx context.Context) {
	interval := time.Duration(f.config.Profile.IntervalMs()) * time.Millisecond
	if interval > liveness.IntervalMax {
		return
	}
	liveness.Monitor{
		ServerCount: len(f.client.endpoints), Interval: interval, GetActiveIndex: func() int { return int(f.client.activeIndex.Load()) },
		GetProgress: func() liveness.Progress {
			return liveness.Progress{ItemCount: f.GetHeights().Stream, PartialBytes: f.frameProgress.GetReceivedBytes()}
		},
		Ping: func(ctx context.Context, index int) error {
			if _, isWrong := f.client.wrongIndexes.Load(index); isWrong {
				return ErrWrongLedger
			}
			return f.client.endpoints[index].Ping(ctx)
		},
		Replace: func(oldIndex, newIndex int) { f.replaceEndpoint(oldIndex, newIndex, errSilentEndpoint) },
	}.Run(ctx)
}
