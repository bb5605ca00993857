package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/controller/distance"
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Output is what the runtime must do after some inputs.
type Output struct {
	// Messages has at most one encoded Content for each peer, those with signatures first. Losing one is safe.
	Messages []Message
	// RelayMessages are for the peers' HandleRelayMessage. Losing one is safe.
	RelayMessages []Message
	// DistanceMessages are for the peers' HandleDistanceMessage. Losing one is safe.
	DistanceMessages []distance.Message
	// Submissions are independent calls of ledger.Client.SubmitTransactions. Each needs exactly one
	// call of HandleSubmitResults.
	Submissions []Submission
	// AccountQueries are calls of ledger.Client.GetAccount. Each needs exactly one call of HandleAccount.
	AccountQueries []ledger.Address
	// Finalized lists the newly final blocks in ascending order.
	Finalized []protocol.Checkpoint
	// ReplayRequired asks for ReplaceChain with a trusted chain below GetMismatchHeight.
	ReplayRequired bool
	// WakeAtMs, unless 0, is the time at which to call AdvanceTime and TakeOutput if no input arrives.
	WakeAtMs uint64
}

// Message is a payload for one peer.
type Message = relay.Message

// TakeOutput returns the work that the inputs since the last call have caused. Signing and
// verification happen here, so a runtime that handles many inputs first does less of both.
func (c *Controller) TakeOutput() Output {
	c.checkLostBlocks()
	if c.isStartHeightOpen && c.awaitsLivePeer && c.hasCurrentRoute() {
		c.FixStartHeight()
	}
	// The height of a later epoch can precede the report whose header proves that the chain is lost.
	if c.state == Syncing && c.suspectedHalt == nil && c.hasReachedStartHeight() && c.epochProof.GetEpoch() >= c.ledgerEpoch {
		c.state = Live
	}
	c.relay.ExpireCalls()
	if c.state == Live && len(c.config.Keys) > 0 {
		c.outputMessages()
		c.outputLedgerCalls()
	}
	c.takeRelayOutput()
	if messages := c.distances.TakeMessages(c.nowMs); len(c.config.Keys) > 0 {
		c.output.DistanceMessages = messages
	}
	if c.nowMs >= c.attestation.flushAtMs {
		c.updateFeed()
	}
	output := c.output
	c.output = Output{}
	return output
}

func (c *Controller) outputLedgerCalls() {
	if c.isReplayOnly() {
		return
	}
	c.submitBatches()
	c.queryMempool()
	c.startPost()
	c.startHeartbeat()
	c.startReplacedKeyHeartbeats()
	c.poster.hasFinished = false
	c.scheduleWake(c.pool.GetRetryTimeMs(c.nowMs), c.poster.checkAtMs, c.poster.retryAtMs)
}

func (c *Controller) addShares(messages *messageBuilder) {
	var uncertain []cosign.Delivery
	for _, delivery := range c.pool.TakeDeliveries() {
		collector := c.findConnectedPeer(delivery.To)
		if collector != nil {
			content := messages.getContent(collector.Key)
			content.Shares = append(content.Shares, delivery.Shares...)
		}
		// Whatever cuts a node off from the ledger may have silenced its peer links too.
		if collector == nil || c.relay.IsActive() {
			uncertain = append(uncertain, delivery)
		}
	}
	c.relay.ForwardShares(uncertain)
}

func (c *Controller) outputMessages() {
	var messages messageBuilder
	c.addShares(&messages)
	c.addAttestations(&messages)
	c.scheduleWake(c.getAttestationTimeMs())
	for _, key := range messages.recipients {
		payload := messages.contents[key].Encode()
		c.output.Messages = append(c.output.Messages, Message{To: key, Payload: payload})
		c.counters.MessagesSent++
		c.counters.BytesSent += uint64(len(payload))
	}
}

// scheduleWake sets Output.WakeAtMs to the earliest of timesMs that is in the future.
func (c *Controller) scheduleWake(timesMs ...uint64) {
	for _, timeMs := range timesMs {
		if timeMs > c.nowMs && (c.output.WakeAtMs == 0 || timeMs < c.output.WakeAtMs) {
			c.output.WakeAtMs = timeMs
		}
	}
}

// messageBuilder merges everything for one peer into one message. The zero value is empty.
type messageBuilder struct {
	recipients []ledger.PublicKey
	contents   map[ledger.PublicKey]*Content
}

func (b *messageBuilder) getContent(recipient ledger.PublicKey) *Content {
	if b.contents == nil {
		b.contents = map[ledger.PublicKey]*Content{}
	}
	if b.contents[recipient] == nil {
		b.contents[recipient] = new(Content)
		b.recipients = append(b.recipients, recipient)
	}
	return b.contents[recipient]
}
