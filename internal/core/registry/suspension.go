package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// postDeadlineMs is the time from a batch's block until its posts are late.
	postDeadlineMs = 3 * ledger.SecondMs
	// A batch that executes within lateBatchMs of its block is punctual. Distant signers may need up to three short blocks for every batch.
	// It is below the lag at which nodes admit fewer orders, or signers could keep that limit low and never be suspended.
	lateBatchMs = ledger.SecondMs
	// suspensionDelayMs is the least duration of a shortfall before a suspension. A brief network delay suspends nobody.
	suspensionDelayMs = 6 * ledger.SecondMs
	// outstandingRotationsMax bounds the suspensions that queue behind one another.
	outstandingRotationsMax = 16
	// Each suspension within backoffResetMs of the end of the last cooldown doubles the cooldown, at
	// most cooldownDoublingsMax times.
	backoffResetMs       = ledger.DayMs
	cooldownDoublingsMax = 7
)

// timeliness is what one kind of evidence shows of a signer.
type timeliness int

const (
	// undecided weight is not relied on, and is not suspended either.
	undecided timeliness = iota
	onTime
	late
)

// coverage says what the on-time weight reaches in a set, from worst to best.
type coverage int

const (
	coversNothing coverage = iota
	coversThreshold
	coversMargin
)

// ComputeMarginWeight returns the smallest weight that exceeds the threshold of set plus the margin.
func (r *Registry) ComputeMarginWeight(set *Set) uint64 {
	return set.computeWeightAbove(set.thresholdBasisPoints + r.parameters[protocol.MarginBasisPoints])
}

// ComputeSuspensionBudget returns the largest weight of elected that may be suspended. Whatever the
// parameters, the threshold stays a majority of the elected weight, which Set.Collateral relies on.
func (r *Registry) ComputeSuspensionBudget(elected *Set) uint64 {
	activeWeightMin := protocol.MulDivCeil(elected.TotalWeight, protocol.BasisPointsPerUnit/2, elected.thresholdBasisPoints)
	return min(computeShare(elected.TotalWeight, r.parameters[protocol.SuspensionBasisPoints]),
		elected.TotalWeight-activeWeightMin)
}

// suspendLateSigners returns the set of a due suspension, or nil. It waits for no confirmation: the
// late signers must sign the rotation too, so each block of delay is multiplied by their slowness.
func (r *Registry) suspendLateSigners() *Set {
	if len(r.pending) == outstandingRotationsMax {
		return nil
	}
	suspended, isDue := r.planSuspensionByPosts()
	if !isDue {
		suspended, isDue = r.planSuspension(r.classifyByHeartbeat, coversMargin)
	}
	current, retainsKeys := r.Sealing(), r.Rules().RetainsSuspendedKeys
	if !isDue {
		// A set that an earlier rules version sealed gets its suspended keys back, and its owners.
		lacksKeys := retainsKeys && len(current.Suspended) > 0 && !current.hasSuspendedKeys
		suspended, isDue = current.Suspended, lacksKeys || (r.Rules().NamesOwners && !current.Authority.HasOwners())
		isDue = isDue || r.refusesTransfers() != current.Authority.RefusesTransfers
	}
	if !isDue {
		return nil
	}
	for _, operator := range r.operators {
		if current.HasMember(operator.Owner) && slices.Contains(suspended, operator.Owner) {
			r.startCooldown(operator)
		}
	}
	return current.suspendMembers(suspended, retainsKeys).markElected(current.Version+1, current.ElectedHeight)
}

// planSuspensionByPosts first relies only on the posts within postDeadlineMs, so that a
// slow signer's late post does not make the suspension too small. If those are too few, as after
// congestion, it relies on all posts.
func (r *Registry) planSuspensionByPosts() (suspended []ledger.Address, isDue bool) {
	if r.shortfallBlocks < r.profile.CountBlocks(suspensionDelayMs) || r.missedBlocks < r.profile.CountBlocks(lateBatchMs) || !r.hasShortfall() {
		return nil, false
	}
	deadlineHeight := r.outstanding[0].Transaction.Anchor.Height + r.profile.CountBlocks(postDeadlineMs)
	suspended, isDue = r.planSuspension(r.newPostClassifier(deadlineHeight), coversThreshold)
	if isDue {
		return suspended, true
	}
	return r.planSuspension(r.newPostClassifier(r.height), coversThreshold)
}

