package replication

import (
	"net"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

type hangingWatermarks struct {
	consensus.WatermarkStore
	replica *emulatedReplica
}

func (w hangingWatermarks) SaveWatermark(watermark consensus.Watermark) error {
	for ctx := w.replica.network.t.Context(); w.replica.isDiskHung.Load() && ctx.Err() == nil; {
		wait.Sleep(ctx, TickInterval)
	}
	return w.WatermarkStore.SaveWatermark(watermark)
}

// The hung write holds a mutex, which would stop synctest's clock. A slow machine can only end the Leadership earlier.
func TestReplicaWhoseDiskHangsStopsServing(t *testing.T) {
	for name, isLeader := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startEmulatedNetwork(t, 3)
			findReplica := func(isLocal bool) (found *emulatedReplica, leadership *Leadership) {
				waittest.WaitUntil(t, "a replica has the role", func() bool {
					for _, found = range n.replicas {
						if leadership, _ = found.group.GetLeadership(); leadership != nil && leadership.IsLocal == isLocal {
							return true
						}
					}
					return false
				})
				return found, leadership
			}
			hung, hungLeadership := findReplica(isLeader)
			leader, leadership := findReplica(true)
			hung.isDiskHung.Store(true)
			go func() { _ = leader.commitCommand(leadership, []byte("block")) }()
			// These ticks are lost on a slow machine as Raft's are. A leader's commit times out only after 600.
			for ticks, tickCount := time.Tick(TickInterval), 0; hungLeadership.Lifetime.Err() == nil; tickCount++ {
				if <-ticks; tickCount == 400 {
					t.Fatalf("the replica still serves after %d ticks", tickCount)
				}
			}
			hung.isDiskHung.Store(false)
			waittest.WaitUntil(t, "the replica serves again", func() bool {
				current, _ := hung.group.GetLeadership()
				return current != nil
			})
		})
	}
}

func TestSilentlyLostAppendConnectionsAreReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := startEmulatedNetwork(t, 3)
		leadership, leader, _ := n.getRoles()
		n.dropsLargeSegments.Store(true)
		time.AfterFunc(time.Second, func() { n.dropsLargeSegments.Store(false) })
		startTime := time.Now()
		require.NoError(t, leader.commitCommand(leadership, make([]byte, 4000)))
		require.Equal(t, true, time.Since(startTime) > time.Second && time.Since(startTime) < 6*time.Second)
	})
}

func TestOwnNameOnLoopbackIsReplacedOnlyIfAnotherReplicaIsRemote(t *testing.T) {
	ips := map[string]string{"alpha": "127.0.1.1", "beta": "192.0.2.2", "gamma": "127.0.0.3", "127.0.0.1": "127.0.0.1"}
	lookupIP := func(host string) ([]net.IP, error) { return []net.IP{net.ParseIP(ips[host])}, nil }
	for expected, addresses := range map[string][]string{
		":1": {"alpha:1", "beta:1"}, "alpha:1": {"alpha:1", "gamma:1"}, "beta:1": {"beta:1", "alpha:1"}, "127.0.0.1:1": {"127.0.0.1:1", "beta:1"},
	} {
		require.Equal(t, expected, Membership{Addresses: addresses}.SelectListenAddress(lookupIP))
	}
}
