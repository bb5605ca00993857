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
			c.updateDispute()
		default:
			from.ComparedHeight, from.Agreement = own.Height, Disagrees
			from.conflicts = append(from.conflicts[max(0, len(from.conflicts)+1-attestationsPerPeerMax):], attestation)
			c.checkDivergence(own, attestation.Checkpoint)
		}
		return true
	})
}

// checkDivergence requests a replay if more than half of the active weight attests other. Once a replay has
// confirmed the own state against such a majority, only the threshold causes another. A controller that is
// still syncing does not check, because its active set may have left long ago.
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
			senderWeight += active.GetKeyWeight(known.Owner)
		}
	}
	weightMin := active.TotalWeight/2 + 1
	if c.disputedHeight != 0 {
		weightMin = active.Authority.Threshold
	}
	// The senders' weight comes first, so that a lying minority causes no verification at all.
	if senderWeight < weightMin {
		return
	}
	verified, weight := verifyAttestations(c.config.Genesis.ChainID, other, &active.Authority, c.getRegistry().Substitutes(), attestations)
	if weight >= weightMin {
		suspected := newDivergenceHalt(own, verified)
		suspected.hasThreshold = weight >= active.Authority.Threshold
		c.requestReplay(suspected)
	}
}

// updateDispute ends a dispute once half of the active weight agrees with this node at a later height.
func (c *Controller) updateDispute() {
	if c.disputedHeight == 0 {
		return
	}
	active := c.getRegistry().Active()
	var agreeingWeight uint64
	for _, member := range active.Members {
		isOwn := slices.ContainsFunc(c.config.Keys, func(key *ledger.PrivateKey) bool {
			return key.PublicKey() == member.SigningKey || key.PublicKey() == c.getRegistry().Substitutes()[member.Owner]
		})
		if isOwn || slices.ContainsFunc(c.peers.ordered, func(known *peer) bool {
			return known.Owner == member.Owner && known.Agreement == Agrees && known.ComparedHeight > c.disputedHeight
		}) {
			agreeingWeight += active.GetWeight(member.Owner)
		}
	}
	if active.TotalWeight-agreeingWeight <= active.TotalWeight/2 {
		c.disputedHeight = 0
	}
}

// verifyAttestations returns one valid attestation of checkpoint for each seat of authority that has
// one, and the weight of those seats.
func verifyAttestations(
	chainID ledger.ChainID, checkpoint protocol.Checkpoint, authority *ledger.Authority, substitutes ledger.Substitutes,
	attestations []protocol.Attestation,
) (verified []protocol.Attestation, weight uint64) {
	var signers ledger.SignerBitmap
	for _, attestation := range attestations {
		index, found := authority.FindSeat(attestation.Key, substitutes)
		if found && !signers.Has(index) && attestation.Checkpoint == checkpoint && attestation.Verify(chainID) {
			signers.Add(index)
			verified = append(verified, attestation)
		}
	}
	return verified, authority.SumWeight(signers)
}
