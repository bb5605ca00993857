package replica

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// attestationIntervalMs is the time in which every peer is sent the attestations that it lacks.
	// With 3-second blocks each one goes out at once. With faster blocks several share a message, so
	// the message rate of 100 nodes does not grow with the block rate.
	attestationIntervalMs = 2_500
	// attestationPeersPerBlockMin reaches 100 peers within attestationsPerMessageMax blocks of any speed.
	attestationPeersPerBlockMin = 4
)

// attestationSender visits the peers in round-robin order.
type attestationSender struct {
	// signed caches the own attestation of height h at index h % attestationsPerMessageMax.
	signed        [attestationsPerMessageMax]protocol.Attestation
	nextPeerIndex int
	sentAtMs      uint64
	hasNewBlock   bool
}

// SignAttestations returns an attestation by each own key for one of the last 4,096 final blocks.
// It returns nil for any other height, while syncing, and after a halt for divergence.
func (r *Replica) SignAttestations(height uint64) []protocol.Attestation {
	checkpoint, found := r.GetCheckpoint(height)
	if !found || height > r.chain.Final().Height || r.state == Syncing || (r.halt != nil && r.halt.Reason == HaltDivergence) {
		return nil
	}
	var attestations []protocol.Attestation
	for _, key := range r.config.Keys {
		attestations = append(attestations, protocol.SignCheckpoint(r.config.Genesis.ChainID, checkpoint, key))
	}
	return attestations
}

// addAttestations adds the missing attestations of the peers whose turn it is to messages.
func (r *Replica) addAttestations(messages *messageBuilder) {
	sender := &r.attestation
	elapsedMs := min(r.nowMs-sender.sentAtMs, attestationIntervalMs)
	if !sender.hasNewBlock && elapsedMs < attestationIntervalMs {
		return
	}
	peerCount := len(r.peers.ordered) * int(elapsedMs) / attestationIntervalMs
	if r.isCaughtUp() {
		peerCount = max(peerCount, attestationPeersPerBlockMin)
	}
	sender.hasNewBlock = false
	for visitCount := 0; visitCount < len(r.peers.ordered) && peerCount > 0; visitCount++ {
		sender.nextPeerIndex = (sender.nextPeerIndex + 1) % len(r.peers.ordered)
		if recipient := r.peers.ordered[sender.nextPeerIndex]; r.lacksAttestations(recipient) {
			messages.getContent(recipient.Key).Attestations = r.signAttestationsAbove(recipient.attestedHeight)
			recipient.attestedHeight, sender.sentAtMs = r.chain.Final().Height, r.nowMs
			peerCount--
		}
	}
}

// getAttestationTimeMs returns when the remaining attestations are sent if no block arrives, or 0.
func (r *Replica) getAttestationTimeMs() uint64 {
	for _, recipient := range r.peers.ordered {
		if r.lacksAttestations(recipient) {
			return r.attestation.sentAtMs + attestationIntervalMs
		}
	}
	return 0
}

func (r *Replica) lacksAttestations(recipient *peer) bool {
	return recipient.IsConnected && recipient.attestedHeight < r.chain.Final().Height
}

// signAttestationsAbove returns the newest attestations above height that fit in one message.
func (r *Replica) signAttestationsAbove(height uint64) []protocol.Attestation {
	finalHeight := r.chain.Final().Height
	count := min(finalHeight-height, attestationsPerMessageMax)
	attestations := make([]protocol.Attestation, 0, count)
	for height := finalHeight - count + 1; height <= finalHeight; height++ {
		checkpoint, found := r.GetCheckpoint(height)
		if !found {
			continue
		}
		cached := &r.attestation.signed[height%attestationsPerMessageMax]
		if cached.Checkpoint != checkpoint {
			*cached = protocol.SignCheckpoint(r.config.Genesis.ChainID, checkpoint, r.getAttestationKey())
		}
		attestations = append(attestations, *cached)
	}
	return attestations
}

// getAttestationKey prefers the key that carries weight in the active authority.
func (r *Replica) getAttestationKey() *ledger.PrivateKey {
	for _, key := range r.config.Keys {
		if _, found := r.getRegistry().Active().Authority.FindKey(key.PublicKey()); found {
			return key
		}
	}
	return r.GetIdentityKey()
}
