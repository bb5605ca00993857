package main

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// findActivationHeights counts the genesis operators' votes and announcements on the ledger, so that no node decides which checks apply.
func (c *checker) findActivationHeights() map[uint64]uint64 {
	heights, activeVersion := map[uint64]uint64{}, uint64(0)
	activateVersion := func(version, height uint64) {
		for ; activeVersion < version; activeVersion++ {
			heights[activeVersion+1] = height
		}
	}
	activateVersion(c.Genesis.Parameters[protocol.RulesVersion], 0)
	for _, vote := range c.listPassedRulesVotes() {
		// Version 1 needs no announcements.
		if activeVersion == 1 || c.hasAnnouncedSupport(vote, heights[2]) {
			activateVersion(vote.Value, vote.ActivationHeight)
		}
	}
	return heights
}

// listPassedRulesVotes returns the votes on the rules version that reached the threshold, by ActivationHeight.
func (c *checker) listPassedRulesVotes() (passed []protocol.Vote) {
	bonds, ballots := map[ledger.Address]uint64{}, map[protocol.Vote]map[ledger.Address]uint64{}
	for _, operator := range c.Genesis.Operators {
		bonds[operator.Owner] = operator.Bond
	}
	for final, vote := range decodeOperations[protocol.Vote](c) {
		if vote.Parameter != protocol.RulesVersion || vote.Value > protocol.SupportedRulesVersion || vote.ActivationHeight > c.lastHeight ||
			final.height >= vote.ActivationHeight {
			continue
		}
		if ballots[vote] == nil {
			ballots[vote] = map[ledger.Address]uint64{}
		}
		ballots[vote][final.Sender] = bonds[final.Sender]
	}
	for vote, weights := range ballots {
		if sumWeights(slices.Collect(maps.Values(weights))) >= c.Authority.Threshold {
			passed = append(passed, vote)
		}
	}
	slices.SortFunc(passed, func(a, b protocol.Vote) int { return cmp.Compare(a.ActivationHeight, b.ActivationHeight) })
	return passed
}

// hasAnnouncedSupport applies the rule of versions 2 and 3: the last announcements before the activation must have the threshold
// plus the margin, both of custody's authority and with its suspended signers. version2Height is the block that activated version 2.
func (c *checker) hasAnnouncedSupport(vote protocol.Vote, version2Height uint64) bool {
	announcedVersions, hasLeft := map[ledger.Address]uint64{}, map[ledger.Address]bool{}
	for _, block := range c.blocks[version2Height:vote.ActivationHeight] {
		for _, transaction := range block.Transactions {
			for _, operation := range transaction.Operations {
				switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded := decoded.(type) {
				case protocol.AnnounceSupport:
					announcedVersions[transaction.Sender] = decoded.RulesVersion
				case protocol.Unbond:
					hasLeft[transaction.Sender] = true
				}
			}
		}
	}
	active := c.authorities[vote.ActivationHeight-1]
	elected := slices.Clone(active.Keys)
	for _, operator := range c.Genesis.Operators {
		_, wasElected := c.authorities[version2Height].FindKey(operator.SigningKey)
		if _, isActive := active.FindKey(operator.SigningKey); wasElected && !isActive && !hasLeft[operator.Owner] {
			elected = append(elected, ledger.WeightedKey{Key: operator.SigningKey, Weight: operator.Bond})
		}
	}
	parameters := c.Genesis.Parameters
	parameters.ResetUndefined()
	hasMargin := func(keys []ledger.WeightedKey) bool {
		var supportWeight, totalWeight uint64
		for _, key := range keys {
			totalWeight += key.Weight
			if announcedVersions[key.Key.Address()] >= vote.Value {
				supportWeight += key.Weight
			}
		}
		basisPoints := parameters[protocol.ThresholdBasisPoints] + parameters[protocol.MarginBasisPoints]
		return supportWeight > protocol.MulDivFloor(totalWeight, basisPoints, protocol.BasisPointsPerUnit)
	}
	return hasMargin(active.Keys) && hasMargin(elected)
}
