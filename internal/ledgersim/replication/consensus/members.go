package consensus

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// IndexCount bounds the index of a replica. New replicas take the indexes in turn, so one is used again only long after its removal.
const IndexCount = 32

// Members is one membership of the ledger. It is immutable.
type Members struct {
	// Position is that of the entry that set it, or zero for the membership of the first start.
	Position store.Position      `json:"position,omitzero"`
	List     []ledgerapi.Replica `json:"list"`
	// NextIndex is the first index that the next new replica may take.
	NextIndex int `json:"next_index"`
	// RemovedAddresses holds the addresses of the last removedAddressesMax replicas that were removed, oldest first.
	RemovedAddresses []string `json:"removed_addresses,omitempty"`
}

// NewMembers returns the membership of a first start with count replicas. addresses may be shorter.
func NewMembers(count int, addresses []string) Members {
	members := Members{List: make([]ledgerapi.Replica, count), NextIndex: count}
	for index := range members.List {
		members.List[index].Index = index
		if index < len(addresses) {
			members.List[index].Address = addresses[index]
		}
	}
	return members
}

// IsChanged reports whether an entry has set m.
func (m Members) IsChanged() bool { return m.Position != store.Position{} }

// FindIndex returns the member with index.
func (m Members) FindIndex(index int) (_ ledgerapi.Replica, found bool) {
	return m.findMember(func(member ledgerapi.Replica) bool { return member.Index == index })
}

// FindAddress returns the member with address.
func (m Members) FindAddress(address string) (_ ledgerapi.Replica, found bool) {
	return m.findMember(func(member ledgerapi.Replica) bool { return member.Address == address })
}

func (m Members) findMember(matches func(ledgerapi.Replica) bool) (member ledgerapi.Replica, found bool) {
	if position := slices.IndexFunc(m.List, matches); position >= 0 {
		return m.List[position], true
	}
	return member, false
}

// ListVoters returns the indexes of the members that are no learners.
func (m Members) ListVoters() (indexes []int) {
	for _, member := range m.List {
		if !member.IsLearner {
			indexes = append(indexes, member.Index)
		}
	}
	return indexes
}

// IsVoter reports whether a member with index votes.
func (m Members) IsVoter(index int) bool {
	member, found := m.FindIndex(index)
	return found && !member.IsLearner
}

// includes reports whether the sender of status is a member, and not an earlier holder of a member's index.
func (m Members) includes(status Status) bool {
	member, found := m.FindIndex(status.Index)
	return found && (status.Address == "" || status.Address == member.Address)
}

func (m Members) includesVoter(status Status) bool {
	return m.includes(status) && m.IsVoter(status.Index)
}

// countVoters returns the number of m's voters that have sent one of statuses.
func (m Members) countVoters(statuses []Status) (count int) {
	for _, index := range m.ListVoters() {
		if slices.ContainsFunc(statuses, func(status Status) bool { return status.Index == index && m.includes(status) }) {
			count++
		}
	}
	return count
}

func (m Members) countMajority() int { return len(m.ListVoters())/2 + 1 }

func (m Members) isMajority(statuses []Status) bool {
	return m.countVoters(statuses) >= m.countMajority()
}

// describeConfiguration returns m for the Raft library. The id of a replica is its index plus 1.
func (m Members) describeConfiguration() *raftpb.ConfState {
	configuration := raftpb.EnsureConfState(nil)
	for _, member := range m.List {
		if id := uint64(member.Index) + 1; member.IsLearner {
			configuration.Learners = append(configuration.Learners, id)
		} else {
			configuration.Voters = append(configuration.Voters, id)
		}
	}
	return configuration
}

func isChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 }

// decodeChange returns the change in entry, and the membership after it.
func decodeChange(entry *raftpb.Entry) (_ *raftpb.ConfChangeV2, members Members, err error) {
	change := new(raftpb.ConfChangeV2)
	if err = proto.Unmarshal(entry.Data, change); err == nil {
		err = json.Unmarshal(change.Context, &members)
	}
	if err != nil {
		return nil, members, fmt.Errorf("decode the membership in Raft entry %d: %w", entry.GetIndex(), err)
	}
	members.Position = store.GetPosition(entry)
	return change, members, nil
}

// memberships holds the applied membership of a replica, and then those in the rest of its log.
type memberships []Members

// getCommitted returns the newest one that is known to be committed. A leader appends a change only after it has applied the previous one.
func (m memberships) getCommitted() Members { return m[max(0, len(m)-2)] }

// listQuorums returns those whose majority may have committed an entry that follows the log.
func (m memberships) listQuorums() memberships { return m[max(0, len(m)-2):] }

// isMajority requires a majority of each.
func (m memberships) isMajority(statuses []Status) bool {
	return !slices.ContainsFunc(m, func(members Members) bool { return !members.isMajority(statuses) })
}

// includesVoter requires a voter of any.
func (m memberships) includesVoter(status Status) bool {
	return slices.ContainsFunc(m, func(members Members) bool { return members.includesVoter(status) })
}

// configuredLog gives the Raft library the membership at the applied entry.
type configuredLog struct {
	*store.RaftLog
	memberships memberships
}

// InitialState raises the commit index, which is not stored, to the last change but one. The library then applies that change before
// it campaigns. Otherwise a replica could win with the majority of a membership that has none in common with the present one.
func (l configuredLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored, _, err := l.RaftLog.InitialState()
	commitIndex := max(stored.GetCommit(), l.memberships.getCommitted().Position.Index)
	return &raftpb.HardState{Term: new(stored.GetTerm()), Vote: new(stored.GetVote()), Commit: &commitIndex}, l.memberships[0].describeConfiguration(), err
}
