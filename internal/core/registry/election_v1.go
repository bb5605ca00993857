package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// proposeSetV1 returns the set to rotate to, or nil if no rotation is due, and the signers that it removes.
func (r *Registry) proposeSetV1() (set *Set, removed []*Operator) {
	nominees, leavers := r.nominateOperatorsV1()
	retainedCount := min(len(leavers), max(0, int(r.parameters[protocol.SignersMin])-len(nominees)))
	// Leavers go as far as the set keeps a live threshold without them. Those who must wait do not
	// block a join, a removal or a key replacement.
	for ; retainedCount <= len(leavers) && len(nominees)+retainedCount <= protocol.SignersMax; retainedCount++ {
		operators := slices.Concat(nominees, leavers[:retainedCount])
		isDue := r.isRotationDueV1(operators)
		if !isDue && r.rateSetV1(r.active) == healthyMargin {
			return nil, nil
		}
		set, removed = r.removeUnhealthyV1(operators)
		if r.rateSetV1(set) == belowThreshold {
			continue
		}
		if !isDue && r.rateSetV1(set) <= r.rateSetV1(r.active) {
			return nil, nil
		}
		return set, removed
	}
	return nil, nil
}

// nominateOperatorsV1 returns the staying signers and eligible candidates with the largest bonds, and
// the signers who should leave, latest request first.
func (r *Registry) nominateOperatorsV1() (nominees, leavers []*Operator) {
	var candidates []*Operator
	nominees = make([]*Operator, 0, len(r.operators))
	for _, operator := range r.operators {
		switch {
		case !r.active.HasMember(operator.Owner):
			if r.GetStatus(operator) == StatusEligible {
				candidates = append(candidates, operator)
			}
		case operator.IsLeaving() || operator.Bond < r.parameters[protocol.BondMin]:
			leavers = append(leavers, operator)
		default:
			nominees = append(nominees, operator)
		}
	}
	// The sorts are stable, so a tie goes to a signer before a candidate, and then to the lower address.
	nominees = append(nominees, candidates...)
	if len(nominees) > protocol.SignersMax {
		slices.SortStableFunc(nominees, compareBondsDescending)
		nominees = nominees[:protocol.SignersMax]
	}
	slices.SortStableFunc(leavers, func(a, b *Operator) int { return cmp.Compare(b.LeaveHeight, a.LeaveHeight) })
	return nominees, leavers
}

// isRotationDueV1 reports whether operators differ from the active set enough to rotate.
func (r *Registry) isRotationDueV1(operators []*Operator) bool {
	sameKeys, sameBonds := r.active.compareMembersV1(operators)
	return !sameKeys || r.active.thresholdBasisPoints != r.parameters[protocol.ThresholdBasisPoints] ||
		(!sameBonds && r.height-r.active.ElectedHeight >= r.parameters[protocol.ReweightIntervalBlocks])
}

// removeUnhealthyV1 returns the set of operators with the best rating that removals can reach, and
// the removed operators. Each removal lowers the limit, so it removes as few as it can: largest
// bond first, and only as far as the rating improves.
func (r *Registry) removeUnhealthyV1(operators []*Operator) (best *Set, removed []*Operator) {
	removable := cloneWithout(operators, func(operator *Operator) bool { return !r.isPersistentlyUnhealthy(&operator.HeartbeatRecord) })
	slices.SortStableFunc(removable, compareBondsDescending)
	best = r.buildSetV1(operators)
	for index, operator := range removable {
		if r.rateSetV1(best) == healthyMargin || uint64(len(operators)) <= r.parameters[protocol.SignersMin] {
			break
		}
		operators = cloneWithout(operators, func(other *Operator) bool { return other == operator })
		if set := r.buildSetV1(operators); r.rateSetV1(set) > r.rateSetV1(best) {
			best, removed = set, removable[:index+1]
		}
	}
	return best, removed
}

func (r *Registry) buildSetV1(operators []*Operator) *Set {
	members := make([]Member, len(operators))
	for index, operator := range operators {
		members[index] = operator.Member
	}
	return NewSet(members, r.parameters[protocol.ThresholdBasisPoints])
}

// rating says how well a set can sign, from worst to best.
type rating int

const (
	belowThreshold rating = iota
	// liveThreshold signs only with the help of lagging members. Diverged ones seal other batches.
	liveThreshold
	healthyThreshold
	healthyMargin
)

func (r *Registry) rateSetV1(set *Set) rating {
	switch weights := r.sumWeightsByHealth(set); {
	case weights[Healthy] >= r.ComputeMarginWeight(set):
		return healthyMargin
	case weights[Healthy] >= set.Authority.Threshold:
		return healthyThreshold
	case weights[Healthy]+weights[Lagging] >= set.Authority.Threshold:
		return liveThreshold
	default:
		return belowThreshold
	}
}

func compareBondsDescending(a, b *Operator) int { return cmp.Compare(b.Bond, a.Bond) }

// electSetV1 returns the set to rotate to, or nil. No rotation is outstanding.
//
// A failed node counts as live for 2.5 heartbeat intervals, and a sealed rotation cannot be withdrawn.
// So a set is elected only after its threshold has sent heartbeats since the rotation became due.
func (r *Registry) electSetV1() *Set {
	set, removed := r.proposeSetV1()
	switch {
	case set == nil:
		r.dueHeight = 0
	case r.dueHeight == 0:
		r.dueHeight = r.height
	case r.sumConfirmedWeightV1(set) >= set.Authority.Threshold:
		for _, operator := range removed {
			r.modifyOperator(operator).CooldownEndHeight = r.height + r.parameters[protocol.CooldownBlocks]
		}
		r.dueHeight = 0
		return set.markElected(r.active.Version+1, r.height)
	}
	return nil
}

// sumConfirmedWeightV1 accepts an older heartbeat from a lagging member, which learns late that a
// rotation is due and until then keeps its usual interval.
func (r *Registry) sumConfirmedWeightV1(set *Set) (weight uint64) {
	for _, operator := range r.operators {
		health, isRecent := r.GetHealth(operator), r.height-operator.HeartbeatHeight < r.profile.CountBlocks(confirmationMs)
		if operator.HeartbeatHeight > r.dueHeight && (health == Lagging || (health == Healthy && isRecent)) {
			weight += set.GetWeight(operator.Owner)
		}
	}
	return weight
}

// compareMembersV1 reports whether operators are exactly the members with their elected keys, and
// whether their bonds are unchanged too.
func (s *Set) compareMembersV1(operators []*Operator) (sameKeys, sameBonds bool) {
	if len(operators) != len(s.Members) {
		return false, false
	}
	sameBonds = true
	for _, operator := range operators {
		index, found := s.indexByOwner[operator.Owner]
		if !found || s.Members[index].SigningKey != operator.SigningKey {
			return false, false
		}
		sameBonds = sameBonds && s.Members[index].Bond == operator.Bond
	}
	return true, sameBonds
}
