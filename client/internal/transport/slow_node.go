package transport

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
)

const (
	// An inclusion is late after lateBlockCount intervals.
	lateBlockCount = 3
	// Inclusions must stay late for one to three times lateDurationFloor. That outlasts any fork, and spreads the comparisons that a late ledger causes.
	lateDurationFloor = 4 * time.Second
)

var errRetiredConnection = errors.New("the client has selected a faster node")

// Stream is the part of a Link on a trader stream that HTTP lacks.
type Stream interface {
	// Connect starts to open the connection, which the first Send otherwise does.
	Connect()
	// IsConnected reports whether the node has said on the connection that it is live and current.
	IsConnected() bool
	// Retire closes the connection once no Link has a transaction on it. A later Send opens another.
	Retire()
}

// slowNodeDetector finds the causes for a comparison of a connection's node with the others.
type slowNodeDetector struct {
	blockInterval time.Duration
	// lateEndTime is zero unless the last inclusion was late. From then on, another late one is a cause.
	lateEndTime time.Time
	// cause is the strongest since the last update was passed on, or 0.
	cause nodepool.ComparisonCause
}

func (d *slowNodeDetector) recordInclusion(latency time.Duration) {
	d.cause = max(d.cause, nodepool.CauseInclusion)
	switch now := time.Now(); {
	case d.blockInterval == 0 || latency <= lateBlockCount*d.blockInterval:
		d.lateEndTime = time.Time{}
	case d.lateEndTime.IsZero():
		d.lateEndTime = now.Add(lateDurationFloor + rand.N(2*lateDurationFloor))
	case now.After(d.lateEndTime):
		d.cause = max(d.cause, nodepool.CauseLateInclusions)
	}
}

// reportSlowNode follows each update. One Link suffices, because the senders of a stream share their selection.
func (c *connection) reportSlowNode() {
	c.stream.mutex.Lock()
	cause, reporter := c.detector.cause, (*streamLink)(nil)
	if c.detector.cause = 0; cause != 0 && c.stream.caller.ReserveComparison(c.stream.node, cause) {
		for reporter = range c.stream.links {
			break
		}
	}
	c.closeIfRetired()
	c.stream.mutex.Unlock()
	if reporter != nil {
		reporter.handler.HandleSlowNode()
	}
}

func (c *connection) closeIfRetired() {
	if c.isRetired && len(c.follows) == 0 && c.stream.caller.GetSelected() != c.stream.node {
		c.cancel(errRetiredConnection)
	}
}

func (l *streamLink) IsConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection != nil && l.connection.isLive()
}

func (l *streamLink) Retire() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != nil {
		l.connection.isRetired = true
		l.connection.closeIfRetired()
	}
}
