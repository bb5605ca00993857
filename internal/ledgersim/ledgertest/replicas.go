package ledgertest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/fileio/fileiotest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const machinesMax = 8

// ReplicaSet is a replicated ledger in this process, whose replicas can be stopped and cut off.
//
// Raft's clock runs only from a fault until WaitForLeader returns, and a ping times out only if its link is cut.
// So a slow machine cannot cause an election or a disconnection that the test does not expect.
type ReplicaSet struct {
	// Servers holds the latest server of each replica, which may be closed.
	Servers     []*Server
	Directories []string
	// WatermarkDirectories holds the memory-backed storage of each machine.
	WatermarkDirectories []string
	// DialCount counts all dials between replicas.
	DialCount atomic.Int64
	// FailedDialCount counts the dials to a stopped or isolated replica.
	FailedDialCount atomic.Int64

	t      testing.TB
	config service.Config
	// addresses has room for the replicas of AddMachine, which follow the first initialCount.
	addresses    []string
	initialCount int
	// listenAddresses changes with each start, so that no port has to stay free meanwhile.
	listenAddresses []atomic.Pointer[string]
	isIsolated      []atomic.Bool
	isClockStopped  atomic.Bool
	ticks           []chan time.Time
}

// NewReplicaSet returns count stopped replicas. Replica 0 has the ledger in directory, and the others only its key.
func NewReplicaSet(t testing.TB, directory string, count int, config service.Config) *ReplicaSet {
	set := &ReplicaSet{
		Servers: make([]*Server, count), Directories: make([]string, count), t: t, config: config, initialCount: count,
		listenAddresses: make([]atomic.Pointer[string], machinesMax), isIsolated: make([]atomic.Bool, machinesMax), ticks: make([]chan time.Time, machinesMax),
	}
	for index := range machinesMax {
		set.addresses = append(set.addresses, fmt.Sprintf("replica%d.invalid:1", index))
	}
	for index := range count {
		set.Directories[index] = directory
		set.WatermarkDirectories = append(set.WatermarkDirectories, fileiotest.NewMemoryDirectory(t))
		if index > 0 {
			set.ReplaceDisk(index)
		}
	}
	return set
}

// AddMachine returns the index of a stopped replica with only the producer key of the replica at sourceIndex. It starts with all earlier
// ones as its contacts, and Start returns once it has been added to the ledger.
func (s *ReplicaSet) AddMachine(sourceIndex int) (index int) {
	index = len(s.Servers)
	s.Servers, s.Directories = append(s.Servers, nil), append(s.Directories, s.Directories[sourceIndex])
	s.WatermarkDirectories = append(s.WatermarkDirectories, fileiotest.NewMemoryDirectory(s.t))
	s.ReplaceDisk(index)
	return index
}

// MoveReplica replaces the replica at oldIndex by one on a new machine. The result connects its announced URL to its latest server.
func (s *ReplicaSet) MoveReplica(oldIndex int, producerKey *ledger.PrivateKey) (connectURL func()) {
	newIndex := s.AddMachine(oldIndex)
	var handler atomic.Pointer[http.Handler]
	handler.Store(new(http.NotFoundHandler()))
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { (*handler.Load()).ServeHTTP(writer, request) }))
	s.t.Cleanup(front.Close)
	change := ledgerapi.ReplicaChange{Add: s.GetAddress(newIndex), URL: front.URL, Remove: s.GetAddress(oldIndex)}
	oldClient, result := require.Value(ledgerhttp.NewFailoverClient(s.Servers[oldIndex].URL, front.URL)), make(chan error)
	go func() {
		_, err := oldClient.ChangeReplicas(s.t.Context(), ChainID, producerKey, change, func(string) {})
		result <- err
	}()
	s.Start(newIndex)
	connectURL = func() { handler.Store(new(s.Servers[newIndex].Handler())) }
	connectURL()
	require.NoError(s.t, <-result)
	return connectURL
}

// GetAddress returns the address at which the replica at index accepts the others.
func (s *ReplicaSet) GetAddress(index int) string { return s.addresses[index] }

// ReplaceDisk gives a stopped replica a directory that holds only the producer key.
func (s *ReplicaSet) ReplaceDisk(index int) {
	key := require.Value(keyfile.Load(filepath.Join(s.Directories[index], datadir.ProducerKeyFileName)))
	s.Directories[index] = s.t.TempDir()
	require.NoError(s.t, keyfile.Save(filepath.Join(s.Directories[index], datadir.ProducerKeyFileName), key))
}

// SetWitness sets Config.Witness for the replicas that start afterwards.
func (s *ReplicaSet) SetWitness(address ledger.Address) { s.config.Witness = address }

// Start starts the given replicas and does not wait for them.
func (s *ReplicaSet) Start(indexes ...int) {
	s.isClockStopped.Store(false)
	for _, index := range indexes {
		config := s.CreateConfig(index)
		config.Membership.Listener, config.Membership.Ticks = require.Value(net.Listen("tcp", "127.0.0.1:0")), s.startTicker(index)
		s.listenAddresses[index].Store(new(config.Membership.Listener.Addr().String()))
		s.Servers[index] = Open(s.t, s.Directories[index], config)
		s.t.Cleanup(func() { s.listenAddresses[index].Store(nil) })
	}
}

