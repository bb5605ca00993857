package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// VoidedBallots holds the ballots on one operator that other decisions voided. They are not state, so a snapshot omits them.
type VoidedBallots struct {
	Owner                 ledger.Address
	Approvals, Expulsions []Ballot
}

// ListVoidedBallots returns those of each operator that has an unexpired one. The caller must not modify them.
func (r *Registry) ListVoidedBallots() (voided []VoidedBallots) {
	isRecent := func(ballot Ballot) bool { return !r.isExpired(ballot.Height) }
	for _, operator := range r.operators {
		if slices.ContainsFunc(operator.voidedApprovals, isRecent) || slices.ContainsFunc(operator.voidedExpulsions, isRecent) {
			voided = append(voided, VoidedBallots{operator.Owner, operator.voidedApprovals, operator.voidedExpulsions})
		}
	}
	return voided
}

// RestoreVoidedBallots adds the result of ListVoidedBallots at the same block to a Registry that ReadRegistry has just returned,
// and that therefore shares no Operator.
func (r *Registry) RestoreVoidedBallots(voided []VoidedBallots) {
	for _, ballots := range voided {
		if operator, found := r.FindOperator(ballots.Owner); found {
			operator.voidedApprovals, operator.voidedExpulsions = ballots.Approvals, ballots.Expulsions
		}
	}
}
