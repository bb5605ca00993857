package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

var rulesV3 = func() rules {
	changed := rulesV4
	changed.retainsSuspendedKeys = false
	changed.findVoidBallots = (*Auditor).findVoidBallotsV3
	return changed
}()

// findVoidBallotsV3 lets only the block's first decision void ballots. A ballot is void if it is so whichever can have been the first.
func (a *Auditor) findVoidBallotsV3(decisions []membershipDecision) ballotPredicate {
	var voidPredicates []ballotPredicate
	for _, first := range decisions {
		isVoid := a.newVoidPredicate(first)
		if !slices.ContainsFunc(decisions, func(other membershipDecision) bool { return !a.hasValidSupport(other, isVoid) }) {
			voidPredicates = append(voidPredicates, isVoid)
		}
	}
	if len(voidPredicates) == 0 {
		return nil
	}
	return func(voter ledger.Address, cast castBallot) bool {
		return !slices.ContainsFunc(voidPredicates, func(isVoid ballotPredicate) bool { return !isVoid(voter, cast) })
	}
}
