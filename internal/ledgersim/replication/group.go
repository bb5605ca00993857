package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const logInterval = 10 * time.Second

// StateMachine is the durable state that a Group replicates.
type StateMachine interface {
	// LoadPosition returns the last entry that the state includes.
	LoadPosition() (store.Position, error)
	// ApplyCommand syncs the effect of a committed command together with its position. An empty command
	// has no other effect. An error stops the Group.
	ApplyCommand(position store.Position, command []byte) error
	// CopyState advances the state to that of the replica at index, or leaves it unchanged.
	CopyState(ctx context.Context, index int) error
}

// Config holds the parts of a Group.
type Config struct {
	// Directory holds the Raft log.
	Directory    string
	Peers        *Peers
	StateMachine StateMachine
	Logger       *slog.Logger
}

// Group is one replica's part in replication. It is safe for concurrent use.
type Group struct {
	Config
	log *store.RaftLog
	// links is indexed like Membership.Addresses, and nil at this replica's index.
	links  []*link
	inbox  chan *raftpb.Message
	window *sendWindow

	applied    wait.Value[store.Position]
	leadership wait.Value[leadershipState]
	// isVoter is set while the directory is taken to hold every entry and vote that it has acknowledged.
	isVoter      atomic.Bool
	hasHadLeader atomic.Bool

	// proposalMutex admits one proposal at a time, which is in pendingProposal until it is applied or abandoned.
	proposalMutex   sync.Mutex
	pendingProposal atomic.Pointer[proposal]
	proposals       chan *proposal

	// lifetime ends with Close or with the first failure of one of tasks.
	lifetime context.Context
	cancel   context.CancelFunc
	tasks    *errgroup.Group
}

// Open loads the Raft log and binds the replica's address. Start begins to replicate.
func Open(config Config) (*Group, error) {
	log, err := store.OpenRaftLog(vfs.Default, config.Directory)
	if err != nil {
		return nil, err
	}
	g := &Group{
		Config: config, log: log, links: make([]*link, config.Peers.CountReplicas()), window: newSendWindow(time.Now()),
		inbox: make(chan *raftpb.Message, queuedMessagesMax), proposals: make(chan *proposal),
	}
	err = g.loadState()
	if err == nil && !g.isSingle() && g.Peers.Listener == nil {
		g.Peers.Listener, err = net.Listen("tcp", g.Peers.Addresses[g.Peers.Index])
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	g.leadership.Store(leadershipState{lossTime: time.Now()})
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	g.tasks, g.lifetime = errgroup.WithContext(g.lifetime)
	return g, nil
}

func (g *Group) isSingle() bool { return g.Peers.CountReplicas() == 1 }

func (g *Group) loadState() error {
	state := &g.log.State
	if state.ReplicaCount > 1 && state.ReplicaCount != g.Peers.CountReplicas() {
		return fmt.Errorf("the directory belongs to one of %d replicas, and as one of %d it could sign a second "+
			"history; pass the same --replicas as before", state.ReplicaCount, g.Peers.CountReplicas())
	}
	state.ReplicaCount = g.Peers.CountReplicas()
	applied, err := g.StateMachine.LoadPosition()
	if err != nil {
		return err
	}
	g.applied.Store(applied)
	g.hasHadLeader.Store(state.HasHadLeader)
	g.isVoter.Store(g.isSingle() || (g.hasOriginalFiles() && applied.Index >= state.Compacted.Index))
	return g.log.SaveState()
}

// Start replicates until Close. The other replicas reach handler through their Peers.
func (g *Group) Start(handler http.Handler) {
	for _, index := range g.Peers.ListOtherIndexes() {
		g.links[index] = newLink(g.Peers, g.window, index)
		g.tasks.Go(func() error {
			g.links[index].maintainConnections(g.lifetime, g.Logger)
			return nil
		})
	}
	if !g.isSingle() {
		routes := http.NewServeMux()
		routes.HandleFunc(messagesPath, g.receiveMessages)
		routes.HandleFunc(statusPath, g.serveStatus)
		routes.HandleFunc(barrierPath, g.serveBarrier)
		routes.Handle("/", handler)
		g.tasks.Go(func() error { return g.Peers.serveReplicas(g.lifetime, routes) })
	}
	g.tasks.Go(g.runSessions)
}

func (g *Group) runSessions() error {
	for {
		err := g.joinGroup(g.lifetime)
		if err == nil {
			err = g.runSession(g.lifetime)
		}
		switch {
		case g.lifetime.Err() != nil:
			return nil
		case !errors.Is(err, errSessionEnded):
			return err
		}
		g.Logger.Warn("joining the other replicas again", "reason", err)
	}
}

// Lifetime ends when the Group stops. Its cause is the failure, if there was one.
func (g *Group) Lifetime() context.Context { return g.lifetime }

// Close stops replication and releases the log. It must be called once.
func (g *Group) Close() error {
	g.cancel()
	_ = g.tasks.Wait() // Lifetime reports a failure.
	g.Peers.Close()
	return g.log.Close()
}

// GetAppliedIndex returns the index of the last entry that this replica has applied.
func (g *Group) GetAppliedIndex() uint64 {
	applied, _ := g.applied.Load()
	return applied.Index
}

// WaitUntilApplied returns once this replica has applied the entry at index.
func (g *Group) WaitUntilApplied(ctx context.Context, index uint64) error {
	for {
		applied, advanced := g.applied.Load()
		if applied.Index >= index {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
