package consensus

import (
	"cmp"
	"slices"
)

// survey holds the statuses of one round of queries. The first is this replica's own, and each has Memberships.
type survey struct {
	statuses []Status
	// queryErr names the replicas that did not answer.
	queryErr error
}

func (s survey) getOwn() Status { return s.statuses[0] }

// listQuorums returns the memberships that count for the newest log.
func (s survey) listQuorums() memberships {
	quorums := selectNewest(s.statuses)[0].Memberships.listQuorums()
	last := quorums[len(quorums)-1]
	if slices.ContainsFunc(s.statuses, func(status Status) bool { return status.Memberships.getCommitted().Position == last.Position }) {
		return memberships{last}
	}
	return quorums
}

// isComplete reports whether every voter of the newest log has answered. A majority of them has committed the entry that follows
// that log, if there is one, even if that entry changes the membership.
func (s survey) isComplete() bool {
	return !slices.ContainsFunc(s.listQuorums(), func(members Members) bool { return members.countVoters(s.statuses) < len(members.ListVoters()) })
}

// selectStatuses returns the statuses for which isSelected is true.
func (s survey) selectStatuses(isSelected func(Status) bool) (selected []Status) {
	for _, status := range s.statuses {
		if isSelected(status) {
			selected = append(selected, status)
		}
	}
	return selected
}

// getGroupMembers returns the newest membership that the replicas of the group of term know to be committed, or this replica's if none answers.
func (s survey) getGroupMembers(term uint64) Members {
	var known []Members
	for _, status := range s.statuses {
		if getGroup(status.Term) == getGroup(term) {
			known = append(known, status.Memberships.getCommitted())
		}
	}
	if len(known) == 0 {
		return s.getOwn().Memberships[0]
	}
	return slices.MaxFunc(known, func(a, b Members) int { return a.Position.Compare(b.Position) })
}

// findLeader returns the leader with the highest term, which is the likeliest to have a majority.
func (s survey) findLeader() (_ Status, found bool) {
	leaders := s.selectStatuses(func(status Status) bool { return status.IsLeader })
	if len(leaders) == 0 {
		return Status{}, false
	}
	return slices.MaxFunc(leaders, func(a, b Status) int { return cmp.Compare(a.Term, b.Term) }), true
}

// listGroup returns the confirmed voters of the group of term. It omits one of which this replica knows a later incarnation:
// that one runs on its former machine, and reports that it is confirmed until its own Join.
func (s survey) listGroup(term uint64) []Status {
	known, members := s.getOwn().Incarnations, s.getGroupMembers(term)
	return s.selectStatuses(func(status Status) bool {
		return status.IsConfirmed && members.includesVoter(status) && getGroup(status.Term) == getGroup(term) && status.Incarnations[status.Index] >= known[status.Index]
	})
}

// hasGroupWithMajority reports whether some group leads, or can elect a leader by itself.
func (s survey) hasGroupWithMajority() bool {
	return slices.ContainsFunc(s.statuses, func(status Status) bool {
		return status.IsLeader || s.getGroupMembers(status.Term).isMajority(s.listGroup(status.Term))
	})
}

// selectNewest returns those of statuses that have the newest log. The first is the one that should propose it.
func selectNewest(statuses []Status) []Status {
	last := slices.MaxFunc(statuses, func(a, b Status) int { return a.Last.Compare(b.Last) }).Last
	newest := slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return status.Last != last })
	slices.SortFunc(newest, func(a, b Status) int { return cmp.Compare(a.Index, b.Index) })
	// A replica that has just caught up must not restart the wait for the nodes.
	if index := slices.IndexFunc(newest, func(status Status) bool { return status.IsProposing }); index > 0 {
		newest[0], newest[index] = newest[index], newest[0]
	}
	return newest
}
