package priority

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	delayProbeInterval = 10 * time.Millisecond
	// delaySampleLifetime ends the effect of a sample that no request has renewed.
	delaySampleLifetime = 10 * delayProbeInterval
)

// DelayProbe measures for how long input waits in a socket before the process reads it. It is safe for concurrent use.
//
// It sends a byte through a pipe, which takes the way of a request or a peer's signature: the kernel's list of
// ready descriptors and then the scheduler's queue. A busy Go process keeps its backlog in that list, where
// neither a late timer nor the runtime's scheduling latency shows it.
type DelayProbe struct {
	mutex sync.Mutex
	// writer is nil until Run.
	writer *os.File
	// sentTime is zero unless a byte is in the pipe.
	sentTime, receivedTime time.Time
	lastDelay              time.Duration
}

// Run reads the pipe until ctx ends.
func (p *DelayProbe) Run(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("create the pipe of the delay probe: %w", err)
	}
	defer reader.Close()
	context.AfterFunc(ctx, func() { _ = writer.Close() }) // It ends the loop below.
	p.mutex.Lock()
	p.writer = writer
	p.mutex.Unlock()
	for buffer := make([]byte, 1); ; {
		if _, err := reader.Read(buffer); err != nil {
			return nil
		}
		p.mutex.Lock()
		p.lastDelay, p.sentTime, p.receivedTime = time.Since(p.sentTime), time.Time{}, time.Now()
		p.mutex.Unlock()
	}
}

// GetDelay returns the current delay, and starts the next measurement when it is due. An idle process measures nothing.
func (p *DelayProbe) GetDelay() (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.sentTime.IsZero() && p.writer != nil && now.Sub(p.receivedTime) >= delayProbeInterval {
		if now.Sub(p.receivedTime) > delaySampleLifetime {
			p.lastDelay = 0
		}
		if _, err := p.writer.Write([]byte{0}); err == nil {
			p.sentTime = now
		}
	}
	if p.sentTime.IsZero() {
		return p.lastDelay
	}
	return max(p.lastDelay, now.Sub(p.sentTime))
}
