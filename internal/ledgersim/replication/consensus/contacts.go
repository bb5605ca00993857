package consensus

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Announcement accompanies a query for a Status.
type Announcement struct {
	Incarnations Incarnations `json:"incarnations"`
	// Members lets a replica with an old directory find the others, even if all of them have moved.
	Members Members `json:"members,omitzero"`
}

// hints holds replicas that the applied membership may lack. They decide only whom Join asks.
type hints struct {
	announced Members
	surveyed  []ledgerapi.Replica
}

// GetMembers returns the applied membership, and a channel that closes when it changes. It never waits.
func (s *Storage) GetMembers() (Members, <-chan struct{}) { return s.members.Load() }

func (s *Storage) getApplied() Members {
	members, _ := s.members.Load()
	return members
}

// ReceiveAnnouncement precedes the GetStatus that answers a query.
func (s *Storage) ReceiveAnnouncement(announcement Announcement) error {
	s.hintMutex.Lock()
	if announcement.Members.Position.Compare(s.getApplied().Position) > 0 {
		s.hints.announced = announcement.Members
	}
	s.hintMutex.Unlock()
	return s.SaveIncarnations(announcement.Incarnations)
}

// FindContact returns the replica with index that the last survey has named, or else the member. It never waits.
func (s *Storage) FindContact(index int) (_ ledgerapi.Replica, found bool) {
	s.hintMutex.Lock()
	defer s.hintMutex.Unlock()
	return Members{List: slices.Concat(s.hints.surveyed, s.getApplied().List)}.FindIndex(index)
}

// listContacts returns the other replicas that own names, or a hint. It adds them to the hints.
func (s *Storage) listContacts(own Status) []ledgerapi.Replica {
	s.hintMutex.Lock()
	defer s.hintMutex.Unlock()
	s.hints.surveyed = s.mergeContacts(s.hints.surveyed, append(slices.Clone(own.Memberships), s.hints.announced))
	return s.hints.surveyed
}

// keepContacts replaces the hints by the contacts that have answered, and the members that statuses name in memberships which are not older than this replica's.
func (s *Storage) keepContacts(statuses []Status) {
	s.hintMutex.Lock()
	defer s.hintMutex.Unlock()
	var named memberships
	for _, status := range statuses {
		named = append(named, status.Memberships...)
	}
	answering := slices.DeleteFunc(slices.Clone(s.hints.surveyed), func(contact ledgerapi.Replica) bool {
		return !slices.ContainsFunc(statuses, func(status Status) bool { return status.Index == contact.Index })
	})
	s.hints.surveyed = s.mergeContacts(answering, named)
}

// mergeContacts returns the other replicas of contacts and named. For an index that has been used again, the newest membership gives the address.
func (s *Storage) mergeContacts(contacts []ledgerapi.Replica, named memberships) []ledgerapi.Replica {
	slices.SortStableFunc(named, func(a, b Members) int { return b.Position.Compare(a.Position) })
	var candidates []ledgerapi.Replica
	for _, members := range named {
		if members.Position.Compare(s.getApplied().Position) >= 0 {
			candidates = append(candidates, members.List...)
		}
	}
	var merged Members
	for _, candidate := range append(candidates, contacts...) {
		if _, found := merged.FindIndex(candidate.Index); !found && candidate.Index != s.config.Index {
			merged.List = append(merged.List, candidate)
		}
	}
	return merged.List
}

func (s *Storage) clearHints() {
	s.hintMutex.Lock()
	defer s.hintMutex.Unlock()
	s.hints = hints{}
}
