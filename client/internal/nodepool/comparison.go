package nodepool

import (
	"context"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
)

// The TypeScript client has the same values, and journal/slow-gateways.md the reasons.
const (
	// requestedIntervalFloor is the least time between two comparisons. Those that no node has requested also wait for a backoff.
	requestedIntervalFloor                         = 10 * time.Second
	comparisonBackoffInitial, comparisonBackoffMax = time.Minute, 8 * time.Minute
	comparedNodesMax                               = 4
	comparisonProbeTimeout                         = 2 * time.Second
	// Another node must be faster by requiredGain.
	requiredGain = 30 * time.Millisecond
	// claimedDelayMsMax and lagBlocksMax keep a claim from overflowing a duration.
	claimedDelayMsMax, lagBlocksMax = 60_000, 1000
)

// ComparisonCause is a reason to look for a faster node.
type ComparisonCause int

// The causes, in ascending precedence.
const (
	// CauseInclusion is any inclusion. It counts only after a move to a less preferred node, so that the client returns.
	CauseInclusion ComparisonCause = iota + 1
	// CauseLateInclusions means that the client has waited long for every inclusion of some seconds.
	CauseLateInclusions
	// CauseRequest means that the node has called itself slow.
	CauseRequest
)

// comparisonSchedule limits the comparisons of a Pool.
type comparisonSchedule struct {
	mutex              sync.Mutex
	lastTime, nextTime time.Time
	backoff            time.Duration
	// isDisplaced is set while the last move was to a less preferred node.
	isDisplaced bool
}

// ReserveComparison reports whether cause justifies a call of FindFasterNode now, and then postpones the next.
func (p *Pool) ReserveComparison(index int, cause ComparisonCause) bool {
	s, now := &p.comparisons, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDue := !now.Before(s.nextTime) && (cause == CauseLateInclusions || s.isDisplaced)
	if cause == CauseRequest {
		isDue = now.Sub(s.lastTime) >= requestedIntervalFloor
	}
	if !isDue || p.Len() == 1 || p.GetSelected() != index {
		return false
	}
	s.backoff = backoff.ComputeNext(s.backoff, comparisonBackoffInitial, comparisonBackoffMax)
	s.lastTime, s.nextTime = now, now.Add(AddJitter(s.backoff))
	return true
}

// SelectFasterNode is Replace for a result of FindFasterNode.
func (p *Pool) SelectFasterNode(oldIndex, newIndex int) {
	p.comparisons.mutex.Lock()
	defer p.comparisons.mutex.Unlock()
	p.comparisons.isDisplaced = newIndex > oldIndex
	p.Replace(oldIndex, newIndex)
}

// Comparison is what a client knows without a node's word.
type Comparison struct {
	GenesisHash   ledger.Hash
	BlockInterval time.Duration
	// GetVerifiedHeight returns the height of the newest signed header that any node has sent, or 0.
	GetVerifiedHeight func() uint64
}

// nodeSample is the result of a comparison's probes of one node.
type nodeSample struct {
	index int
	// status is nil after a failure.
	status    *api.Status
	roundTrip time.Duration
}

// FindFasterNode compares the node at index with the most preferred others. It fails if that node does not answer, which is left to failover.
func (c Caller) FindFasterNode(ctx context.Context, index int, comparison Comparison) (fasterIndex int, found bool) {
	samples := []*nodeSample{{index: index}}
	for candidate := 0; candidate < c.Len() && len(samples) < comparedNodesMax; candidate++ {
		if candidate != index && !c.isSilent(candidate) {
			samples = append(samples, &nodeSample{index: candidate})
		}
	}
	// The first round opens the connections, and shows a block that every current node has by the second.
	if samples = c.probeNodes(ctx, samples, comparison.GenesisHash); len(samples) < 2 || samples[0].index != index {
		return 0, false
	}
	verifiedHeight := comparison.GetVerifiedHeight()
	if samples = c.probeNodes(ctx, samples, comparison.GenesisHash); len(samples) < 2 || samples[0].index != index {
		return 0, false
	}
	return selectFasterNode(samples, verifiedHeight, comparison.BlockInterval)
}

// probeNodes updates samples concurrently, and returns those whose nodes have answered for the exchange with genesisHash.
func (c Caller) probeNodes(ctx context.Context, samples []*nodeSample, genesisHash ledger.Hash) (answered []*nodeSample) {
	ctx, cancel := context.WithTimeout(ctx, comparisonProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, sample := range samples {
		probes.Go(func() {
			startTime := time.Now()
			status, err := c.FetchStatus(ctx, sample.index)
			if elapsed := time.Since(startTime); sample.status == nil || elapsed < sample.roundTrip {
				sample.roundTrip = elapsed
			}
			if sample.status = status; err != nil || status.GenesisHash != genesisHash {
				sample.status = nil
			}
		})
	}
	probes.Wait()
	for _, sample := range samples {
		if sample.status != nil {
			answered = append(answered, sample)
		}
	}
	return answered
}

// selectFasterNode compares the first of samples with the others. No claim of another node can make the first look slower: only its
// own round trip and claim can, and a signed header that it lacks.
func selectFasterNode(samples []*nodeSample, verifiedHeight uint64, blockInterval time.Duration) (fasterIndex int, found bool) {
	own := samples[0]
	computeDelay := func(status *api.Status) time.Duration {
		claimedMs := status.BlockDelayMs
		if claimedMs == nil { // An earlier release may be as slow.
			claimedMs = own.status.BlockDelayMs
		}
		lag := time.Duration(min(verifiedHeight-min(verifiedHeight, status.Height+1), lagBlocksMax)) * blockInterval
		if claimedMs == nil {
			return lag
		}
		return max(lag, time.Duration(min(*claimedMs, claimedDelayMsMax))*time.Millisecond)
	}
	bestCost := own.roundTrip + computeDelay(own.status)
	for _, other := range samples[1:] {
		// The delays of equal nodes differ by up to a factor of two. One that is a whole interval late has no capacity for more clients.
		delay := computeDelay(other.status)
		if cost := delay + max(other.roundTrip+requiredGain, delay); cost < bestCost && delay < blockInterval && IsCurrent(other.status) {
			bestCost, fasterIndex, found = cost, other.index, true
		}
	}
	return fasterIndex, found
}
