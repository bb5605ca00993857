package server

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
)

// requestClass says in which order an overloaded node refuses requests.
type requestClass int

const (
	// classBulk is the reads of the history, and other costly reads.
	classBulk requestClass = iota
	// classOrder is the submissions that are not urgent.
	classOrder
	// classUrgent is cancels and withdrawals, and the cheap reads that precede and confirm them.
	classUrgent
	classCount
)

// classLimits holds, for each class, the input delay from which a signer refuses it, and the rate that it admits
// even then. That rate carries light traffic through a delay that has another cause, such as a large block.
var classLimits = [classCount]struct {
	delayMax     time.Duration
	perSecondMin int
}{
	classBulk:   {25 * time.Millisecond, 100},
	classOrder:  {100 * time.Millisecond, 500},
	classUrgent: {250 * time.Millisecond, 2000},
}

const (
	// nonSignerDelayFactor multiplies each delayMax on a node for whose signatures no payout waits.
	nonSignerDelayFactor = 4
	// overloadedAcceptInterval paces the new connections of an overloaded signer.
	overloadedAcceptInterval = 2 * time.Millisecond
)

// overloadControl bounds the time for which input waits for the processor, by refusing requests.
type overloadControl struct {
	getDelay  func() time.Duration
	isSigning func() bool
	minRates  [classCount]*rate.Limiter
}

func newOverloadControl(getDelay func() time.Duration, isSigning func() bool) *overloadControl {
	control := &overloadControl{getDelay: getDelay, isSigning: isSigning}
	for class, limits := range classLimits {
		control.minRates[class] = rate.NewLimiter(rate.Limit(limits.perSecondMin), burstSeconds*limits.perSecondMin)
	}
	return control
}

func (c *overloadControl) isOverloaded(class requestClass) bool {
	delay, delayMax := c.getDelay(), classLimits[class].delayMax
	return delay >= delayMax*nonSignerDelayFactor || (delay >= delayMax && c.isSigning())
}

// admitRequest returns an error if a request that counts as requestCount must be refused.
func (c *overloadControl) admitRequest(class requestClass, requestCount int) error {
	if c.isOverloaded(class) && !c.minRates[class].AllowN(time.Now(), requestCount) {
		return render.NewError(api.CodeOverloaded, "requests arrive faster than this node serves them; retry or use another node")
	}
	return nil
}

// isSignerFlooded reports whether even refusing requests delays a signer's blocks and signatures. It then closes
// each connection that it answers, and accepts new ones slowly, which bounds the work that clients can cause.
func (c *overloadControl) isSignerFlooded() bool { return c.isOverloaded(classUrgent) && c.isSigning() }

// pacedListener delays each new connection while, and shortly after, a signer is flooded.
type pacedListener struct {
	net.Listener
	control     *overloadControl
	floodedTime time.Time
}

// Accept implements net.Listener. It is not safe for concurrent use.
func (l *pacedListener) Accept() (net.Conn, error) {
	if l.control.isSignerFlooded() {
		l.floodedTime = time.Now()
	}
	if time.Since(l.floodedTime) < burstSeconds*time.Second {
		time.Sleep(overloadedAcceptInterval)
	}
	return l.Listener.Accept()
}