// updateSettlementCounters continues a shortfall across late batches, because signers that are only a little slow
// complete the first batch before it misses a second block. It also continues across a block that had no room for
// the next batch, or a queue of full batches would hide slow signers.
func (r *Registry) updateSettlementCounters() {
	if r.hasShortfall() {
		r.shortfallBlocks++
		r.unpostedOwners = r.listUnpostedOwners()
	} else if lacksRoom := len(r.outstanding) > 0 && r.missedBlocks == 0; !lacksRoom || !r.Rules().ReservesDepositSlots {
		r.shortfallBlocks = 0
	}
	if !r.hasUnpostedOwners() {
		r.unpostedOwners = nil
	}
	if r.paidCount >= payout.BusyBlockPayoutsMin && r.Rules().ReservesDepositSlots {
		r.minPayoutRunLength = min(r.minPayoutRunLength+1, payout.PayoutRunLengthMax)
	} else {
		r.minPayoutRunLength = 0
	}
	if r.paidCount > payout.BusyBlockPayoutsMin && r.Rules().CountsPayoutBacklog {
		r.excessPayoutRunLength = min(r.excessPayoutRunLength+1, payout.PayoutRunLengthMax)
	} else {
		r.excessPayoutRunLength = 0
	}
}

// hasUnpostedOwners reports whether unpostedOwners is state.
func (r *Registry) hasUnpostedOwners() bool {
	return r.Rules().SuspendsOnlyRepeatedlyLateSigners && r.shortfallBlocks > 0
}

// listUnpostedOwners returns the signers without a post in this block or in an earlier one of the shortfall.
func (r *Registry) listUnpostedOwners() (owners []ledger.Address) {
	for _, operator := range r.operators {
		if r.active.GetKeyWeight(operator.Owner) > 0 && (!operator.hasPostedBy(r.height) || slices.Contains(r.unpostedOwners, operator.Owner)) {
			owners = append(owners, operator.Owner)
		}
	}
	return owners
}

// listSettlementCounters returns the counters that are state.
func (r *Registry) listSettlementCounters() []*uint64 {
	counters := []*uint64{&r.missedBlocks, &r.shortfallBlocks}
	if r.Rules().ReservesDepositSlots {
		counters = append(counters, &r.minPayoutRunLength)
	}
	if r.Rules().CountsPayoutBacklog {
		counters = append(counters, &r.excessPayoutRunLength)
	}
	return counters
}

// hasShortfall reports whether the block has missed a batch whose posts are below the threshold.
func (r *Registry) hasShortfall() bool {
	var weight uint64
	for _, operator := range r.operators {
		if operator.hasPostedBy(r.height) {
			weight += r.active.GetKeyWeight(operator.Owner)
		}
	}
	return r.missedBlocks > 0 && weight < r.active.Authority.Threshold
}

func (r *Registry) newPostClassifier(deadlineHeight uint64) func(*Operator) timeliness {
	return func(operator *Operator) timeliness {
		switch {
		case r.active.GetKeyWeight(operator.Owner) == 0:
			return r.classifyByHeartbeat(operator)
		case operator.hasPostedBy(deadlineHeight):
			return onTime
		case operator.hasPostedBy(r.height):
			return undecided
		case r.Rules().SuspendsOnlyRepeatedlyLateSigners && !slices.Contains(r.previousUnpostedOwners, operator.Owner):
			return undecided // Other signers caused the earlier part of the shortfall.
		default:
			return late
		}
	}
}

func (r *Registry) classifyByHeartbeat(operator *Operator) timeliness {
	switch record := operator.GetSeatRecord(r.Sealing()); {
	case r.GetKeyHealth(record) == Healthy:
		return onTime
	case r.isPersistentlyUnhealthy(record):
		return late
	default:
		return undecided
	}
}

// planSuspension returns everyone who should be suspended, if the on-time weight falls short of
// required in the sealing set and the budget can improve its coverage.
func (r *Registry) planSuspension(
	classify func(*Operator) timeliness, required coverage,
) (suspended []ledger.Address, isDue bool) {
	current := r.Sealing()
	plan := suspensionPlan{suspended: current.Suspended, activeWeight: current.TotalWeight}
	var candidates []*Operator
	for _, operator := range r.operators {
		weight := current.GetWeight(operator.Owner)
		if class := classify(operator); class == onTime {
			plan.onTimeWeight += weight
		} else if class == late && weight > 0 {
			candidates = append(candidates, operator)
		}
	}
	initial := r.computeCoverage(plan)
	if initial >= required {
		return nil, false
	}
	// The largest weights restore the margin with the fewest suspensions.
	slices.SortStableFunc(candidates, func(a, b *Operator) int {
		return cmp.Or(cmp.Compare(current.GetWeight(b.Owner), current.GetWeight(a.Owner)),
			cmp.Compare(r.CountAbsentBlocks(b), r.CountAbsentBlocks(a)), cmp.Compare(b.LagBlocks, a.LagBlocks))
	})
	best := r.findBestPlan(plan, candidates)
	if r.computeCoverage(best) == coversNothing {
		best = r.findBestPlan(r.reinstateRecovered(plan, classify), candidates)
	}
	return best.suspended, r.computeCoverage(best) > initial
}

