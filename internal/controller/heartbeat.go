package controller

import (
	"encoding/binary"
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// confirmationPeriodMs is the time between the heartbeats that a due rotation waits for.
const confirmationPeriodMs = 3 * ledger.SecondMs

// heartbeatSender sends one transaction with the heartbeat, the price feed, the supported rules version
// and a changed endpoint.
type heartbeatSender struct {
	priceOverrides map[protocol.MarketID]uint64
	// key and attemptHeight are the sender and the ledger height of the last attempt.
	key           *ledger.PrivateKey
	attemptHeight uint64
	// isInProgress is set from the account query to the submission's result.
	isInProgress bool
	// isUnconfirmed is set until the own replay has passed the block that should hold the last attempt, which the ledger
	// accepted at acceptedHeight.
	isUnconfirmed  bool
	acceptedHeight uint64
	// isUrgent asks for an attempt ahead of the schedule.
	isUrgent bool
}

// SetPrices overrides the default feed in the given markets; a price of 0 abstains. A change is
// reported at the next opportunity.
func (c *Controller) SetPrices(overrides map[protocol.MarketID]uint64) {
	if !maps.Equal(overrides, c.heartbeat.priceOverrides) {
		c.heartbeat.priceOverrides = maps.Clone(overrides)
		c.heartbeat.isUrgent = true
	}
}

// findOwnOperator returns the operator whose current signing key this node holds, and that key.
func (c *Controller) findOwnOperator() (*registry.Operator, *ledger.PrivateKey) {
	for _, key := range c.config.Keys {
		operator, found := c.getRegistry().FindOperatorByKey(key.PublicKey())
		if found && operator.SigningKey == key.PublicKey() {
			return operator, key
		}
	}
	return nil, nil
}

// startHeartbeat queries the sender's account if a heartbeat is due, at most once for each ledger height.
func (c *Controller) startHeartbeat() {
	sender := &c.heartbeat
	if sender.isInProgress || c.poster.delaysHeartbeats() || (sender.key != nil && sender.attemptHeight == c.ledgerHeight) {
		return
	}
	operator, key := c.findOwnOperator()
	if operator == nil || c.isHeartbeatDeferred() {
		return
	}
	if sender.isUnconfirmed && c.chain.Final().Height > sender.acceptedHeight {
		sender.isUnconfirmed = false
		if operator.HeartbeatHeight <= sender.attemptHeight {
			c.retryHeartbeat()
		}
	}
	isScheduled := c.computeHeartbeatPeriod(key, c.ledgerHeight) > c.computeHeartbeatPeriod(key, sender.attemptHeight)
	isConfirmationDue := c.getRegistry().IsConfirmationDue(sender.attemptHeight, c.ledgerHeight) && c.ledgerHeight >= sender.attemptHeight+c.countBlocks(confirmationPeriodMs)
	if isScheduled || sender.isUrgent || key != sender.key || isConfirmationDue || c.isPriceStepUnreported() {
		*sender = heartbeatSender{priceOverrides: sender.priceOverrides, key: key, attemptHeight: c.ledgerHeight, isInProgress: true}
		c.queryAccount(key.Address(), c.submitHeartbeat)
	}
}

// isHeartbeatDeferred reports whether the node knows of a block that it is about to apply. A heartbeat would then record a lag
// until the next one, and so postpone rotations. Until the node has a block of the ledger's epoch, its final block may be a lost one,
// whose state hash would be a permanent violation in the audit.
func (c *Controller) isHeartbeatDeferred() bool {
	return (c.wasCaughtUp && !c.isCaughtUp()) || c.highestHeads.GetLast().GetEpoch() < c.ledgerEpoch
}

// computeHeartbeatPeriod numbers the heartbeat intervals. The key shifts them, which staggers the nodes.
func (c *Controller) computeHeartbeatPeriod(key *ledger.PrivateKey, height uint64) uint64 {
	return (height + computeKeyOffset(key)) / c.getRegistry().Parameters()[protocol.HeartbeatIntervalBlocks]
}

func computeKeyOffset(key *ledger.PrivateKey) uint64 {
	publicKey := key.PublicKey()
	return uint64(binary.BigEndian.Uint32(publicKey[:]))
}

// submitHeartbeat builds the transaction once the ledger has answered the account query.
func (c *Controller) submitHeartbeat(account *ledger.Account) {
	operator, key := c.findOwnOperator()
	if account == nil || key != c.heartbeat.key || c.state != Live {
		c.finishHeartbeat(false)
		return
	}
	final := c.chain.Final()
	operations := []protocol.Operation{protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}}
	operations = append(operations, c.buildPriceReport(operator)...)
	operations = append(operations, protocol.AnnounceSupport{RulesVersion: protocol.SupportedRulesVersion})
	if c.config.Endpoint != "" && c.config.Endpoint != operator.Endpoint {
		operations = append(operations, protocol.SetEndpoint{Endpoint: c.config.Endpoint})
	}
	if c.config.Location != operator.Location && c.getRegistry().Rules().HasLocations {
		operations = append(operations, protocol.SetLocation{Location: c.config.Location})
	}
	c.submitOperations(key, account, protocol.LaneNode, operations, c.finishHeartbeat)
}

func (c *Controller) finishHeartbeat(isAccepted bool) {
	sender := &c.heartbeat
	sender.isInProgress = false
	sender.isUnconfirmed, sender.acceptedHeight = isAccepted, c.ledgerHeight
	if isAccepted {
		c.counters.HeartbeatsSent++
	} else {
		c.counters.HeartbeatsRefused++
		c.retryHeartbeat()
	}
}

func (c *Controller) retryHeartbeat() {
	c.heartbeat.isUrgent = true
	c.relay.AbandonSource()
}
