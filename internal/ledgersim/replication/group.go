package replication

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	logInterval    = 10 * time.Second
	joinRetryDelay = 100 * time.Millisecond
)

// Config holds the parts of a Group.
type Config struct {
	// Directory holds the Raft log, on FileSystem or by default the operating system's.
	Directory  string
	FileSystem vfs.FS
	// Disk measures the space that this replica reports to the others. It is optional.
	Disk         *diskspace.Monitor
	Peers        *Peers
	StateMachine consensus.StateMachine
	Watermarks   consensus.WatermarkStore
	// IsFirstStart is set if no copy of the ledger's directory has ever been run.
	IsFirstStart bool
	// ObjectionWindow and HeadAgeMax are as in consensus.Config.
	ObjectionWindow, HeadAgeMax time.Duration
	// PrepareCommand, unless nil, runs on its own goroutine when a large command has arrived, which may never be committed.
	// It must not block, or modify command.
	PrepareCommand func(command []byte)
	// IsFast is as in consensus.Config.
	IsFast bool
	// Egress learns the state of the network link from the pings to the other replicas.
	Egress *egress.Scheduler
	// SaturationBytesPerSecond is an inbound rate above that of all admitted traffic, and below that of the link.
	SaturationBytesPerSecond float64
	Logger                   *slog.Logger
}

// Group is one replica's part in replication. It is safe for concurrent use.
type Group struct {
	Config
	log       *store.RaftLog
	storage   *consensus.Storage
	reads     *readScheduler
	startTime time.Time
	clock     *agreedClock
	// lateSampling is for ComputeBlockTime.
	lateSampling sync.Once
	// links has an element for every possible index, and nil at this replica's. Only those of members are connected.
	links    []*link
	inbox    chan *raftpb.Message
	receiver *receiver
	// keepalives holds those that arrived as datagrams or on spare connections.
	keepalives  chan *raftpb.Message
	isCongested atomic.Bool

	appliedIndex wait.Value[uint64]
	leadership   wait.Value[leadershipState]
	// isVoting is set while a session runs.
	isVoting atomic.Bool
	// joinErr holds the result of the last attempt to join.
	joinErr atomic.Pointer[error]
	// stepDownTerms holds the term of a local Leadership that must end.
	stepDownTerms chan uint64
	suggestions   chan []int
	yieldRequests chan struct{}
	// lastLocal is the last local Leadership, until TakeSuccessor has found its successor.
	lastLocal atomic.Pointer[Leadership]

	// proposalMutex admits one proposal at a time, which is in pendingProposal until it is applied or abandoned.
	proposalMutex   sync.Mutex
	pendingProposal atomic.Pointer[proposal]
	proposals       chan *proposal

	// lifetime ends with Close or with the first failure of one of tasks.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	tasks    *errgroup.Group
}