// suspensionPlan is a choice of suspended members of the sealing set's elected set.
type suspensionPlan struct {
	suspended []ledger.Address
	// activeWeight is the weight that is not suspended, and onTimeWeight its part that is on time.
	activeWeight, onTimeWeight uint64
}

func (r *Registry) computeCoverage(plan suspensionPlan) coverage {
	switch threshold := r.Sealing().thresholdBasisPoints; {
	case plan.onTimeWeight > computeShare(plan.activeWeight, threshold+r.parameters[protocol.MarginBasisPoints]):
		return coversMargin
	case plan.onTimeWeight > computeShare(plan.activeWeight, threshold):
		return coversThreshold
	default:
		return coversNothing
	}
}

// findBestPlan extends base by each suffix of candidates, because a large candidate can leave a
// remainder of the budget that no other fits.
func (r *Registry) findBestPlan(base suspensionPlan, candidates []*Operator) suspensionPlan {
	best := base
	for first := 0; first < len(candidates) && r.computeCoverage(best) < coversMargin; first++ {
		if plan := r.extendPlan(base, candidates[first:]); r.computeCoverage(plan) > r.computeCoverage(best) {
			best = plan
		}
	}
	return best
}

// extendPlan suspends the candidates that fit the budget, in order, until the margin is restored.
func (r *Registry) extendPlan(plan suspensionPlan, candidates []*Operator) suspensionPlan {
	elected := r.Sealing().Elected()
	activeWeightMin := elected.TotalWeight - r.ComputeSuspensionBudget(elected)
	plan.suspended = slices.Clip(plan.suspended)
	for _, candidate := range candidates {
		weight := elected.GetWeight(candidate.Owner)
		if plan.activeWeight-weight >= activeWeightMin && r.computeCoverage(plan) < coversMargin {
			plan.suspended = append(plan.suspended, candidate.Owner)
			plan.activeWeight -= weight
		}
	}
	return plan
}

// reinstateRecovered ends the cooldown of the on-time signers whose suspension has executed, so that
// they do not occupy the budget while payouts wait for others.
func (r *Registry) reinstateRecovered(plan suspensionPlan, classify func(*Operator) timeliness) suspensionPlan {
	owners := plan.suspended
	plan.suspended = nil
	for _, owner := range owners {
		operator, _ := r.FindOperator(owner)
		if r.active.HasMember(owner) || classify(operator) != onTime {
			plan.suspended = append(plan.suspended, owner)
			continue
		}
		weight := r.Sealing().Elected().GetWeight(owner)
		plan.activeWeight += weight
		plan.onTimeWeight += weight
	}
	return plan
}

func (r *Registry) startCooldown(operator *Operator) {
	operator = r.modifyOperator(operator)
	if r.height > operator.CooldownEndHeight+r.profile.CountBlocks(backoffResetMs) {
		operator.SuspensionCount = 0
	}
	cooldownBlocks := r.parameters[protocol.CooldownBlocks] << min(operator.SuspensionCount, cooldownDoublingsMax)
	operator.CooldownEndHeight = r.height + cooldownBlocks
	operator.SuspensionCount++
}

// listContinuedSuspensions returns the suspended signers that cannot return yet, as far as they are
// members of elected and fit its budget.
func (r *Registry) listContinuedSuspensions(elected *Set) (suspended []ledger.Address) {
	budget := r.ComputeSuspensionBudget(elected)
	for _, owner := range r.active.Suspended {
		operator, _ := r.FindOperator(owner)
		record := operator.GetSeatRecord(elected)
		canReturn := r.height >= operator.CooldownEndHeight && r.isHealthyEnoughToJoin(operator, record) &&
			r.roundLag(record.LagBlocks) <= r.computeThresholdLag(r.active, 0)
		if weight := elected.GetWeight(owner); !canReturn && weight > 0 && weight <= budget {
			suspended = append(suspended, owner)
			budget -= weight
		}
	}
	return suspended
}
