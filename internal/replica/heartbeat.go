package replica

import (
	"encoding/binary"
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// heartbeatSender sends one transaction with the heartbeat, the price feed, the supported rules version
// and a changed endpoint.
type heartbeatSender struct {
	priceOverrides map[protocol.MarketID]uint64
	// key and attemptHeight are the sender and the ledger height of the last attempt.
	key           *ledger.PrivateKey
	attemptHeight uint64
	// isInProgress is set from the account query to the submission's result.
	isInProgress bool
	// isUnconfirmed is set until the own replay has passed the block that should hold the last attempt.
	isUnconfirmed bool
	// isUrgent asks for an attempt ahead of the schedule.
	isUrgent bool
}

// SetPrices overrides the default feed in the given markets; a price of 0 abstains. A change is
// reported at the next opportunity.
func (r *Replica) SetPrices(overrides map[protocol.MarketID]uint64) {
	if !maps.Equal(overrides, r.heartbeat.priceOverrides) {
		r.heartbeat.priceOverrides = maps.Clone(overrides)
		r.heartbeat.isUrgent = true
	}
}

// findOwnOperator returns the operator whose current signing key this node holds, and that key.
func (r *Replica) findOwnOperator() (*registry.Operator, *ledger.PrivateKey) {
	for _, key := range r.config.Keys {
		operator, found := r.getRegistry().FindOperatorByKey(key.PublicKey())
		if found && operator.SigningKey == key.PublicKey() {
			return operator, key
		}
	}
	return nil, nil
}

// startHeartbeat queries the sender's account if a heartbeat is due, at most once for each ledger height.
// It waits for a post in progress, because a heartbeat without the post is evidence of withholding.
func (r *Replica) startHeartbeat() {
	sender := &r.heartbeat
	if sender.isInProgress || r.poster.key != nil || (sender.key != nil && sender.attemptHeight == r.ledgerHeight) {
		return
	}
	operator, key := r.findOwnOperator()
	if operator == nil {
		return
	}
	if sender.isUnconfirmed && r.chain.Final().Height > sender.attemptHeight {
		sender.isUnconfirmed = false
		if operator.HeartbeatHeight <= sender.attemptHeight {
			r.retryHeartbeat()
		}
	}
	isScheduled := r.computeHeartbeatPeriod(key, r.ledgerHeight) > r.computeHeartbeatPeriod(key, sender.attemptHeight)
	if isScheduled || sender.isUrgent || key != sender.key || r.getRegistry().AwaitsConfirmation() {
		*sender = heartbeatSender{priceOverrides: sender.priceOverrides, key: key, attemptHeight: r.ledgerHeight, isInProgress: true}
		r.queryAccount(key.Address(), r.submitHeartbeat)
	}
}

// computeHeartbeatPeriod numbers the heartbeat intervals. The key shifts them, which staggers the nodes.
func (r *Replica) computeHeartbeatPeriod(key *ledger.PrivateKey, height uint64) uint64 {
	return (height + computeKeyOffset(key)) / r.getRegistry().Parameters()[protocol.HeartbeatIntervalBlocks]
}

func computeKeyOffset(key *ledger.PrivateKey) uint64 {
	publicKey := key.PublicKey()
	return uint64(binary.BigEndian.Uint32(publicKey[:]))
}

// submitHeartbeat builds the transaction once the ledger has answered the account query.
func (r *Replica) submitHeartbeat(account *ledger.Account) {
	operator, key := r.findOwnOperator()
	if account == nil || key != r.heartbeat.key || r.state != Live {
		r.finishHeartbeat(false)
		return
	}
	final := r.chain.Final()
	operations := []protocol.Operation{
		protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash},
		protocol.PriceFeed{Prices: r.computePrices()},
		protocol.AnnounceSupport{RulesVersion: protocol.SupportedRulesVersion},
	}
	if r.config.Endpoint != "" && r.config.Endpoint != operator.Endpoint {
		operations = append(operations, protocol.SetEndpoint{Endpoint: r.config.Endpoint})
	}
	r.submitOperations(key, account, protocol.LaneNode, operations, r.finishHeartbeat)
}

func (r *Replica) finishHeartbeat(isAccepted bool) {
	sender := &r.heartbeat
	sender.isInProgress = false
	sender.isUnconfirmed = isAccepted
	if isAccepted {
		r.counters.HeartbeatsSent++
	} else {
		r.counters.HeartbeatsRefused++
		r.retryHeartbeat()
	}
}

func (r *Replica) retryHeartbeat() {
	r.heartbeat.isUrgent = true
	if r.relay.IsCutOff() {
		r.relay.AbandonSource()
	}
}
