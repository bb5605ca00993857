package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// rulesPollAgeMax is the age of a rulesPoll at which an order starts the next one.
	rulesPollAgeMax = 30 * time.Second
	// agreeingNodeCount is the number of equal answers that one dishonest node cannot supply.
	agreeingNodeCount = 2
)

// rulesPoll asks several nodes whether the rules have protocol.Conditions.
type rulesPoll struct {
	genesisHash ledger.Hash
	startTime   time.Time
	// acceptsConditions follows the answers so far. It is final once done is closed.
	acceptsConditions atomic.Bool
	done              chan struct{}
}

// rulesPollCache shares the last two rulesPolls among the Senders of one Client.
type rulesPollCache struct {
	mutex          sync.Mutex
	previous, last *rulesPoll
}

// joinPoll returns the newest finished poll of the network with genesisHash, or else a running one. So a silent node delays only
// the orders that meet the first poll.
func (c *rulesPollCache) joinPoll(ctx context.Context, nodes nodepool.Caller, genesisHash ledger.Hash) *rulesPoll {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last != nil && c.last.genesisHash != genesisHash {
		c.last = nil
	}
	if c.last == nil || time.Since(c.last.startTime) >= rulesPollAgeMax {
		c.previous, c.last = c.last, &rulesPoll{genesisHash: genesisHash, startTime: time.Now(), done: make(chan struct{})}
		go c.last.countAnswers(context.WithoutCancel(ctx), nodes)
	}
	select {
	case <-c.last.done:
		return c.last
	default:
		return cmp.Or(c.previous, c.last)
	}
}

// countAnswers decides a tie for conditions: older rules reject such an order, whereas one without them can execute late.
func (p *rulesPoll) countAnswers(ctx context.Context, nodes nodepool.Caller) {
	defer close(p.done)
	var acceptingCount, denyingCount int
	nodepool.PollNodes(ctx, nodes.WithoutNetworkCheck(), nodepool.NetworkPath, func(network *api.Network) bool {
		switch {
		case network.GenesisHash != p.genesisHash:
		case getRulesVersion(network) >= protocol.ConditionsRulesVersion:
			acceptingCount++
		case !network.Stale:
			denyingCount++
		}
		p.acceptsConditions.Store(acceptingCount > 0 && acceptingCount >= denyingCount)
		return max(acceptingCount, denyingCount) >= agreeingNodeCount
	})
}

// confirmConditions reports whether operations place an order that must get its conditions, whatever the selected node reports later.
func (s *Sender) confirmConditions(ctx context.Context, operations []ledger.Operation) (bool, error) {
	if s.acceptsConditions() {
		return true, nil
	}
	if s.client == nil || s.client.caller.Len() == 1 || !slices.ContainsFunc(s.decodeOperations(operations), protocol.CanPlaceOrder) {
		return false, nil
	}
	poll := s.client.rulesPolls.joinPoll(ctx, s.client.caller, s.network.GenesisHash)
	waitCtx, cancel := nodepool.LimitPollWait(ctx)
	defer cancel()
	if err := waitForSignals(waitCtx, poll.done); err != nil && ctx.Err() != nil {
		return false, err
	}
	return poll.acceptsConditions.Load(), nil
}
