package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// The election and ping timeouts are enabled. They run on synctest's clock, so CPU load cannot expire them.
func TestHealthyReplicasKeepTheirTermAndConnections(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("%d replicas", replicaCount), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) { checkStableLeadership(t, replicaCount) })
		})
	}
}

// A ReplicaSet disables the timeout of a ping on a link that is not cut, so its tests cannot show a false one.
func TestPongsThatAreLateByLessThanThreeSecondsCloseNoConnection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		network := &pipeNetwork{listeners: map[string]*pipeListener{}}
		link := startGroups(t, network, 3)[0].links[1]
		time.Sleep(2 * electionWaitTimeout)
		expected := link.connectionTime.Load()
		network.resumeTime.Store(new(time.Now().Add(2900 * time.Millisecond)))
		time.Sleep(10 * time.Second)
		require.Equal(t, true, link.isConnected.Load())
		require.Equal(t, *expected, *link.connectionTime.Load())
	})
}

func checkStableLeadership(t *testing.T, replicaCount int) {
	network := &pipeNetwork{listeners: map[string]*pipeListener{}}
	groups := startGroups(t, network, replicaCount)
	time.Sleep(2 * electionWaitTimeout)
	var leaderships []*Leadership
	for _, group := range groups {
		leaderships = append(leaderships, require.Value(group.WaitForLeadership(t.Context())))
	}
	leaderIndex, expectedDialCount := leaderships[0].LeaderIndex, network.dialCount.Load()
	leader := groups[leaderIndex]

	// The idle period after the last commit exceeds the timeout of a commit.
	const commitTimeout = 30 * time.Second
	const commitCount, idleTimeoutCount = 10, int(commitTimeout/electionTimeout) + 1
	for timeoutCount := 1; timeoutCount <= commitCount+idleTimeoutCount; timeoutCount++ {
		if timeoutCount <= commitCount {
			require.NoError(t, leader.Commit(leaderships[leaderIndex], []byte("command"), func(position store.Position) error {
				return leader.StateMachine.ApplyCommand(position, nil)
			}))
		}
		time.Sleep(electionTimeout)
		for index, group := range groups {
			// A new term, or even a temporary loss of the leader, replaces the pointer.
			if actual, _ := group.GetLeadership(); actual != leaderships[index] {
				t.Fatalf("replica %d has leadership %+v after %d election timeouts, expected the initial one of term %d",
					index, actual, timeoutCount, leaderships[index].Term)
			}
		}
	}
	if dialCount := network.dialCount.Load(); dialCount != expectedDialCount {
		t.Errorf("dialCount is %d, expected %d: a healthy link reconnected", dialCount, expectedDialCount)
	}
}

func TestLeaderWithAWrongClockAndNoSamplesAsksBeforeItDatesABlock(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		group := startGroups(t, &pipeNetwork{listeners: map[string]*pipeListener{}}, 3)[0]
		time.Sleep(clockSampleInterval * 3 / 2)
		require.Equal(t, 2, group.clock.countPeerSamples())
		require.Equal(t, true, group.IsVoting())
		group.clock.mutex.Lock()
		clear(group.clock.peerOriginsMs)
		group.clock.ownOriginsMs = []int64{time.Now().AddDate(1, 0, 0).UnixMilli()}
		group.clock.mutex.Unlock()
		require.Equal(t, time.Now().UnixMilli(), group.ComputeBlockTime().UnixMilli())
	})
}

func startGroups(t *testing.T, network *pipeNetwork, replicaCount int) (groups []*Group) {
	addresses := make([]string, replicaCount)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("replica%d.invalid:1", index)
		ctx, cancel := context.WithCancel(context.Background())
		t.Cleanup(cancel)
		network.listeners[addresses[index]] = &pipeListener{connections: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
	}
	positions := make([]wait.Value[store.Position], replicaCount)
	for index, address := range addresses {
		positions[index].Store(store.Position{})
		membership := Membership{
			Addresses: addresses, Index: index, Listener: network.listeners[address], DialContext: network.dialBuffered,
		}
		group := require.Value(Open(Config{
			Egress:     egress.NewScheduler(true),
			Watermarks: require.Value(NewWatermarkFile(t.TempDir(), "replica", ".")),
			Directory:  t.TempDir(), Peers: require.Value(NewPeers(membership, ledger.NewPrivateKey(ledger.Seed{1}))),
			StateMachine: &positionStateMachine{positions, index}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}))
		group.Start(http.NotFoundHandler())
		t.Cleanup(func() { require.NoError(t, group.Close()) })
		groups = append(groups, group)
	}
	return groups
}

// positionStateMachine stores only the position of the last applied command.
type positionStateMachine struct {
	// positions is shared by all replicas, and index selects the element of this one.
	positions []wait.Value[store.Position]
	index     int
}

func (*positionStateMachine) LoadMembers() (consensus.Members, error) {
	return consensus.Members{}, nil
}

func (*positionStateMachine) ApplyMembers(consensus.Members) error { return errors.ErrUnsupported }

func (m *positionStateMachine) LoadPosition() (store.Position, error) {
	position, _ := m.positions[m.index].Load()
	return position, nil
}

func (m *positionStateMachine) ApplyCommand(position store.Position, _ []byte) error {
	m.positions[m.index].Store(position)
	return nil
}

func (*positionStateMachine) ListHeads() consensus.Heads { return nil }

func (*positionStateMachine) LoadChain([]*raftpb.Entry) (consensus.Chain, error) {
	return consensus.Chain{}, nil
}

func (m *positionStateMachine) CopyState(_ context.Context, index int) error {
	position, _ := m.positions[index].Load()
	return m.ApplyCommand(position, nil)
}

// pipeNetwork connects replicas with net.Pipe, because a read from a socket stops synctest's clock.
type pipeNetwork struct {
	listeners map[string]*pipeListener
	dialCount atomic.Int64
	// resumeTime, if set, is the time before which no dialer receives anything.
	resumeTime atomic.Pointer[time.Time]
}

type delayedConnection struct {
	net.Conn
	network  *pipeNetwork
	lifetime context.Context
	cancel   context.CancelFunc
}

func (c delayedConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	// Concurrent timers that are already due share one context of the race detector in a bubble, which can crash it.
	if resumeTime := c.network.resumeTime.Load(); resumeTime != nil && time.Now().Before(*resumeTime) {
		wait.Sleep(c.lifetime, time.Until(*resumeTime))
	}
	return count, err
}

func (n *pipeNetwork) dialListener(ctx context.Context, _, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	client, server := net.Pipe()
	select {
	case n.listeners[address].connections <- server:
		lifetime, cancel := context.WithCancel(context.Background())
		return delayedConnection{client, n, lifetime, cancel}, nil
	case <-n.listeners[address].closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type pipeListener struct {
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
