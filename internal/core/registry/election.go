package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// confirmationMs is how long a healthy heartbeat confirms a rotation.
	confirmationMs = 9 * ledger.SecondMs
	// confirmationIntervalMs is the time between a node's heartbeats while a rotation waits for them.
	confirmationIntervalMs = 3 * ledger.SecondMs
)

// AwaitsConfirmation reports whether a rotation is due and waits for heartbeats.
func (r *Registry) AwaitsConfirmation() bool { return r.dueHeight != 0 }

// IsConfirmationDue reports whether a rotation needs a heartbeat from a node that sent its last one at the ledger height
// attemptHeight, and now knows of ledgerHeight.
func (r *Registry) IsConfirmationDue(attemptHeight, ledgerHeight uint64) bool {
	return r.AwaitsConfirmation() &&
		(attemptHeight < r.dueHeight || ledgerHeight-attemptHeight >= r.profile.CountBlocks(confirmationIntervalMs))
}

// selectNextSet returns the set to rotate to, or nil.
func (r *Registry) selectNextSet() *Set {
	if r.closing.Stage == StageClosed {
		return nil
	}
	if !r.Rules().SuspendsSigners {
		return r.selectNextSetV1()
	}
	next := r.suspendLateSigners()
	if next == nil && len(r.pending) == 0 {
		next = r.electSet()
	}
	if next != nil {
		r.dueHeight = 0
	}
	return next
}

// electSet returns the set of a voluntary rotation, or nil. No rotation is outstanding.
//
// A failed node looks healthy for 2.5 heartbeat intervals, and a sealed rotation cannot be withdrawn.
// So only the heartbeats since the rotation became due confirm it. If they do not confirm the whole election within
// confirmationMs, the replaced keys and the returning signers rotate alone.
func (r *Registry) electSet() *Set {
	set, keysOnly := r.proposeSet(), r.proposeKeyReplacements()
	switch {
	case set == nil && keysOnly == nil:
		r.dueHeight = 0
	case r.dueHeight == 0:
		r.dueHeight = r.height
	case set != nil && r.isConfirmed(set) && r.keepsLiveMargin(set.Elected(), r.dueHeight+1):
		r.recordElection(set.Elected())
		return set.markElected(r.active.Version+1, r.height)
	case keysOnly != nil && (set == nil || r.height-r.dueHeight >= r.profile.CountBlocks(confirmationMs)) && r.isConfirmed(keysOnly):
		return keysOnly.markElected(r.active.Version+1, r.active.ElectedHeight)
	}
	return nil
}

func (r *Registry) isConfirmed(set *Set) bool {
	return r.isOnTime(set, r.height+1-min(r.height-r.dueHeight, r.profile.CountBlocks(confirmationMs)))
}

// proposeKeyReplacements returns the active set with its new keys and, if possible, the suspended signers that can return, or nil.
func (r *Registry) proposeKeyReplacements() *Set {
	if !r.Rules().TracksReplacedKeys {
		return nil
	}
	if len(r.active.Suspended) == 0 && !slices.ContainsFunc(r.operators, func(operator *Operator) bool { return len(operator.replacedKeys) > 0 }) {
		return nil
	}
	members := slices.Clone(r.Elected().Members)
	for index, member := range members {
		operator, _ := r.FindOperator(member.Owner)
		members[index].SigningKey = r.selectSeatKey(operator, member.SigningKey)
	}
	elected := newCappedSet(members, r.active.thresholdBasisPoints, r.active.WeightMax)
	for _, suspended := range [][]ledger.Address{r.listContinuedSuspensions(elected), r.active.Suspended} {
		if len(suspended) == len(r.active.Suspended) && slices.Equal(members, r.Elected().Members) {
			break
		}
		if set := elected.suspendMembers(suspended, true); r.isOnTime(set, 0) {
			return set
		}
	}
	return nil
}

// keepsLiveMargin requires that the keys with a heartbeat from block firstHeight on are a threshold of elected, plus the
// margin. An expulsion without a requested leave needs no margin, and an election that does not reduce their distance
// to the threshold is exempt. Lagging and suspended keys count, because their heartbeats show that they exist.
func (r *Registry) keepsLiveMargin(elected *Set, firstHeight uint64) bool {
	if !r.Rules().RequiresLiveMargin {
		return true
	}
	sumLiveWeight := func(set *Set) (weight uint64) {
		for _, operator := range r.operators {
			if record := operator.GetSeatRecord(set); r.GetKeyHealth(record) != Silent && record.HeartbeatHeight >= firstHeight {
				weight += set.GetWeight(operator.Owner)
			}
		}
		return weight
	}
	computeLiveBasisPoints := func(set *Set) uint64 {
		return protocol.MulDivFloor(sumLiveWeight(set), protocol.BasisPointsPerUnit, set.TotalWeight)
	}
	present, weightMin := r.Elected(), elected.Authority.Threshold
	departing := cloneWithout(r.operators, func(operator *Operator) bool {
		return !present.HasMember(operator.Owner) || elected.HasMember(operator.Owner)
	})
	isRequested := func(operator *Operator) bool { return operator.IsLeaving() && operator.ApprovedBond > 0 }
	isExpelled := func(operator *Operator) bool { return operator.ApprovedBond == 0 }
	if !slices.ContainsFunc(departing, isExpelled) || slices.ContainsFunc(departing, isRequested) {
		weightMin = r.ComputeMarginWeight(elected)
	}
	return sumLiveWeight(elected) >= weightMin ||
		computeLiveBasisPoints(elected)+present.thresholdBasisPoints >= computeLiveBasisPoints(present)+elected.thresholdBasisPoints
}

