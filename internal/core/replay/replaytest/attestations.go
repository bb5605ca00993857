package replaytest

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// IsMajority reports whether more than half of authority's weight validly attests the first checkpoint of attestations.
func IsMajority(chainID ledger.ChainID, authority *ledger.Authority, attestations []protocol.Attestation) bool {
	var weight uint64
	for _, member := range authority.Keys {
		isValid := func(attestation protocol.Attestation) bool {
			return attestation.Key == member.Key && attestation.Checkpoint == attestations[0].Checkpoint && attestation.Verify(chainID)
		}
		if slices.ContainsFunc(attestations, isValid) {
			weight += member.Weight
		}
	}
	return weight > authority.ComputeTotalWeight()/2
}
