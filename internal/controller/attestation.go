package controller

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A message to each of 99 peers costs more than the rest of a block's work, so few attestations are
// sent together with the signatures. With 3-second blocks the others follow halfway to the next
// block. With fast blocks there is no such pause, and the attestations of many blocks share a message.
const (
	// attestationPeersPerBlock reaches 100 peers within attestationsPerMessageMax blocks.
	attestationPeersPerBlock = 4
	// attestationDelayMs is the time without a new block after which all other peers are served.
	attestationDelayMs = 1_500
)

// attestationSender visits the peers in round-robin order.
type attestationSender struct {
	// signed caches the own attestation of height h at index h % attestationsPerMessageMax.
	signed        [attestationsPerMessageMax]protocol.Attestation
	nextPeerIndex int
	hasNewBlock   bool
	// flushAtMs is attestationDelayMs after the last block that the ledger produced or the controller applied.
	flushAtMs uint64
}

// Attestor signs every attestation of a node. It is immutable, so it can be used while the controller runs.
// The zero value signs nothing.
type Attestor struct {
	chainID ledger.ChainID
	key     *ledger.PrivateKey
}

// SignCheckpoint attests checkpoint, which must be a final one of the node's own replay.
func (a Attestor) SignCheckpoint(checkpoint protocol.Checkpoint) (attestation protocol.Attestation, isSigned bool) {
	if a.key == nil {
		return protocol.Attestation{}, false
	}
	return protocol.SignCheckpoint(a.chainID, checkpoint, a.key), true
}

// GetAttestor returns the Attestor for the current state. It signs nothing unless the controller is live.
func (c *Controller) GetAttestor() Attestor {
	if c.state != Live {
		return Attestor{}
	}
	return Attestor{c.config.Genesis.ChainID, c.GetActiveKey()}
}

// GetActiveKey returns the key to attest and authenticate with: the one in the active authority, or else a substitute
// there, or else GetIdentityKey. A peer that has yet to receive the block of a key replacement knows only the former.
func (c *Controller) GetActiveKey() *ledger.PrivateKey {
	for _, substitutes := range []ledger.Substitutes{nil, c.getRegistry().Substitutes()} {
		for _, key := range c.config.Keys {
			if _, found := c.getRegistry().Active().Authority.FindSeat(key.PublicKey(), substitutes); found {
				return key
			}
		}
	}
	return c.GetIdentityKey()
}

// addAttestations adds the missing attestations of the peers whose turn it is to messages.
func (c *Controller) addAttestations(messages *messageBuilder) {
	sender := &c.attestation
	peerCount := 0
	if c.nowMs >= sender.flushAtMs {
		peerCount = len(c.peers.ordered)
	} else if sender.hasNewBlock {
		peerCount = attestationPeersPerBlock
	}
	sender.hasNewBlock = false
	for visitCount := 0; visitCount < len(c.peers.ordered) && peerCount > 0; visitCount++ {
		sender.nextPeerIndex = (sender.nextPeerIndex + 1) % len(c.peers.ordered)
		if recipient := c.peers.ordered[sender.nextPeerIndex]; c.lacksAttestations(recipient) {
			messages.getContent(recipient.Key).Attestations = c.signAttestationsAbove(recipient.attestedHeight)
			recipient.attestedHeight = c.chain.Final().Height
			peerCount--
		}
	}
}

// getAttestationTimeMs returns when the remaining attestations are sent if no block arrives, or 0.
func (c *Controller) getAttestationTimeMs() uint64 {
	for _, recipient := range c.peers.ordered {
		if c.lacksAttestations(recipient) {
			return c.attestation.flushAtMs
		}
	}
	return 0
}

func (c *Controller) lacksAttestations(recipient *peer) bool {
	return recipient.IsConnected && recipient.attestedHeight < c.chain.Final().Height
}

// signAttestationsAbove returns the newest attestations above height that fit in one message.
func (c *Controller) signAttestationsAbove(height uint64) []protocol.Attestation {
	finalHeight := c.chain.Final().Height
	count := min(finalHeight-height, attestationsPerMessageMax)
	attestations := make([]protocol.Attestation, 0, count)
	for height := finalHeight - count + 1; height <= finalHeight; height++ {
		checkpoint, found := c.GetCheckpoint(height)
		if !found {
			continue
		}
		cached := &c.attestation.signed[height%attestationsPerMessageMax]
		if cached.Checkpoint != checkpoint {
			*cached, _ = c.GetAttestor().SignCheckpoint(checkpoint) // Only a live controller with a key sends messages.
		}
		attestations = append(attestations, *cached)
	}
	return attestations
}
