package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// A ledger whose membership changes keeps votersMin to votersMax voters, and one more during a move.
	votersMin, votersMax = 3, 5
	// MembersMax also counts the learners.
	MembersMax = 7
	// removedAddressesMax covers three moves of five replicas.
	removedAddressesMax = 15
	// learnerLagEntriesMax is how far a learner may be behind the leader at its promotion.
	learnerLagEntriesMax = 4
)

// ErrInvalidChange is wrapped by the errors of PlanChange that no waiting resolves.
var ErrInvalidChange = errors.New("invalid change of the replicas")

// Step is the leader's next action toward a ledgerapi.ReplicaChange. The zero value means that the change is complete.
type Step struct {
	// Change, unless nil, goes to Node.ProposeChange.
	Change *Change
	// YieldsLeadership asks for Node.YieldLeadership, because the leader is to be removed.
	YieldsLeadership bool
}

// Change adds a learner, promotes one or removes a member. So the majorities before and after it have a voter in common.
type Change struct {
	previous, next Members
	kind           raftpb.ConfChangeType
	index          int
}

// PlanChange returns the leader's next step toward goal. After an error that does not wrap ErrInvalidChange, the caller tries again.
// It may be called at any time.
func (s *Storage) PlanChange(ctx context.Context, remote Remote, goal ledgerapi.ReplicaChange) (Step, error) {
	own := s.GetStatus()
	current := own.Memberships[0]
	change, err := selectChange(current, goal)
	if err != nil {
		return Step{}, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	ready, err := s.listReady(ctx, remote, own)
	if err != nil {
		return Step{}, err
	}
	next := current
	if change != nil {
		next = change.next
	}
	// Any majority that includes a replica with an outdated watermark then has another one that knows its incarnation,
	// and the next membership has a majority from its start.
	missingCount := len(next.ListVoters()) - next.countVoters(ready)
	switch {
	case change == nil && !current.isMajority(ready):
		return Step{}, errors.New("a majority has yet to apply the new membership")
	case change == nil:
		return Step{}, nil
	case change.kind == raftpb.ConfChangeAddNode && !slices.ContainsFunc(ready, func(status Status) bool { return status.Index == change.index }):
		return Step{}, fmt.Errorf("replica %s has yet to start and copy the chain", goal.Add)
	case len(next.ListVoters()) != len(current.ListVoters()) && (missingCount > next.countMajority()-2 || !current.isMajority(ready)):
		return Step{}, fmt.Errorf("%d of the next %d voters are stopped or behind; start them or remove them first", missingCount, len(next.ListVoters()))
	case change.index == own.Index:
		return Step{YieldsLeadership: true}, nil
	}
	return Step{Change: change}, nil
}

// listReady returns the members that are confirmed, have caught up with own, and have stored every incarnation that a majority knows.
func (s *Storage) listReady(ctx context.Context, remote Remote, own Status) ([]Status, error) {
	current := own.Memberships[0]
	others := slices.DeleteFunc(slices.Clone(current.List), func(member ledgerapi.Replica) bool { return member.Index == own.Index })
	statuses, _ := remote.QueryStatuses(ctx, others, Announcement{Members: current}) // A silent replica is not ready.
	for _, status := range statuses {
		if getGroup(status.Term) == getGroup(own.Term) {
			if err := s.SaveIncarnations(status.Incarnations); err != nil {
				return nil, err
			}
		}
	}
	if !current.isMajority(append(statuses, own)) {
		return nil, errors.New("no majority of the replicas answers")
	}
	statuses, _ = remote.QueryStatuses(ctx, others, Announcement{Incarnations: s.GetStatus().Incarnations, Members: current})
	return append(slices.DeleteFunc(statuses, func(status Status) bool {
		return !status.IsConfirmed || getGroup(status.Term) != getGroup(own.Term) ||
			status.AppliedIndex < current.Position.Index || status.AppliedIndex+learnerLagEntriesMax < own.AppliedIndex
	}), own), nil
}

// selectChange returns nil if current fulfills goal. A move adds before it removes.
func selectChange(current Members, goal ledgerapi.ReplicaChange) (*Change, error) {
	added, isAdded := current.FindAddress(goal.Add)
	removed, isRemovable := current.FindAddress(goal.Remove)
	voterCount, addsVoter := len(current.ListVoters()), goal.Add != "" && (!isAdded || added.IsLearner)
	finalCount := voterCount
	if addsVoter {
		finalCount++
	}
	if isRemovable && !removed.IsLearner {
		finalCount--
	}
	next := Members{List: slices.Clone(current.List), NextIndex: current.NextIndex}
	next.RemovedAddresses = slices.DeleteFunc(slices.Clone(current.RemovedAddresses), func(address string) bool { return address == goal.Add })
	switch {
	case voterCount < votersMin:
		return nil, errors.New("a single replica has no peers; stop it, and start it as one of three")
	case goal.Add == goal.Remove:
		return nil, errors.New("the added and the removed address must differ")
	case finalCount < votersMin || (addsVoter && finalCount > votersMax):
		return nil, fmt.Errorf("it would leave %d voters, expected %d to %d", finalCount, votersMin, votersMax)
	case goal.Add != "" && !isAdded && len(current.List) == MembersMax:
		return nil, fmt.Errorf("the ledger has %d replicas; remove a learner first", MembersMax)
	case goal.Add != "" && !isAdded:
		index := current.NextIndex
		for _, isUsed := current.FindIndex(index); isUsed; _, isUsed = current.FindIndex(index) {
			index = (index + 1) % IndexCount
		}
		next.List = append(next.List, ledgerapi.Replica{Index: index, Address: goal.Add, URL: goal.URL, IsLearner: true})
		next.NextIndex = (index + 1) % IndexCount
		return &Change{current, next, raftpb.ConfChangeAddLearnerNode, index}, nil
	case isAdded && added.URL != goal.URL:
		return nil, fmt.Errorf("replica %s is a member with URL %q", goal.Add, added.URL)
	case isAdded && added.IsLearner:
		next.List[slices.Index(next.List, added)].IsLearner = false
		return &Change{current, next, raftpb.ConfChangeAddNode, added.Index}, nil
	case isRemovable:
		next.List = slices.DeleteFunc(next.List, func(member ledgerapi.Replica) bool { return member == removed })
		next.RemovedAddresses = append(next.RemovedAddresses[max(0, len(next.RemovedAddresses)+1-removedAddressesMax):], removed.Address)
		return &Change{current, next, raftpb.ConfChangeRemoveNode, removed.Index}, nil
	}
	return nil, nil
}

// ProposeChange is Propose for a change. If the membership has changed since PlanChange, or this replica is the one to be removed,
// it appends an empty entry instead.
func (n *Node) ProposeChange(term uint64, change *Change) error {
	if !n.isLeaderIn(term) || change.previous.Position != n.members.Position || change.index == n.storage.config.Index {
		return n.Propose(term, nil)
	}
	encoded, _ := json.Marshal(change.next) // No field can fail to encode.
	n.isCommitting, n.commitTicks = true, 0
	return n.raft.ProposeConfChange(&raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: &change.kind, NodeId: new(uint64(change.index) + 1)}}, Context: encoded,
	})
}

// applyChanges follows Storage.ApplyEntries, which has decoded entries without an error.
func (n *Node) applyChanges(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if isChange(entry) {
			var change *raftpb.ConfChangeV2
			change, n.members, _ = decodeChange(entry)
			n.raft.ApplyConfChange(change)
		}
	}
}

// YieldLeadership hands the leadership to the nearest voter that has caught up, if this replica leads.
func (n *Node) YieldLeadership() {
	n.handOverToNearest(n.storage.config.getSlowDiskTicks()+1, "this replica is to be removed")
}
