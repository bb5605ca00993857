package egress

import "time"

const (
	// burstDuration is the time's worth of bytes that may leave at once after a pause.
	burstDuration = 40 * time.Millisecond
	// signerLeadDuration is how far ClassSigner may overtake the bytes of others. It holds a replica's shards of a
	// full block, which so need not wait for the Raft copy to a distant follower.
	signerLeadDuration = 300 * time.Millisecond
	// A pong changes the rate by one of these factors, depending on whether it met a queue of pacingDelayTarget.
	// The increase is small because its effect shows only a round trip later.
	pacingDelayTarget    = 25 * time.Millisecond
	pacingIncreaseFactor = 1.02
	pacingDecreaseFactor = 0.9
)

// pacer keeps the rate of writes near that of the link. A link with a short queue drops packets long before
// the sendWindow closes, and a heartbeat or an entry that is dropped waits for TCP's retransmission timeout.
type pacer struct {
	bytesPerSecond, bytesPerSecondMin float64
	// endTime is when all bytes so far will have left at that rate, and signerEndTime when those of ClassSigner would have.
	endTime, signerEndTime time.Time
	// hasDelayedWrite is set if the rate has been the limit since the last pong. Only then does a pong change it.
	hasDelayedWrite bool
}

// computeDelay returns how long the next write of class must wait.
func (p *pacer) computeDelay(now time.Time, class Class) time.Duration {
	delay := max(0, p.endTime.Sub(now))
	if class == ClassSigner {
		delay = max(0, delay-signerLeadDuration, p.signerEndTime.Sub(now))
	}
	p.hasDelayedWrite = p.hasDelayedWrite || delay > 0
	return delay
}

func (p *pacer) recordWrite(now time.Time, byteCount int, isSigner bool) {
	duration := time.Duration(float64(byteCount) / p.bytesPerSecond * float64(time.Second))
	p.endTime = now.Add(max(p.endTime.Sub(now), -burstDuration) + duration)
	if isSigner {
		p.signerEndTime = now.Add(max(p.signerEndTime.Sub(now), -burstDuration) + duration)
	}
}

func (p *pacer) recordPong(queueDelay time.Duration) {
	switch {
	case !p.hasDelayedWrite:
	case queueDelay < pacingDelayTarget:
		p.bytesPerSecond *= pacingIncreaseFactor
	default:
		p.bytesPerSecond = max(p.bytesPerSecond*pacingDecreaseFactor, p.bytesPerSecondMin)
	}
	p.hasDelayedWrite = false
}