// proposeSet returns the set to rotate to, or nil. Candidates wait if no set with them is possible, such as when
// they would take the last seat from a leaver that the threshold needs.
func (r *Registry) proposeSet() *Set {
	nominees, leavers, candidates := r.nominateMembers()
	proposeSetWith := func(admitted []Member) *Set {
		// The sort is stable, so a tie goes to a signer before a candidate, and then to the lower address.
		return r.proposeSetOfNominees(selectLargestBonds(slices.Concat(nominees, admitted), protocol.SignersMax), leavers)
	}
	openCount := r.countOpenAdmissions()
	if set := proposeSetWith(selectLargestBonds(candidates, openCount)); set != nil || !r.Rules().PostponesCandidates ||
		min(openCount, len(candidates)) == 0 {
		return set
	}
	// Later elections admit further candidates one at a time, so no count between 1 and openCount is tried.
	for _, candidate := range r.listSingleAdmissions(candidates) {
		if set := proposeSetWith([]Member{candidate}); set != nil {
			return set
		}
	}
	return proposeSetWith(nil)
}

// listSingleAdmissions returns the largest of candidates, which adds the most live weight, the largest that lags no more than the
// active threshold, and the smallest, whose lag matters least. Trying every candidate would exceed the bound on a block's work.
func (r *Registry) listSingleAdmissions(candidates []Member) []Member {
	slices.SortStableFunc(candidates, compareMemberBonds)
	lagBlocksMax := r.computeThresholdLag(r.active, 0)
	onTimeIndex := slices.IndexFunc(candidates, func(candidate Member) bool {
		operator, _ := r.FindOperator(candidate.Owner)
		return r.roundLag(operator.LagBlocks) <= lagBlocksMax
	})
	return slices.Compact([]Member{candidates[0], candidates[max(0, onTimeIndex)], candidates[len(candidates)-1]})
}

// proposeSetOfNominees returns a set with all nominees, or nil. Leavers go as far as the set
// stays on time without them. Those who must wait do not block a join, a return or a key replacement.
func (r *Registry) proposeSetOfNominees(nominees, leavers []Member) *Set {
	retainedCount := min(len(leavers), max(0, int(r.parameters[protocol.SignersMin])-len(nominees)))
	for ; retainedCount <= len(leavers) && len(nominees)+retainedCount <= protocol.SignersMax; retainedCount++ {
		members := append(slices.Clip(nominees), leavers[:retainedCount]...)
		if !r.isRotationDue(members) {
			return nil
		}
		elected := newCappedSet(members, r.parameters[protocol.ThresholdBasisPoints], r.getWeightMax())
		set := elected.suspendMembers(r.listContinuedSuspensions(elected), r.Rules().RetainsSuspendedKeys)
		if r.isOnTime(set, 0) && r.keepsLiveMargin(elected, 0) {
			return set
		}
	}
	return nil
}

// getWeightMax returns the weight cap of the next election. It does not follow the median bond, which
// a coalition could shift by leaving, and so raise its own share (journal/weight-cap.md).
func (r *Registry) getWeightMax() uint64 {
	return cmp.Or(r.parameters[protocol.WeightMax], r.active.WeightMax)
}

// nominateMembers returns the staying signers and the eligible candidates, and the signers who should leave, in the order
// in which the set retains them.
func (r *Registry) nominateMembers() (nominees, leavers, candidates []Member) {
	nominees = make([]Member, 0, len(r.operators))
	for _, operator := range r.operators {
		member := Member{Owner: operator.Owner, SigningKey: operator.SigningKey, Bond: operator.GetCountedBond()}
		seated, isSeated := r.Elected().FindMember(operator.Owner)
		if isSeated {
			member.SigningKey = r.selectSeatKey(operator, seated.SigningKey)
		}
		switch {
		case !isSeated:
			if r.GetStatus(operator) == StatusEligible {
				candidates = append(candidates, member)
			}
		case operator.IsLeaving() || member.Bond < r.getSeatedBondMin():
			member.Bond = seated.Bond
			leavers = append(leavers, member)
		default:
			nominees = append(nominees, member)
		}
	}
	slices.SortStableFunc(leavers, r.compareLeavers)
	return nominees, leavers, candidates
}

// compareMemberBonds puts the larger bond first.
func compareMemberBonds(a, b Member) int { return cmp.Compare(b.Bond, a.Bond) }

