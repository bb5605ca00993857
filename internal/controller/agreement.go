package controller

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// attestationsPerPeerMax bounds each of a peer's two lists. Peers send up to
// attestationsPerMessageMax blocks apart, so lists of twice that length have heights in common.
const attestationsPerPeerMax = 2 * attestationsPerMessageMax

// receiveAttestations verifies no signature: the connection already authenticates the sender, and
// signatures matter only as the evidence of a divergence.
func (c *Controller) receiveAttestations(from *peer, attestations []protocol.Attestation) {
	for _, attestation := range attestations {
		from.Latest = attestation
		// A lagging controller keeps the oldest, which it can compare soonest.
		if len(from.uncompared) < attestationsPerPeerMax {
			from.uncompared = append(from.uncompared, attestation)
		}
	}
	c.compareAttestations(from)
}

// compareAttestations compares those of a peer's attestations whose blocks are final here.
func (c *Controller) compareAttestations(from *peer) {
	from.uncompared = slices.DeleteFunc(from.uncompared, func(attestation protocol.Attestation) bool {
		if attestation.Height > c.chain.Final().Height {
			return false
		}
		switch own, found := c.GetCheckpoint(attestation.Height); {
		case !found:
		case own == attestation.Checkpoint:
			from.ComparedHeight, from.Agreement, from.conflicts = own.Height, Agrees, nil
		default:
			from.ComparedHeight, from.Agreement = own.Height, Disagrees
			from.conflicts = append(from.conflicts[max(0, len(from.conflicts)+1-attestationsPerPeerMax):], attestation)
			c.checkDivergence(own, attestation.Checkpoint)
		}
		return true
	})
}

// checkDivergence requests a replay if more than half of the active weight attests other. A controller
// that is still syncing does not check, because its active set may have left long ago.
func (c *Controller) checkDivergence(own, other protocol.Checkpoint) {
	if c.state != Live {
		return
	}
	active := c.getRegistry().Active()
	var attestations []protocol.Attestation
	var senders []ledger.Address
	var senderWeight uint64
	for _, known := range c.peers.ordered {
		index := slices.IndexFunc(known.conflicts, func(conflict protocol.Attestation) bool {
			return conflict.Checkpoint == other
		})
		if index >= 0 && !slices.Contains(senders, known.Owner) {
			attestations = append(attestations, known.conflicts[index])
			senders = append(senders, known.Owner)
			senderWeight += active.GetWeight(known.Owner)
		}
	}
	// The senders' weight comes first, so that a lying minority causes no verification at all.
	if senderWeight <= active.TotalWeight/2 {
		return
	}
	verified, weight := verifyAttestations(c.config.Genesis.ChainID, other, &active.Authority, attestations)
	if weight > active.TotalWeight/2 {
		c.requestReplay(newDivergenceHalt(own, verified))
	}
}

// verifyAttestations returns one valid attestation of checkpoint for each key of authority that has
// one, and the weight of those keys.
func verifyAttestations(
	chainID ledger.ChainID, checkpoint protocol.Checkpoint, authority *ledger.Authority, attestations []protocol.Attestation,
) (verified []protocol.Attestation, weight uint64) {
	var signers ledger.SignerBitmap
	for _, attestation := range attestations {
		index, found := authority.FindKey(attestation.Key)
		if found && !signers.Has(index) && attestation.Checkpoint == checkpoint && attestation.Verify(chainID) {
			signers.Add(index)
			verified = append(verified, attestation)
		}
	}
	return verified, authority.SumWeight(signers)
}
