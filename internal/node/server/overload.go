package server

import (
	"context"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// requestClass says in which order an overloaded node refuses requests.
type requestClass int

const (
	// classPreflight is the read that precedes an order. An order that was never signed costs one request less, and
	// leaves no gap in its lane.
	classPreflight requestClass = iota
	// classOrder is the submissions that are not urgent.
	classOrder
	// classUrgent is cancels and withdrawals, and the cheap reads that precede and confirm them.
	classUrgent
	classCount
)

// classLimits holds, for each class, the pressure up to which every client is admitted, and the rate that is admitted
// at any pressure. That rate and its burst carry light traffic through any delay, and other traffic through a short stall.
var classLimits = [classCount]struct {
	pressureMax  float64
	perSecondMin int
}{
	classPreflight: {1, 200},
	classOrder:     {1.7, 200},
	classUrgent:    {7, 1000},
}

const (
	// The wait of a block's outcomes counts for a tenth, because they all become ready at once.
	wakeDelayDivisor = 10
	// backlogDelayMax bounds what the outcomes and the accept queue count for. Neither gets an urgent request refused.
	backlogDelayMax = 400 * time.Millisecond
	// signerDelayFactor multiplies the delay of a node for whose signatures payouts wait.
	signerDelayFactor = 3
	// rotationPeriod is the time in which each client goes from the highest priority to the lowest.
	rotationPeriod = 16 * time.Second
	// A client whose turn is further away asks again after this delay, so that its orders resume within two blocks of a recovery.
	retryDelayBase   = 3 * time.Second
	retryDelayJitter = time.Second
	// Costly reads beyond bulkPerSecondMin wait while the delay is bulkDelayMax or more.
	bulkDelayMax      = 40 * time.Millisecond
	bulkPerSecondMin  = 100
	bulkRetryInterval = 10 * time.Millisecond
	// exitsPerClientSecond is the rate of withdrawals and cancellations of all orders that no overload refuses.
	exitsPerClientSecond = 0.1
	exitsPerClientBurst  = 3
	// failoversPerSecond is the rate of refusals that send a client to another node. That relieves one busy node. If all
	// are overloaded, more failovers would only overflow their accept queues.
	failoversPerSecond = 50
)

// overloadControl bounds the time for which work waits for the processor. The pressure sets the share of the clients
// that are admitted, and the clients take turns in that share. So a preflight and its order get the same answer, and a
// busy client, which a random choice would pause at almost any time, gets as long a turn as any other.
type overloadControl struct {
	getDelay  func() time.Duration
	isSigning func() bool
	// lacksConnections reports whether further waits would leave too few connections for urgent requests.
	lacksConnections func() bool

	pressure               priority.Pressure
	rotationSeed           maphash.Seed
	exitRates              *httpserve.RateLimiter
	minRates               [classCount]*rate.Limiter
	failoverRate, bulkRate *rate.Limiter
}

func newOverloadControl(getDelay func() time.Duration, isSigning, lacksConnections func() bool) *overloadControl {
	control := &overloadControl{
		getDelay: getDelay, isSigning: isSigning, lacksConnections: lacksConnections,
		rotationSeed: maphash.MakeSeed(),
		exitRates:    httpserve.NewRateLimiter(exitsPerClientSecond, exitsPerClientBurst),
		failoverRate: rate.NewLimiter(failoversPerSecond, burstSeconds*failoversPerSecond),
		bulkRate:     rate.NewLimiter(bulkPerSecondMin, burstSeconds*bulkPerSecondMin),
	}
	for class, limits := range classLimits {
		control.minRates[class] = rate.NewLimiter(rate.Limit(limits.perSecondMin), (1+burstSeconds)*limits.perSecondMin)
	}
	return control
}

// measureDelay returns the longest wait for the processor: of input, of a block's outcomes, or of a new connection.
func (s *Server) measureDelay() time.Duration {
	backlogDelay := max(s.gateway.Watchers.GetWakeDelay()/wakeDelayDivisor, s.listener.getAcceptDelay())
	return max(s.delayProbe.GetDelay(), s.overload.limitBacklogDelay(backlogDelay))
}

// limitBacklogDelay applies backlogDelayMax to the weighted delay. A flooded signer paces its accept queue, so that
// queue alone must not make it count as flooded.
func (c *overloadControl) limitBacklogDelay(delay time.Duration) time.Duration {
	if delay > backlogDelayMax/signerDelayFactor && c.isSigning() {
		return backlogDelayMax / signerDelayFactor
	}
	return min(delay, backlogDelayMax)
}

func (c *overloadControl) getWeightedDelay() time.Duration {
	if c.isSigning() {
		return signerDelayFactor * c.getDelay()
	}
	return c.getDelay()
}

func (c *overloadControl) samplePressure() float64 {
	return c.pressure.AddSample(time.Now(), c.getWeightedDelay())
}

// computeAdmittedShare returns the share of the clients that the pressure admits to class.
func (c *overloadControl) computeAdmittedShare(class requestClass) float64 {
	return min(1, math.Exp(classLimits[class].pressureMax-c.samplePressure()))
}

// computeRetryDelay returns 0 if sender is in the given share of the clients, or if class is within its minimum rate.
func (c *overloadControl) computeRetryDelay(class requestClass, sender client, share float64) time.Duration {
	// The last second of tokens admits nothing. Otherwise heavy traffic would get the minimum rate besides its share.
	if share == 1 || c.minRates[class].Tokens() > float64(classLimits[class].perSecondMin) {
		return 0
	}
	offset := maphash.String(c.rotationSeed, sender.key)
	if sender.isShared {
		offset = rand.Uint64() // Its many clients must not all be admitted and refused together.
	}
	phase := time.Duration((offset/2 + uint64(time.Now().UnixNano())) % uint64(rotationPeriod))
	if phase.Seconds() < share*rotationPeriod.Seconds() {
		return 0
	}
	return min(rotationPeriod-phase+time.Millisecond, retryDelayBase+rand.N(retryDelayJitter))
}

// admitRequest returns an error if the node has no capacity for a request of class from sender.
func (c *overloadControl) admitRequest(class requestClass, sender client) error {
	if class != classUrgent && c.lacksConnections() {
		return c.newOverloadError("streams and waiting requests hold too many of this node's connections", retryDelayBase+rand.N(retryDelayJitter))
	}
	share := c.computeAdmittedShare(class)
	if retryDelay := c.computeRetryDelay(class, sender, share); retryDelay > 0 {
		return c.newOverloadError("requests arrive faster than this node serves them", retryDelay)
	}
	if share < 1 {
		c.minRates[class].Allow()
	}
	return nil
}

// admitSubmission is admitRequest for a request that adds transactions. isWithdrawOrCancelAll says that it withdraws or cancels all orders.
func (c *overloadControl) admitSubmission(sender client, isUrgent, isWithdrawOrCancelAll bool) error {
	switch {
	case !isUrgent:
		return c.admitRequest(classOrder, sender)
	case isWithdrawOrCancelAll && c.computeAdmittedShare(classUrgent) < 1 && c.exitRates.Allow(sender.key, 1):
		return nil
	default:
		return c.admitRequest(classUrgent, sender)
	}
}

// newOverloadError returns a refusal. A retryDelay of 0 stands for the default.
func (c *overloadControl) newOverloadError(cause string, retryDelay time.Duration) error {
	refusal := render.NewError(api.CodeOverloaded, "%s; retry or use another node", cause)
	refusal.RetryAfterMs, refusal.PauseOrders = uint64(retryDelay.Milliseconds()), !c.failoverRate.Allow()
	return refusal
}

// computeOrderPause returns the pause that the refusal of a preflight would ask of sender now, or 0.
func (c *overloadControl) computeOrderPause(sender client) time.Duration {
	if c.failoverRate.Tokens() >= 1 {
		return 0
	}
	return c.computeRetryDelay(classPreflight, sender, c.computeAdmittedShare(classPreflight))
}

// waitForBulkCapacity delays a costly read while the processor is busy, and returns an error if ctx ends first. Open pages
// read just after a block, while the outcomes of that block briefly take the whole processor.
func (c *overloadControl) waitForBulkCapacity(ctx context.Context) error {
	for c.getWeightedDelay() >= bulkDelayMax && !c.bulkRate.Allow() {
		if !wait.Sleep(ctx, bulkRetryInterval) {
			return render.NewError(api.CodeOverloaded, "this node has no processor time for costly reads; retry or use another node")
		}
	}
	return nil
}

// isShedding reports whether the node is refusing orders for lack of processor time.
func (c *overloadControl) isShedding() bool { return c.computeAdmittedShare(classPreflight) < 1 }

// isSignerOverloaded reports whether even refusing requests delays a signer's blocks and signatures. It then closes
// each connection that it answers, and accepts new ones slowly, which bounds the work that clients can cause.
func (c *overloadControl) isSignerOverloaded() bool {
	return c.isSigning() && c.computeAdmittedShare(classUrgent) < 1
}
