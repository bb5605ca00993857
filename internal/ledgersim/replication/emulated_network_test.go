package replication

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	emulatedDelay          = 4 * time.Millisecond
	emulatedBytesPerSecond = 10_000_000
)

// emulatedNetwork runs Groups on synctest's clock, with delay between any two of them.
type emulatedNetwork struct {
	pipeNetwork
	t        *testing.T
	replicas []*emulatedReplica
	delay    time.Duration
	// addedDelay is a time.Duration by which every route has become longer.
	addedDelay atomic.Int64
	// A connection that carries a segment of over 1,000 bytes while dropsLargeSegments is set delivers nothing more.
	dropsLargeSegments atomic.Bool
	// While isTCPOnly is set, every datagram is lost. As in TCP, the first segment after a pause needs no acknowledgement.
	isTCPOnly atomic.Bool
}

// emulatedReplica is also the net.PacketConn of its Group.
type emulatedReplica struct {
	net.PacketConn
	group     *Group
	network   *emulatedNetwork
	datagrams chan []byte
	// stallEndTime is when its TCP connections make progress again, in both directions.
	stallEndTime atomic.Pointer[time.Time]
	// Clients fill its inbound link during the stall if isSaturated. Nothing leaves it if isDead.
	isSaturated, isDead atomic.Bool
	// Datagrams reach it during the stall if hasClearLink.
	hasClearLink atomic.Bool
	// isCutFrom stalls single paths forever.
	isCutFrom   [replicaCountMax]atomic.Bool
	sentBytes   atomic.Int64
	differences prefixDifferences
	// isDiskHung blocks each write of its log.
	isDiskHung atomic.Bool
}

func startEmulatedNetwork(t *testing.T, replicaCount int) *emulatedNetwork {
	return startEmulatedNetworkWithDelay(t, replicaCount, emulatedDelay)
}

func startEmulatedNetworkWithDelay(t *testing.T, replicaCount int, delay time.Duration) *emulatedNetwork {
	n := &emulatedNetwork{pipeNetwork: pipeNetwork{listeners: map[string]*pipeListener{}}, t: t, delay: delay}
	var addresses []string
	for index := range replicaCount {
		ctx, cancel := context.WithCancel(context.Background())
		addresses = append(addresses, fmt.Sprint("192.0.2.1:", index+1))
		n.listeners[addresses[index]] = &pipeListener{connections: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
		n.replicas = append(n.replicas, &emulatedReplica{network: n, datagrams: make(chan []byte, queuedMessagesMax)})
		n.replicas[index].stallConnections(0)
	}
	positions := make([]wait.Value[store.Position], replicaCount)
	for index, r := range n.replicas {
		positions[index].Store(store.Position{})
		membership := Membership{
			Addresses: addresses, Index: index, Listener: n.listeners[addresses[index]], Datagrams: r, CountReceivedBytes: r.countReceivedBytes,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				server, err := n.dialListener(ctx, network, address)
				if err != nil {
					return nil, err
				}
				client, proxy := net.Pipe()
				go n.copyWithDelay(proxy, server, index, slices.Index(addresses, address))
				go n.copyWithDelay(server, proxy, slices.Index(addresses, address), index)
				return client, nil
			},
		}
		scheduler := egress.NewScheduler(true)
		scheduler.StartPacing(emulatedBytesPerSecond)
		peers := require.Value(NewPeers(membership, ledger.NewPrivateKey(ledger.Seed{1})))
		peers.Differences = &r.differences
		r.group = require.Value(Open(Config{
			Directory: t.TempDir(), Peers: peers,
			StateMachine: &positionStateMachine{positions, index}, Watermarks: hangingWatermarks{require.Value(NewWatermarkFile(t.TempDir(), "replica", ".")), r},
			Egress: scheduler, SaturationBytesPerSecond: emulatedBytesPerSecond / 2, Logger: slog.New(slog.DiscardHandler),
		}))
		r.group.Start(http.NotFoundHandler())
		t.Cleanup(func() { require.NoError(t, r.group.Close()) })
	}
	time.Sleep(electionWaitTimeout)
	return n
}

func (n *emulatedNetwork) copyWithDelay(source, destination net.Conn, senderIndex, recipientIndex int) {
	ctx, sender, recipient := n.t.Context(), n.replicas[senderIndex], n.replicas[recipientIndex]
	segments := bufferSegments(source, func(length int) { sender.sentBytes.Add(int64(length)) })
	defer destination.Close()
	isDropped, previousTime := false, time.Now()
	for next := range segments {
		if isDropped = isDropped || (len(next.data) > 1000 && n.dropsLargeSegments.Load()); isDropped {
			continue
		}
		if delay := time.Until(next.sendTime.Add(n.delay + time.Duration(n.addedDelay.Load()))); delay > 0 { // Timers that are due at once crash the race detector under synctest.
			wait.Sleep(ctx, delay)
		}
		needsAcknowledgement := !n.isTCPOnly.Load() || time.Since(previousTime) < electionTimeout
		for ctx.Err() == nil && ((needsAcknowledgement && sender.isStalled()) || recipient.isStalled() || sender.isCutFrom[recipientIndex].Load()) {
			wait.Sleep(ctx, TickInterval)
		}
		previousTime = time.Now()
		_, _ = destination.Write(next.data) // It fails only for a closed connection.
	}
}

// getRoles requires that all replicas know a leader.
func (n *emulatedNetwork) getRoles() (leadership *Leadership, leader *emulatedReplica, followers []*emulatedReplica) {
	for _, r := range n.replicas {
		if current := require.Value(r.group.WaitForLeadership(n.t.Context())); current.IsLocal {
			leadership, leader = current, r
		} else {
			followers = append(followers, r)
		}
	}
	return leadership, leader, followers
}

func (r *emulatedReplica) commitCommand(leadership *Leadership, command []byte) error {
	return r.group.Commit(leadership, command, func(position store.Position) error { return r.group.StateMachine.ApplyCommand(position, nil) })
}

func (r *emulatedReplica) stallConnections(duration time.Duration) {
	r.stallEndTime.Store(new(time.Now().Add(duration)))
}

func (r *emulatedReplica) isStalled() bool { return time.Now().Before(*r.stallEndTime.Load()) }

func (r *emulatedReplica) countReceivedBytes() (uint64, error) {
	if r.isSaturated.Load() && r.isStalled() {
		return uint64(time.Now().UnixMilli()) * emulatedBytesPerSecond / 1000, nil
	}
	return 0, nil
}

func (r *emulatedReplica) WriteTo(datagram []byte, address net.Addr) (int, error) {
	if !r.isDead.Load() && !r.network.isTCPOnly.Load() {
		offerValue(r.network.replicas[address.(*net.UDPAddr).Port-1].datagrams, datagram)
	}
	return len(datagram), nil
}

// ReadFrom loses every datagram during a stall, unless hasClearLink is set.
func (r *emulatedReplica) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		select {
		case <-r.network.t.Context().Done():
			return 0, nil, net.ErrClosed
		case datagram := <-r.datagrams:
			if !r.isStalled() || r.hasClearLink.Load() {
				return copy(buffer, datagram), nil, nil
			}
		}
	}
}

func (*emulatedReplica) SetWriteDeadline(time.Time) error { return nil }

func (*emulatedReplica) Close() error { return nil }
