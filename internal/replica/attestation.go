package replica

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
	// flushAtMs is attestationDelayMs after the last block that the ledger produced or the replica applied.
	flushAtMs uint64
}

// Attestor signs every attestation of a node. It is immutable, so it can be used while the replica runs.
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

// GetAttestor returns the Attestor for the current state. It signs nothing while the replica syncs or
// once a majority has contradicted it, and prefers the key that has weight in the active authority.
func (r *Replica) GetAttestor() Attestor {
	if r.state == Syncing || (r.halt != nil && r.halt.Reason == HaltDivergence) {
		return Attestor{}
	}
	for _, key := range r.config.Keys {
		if _, found := r.getRegistry().Active().Authority.FindKey(key.PublicKey()); found {
			return Attestor{r.config.Genesis.ChainID, key}
		}
	}
	return Attestor{r.config.Genesis.ChainID, r.GetIdentityKey()}
}

// addAttestations adds the missing attestations of the peers whose turn it is to messages.
func (r *Replica) addAttestations(messages *messageBuilder) {
	sender := &r.attestation
	peerCount := 0
	if r.nowMs >= sender.flushAtMs {
		peerCount = len(r.peers.ordered)
	} else if sender.hasNewBlock {
		peerCount = attestationPeersPerBlock
	}
	sender.hasNewBlock = false
	for visitCount := 0; visitCount < len(r.peers.ordered) && peerCount > 0; visitCount++ {
		sender.nextPeerIndex = (sender.nextPeerIndex + 1) % len(r.peers.ordered)
		if recipient := r.peers.ordered[sender.nextPeerIndex]; r.lacksAttestations(recipient) {
			messages.getContent(recipient.Key).Attestations = r.signAttestationsAbove(recipient.attestedHeight)
			recipient.attestedHeight = r.chain.Final().Height
			peerCount--
		}
	}
}

// getAttestationTimeMs returns when the remaining attestations are sent if no block arrives, or 0.
func (r *Replica) getAttestationTimeMs() uint64 {
	for _, recipient := range r.peers.ordered {
		if r.lacksAttestations(recipient) {
			return r.attestation.flushAtMs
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
			*cached, _ = r.GetAttestor().SignCheckpoint(checkpoint) // Only a live replica with a key sends messages.
		}
		attestations = append(attestations, *cached)
	}
	return attestations
}
