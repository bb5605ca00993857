package main

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The guarantees under default parameters.
const (
	suspendedPercentMax     = 10
	activeThresholdPercent  = 70
	electedThresholdPercent = 63
)

// departure is the voluntary exit of a genesis operator.
type departure struct {
	// requestHeight is the block with the owner's request. unseatedHeight is the first at which a node served
	// no elected weight for it; the ledger does not distinguish that from a suspension.
	requestHeight, unseatedHeight uint64
}

func (c *checker) collectDepartures() map[ledger.Address]departure {
	departures := map[ledger.Address]departure{}
	for _, operator := range c.Genesis.Operators {
		departures[operator.Owner] = departure{math.MaxUint64, math.MaxUint64}
		if _, isMember := c.authorities[c.activationHeights[2]].FindKey(operator.SigningKey); !isMember {
			departures[operator.Owner] = departure{} // Rules version 1 removed it.
		}
	}
	for final := range decodeOperations[protocol.Unbond](c) {
		exit := departures[final.Sender]
		exit.requestHeight = min(exit.requestHeight, final.height)
		departures[final.Sender] = exit
	}
	for _, signers := range decodeResponses[api.Signers](c.record, signersPath) {
		for owner, exit := range departures {
			if c.hasBlock(signers.Height, signers.BlockHash) && signers.Height >= exit.requestHeight && getElectedWeight(signers, owner) == 0 {
				exit.unseatedHeight = min(exit.unseatedHeight, signers.Height)
				departures[owner] = exit
			}
		}
	}
	return departures
}

func getElectedWeight(signers *api.Signers, owner ledger.Address) int64 {
	for _, operator := range signers.Operators {
		if operator.Owner == owner {
			return parseUnits(operator.ElectedWeight)
		}
	}
	return 0
}

// listSuspendedWeights returns the bonds of the genesis operators that have not left, and whose keys are outside
// the authority or have a reduced weight.
func (c *checker) listSuspendedWeights(authority *ledger.Authority, height uint64) (weights []uint64) {
	if c.getRulesVersion(height) == 1 {
		return nil // Version 1 removes a signer instead.
	}
	for _, operator := range c.Genesis.Operators {
		index, hasKey := c.findSeat(authority, operator)
		exit := c.departures[operator.Owner]
		// From rules version 4 on a suspended key stays in the authority, so the ledger itself shows when a leaver is unseated.
		hasLeft := height >= exit.unseatedHeight || (c.getRulesVersion(height) >= 4 && height > exit.requestHeight)
		if (hasKey && c.hasReducedWeight(authority.Keys[index])) || (!hasKey && !hasLeft) {
			weights = append(weights, operator.Bond)
		}
	}
	return weights
}

// hasReducedWeight reports whether key has the weight that a suspended genesis operator keeps from rules version 4 on.
func (c *checker) hasReducedWeight(key ledger.WeightedKey) bool {
	return slices.ContainsFunc(c.Genesis.Operators, func(operator protocol.GenesisOperator) bool {
		return slices.Contains(c.listSigningKeys(operator), key.Key) && key.Weight == protocol.MulDivCeil(operator.Bond, 100-activeThresholdPercent, 100)
	})
}

func (c *checker) listActiveWeights(authority *ledger.Authority) (weights []uint64) {
	for _, key := range authority.Keys {
		if !c.hasReducedWeight(key) {
			weights = append(weights, key.Weight)
		}
	}
	return weights
}

func (c *checker) listElectedWeights(height uint64) []uint64 {
	return append(c.listSuspendedWeights(c.authorities[height], height), c.listActiveWeights(c.authorities[height])...)
}

// computeCollateral sums the smallest half of weights. They equal the bonds, because only a bond above the median is capped.
func computeCollateral(weights []uint64) int64 {
	return int64(sumWeights(slices.Sorted(slices.Values(weights))[:len(weights)/2]))
}

func sumWeights(weights []uint64) (total uint64) {
	for _, weight := range weights {
		total += weight
	}
	return total
}

