package egress

import (
	"math"
	"time"
)

const (
	// PingInterval is the time between two pings to each other replica.
	PingInterval = 50 * time.Millisecond
	// windowBytesMin takes 170 ms at 100 Mbit/s.
	windowBytesMin = 2 << 20
	// queueDelayTarget leaves most of Raft's election timeout to the traffic that no window limits.
	queueDelayTarget = 250 * time.Millisecond
	// windowHalfLife expires a size that no traffic confirms, since the link may have become slower.
	windowHalfLife = 10 * time.Second
	// signerReserveBytes extends the window for ClassSigner, so that a block's shards wait for no pong.
	signerReserveBytes = 2 << 20
	// burstsPerWindow spreads a window over several pings. If one pong acknowledged all of it, the link would
	// be idle for a round trip after each window.
	burstsPerWindow = 3
)

// sendWindow bounds the bulk data in the queue of this machine's network link, which heartbeats share.
// A ping passes through that queue too, so a pong from any replica acknowledges every byte that was written
// before the ping. No client takes part, so a slow one cannot hold the window (journal/ledger-congestion.md).
type sendWindow struct {
	sizeBytes    float64
	writtenBytes int64
	acknowledged sendOffset
	burstStart   sendOffset
}

// sendOffset is the value of writtenBytes at a time.
type sendOffset struct {
	bytes int64
	time  time.Time
}

// pingRecord is the state of a sendWindow when a ping was sent.
type pingRecord struct{ written, acknowledged sendOffset }

func newSendWindow(now time.Time) *sendWindow {
	return &sendWindow{
		sizeBytes: windowBytesMin, acknowledged: sendOffset{time: now},
	}
}

func (w *sendWindow) recordPing(now time.Time) pingRecord {
	written := sendOffset{w.writtenBytes, now}
	if now.Sub(w.burstStart.time) >= PingInterval {
		w.burstStart = written
	}
	return pingRecord{written: written, acknowledged: w.acknowledged}
}

// recordPong acknowledges the bytes before ping and resizes the window. roundTripMin is the round trip to
// the same replica with empty queues.
func (w *sendWindow) recordPong(ping pingRecord, roundTrip, roundTripMin time.Duration) {
	elapsed := ping.written.time.Sub(w.acknowledged.time)
	if elapsed <= 0 {
		return // A nearer replica has answered a later ping.
	}
	w.sizeBytes *= math.Exp2(-elapsed.Seconds() / windowHalfLife.Seconds())
	if ping.written.bytes > w.acknowledged.bytes {
		// inflightBytes were written and left the queue within transferTime: a lower bound of the link's rate.
		inflightBytes := float64(ping.written.bytes - ping.acknowledged.bytes)
		queueDelay := roundTrip - roundTripMin
		transferTime := ping.written.time.Sub(ping.acknowledged.time) + queueDelay
		estimateBytes := inflightBytes / max(transferTime, PingInterval).Seconds() * (roundTripMin + queueDelayTarget).Seconds()
		if estimateBytes > w.sizeBytes || queueDelay > queueDelayTarget {
			w.sizeBytes = estimateBytes
		}
	}
	w.sizeBytes = max(w.sizeBytes, windowBytesMin)
	w.acknowledged = ping.written
}

func (w *sendWindow) tryReserveBytes(count int, class Class) bool {
	inflightBytes, burstBytes := float64(w.writtenBytes-w.acknowledged.bytes), float64(w.writtenBytes-w.burstStart.bytes)
	hasSpace := inflightBytes < w.sizeBytes && burstBytes < w.sizeBytes/burstsPerWindow
	if class == ClassSigner {
		hasSpace = inflightBytes < w.sizeBytes+signerReserveBytes
	}
	if hasSpace {
		w.writtenBytes += int64(count)
	}
	return hasSpace
}
