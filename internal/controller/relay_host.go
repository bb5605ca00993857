package controller

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
)

// relayHost implements relay.Host.
type relayHost struct{ *Controller }

func (h relayHost) GetTimeMs() uint64 { return h.nowMs }

func (h relayHost) IsElected(key ledger.PublicKey) bool {
	_, isSource := h.sources[key]
	return isSource
}

func (h relayHost) IsServed(address ledger.Address) bool {
	if h.state != Live {
		return false
	}
	isPeerOperator := func(operator *registry.Operator) bool { return operator.SigningKey.Address() == address }
	if address == h.config.Genesis.Custody.Address || slices.ContainsFunc(h.getRegistry().Operators(), isPeerOperator) {
		return true
	}
	_, isSigner := h.pool.IndexSigners()[address]
	return isSigner
}

// HandleRelayMessage processes the payload of one of a peer's Output.RelayMessages. It returns an error
// only if the payload is malformed.
func (c *Controller) HandleRelayMessage(from ledger.PublicKey, payload []byte) error {
	return c.relay.HandleMessage(from, payload)
}

func (c *Controller) takeRelayOutput() {
	output := c.relay.TakeOutput()
	c.output.RelayMessages = output.Messages
	for _, call := range output.Calls {
		if len(call.Transactions) > 0 {
			c.output.Submissions = append(c.output.Submissions, Submission{Transactions: call.Transactions, call: call})
		} else {
			c.output.AccountQueries = append(c.output.AccountQueries, call.Address)
		}
	}
	c.scheduleWake(output.WakeTimesMs...)
}