// checkSuspension bounds the suspended weight and the threshold of every authority on the ledger.
func (c *checker) checkSuspension(r *result) {
	previousCount := 0
	for _, batch := range c.batches {
		authority := batch.Operations[0].Authority
		if authority == nil || batch.Anchor.Height < r.firstHeight {
			continue
		}
		suspendedWeights := c.listSuspendedWeights(authority, batch.height)
		r.evidence["authorities"]++
		r.evidence["suspensions"] += max(0, len(suspendedWeights)-previousCount)
		r.evidence["returns"] += max(0, previousCount-len(suspendedWeights))
		previousCount = len(suspendedWeights)
		suspended := sumWeights(suspendedWeights)
		active := sumWeights(c.listActiveWeights(authority))
		elected := active + suspended
		r.recordMax("suspended_percent_max", int(100*suspended/max(elected, 1)))
		r.require(100*suspended <= suspendedPercentMax*elected, "block %d suspends weight %d of %d", batch.height, suspended, elected)
		r.require(100*authority.Threshold > max(activeThresholdPercent*active, electedThresholdPercent*elected),
			"block %d sets threshold %d for active weight %d and elected weight %d", batch.height, authority.Threshold, active, elected)
		c.checkSeatOwners(r, batch)
		for _, operator := range c.Genesis.Operators {
			if c.getRulesVersion(batch.Anchor.Height) >= 4 && batch.Anchor.Height < c.departures[operator.Owner].requestHeight {
				_, hasKey := c.findSeat(authority, operator)
				r.require(hasKey, "block %d removes the key of %s, which has not left", batch.height, operator.Owner)
			}
		}
	}
	c.checkSeatsAndLimit(r)
}

// checkSeatOwners requires that a rotation lets only an operator's own owner name a substitute for its key, from rules version 5 on.
func (c *checker) checkSeatOwners(r *result, rotation finalTransaction) {
	authority := rotation.Operations[0].Authority
	for _, operator := range c.Genesis.Operators {
		var expected ledger.Address
		if c.getRulesVersion(rotation.Anchor.Height) >= 5 {
			expected = operator.Owner
		}
		if index, hasKey := c.findSeat(authority, operator); hasKey {
			r.require(authority.Keys[index].Owner == expected, "block %d gives key %s the owner %s, expected %s",
				rotation.height, operator.SigningKey, authority.Keys[index].Owner, expected)
		}
	}
}

// checkSeatsAndLimit requires that only a request to leave unseats an operator or lowers the limit.
func (c *checker) checkSeatsAndLimit(r *result) {
	for received, signers := range decodeResponses[api.Signers](c.record, signersPath) {
		for _, operator := range c.Genesis.Operators {
			if c.hasBlock(signers.Height, signers.BlockHash) && signers.Height >= r.firstHeight &&
				signers.Height < c.departures[operator.Owner].requestHeight {
				r.require(getElectedWeight(signers, operator.Owner) > 0, "%s: %s was unseated without leaving", received, operator.Owner)
			}
		}
	}
	for height, limit := range c.collectLimits() {
		if height < r.firstHeight {
			continue
		}
		var bonds, leavingBonds []uint64
		for _, operator := range c.Genesis.Operators {
			if height < c.departures[operator.Owner].requestHeight {
				bonds = append(bonds, operator.Bond)
			} else if _, hasKey := c.findSeat(c.authorities[height], operator); hasKey {
				leavingBonds = append(leavingBonds, operator.Bond)
			}
		}
		if len(c.listSuspendedWeights(c.authorities[height], height)) > 0 {
			r.evidence["limits_while_suspended"]++
		}
		// The exit of a small bond raises the collateral, but only once its rotation has executed.
		expected := min(computeCollateral(bonds), computeCollateral(slices.Concat(bonds, leavingBonds)))
		r.require(parseUnits(limit.Limit) >= expected, "block %d: the limit fell to %q, expected %d units", height, limit.Limit, expected)
	}
}
