package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// electionWaitTimeout covers an election between continents that starts at the longest timeout.
const electionWaitTimeout = 4 * electionTimeout

var (
	// ErrNoLeader means that this replica cannot know the current state.
	ErrNoLeader = errors.New("this replica is catching up, cannot reach a majority of the replicas, or waits for the nodes' reports; use another endpoint")
	// ErrLeadershipEnded means that a command may or may not be committed later.
	ErrLeadershipEnded = errors.New("the ledger's leader changed; the request may or may not have taken effect")
)

// Leadership is a period in which this replica is the leader or in contact with it. It begins only when
// the replica has applied everything that was committed before.
type Leadership struct {
	// Lifetime ends with the period.
	Lifetime    context.Context
	LeaderIndex int
	// IsLocal reports whether this replica is the leader.
	IsLocal bool
	Term    uint64
}

type leadershipState struct {
	// current has been nil since lossTime, or is the Leadership in progress.
	current  *Leadership
	lossTime time.Time
}

// GetLeadership returns the Leadership in progress, or nil, and a channel that closes when that changes.
func (g *Group) GetLeadership() (*Leadership, <-chan struct{}) {
	state, replaced := g.leadership.Load()
	return state.current, replaced
}

// WaitForLeadership waits for an election that has just begun. Once the replica has lacked a leader for
// Membership.ElectionWaitTimeout, it returns ErrNoLeader at once.
func (g *Group) WaitForLeadership(ctx context.Context) (*Leadership, error) {
	for {
		state, replaced := g.leadership.Load()
		if state.current != nil {
			return state.current, nil
		}
		var recheck <-chan time.Time
		timeout := time.After(g.Peers.ElectionWaitTimeout - time.Since(state.lossTime))
		if g.isSingle() && !g.needsEvidence() {
			// A single replica always wins, however slow its disk is. It can only begin to need evidence.
			timeout, recheck = nil, time.After(electionWaitTimeout)
		}
		select {
		case <-replaced:
		case <-recheck:
		case <-timeout:
			return nil, ErrNoLeader
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-g.lifetime.Done():
			return nil, fmt.Errorf("the ledger has stopped: %w", context.Cause(g.lifetime))
		}
	}
}

// needsEvidence reports whether this replica has a proposal that does not pass merely with time.
func (g *Group) needsEvidence() bool {
	progress, _ := g.GetProgress()
	return progress.Threshold > 0 || progress.Objection != nil
}

// StepDown causes an election if this replica leads. It does not wait for it.
func (g *Group) StepDown() {
	if leadership, _ := g.GetLeadership(); leadership != nil && leadership.IsLocal {
		offerValue(g.stepDownTerms, leadership.Term)
	}
}

// SuggestLeaders is consensus.Node.SuggestLeaders. It does not wait.
func (g *Group) SuggestLeaders(indexes []int) { offerValue(g.suggestions, indexes) }

// handoverError is the cause that ends a Leadership which this replica has handed over.
type handoverError struct{ successorIndex int }

func (handoverError) Error() string { return ErrLeadershipEnded.Error() }

func (handoverError) Unwrap() error { return ErrLeadershipEnded }

// IsHandedOver reports whether l has ended because this replica, its leader, has passed it to another.
func (l *Leadership) IsHandedOver() bool {
	_, found := errors.AsType[handoverError](context.Cause(l.Lifetime))
	return found
}

// TakeSuccessor returns the replica to which this one has handed over its last Leadership. It finds that once, from the end of the Lifetime on.
func (g *Group) TakeSuccessor() (index int, found bool) {
	last := g.lastLocal.Load()
	if last == nil {
		return 0, false
	}
	handover, found := errors.AsType[handoverError](context.Cause(last.Lifetime))
	return handover.successorIndex, found && g.lastLocal.CompareAndSwap(last, nil)
}

type proposal struct {
	term    uint64
	command []byte
	// change, unless nil, replaces command. apply is then called only if the entry has become an empty one.
	change *consensus.Change
	apply  func(store.Position) error
	result chan error
}

// Commit replicates command under a local Leadership. Once a majority has synced it, apply is called in
// place of StateMachine.ApplyCommand, and Commit returns its result. After ErrLeadershipEnded, apply is
// never called, and ApplyCommand receives the command if it is committed after all.
func (g *Group) Commit(leadership *Leadership, command []byte, apply func(store.Position) error) error {
	return g.commitProposal(leadership, &proposal{command: command, apply: apply})
}

func (g *Group) commitProposal(leadership *Leadership, proposed *proposal) error {
	g.proposalMutex.Lock()
	defer g.proposalMutex.Unlock()
	// No proposal follows an abandoned one in its term. So the next entry of that term is the pending one.
	if leadership.Lifetime.Err() != nil {
		return ErrLeadershipEnded
	}
	proposed.term, proposed.result = leadership.Term, make(chan error, 1)
	g.pendingProposal.Store(proposed)
	select {
	case g.proposals <- proposed:
	case <-leadership.Lifetime.Done():
	}
	select {
	case err := <-proposed.result:
		return err
	case <-leadership.Lifetime.Done():
	}
	isAbandoned := g.pendingProposal.CompareAndSwap(proposed, nil)
	if isAbandoned {
		return ErrLeadershipEnded
	}
	return <-proposed.result
}

// proposalApplier is the StateMachine, except that the pending proposal is applied by its own function.
type proposalApplier struct {
	consensus.StateMachine
	group *Group
}

func (a proposalApplier) ApplyCommand(position store.Position, command []byte) error {
	return a.applyEntry(position, func(own *proposal) error {
		if own != nil {
			return own.apply(position)
		}
		return a.group.StateMachine.ApplyCommand(position, command)
	})
}

func (a proposalApplier) ApplyMembers(members consensus.Members) error {
	return a.applyEntry(members.Position, func(*proposal) error { return a.group.StateMachine.ApplyMembers(members) })
}

// applyEntry passes the pending proposal to apply if the entry at position is that one, and otherwise nil.
func (a proposalApplier) applyEntry(position store.Position, apply func(own *proposal) error) error {
	g := a.group
	pending := g.pendingProposal.Load()
	isOwn := pending != nil && pending.term == position.Term && g.pendingProposal.CompareAndSwap(pending, nil)
	if !isOwn {
		pending = nil
	}
	err := apply(pending)
	if err == nil {
		g.appliedIndex.Store(position.Index)
	}
	if isOwn {
		pending.result <- err
	}
	return err
}