func selectLargestBonds(members []Member, countMax int) []Member {
	if len(members) <= countMax {
		return members
	}
	slices.SortStableFunc(members, compareMemberBonds)
	return members[:countMax]
}

// getSeatedBondMin makes a leaver only of an expelled signer, whose counted bond is 0. If bond_min unseated signers,
// a coalition could keep its own small members seated for longer than the others', and so raise its share.
func (r *Registry) getSeatedBondMin() uint64 {
	if !r.Rules().UnseatsOnlyByExpulsion {
		return r.parameters[protocol.BondMin]
	}
	return 1
}

// departure is why, and since which block, a signer should leave.
type departure struct {
	cause  departureCause
	height uint64
}

type departureCause int

const (
	departureRequested departureCause = iota
	departureExpelled
)

// getDeparture ignores an expelled signer's own requests, with which it could move behind the other leavers.
func (r *Registry) getDeparture(leaver *Operator) departure {
	if leaver.ApprovedBond == 0 && r.Rules().UnseatsOnlyByExpulsion {
		return departure{departureExpelled, leaver.ExpulsionHeight}
	}
	return departure{departureRequested, leaver.LeaveHeight}
}

// compareLeavers puts first the leaver that the set retains longest. Expelled signers go before all others.
// Within each group the longest absent goes first, and then the earliest departure.
func (r *Registry) compareLeavers(a, b Member) int {
	first, _ := r.FindOperator(a.Owner)
	second, _ := r.FindOperator(b.Owner)
	firstDeparture, secondDeparture := r.getDeparture(first), r.getDeparture(second)
	return cmp.Or(cmp.Compare(firstDeparture.cause, secondDeparture.cause),
		cmp.Compare(r.CountAbsentBlocks(first), r.CountAbsentBlocks(second)),
		cmp.Compare(secondDeparture.height, firstDeparture.height))
}

func (r *Registry) listRecentAdmissions() []uint64 {
	return cloneWithout(r.admissionHeights, func(height uint64) bool {
		return r.height-height >= r.parameters[protocol.NoticeBlocks]
	})
}

// countOpenAdmissions returns how many candidates may take a seat now. Recent seats do not raise the cap.
func (r *Registry) countOpenAdmissions() int {
	recentCount := len(r.listRecentAdmissions())
	seatCount := uint64(max(0, len(r.Elected().Members)-recentCount))
	admissionsMax := max(1, int(computeShare(seatCount, r.parameters[protocol.AdmissionBasisPoints])))
	return max(0, admissionsMax-recentCount)
}

// isRotationDue reports whether an election of members differs from the active set enough to rotate.
func (r *Registry) isRotationDue(members []Member) bool {
	elected := r.Elected()
	canReweight := r.height-r.active.ElectedHeight >= r.parameters[protocol.ReweightIntervalBlocks]
	isChanged := func(member Member) bool {
		seated, _ := elected.FindMember(member.Owner)
		return seated.SigningKey != member.SigningKey || (canReweight && seated.Bond != member.Bond)
	}
	return len(members) != len(elected.Members) || slices.ContainsFunc(members, isChanged) ||
		elected.thresholdBasisPoints != r.parameters[protocol.ThresholdBasisPoints] || elected.WeightMax != r.getWeightMax() ||
		len(r.listContinuedSuspensions(elected)) != len(r.active.Suspended)
}

// isOnTime reports whether the heartbeats from block firstHeight on show that set has a healthy
// threshold, which lags no more than that of the active set. The comparison is relative because a
// busy ledger delays every heartbeat alike.
func (r *Registry) isOnTime(set *Set, firstHeight uint64) bool {
	lagBlocks := r.computeThresholdLag(set, firstHeight)
	return lagBlocks != noQuantile && lagBlocks <= r.computeThresholdLag(r.active, firstHeight)
}

// computeThresholdLag returns the rounded lag of the fastest threshold of set, or noQuantile. It counts the
// healthy keys with a heartbeat from block firstHeight on.
func (r *Registry) computeThresholdLag(set *Set, firstHeight uint64) uint64 {
	lags := make([]weightedValue, 0, len(r.operators))
	for _, operator := range r.operators {
		if record := operator.GetSeatRecord(set); r.GetKeyHealth(record) == Healthy && record.HeartbeatHeight >= firstHeight {
			lags = append(lags, weightedValue{r.roundLag(record.LagBlocks), set.GetKeyWeight(operator.Owner)})
		}
	}
	return findQuantile(lags, set.Authority.Threshold)
}

// recordElection counts the new seats of next, and ends the approval of the signers who left.
func (r *Registry) recordElection(next *Set) {
	r.admissionHeights = r.listRecentAdmissions()
	for _, operator := range r.operators {
		wasSeated, isSeated := r.Elected().HasMember(operator.Owner), next.HasMember(operator.Owner)
		if isSeated && !wasSeated {
			r.admissionHeights = append(r.admissionHeights, r.height)
		} else if wasSeated && !isSeated {
			r.revokeApproval(operator)
		}
	}
}
