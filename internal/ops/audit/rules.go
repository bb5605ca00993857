package audit

import (
	"cmp"

	"github.com/kaldera-market/kaldera/protocol"
)

// rules is what the audit expects differently under each rules version.
type rules struct {
	// hasGuarantees says whether G1 to G3 apply.
	hasGuarantees bool
	parseMemo     func(catalog *protocol.Catalog, coin protocol.AssetID, memo string) (protocol.DepositMemo, error)
	// computeWeightMax returns the weight cap of an election that replaces previous with next.
	computeWeightMax func(previous, next *signerSet, parameters protocol.Parameters) uint64
	// A price needs fresh feeds whose getFeedWeight sums to computeFeedQuorum.
	getFeedWeight     func(*member) uint64
	computeFeedQuorum func(*signerSet) uint64
	// riseNeedsQuorum says whether a price rises only as far as the feeds of a whole quorum reach.
	riseNeedsQuorum bool
	// getSeatedBondMin returns the bond below which a signer may lose its seat without leaving or being expelled.
	getSeatedBondMin func(protocol.Parameters) uint64
	// retainsSuspendedKeys says whether a rotation leaves a suspended key in the authority, with a reduced weight.
	retainsSuspendedKeys bool
	// namesOwners says whether a rotation names the owner of each seat.
	namesOwners bool
	// pausesAfterHalt says whether matching pauses after a halt of the ledger.
	pausesAfterHalt bool
	// admitsBidsWithoutQuorum says whether a majority's feeds let bids grow at a stale price.
	admitsBidsWithoutQuorum bool
	// findVoidBallots returns the ballots that a block's decisions void, or nil if a decision needs a void ballot.
	findVoidBallots func(*Auditor, []membershipDecision) ballotPredicate
}

var currentRules = rules{
	namesOwners:             true,
	pausesAfterHalt:         true,
	admitsBidsWithoutQuorum: true,
	retainsSuspendedKeys:    true,
	findVoidBallots:         (*Auditor).findVoidBallots,
	hasGuarantees:           true,
	riseNeedsQuorum:         true,
	parseMemo:               protocol.ParseDepositMemo,
	computeWeightMax: func(previous, _ *signerSet, parameters protocol.Parameters) uint64 {
		return cmp.Or(parameters[protocol.WeightMax], previous.WeightMax)
	},
	getSeatedBondMin: func(protocol.Parameters) uint64 { return 0 },
	getFeedWeight:    func(signer *member) uint64 { return signer.Weight },
	computeFeedQuorum: func(set *signerSet) uint64 {
		return min(protocol.MulDivFloor(set.ElectedWeight, 2, 3)+1, set.computeThreshold(set.ActiveWeight))
	},
}

var rulesV4 = func() rules {
	changed := currentRules
	changed.namesOwners, changed.pausesAfterHalt, changed.admitsBidsWithoutQuorum = false, false, false
	return changed
}()

func (a *Auditor) getRules() *rules { return selectRules(a.getRegistry().Parameters()) }

func selectRules(parameters protocol.Parameters) *rules {
	switch parameters[protocol.RulesVersion] {
	case 1:
		return &rulesV1
	case 2:
		return &rulesV2
	case 3:
		return &rulesV3
	case 4:
		return &rulesV4
	default:
		return &currentRules
	}
}
