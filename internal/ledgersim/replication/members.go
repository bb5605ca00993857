package replication

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// linkCloseDelay lets a removed replica receive the commit of its removal.
	linkCloseDelay = 2 * time.Second
	// removalAnnouncementInterval and statusTimeout together fit twice into consensus.DefaultObjectionWindow.
	removalAnnouncementInterval = 2 * time.Second
)

// GetMembers returns the applied membership. Before Open it returns that of Membership or of AdoptMembers.
func (p *Peers) GetMembers() consensus.Members {
	if p.storage != nil {
		members, _ := p.storage.GetMembers()
		return members
	}
	if p.adopted.IsChanged() {
		return p.adopted
	}
	return consensus.NewMembers(max(1, len(p.Addresses)), p.Addresses)
}

// AdoptMembers takes this replica's index from a stored membership, and reports whether that has its address. It precedes Open.
func (p *Peers) AdoptMembers(members consensus.Members) bool {
	own, found := members.FindAddress(p.GetAddress())
	if found {
		p.Address, p.Index, p.adopted = own.Address, own.Index, members
	}
	return found
}

// ListOthers returns every member but this replica.
func (p *Peers) ListOthers() []ledgerapi.Replica {
	return slices.DeleteFunc(slices.Clone(p.GetMembers().List), func(member ledgerapi.Replica) bool { return member.Index == p.Index })
}

// ListOtherVoters returns the index of every voter but this replica.
func (p *Peers) ListOtherVoters() []int {
	return slices.DeleteFunc(p.GetMembers().ListVoters(), func(index int) bool { return index == p.Index })
}

// CountVoters returns the number of voters, which may include this replica.
func (p *Peers) CountVoters() int { return len(p.GetMembers().ListVoters()) }

// findAddress returns an empty address for an unknown index.
func (p *Peers) findAddress(index int) string {
	contact, _ := p.GetMembers().FindIndex(index)
	if p.storage != nil {
		contact, _ = p.storage.FindContact(index)
	}
	return contact.Address
}

// runLinks keeps a link to each other member, for as long as this replica is one.
func (g *Group) runLinks(ctx context.Context) error {
	cancels := map[int]context.CancelFunc{}
	for {
		members, changed := g.storage.GetMembers()
		_, isMember := members.FindIndex(g.Peers.Index)
		for index, linked := range g.links {
			member, found := members.FindIndex(index)
			isExpected := isMember && found && linked != nil
			if cancel := cancels[index]; isExpected && cancel == nil {
				cancels[index] = g.startLink(ctx, linked)
			} else if !isExpected && cancel != nil {
				time.AfterFunc(linkCloseDelay, cancel)
				delete(cancels, index)
			}
			if isExpected {
				linked.isLearner.Store(member.IsLearner)
			}
		}
		if members.IsChanged() {
			g.Logger.Info("the ledger's replicas", "members", members.List)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// runRemovalAnnouncements keeps sending the membership to the addresses of removed replicas. Those that return with old directories
// know only each other, and would otherwise resume as a second ledger.
func (g *Group) runRemovalAnnouncements(ctx context.Context) error {
	for wait.Sleep(ctx, removalAnnouncementInterval) {
		members := g.Peers.GetMembers()
		if _, isMember := members.FindAddress(g.Peers.GetAddress()); !isMember {
			continue
		}
		path := buildStatusPath(consensus.Announcement{Members: members})
		roundContext, cancel := context.WithTimeout(ctx, statusTimeout)
		var requests sync.WaitGroup
		for _, address := range members.RemovedAddresses {
			// Normally nothing listens there.
			requests.Go(func() { _ = g.Peers.FetchAddress(roundContext, address, path, func(io.Reader) error { return nil }) })
		}
		requests.Wait()
		cancel()
	}
	return nil
}

func (g *Group) startLink(ctx context.Context, started *link) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	g.tasks.Go(func() error {
		started.maintainConnections(ctx, g.Logger)
		return nil
	})
	if g.sendsKeepalives() {
		g.tasks.Go(func() error {
			started.maintainSpareConnections(ctx)
			return nil
		})
	}
	return cancel
}

// AdvanceChange takes one step toward goal under a local Leadership, and reports whether goal was already reached.
// Its errors are those of consensus.Storage.PlanChange and of Commit.
func (g *Group) AdvanceChange(ctx context.Context, leadership *Leadership, goal ledgerapi.ReplicaChange) (isComplete bool, _ error) {
	step, err := g.storage.PlanChange(ctx, remoteReplicas{g}, goal)
	switch {
	case err != nil:
		return false, err
	case step.YieldsLeadership:
		offerValue(g.yieldRequests, struct{}{})
		return false, nil
	case step.Change != nil:
		applyEmpty := func(position store.Position) error { return g.StateMachine.ApplyCommand(position, nil) }
		return false, g.commitProposal(leadership, &proposal{change: step.Change, apply: applyEmpty})
	}
	return true, nil
}
