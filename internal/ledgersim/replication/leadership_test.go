package replication

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// acceptingStateMachine ignores every command.
type acceptingStateMachine struct{ consensus.StateMachine }

func (acceptingStateMachine) ApplyCommand(store.Position, []byte) error { return nil }

func TestPendingProposalIsAppliedOnlyForAnEntryOfItsTerm(t *testing.T) {
	group, pending := &Group{}, &proposal{term: 3, apply: func(store.Position) error { return io.ErrShortWrite }, result: make(chan error, 1)}
	group.StateMachine = acceptingStateMachine{}
	applier := proposalApplier{group.StateMachine, group}
	group.pendingProposal.Store(pending)
	require.NoError(t, applier.ApplyCommand(store.Position{Index: 7, Term: 4}, nil))
	require.Equal(t, true, errors.Is(applier.ApplyCommand(store.Position{Index: 8, Term: 3}, nil), io.ErrShortWrite))
	require.Equal(t, 7, group.GetAppliedIndex())
}

func TestEndedLeadershipProposesNothing(t *testing.T) {
	const attemptCount = 64
	group := &Group{proposals: make(chan *proposal, attemptCount)}
	lifetime, cancel := context.WithCancel(t.Context())
	cancel()
	for range attemptCount {
		require.Equal(t, true, errors.Is(group.Commit(&Leadership{Lifetime: lifetime}, nil, nil), ErrLeadershipEnded))
	}
	require.Equal(t, 0, len(group.proposals))
}
