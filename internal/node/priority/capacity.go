package priority

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// The bounds of a Capacity, in submissions a second for each core. A submission took from 0.45 ms of processor time
// on a server to 1.1 ms on a small virtual machine, so no fixed rate suits both (journal/gateway-overload.md).
const (
	coreRateFloor   = 200
	coreRateInitial = 750
	coreRateCeiling = 2000
)

const (
	// The process counts as busy while input waits for busyDelay. History reads yield at a shorter delay.
	busyDelay = 60 * time.Millisecond
	// busyShareTimeConstant is that of the average of being busy. Sending the outcomes of one block keeps a healthy
	// process busy for up to half of this time.
	busyShareTimeConstant = 1500 * time.Millisecond
	// The rate falls above saturatedShare, and rises below increaseShareMax.
	saturatedShare   = 0.6
	increaseShareMax = 0.45
	// In each second, the rate is multiplied by decreaseFactor, or rises by a part of the initial rate.
	decreaseFactor   = 0.8
	recoveryFraction = 0.12
	probingFraction  = 0.03
	// Below decreaseShareMin the bucket already refuses every order, so a lower rate would only delay the recovery.
	decreaseShareMin = -0.1
	// The decrease applies once more for each decreaseDelayUnit of delay.
	decreaseDelayUnit = 300 * time.Millisecond
	// increaseDelay follows saturation, because half of the cost of a rate is due only at the next block.
	increaseDelay  = 2 * time.Second
	sampleInterval = 20 * time.Millisecond
)

// Capacity is the rate of submissions at which the process keeps enough time to answer promptly. It is a token bucket
// with additive increase and multiplicative decrease. It is safe for concurrent use.
type Capacity struct {
	getDelay  func() time.Duration
	coreCount float64
	bucket    *rate.Limiter

	mutex                     sync.Mutex
	sampleTime, saturatedTime time.Time
	busyShare                 float64
}

// NewCapacity returns the initial capacity of coreCount cores. getDelay is DelayProbe.GetDelay.
func NewCapacity(coreCount int, getDelay func() time.Duration) *Capacity {
	initialRate := coreRateInitial * coreCount
	return &Capacity{
		getDelay: getDelay, coreCount: float64(coreCount), bucket: rate.NewLimiter(rate.Limit(initialRate), initialRate), sampleTime: time.Now(),
	}
}

// IsSaturated reports whether the process has been busy for longer than a block explains. It also adjusts the rate,
// so each request must call it.
func (c *Capacity) IsSaturated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if elapsed := time.Since(c.sampleTime); elapsed >= sampleInterval {
		c.sampleTime = time.Now()
		c.addSample(elapsed, c.getDelay())
	}
	return c.busyShare > saturatedShare
}

func (c *Capacity) addSample(elapsed, delay time.Duration) {
	computeDecay := func(period time.Duration) float64 {
		return math.Exp(-period.Seconds() / busyShareTimeConstant.Seconds())
	}
	c.busyShare *= computeDecay(elapsed)
	if delay >= busyDelay {
		c.busyShare += 1 - computeDecay(min(elapsed, delay))
	}
	coreRate := c.GetRate() / c.coreCount
	switch {
	case c.busyShare > saturatedShare:
		if delay >= busyDelay && c.GetAvailableShare() > decreaseShareMin {
			coreRate = max(coreRateFloor, coreRate*math.Pow(decreaseFactor, elapsed.Seconds()*(1+float64(delay)/float64(decreaseDelayUnit))))
		}
		c.saturatedTime = c.sampleTime
	case c.busyShare > increaseShareMax || c.sampleTime.Sub(c.saturatedTime) < increaseDelay:
	case coreRate < coreRateInitial:
		coreRate = min(coreRateInitial, coreRate+recoveryFraction*coreRateInitial*elapsed.Seconds())
	case c.GetAvailableShare() < 0.5:
		coreRate = min(coreRateCeiling, coreRate+probingFraction*coreRateInitial*elapsed.Seconds())
	}
	c.bucket.SetLimit(rate.Limit(coreRate * c.coreCount))
	c.bucket.SetBurst(int(coreRate * c.coreCount))
}

// GetRate returns the submissions a second.
func (c *Capacity) GetRate() float64 { return float64(c.bucket.Limit()) }

// GetAvailableShare returns how full the bucket is, from about -1 to 1.
func (c *Capacity) GetAvailableShare() float64 { return c.bucket.Tokens() / float64(c.bucket.Burst()) }

// Take removes count submissions from the bucket, even if that leaves a debt.
func (c *Capacity) Take(count int) {
	if c.GetAvailableShare() > -1 {
		c.bucket.ReserveN(time.Now(), count)
	}
}
