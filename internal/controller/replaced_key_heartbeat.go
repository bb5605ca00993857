package controller

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// replacedKeySender sends the heartbeats of a key that its owner has replaced, but that still has the seat.
type replacedKeySender struct {
	attemptHeight uint64
	// isInProgress is set from the account query to the submission's result.
	isInProgress, isAccepted bool
}

// startReplacedKeyHeartbeats is startHeartbeat for each replaced key of this node that the rules record.
func (c *Controller) startReplacedKeyHeartbeats() {
	signers := c.getRegistry()
	for index, key := range c.config.Keys {
		operator, found := signers.FindOperatorByKey(key.PublicKey())
		if !found || !operator.HasReplacedKey(key.PublicKey()) || c.poster.delaysHeartbeats() || c.isHeartbeatDeferred() {
			continue
		}
		if c.replacedKeySenders == nil {
			c.replacedKeySenders = make([]replacedKeySender, len(c.config.Keys))
		}
		sender := &c.replacedKeySenders[index]
		isScheduled := c.computeHeartbeatPeriod(key, c.ledgerHeight) > c.computeHeartbeatPeriod(key, sender.attemptHeight)
		isDue := isScheduled || !sender.isAccepted || signers.IsConfirmationDue(sender.attemptHeight, c.ledgerHeight)
		if isDue && !sender.isInProgress && sender.attemptHeight != c.ledgerHeight {
			*sender = replacedKeySender{attemptHeight: c.ledgerHeight, isInProgress: true}
			c.queryAccount(key.Address(), func(account *ledger.Account) { c.submitReplacedKeyHeartbeat(sender, key, account) })
		}
	}
}

// submitReplacedKeyHeartbeat adds the proof of the current key if this node holds it, so that the heartbeat counts for both.
func (c *Controller) submitReplacedKeyHeartbeat(sender *replacedKeySender, key *ledger.PrivateKey, account *ledger.Account) {
	finishAttempt := func(isAccepted bool) { sender.isInProgress, sender.isAccepted = false, isAccepted }
	if account == nil || c.state != Live {
		finishAttempt(false)
		return
	}
	final := c.chain.Final()
	operations := []protocol.Operation{protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}}
	if operator, currentKey := c.findOwnOperator(); operator != nil {
		operations = append(operations, protocol.NewSetSigningKey(c.config.Genesis.ChainID, operator.Owner, currentKey))
	}
	c.submitOperations(key, account, protocol.LaneNode, operations, finishAttempt)
}
