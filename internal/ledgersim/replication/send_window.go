package replication

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// windowBytesMin takes 170 ms at 100 Mbit/s.
	windowBytesMin = 2 << 20
	// queueDelayTarget leaves most of electionTimeout to the traffic that no window limits.
	queueDelayTarget = electionTimeout / 4
	// windowHalfLife expires a size that no traffic confirms, since the link may have become slower.
	windowHalfLife = 10 * time.Second
	// windowChunkBytes is the unit in which writers alternate, so that no stream appears idle.
	windowChunkBytes = 56 << 10
	// burstsPerWindow spreads a window over several pings. If one pong acknowledged all of it, the link would
	// be idle for a round trip after each window.
	burstsPerWindow = 3
)

// sendWindow bounds the bulk data in the queue of this machine's network link, which heartbeats share.
// A ping passes through that queue too, so a pong from any replica acknowledges every byte that was written
// before the ping. No client takes part, so a slow one cannot hold the window (journal/ledger-congestion.md).
type sendWindow struct {
	// writerQueue admits one writer at a time, in FIFO order, to wait for spaceSignal.
	writerQueue *semaphore.Weighted
	spaceSignal wait.Signal

	mutex        sync.Mutex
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
		writerQueue: semaphore.NewWeighted(1), spaceSignal: wait.NewSignal(),
		sizeBytes: windowBytesMin, acknowledged: sendOffset{time: now},
	}
}

func (w *sendWindow) recordPing(now time.Time) pingRecord {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	written := sendOffset{w.writtenBytes, now}
	if now.Sub(w.burstStart.time) >= pingInterval {
		w.burstStart = written
		w.spaceSignal.Send()
	}
	return pingRecord{written: written, acknowledged: w.acknowledged}
}

// recordPong acknowledges the bytes before ping and resizes the window. roundTripMin is the round trip to
// the same replica with empty queues.
func (w *sendWindow) recordPong(ping pingRecord, roundTrip, roundTripMin time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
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
		estimateBytes := inflightBytes / max(transferTime, pingInterval).Seconds() * (roundTripMin + queueDelayTarget).Seconds()
		if estimateBytes > w.sizeBytes || queueDelay > queueDelayTarget {
			w.sizeBytes = estimateBytes
		}
	}
	w.sizeBytes = max(w.sizeBytes, windowBytesMin)
	w.acknowledged = ping.written
	w.spaceSignal.Send()
}

func (w *sendWindow) tryReserveBytes(count int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if float64(w.writtenBytes-w.acknowledged.bytes) >= w.sizeBytes ||
		float64(w.writtenBytes-w.burstStart.bytes) >= w.sizeBytes/burstsPerWindow {
		return false
	}
	w.writtenBytes += int64(count)
	return true
}

func (w *sendWindow) reserveBytes(ctx context.Context, count int) error {
	if w.writerQueue.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer w.writerQueue.Release(1)
	for !w.tryReserveBytes(count) {
		if !w.spaceSignal.Receive(ctx) {
			return context.Cause(ctx)
		}
	}
	return nil
}

type pacedWriter struct {
	ctx    context.Context
	window *sendWindow
	output io.Writer
}

func (w pacedWriter) Write(content []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(content, windowChunkBytes) {
		if err := w.window.reserveBytes(w.ctx, len(chunk)); err != nil {
			return writtenBytes, err
		}
		count, err := w.output.Write(chunk)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// PaceWriter returns a writer to output that waits while more data would delay the heartbeats. It waits for
// as long as no other replica answers, so ctx must end with the Leadership.
func (g *Group) PaceWriter(ctx context.Context, output io.Writer) io.Writer {
	if g.isSingle() {
		return output
	}
	return pacedWriter{ctx, g.window, output}
}
