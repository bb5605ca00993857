package egress

import (
	"fmt"
	"testing"
	"time"
)

const (
	slowLinkBytesPerMs = 12_500 // 100 Mbit/s
	fastLinkBytesPerMs = 100 * slowLinkBytesPerMs
	// fanOutBytesPerOperation is 47 bytes for each of 36 subscribers.
	fanOutBytesPerOperation = 47 * 36
)

// simulatedLink is a FIFO queue in virtual time that blocks and pings share.
type simulatedLink struct {
	window     *sendWindow
	now        time.Time
	roundTrip  time.Duration
	bytesPerMs int
	// unsentBytes wait for the window, and queuedBytes for the link.
	unsentBytes int
	queuedBytes int
	pongs       []simulatedPong
}

type simulatedPong struct {
	ping      pingRecord
	roundTrip time.Duration
}

func newSimulatedLink(bytesPerMs int, roundTrip time.Duration) *simulatedLink {
	now := time.Unix(0, 0)
	return &simulatedLink{window: newSendWindow(now), now: now, roundTrip: roundTrip, bytesPerMs: bytesPerMs}
}

func (l *simulatedLink) advanceOneMillisecond() (queueDelay time.Duration) {
	l.now = l.now.Add(time.Millisecond)
	for len(l.pongs) > 0 && l.now.Sub(l.pongs[0].ping.written.time) >= l.pongs[0].roundTrip {
		l.window.recordPong(l.pongs[0].ping, l.pongs[0].roundTrip, l.roundTrip)
		l.pongs = l.pongs[1:]
	}
	for l.unsentBytes > 0 && l.window.tryReserveBytes(chunkBytes, ClassPublic) {
		l.unsentBytes -= chunkBytes
		l.queuedBytes += chunkBytes
	}
	queueDelay = time.Duration(l.queuedBytes/l.bytesPerMs) * time.Millisecond
	if l.now.UnixMilli()%PingInterval.Milliseconds() == 0 {
		l.pongs = append(l.pongs, simulatedPong{l.window.recordPing(l.now), l.roundTrip + queueDelay})
	}
	l.queuedBytes = max(0, l.queuedBytes-l.bytesPerMs)
	return queueDelay
}

// sendBlocks sends a block every 3 s. idleTime is how long the window kept the link idle in the last interval.
func (l *simulatedLink) sendBlocks(blockCount, operationCount int) (queueDelayMax, idleTime time.Duration) {
	for range blockCount {
		l.unsentBytes += operationCount * fanOutBytesPerOperation
		idleTime = 0
		for range 3000 {
			queueDelayMax = max(queueDelayMax, l.advanceOneMillisecond())
			if l.unsentBytes > 0 && l.queuedBytes == 0 {
				idleTime += time.Millisecond
			}
		}
	}
	return queueDelayMax, idleTime
}

func expectTimelyHeartbeats(t *testing.T, queueDelay time.Duration) {
	t.Helper()
	if limit := 650 * time.Millisecond; queueDelay >= limit {
		t.Errorf("the queue delay is %s, expected less than %s", queueDelay, limit)
	}
}

func TestSendWindowFillsTheLinkWithoutCausingAnElection(t *testing.T) {
	for _, bytesPerMs := range []int{slowLinkBytesPerMs / 2, slowLinkBytesPerMs, fastLinkBytesPerMs} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 220 * time.Millisecond} {
			for _, operationCount := range []int{1000, 10_000, 20_000, 131_072} {
				t.Run(fmt.Sprintf("%d bytes per ms, %s, %d operations", bytesPerMs, roundTrip, operationCount), func(t *testing.T) {
					queueDelay, idleTime := newSimulatedLink(bytesPerMs, roundTrip).sendBlocks(10, operationCount)
					expectTimelyHeartbeats(t, queueDelay)
					if idleTime > PingInterval {
						t.Errorf("the window kept the link idle for %s of a block interval, expected at most %s", idleTime, PingInterval)
					}
				})
			}
		}
	}
}

func TestSendWindowShrinksAfterTheLinkBecomesSlower(t *testing.T) {
	for name, operationCount := range map[string]int{"idle": 0, "busy": 20_000} {
		t.Run(name, func(t *testing.T) {
			link := newSimulatedLink(fastLinkBytesPerMs, 80*time.Millisecond)
			link.sendBlocks(5, 131_072)
			link.bytesPerMs = slowLinkBytesPerMs
			if operationCount == 0 {
				link.sendBlocks(25, 0)
			}
			link.sendBlocks(1, operationCount)
			queueDelay, _ := link.sendBlocks(5, 20_000)
			expectTimelyHeartbeats(t, queueDelay)
		})
	}
}
