package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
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
	// done is closed once acceptsConditions is set.
	done              chan struct{}
	acceptsConditions bool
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
		return max(acceptingCount, denyingCount) >= agreeingNodeCount
	})
	p.acceptsConditions = acceptingCount > 0 && acceptingCount >= denyingCount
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
	if err := waitForSignals(ctx, poll.done); err != nil {
		return false, err
	}
	return poll.acceptsConditions, nil
}