// Open loads the Raft log and binds the replica's address. Start begins to replicate.
func Open(config Config) (*Group, error) {
	config.Peers.isFast.Store(config.IsFast)
	config.Disk = cmp.Or(config.Disk, new(diskspace.Monitor))
	log, err := store.OpenRaftLog(cmp.Or(config.FileSystem, vfs.Default), config.Directory)
	if err != nil {
		return nil, err
	}
	g := &Group{
		Config: config, log: log, links: make([]*link, consensus.IndexCount),
		inbox: make(chan *raftpb.Message, queuedMessagesMax), proposals: make(chan *proposal), reads: newReadScheduler(),
		stepDownTerms: make(chan uint64, 1), suggestions: make(chan []int, 1), yieldRequests: make(chan struct{}, 1),
		startTime: time.Now(), clock: newAgreedClock(time.Now()), keepalives: make(chan *raftpb.Message, queuedMessagesMax),
	}
	for index := range g.links {
		if index != g.Peers.Index && !g.isSingle() {
			g.links[index] = newLink(g.Peers, g.Egress, g.links, index)
		}
	}
	g.receiver = newReceiver(g.links, g.inbox)
	g.receiver.differences, g.receiver.prepareCommand = g.Peers.Differences, g.PrepareCommand
	g.receiver.keepalives = g.keepalives
	err = g.openStorage()
	if err == nil && !g.isSingle() {
		err = g.Peers.bindSockets(g.Logger)
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	g.leadership.Store(leadershipState{lossTime: time.Now()})
	g.lifetime, g.cancel = context.WithCancelCause(context.Background())
	g.tasks, g.lifetime = errgroup.WithContext(g.lifetime)
	return g, nil
}

func (g *Group) isSingle() bool { return g.Peers.IsSingle() }

func (g *Group) sendsKeepalives() bool { return g.Peers.Datagrams != nil || g.Peers.DialContext == nil }

func (g *Group) openStorage() (err error) {
	g.storage, err = consensus.OpenStorage(consensus.Config{
		Index: g.Peers.Index, Address: g.Peers.GetAddress(), ReplicaCount: g.Peers.CountVoters(), Addresses: g.Peers.Addresses,
		Log: g.log, Watermarks: g.Watermarks,
		StateMachine: proposalApplier{g.StateMachine, g}, IsFirstStart: g.IsFirstStart,
		GetTime: time.Now, ObjectionWindow: g.ObjectionWindow, HeadAgeMax: g.HeadAgeMax, IsFast: g.IsFast,
	})
	if err != nil {
		return err
	}
	g.Peers.storage = g.storage
	g.appliedIndex.Store(g.storage.GetStatus().AppliedIndex)
	if g.isSingle() {
		return g.storage.CheckAlone()
	}
	return nil
}

// Start replicates until Close. The other replicas reach handler through their Peers.
func (g *Group) Start(handler http.Handler) {
	if !g.isSingle() {
		g.tasks.Go(func() error { return g.runLinks(g.lifetime) })
		g.tasks.Go(func() error { return g.runRemovalAnnouncements(g.lifetime) })
		routes := http.NewServeMux()
		routes.HandleFunc(messagesPath, g.receiveMessages)
		routes.HandleFunc(statusPath, g.serveStatus)
		routes.HandleFunc(barrierPath, g.serveBarrier)
		routes.HandleFunc(tailPath, g.serveTail)
		routes.Handle("/", handler)
		g.tasks.Go(func() error { return g.reads.requestReads(g.lifetime) })
		g.tasks.Go(func() error { return g.Peers.serveReplicas(g.lifetime, routes) })
	}
	if g.Peers.Datagrams != nil {
		g.tasks.Go(func() error { return g.receiveDatagrams(g.lifetime) })
		g.tasks.Go(func() error { return g.sendProbes(g.lifetime) })
	}
	if !g.isSingle() && g.sendsKeepalives() {
		g.tasks.Go(func() error { return g.runCongestionDetection(g.lifetime) })
	}
	g.tasks.Go(func() error { return g.runClockSampling(g.lifetime) })
	g.tasks.Go(g.runSessions)
}

func (g *Group) runSessions() error {
	var rejoin *consensus.RejoinError
	for {
		err := g.joinGroup(g.lifetime, rejoin)
		if err == nil {
			err = g.runSession(g.lifetime)
		}
		switch {
		case g.lifetime.Err() != nil:
			return nil
		case !errors.As(err, &rejoin):
			return err
		case rejoin.IsRemoved:
			g.leadership.Store(leadershipState{}) // Its clients must not wait for an election.
		}
		g.Logger.Warn("joining the other replicas again", "reason", err)
	}
}

// joinGroup returns when the replica may take part in Raft.
func (g *Group) joinGroup(ctx context.Context, rejoin *consensus.RejoinError) error {
	logSampler := rate.Sometimes{Interval: logInterval}
	for {
		err := g.storage.Join(ctx, remoteReplicas{g}, rejoin)
		g.appliedIndex.Store(g.storage.GetStatus().AppliedIndex)
		g.joinErr.Store(&err)
		if !errors.Is(err, consensus.ErrNotJoined) || !wait.Sleep(ctx, joinRetryDelay) {
			return err
		}
		logSampler.Do(func() { g.Logger.Warn("this replica does not take part yet", "reason", err) })
		if errors.Is(err, consensus.ErrNotMember) {
			wait.Sleep(ctx, statusTimeout)
		}
	}
}

// Lifetime ends when the Group stops. Its cause is the failure, if there was one.
func (g *Group) Lifetime() context.Context { return g.lifetime }

// Fail stops replication, and makes cause the cause of Lifetime.
func (g *Group) Fail(cause error) { g.cancel(cause) }

// GetJoinError returns the reason for which this replica does not take part in Raft, or nil.
func (g *Group) GetJoinError() error {
	if err := g.joinErr.Load(); err != nil {
		return *err
	}
	return nil
}

// GetProgress is consensus.Storage.GetProgress.
func (g *Group) GetProgress() (_ consensus.Progress, found bool) { return g.storage.GetProgress() }

// FindProposer is consensus.Storage.FindProposer.
func (g *Group) FindProposer() (index int, found bool) { return g.storage.FindProposer() }

// SubmitReport is consensus.Storage.SubmitReport.
func (g *Group) SubmitReport(report consensus.Report) error { return g.storage.SubmitReport(report) }

// IsVoting reports whether this replica takes part in Raft.
func (g *Group) IsVoting() bool { return g.isVoting.Load() }

// IsConnected reports whether the other replica at index answers.
func (g *Group) IsConnected(index int) bool { return g.links[index].isConnected.Load() }

// HasMajorityWithSpace reports whether a majority remains without the other replicas that last reported a low disk.
func (g *Group) HasMajorityWithSpace() bool {
	count := g.Peers.CountVoters()
	for _, index := range g.Peers.ListOtherVoters() {
		if g.links[index].isDiskLow.Load() {
			count--
		}
	}
	return count > g.Peers.CountVoters()/2
}

// Close stops replication and releases the log. It must be called once.
func (g *Group) Close() error {
	g.cancel(nil)
	_ = g.tasks.Wait() // Lifetime reports a failure.
	g.Peers.Close()
	return g.log.Close()
}

// GetAppliedIndex returns the index of the last entry that this replica has applied.
func (g *Group) GetAppliedIndex() uint64 {
	appliedIndex, _ := g.appliedIndex.Load()
	return appliedIndex
}

// WaitUntilApplied returns once this replica has applied the entry at index.
func (g *Group) WaitUntilApplied(ctx context.Context, index uint64) error {
	for {
		appliedIndex, advanced := g.appliedIndex.Load()
		if appliedIndex >= index {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