// CreateConfig returns the configuration of the replica at index, without a listener and a ticker.
func (s *ReplicaSet) CreateConfig(index int) service.Config {
	config := s.config
	config.WatermarkDirectory = s.WatermarkDirectories[index]
	config.Membership = replication.Membership{
		Addresses: s.addresses[:s.initialCount], Index: index, ElectionWaitTimeout: s.config.Membership.ElectionWaitTimeout,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return s.dialReplica(ctx, index, slices.Index(s.addresses, address))
		},
		WithPingTimeout: func(ctx context.Context, toIndex int, timeout time.Duration) (context.Context, context.CancelFunc) {
			return s.withPingTimeout(ctx, index, toIndex, timeout)
		},
	}
	if membership := &config.Membership; index >= s.initialCount {
		membership.Addresses, membership.Index, membership.Address, membership.Contacts = nil, 0, s.addresses[index], s.addresses[:index]
	}
	config.Logger = slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("replica", index)
	return config
}

func (s *ReplicaSet) startTicker(index int) <-chan time.Time {
	ticks, ctx := make(chan time.Time, 1), s.t.Context()
	s.ticks[index] = ticks
	go func() {
		for wait.Sleep(ctx, replication.TickInterval) {
			if !s.isClockStopped.Load() && len(ticks) == 0 {
				ticks <- time.Now()
			}
		}
	}()
	return ticks
}

// SendTick advances the Raft clock of one replica, while those of the others stay stopped.
func (s *ReplicaSet) SendTick(index int) { s.ticks[index] <- time.Now() }

// Reboot clears the memory-backed storage of the given stopped replicas.
func (s *ReplicaSet) Reboot(indexes ...int) {
	for _, index := range indexes {
		s.WatermarkDirectories[index] = fileiotest.NewMemoryDirectory(s.t)
	}
}

// Stop closes the given replicas.
func (s *ReplicaSet) Stop(indexes ...int) {
	s.isClockStopped.Store(false)
	for _, index := range indexes {
		s.listenAddresses[index].Store(nil)
		require.NoError(s.t, s.Servers[index].Close())
	}
}

// SetIsolated starts or ends the silent loss of all traffic between a replica and the others.
func (s *ReplicaSet) SetIsolated(index int, isIsolated bool) {
	s.isClockStopped.Store(false)
	s.isIsolated[index].Store(isIsolated)
}

// WaitForLeader returns the leader once it is among the given replicas and all of them follow it.
func (s *ReplicaSet) WaitForLeader(indexes ...int) (leaderIndex int) {
	s.t.Helper()
	waittest.WaitUntil(s.t, fmt.Sprint("one of replicas ", indexes, " leads the others"), func() bool {
		hasLeader := s.findLeader(indexes) >= 0
		s.isClockStopped.Store(hasLeader)
		leaderIndex = s.findLeader(indexes) // A timeout may have preceded the suspension.
		return hasLeader && leaderIndex >= 0
	})
	return leaderIndex
}

// findLeader returns the one of indexes that the others follow, or -1.
func (s *ReplicaSet) findLeader(indexes []int) int {
	leaderIndex := -1
	terms := map[uint64]bool{}
	for _, index := range indexes {
		status := require.Value(s.Servers[index].Client.GetReplicaStatus(s.t.Context()))
		terms[status.Term] = true
		if status.IsLeader {
			leaderIndex = index
		}
	}
	if len(terms) > 1 {
		return -1
	}
	return leaderIndex
}

func (s *ReplicaSet) isLinkCut(fromIndex, toIndex int) bool {
	return s.isIsolated[fromIndex].Load() || s.isIsolated[toIndex].Load()
}

// withPingTimeout returns a context that ends after timeout if the link is cut then. A link that has healed needs no
// timeout: TLS detects the lost bytes with the next ping.
func (s *ReplicaSet) withPingTimeout(ctx context.Context, fromIndex, toIndex int, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, func() {
		if s.isLinkCut(fromIndex, toIndex) {
			cancel()
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func (s *ReplicaSet) dialReplica(ctx context.Context, fromIndex, toIndex int) (net.Conn, error) {
	isCut := func() bool { return s.isLinkCut(fromIndex, toIndex) }
	s.DialCount.Add(1)
	if toIndex < 0 {
		return nil, errors.New("the address is unknown")
	}
	address := s.listenAddresses[toIndex].Load()
	if address == nil || isCut() {
		s.FailedDialCount.Add(1)
		return nil, fmt.Errorf("replica %d is unreachable", toIndex)
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", *address)
	if err != nil {
		return nil, err
	}
	return &lossyConnection{Conn: connection, isCut: isCut}, nil
}

// lossyConnection discards the bytes of both directions while isCut returns true.
type lossyConnection struct {
	net.Conn
	isCut func() bool
}

func (c *lossyConnection) Write(content []byte) (int, error) {
	if c.isCut() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if err != nil || !c.isCut() {
			return count, err
		}
	}
}
