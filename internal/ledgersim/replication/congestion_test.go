package replication

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// failoverTimeout is the longest election timeout, and the time of an election.
const failoverTimeout = 3*electionTimeout/2 + 800*time.Millisecond

func startBursts(duration time.Duration, replicas ...*emulatedReplica) {
	for _, r := range replicas {
		r.isSaturated.Store(true)
		r.stallConnections(duration)
	}
}

func hasLeader(replicas []*emulatedReplica) bool {
	return slices.ContainsFunc(replicas, func(r *emulatedReplica) bool {
		leadership, _ := r.group.GetLeadership()
		return leadership != nil && leadership.IsLocal
	})
}

func TestInboundBurstCausesNoElection(t *testing.T) {
	const duration = 2 * pingTimeout
	for _, replicaCount := range []int{3, 5} {
		for _, test := range []struct{ hitsLeader, hitsFollowers bool }{{true, false}, {false, true}, {true, true}} {
			t.Run(fmt.Sprintf("%d replicas %+v", replicaCount, test), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					leadership, leader, followers := startEmulatedNetwork(t, replicaCount).getRoles()
					if test.hitsLeader {
						startBursts(duration, leader)
					}
					if test.hitsFollowers {
						startBursts(duration, followers...)
					}
					require.NoError(t, leader.commitCommand(leadership, []byte("during the burst")))
					time.Sleep(congestionHoldTime + 2*electionTimeout)
					require.NoError(t, leader.commitCommand(leadership, []byte("after it")))
				})
			})
		}
	}
}

func TestInboundBurstCausesNoElectionWithoutUDP(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		network := startEmulatedNetwork(t, 3)
		network.isTCPOnly.Store(true)
		time.Sleep(3 * echoTimeout)
		leadership, leader, _ := network.getRoles()
		startBursts(congestionDurationMax-2*electionTimeout, leader)
		require.NoError(t, leader.commitCommand(leadership, []byte("during the burst")))
		time.Sleep(congestionHoldTime + 2*electionTimeout)
		require.NoError(t, leader.commitCommand(leadership, []byte("after it")))
	})
}

func TestPathWithLateOrLostEchoesIsNotClear(t *testing.T) {
	for name, test := range map[string]struct {
		lostInterval, lateInterval uint64
		age                        time.Duration
		expected                   bool
	}{
		"rare losses": {19, 100, 0, true}, "losses": {7, 100, 0, false}, "a queue": {100, 5, 0, false}, "silence": {100, 100, echoAgeMax, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				var echoes echoRecord
				for index := uint64(1); index <= 2*probeWindow; index++ {
					roundTrip := time.Second
					if index%test.lateInterval == 0 {
						roundTrip += pongDelayMax
					}
					if index%test.lostInterval != 0 {
						echoes.recordEcho(index, roundTrip)
					}
				}
				time.Sleep(test.age)
				require.Equal(t, test.expected, echoes.isPathClear())
			})
		})
	}
}

func TestKeepalivesDelayNoFailover(t *testing.T) {
	for name, injectFault := range map[string]func(leader *emulatedReplica){
		"the leader's inbound link is cut": func(leader *emulatedReplica) { leader.stallConnections(time.Hour) },
		"the leader dies during a burst": func(leader *emulatedReplica) {
			startBursts(time.Hour, leader)
			time.Sleep(2 * electionTimeout)
			leader.isDead.Store(true)
		},
		"the leader's TCP is blocked beside unrelated traffic": func(leader *emulatedReplica) {
			leader.hasClearLink.Store(true)
			startBursts(time.Hour, leader)
		},
		"a flood does not end": func(leader *emulatedReplica) {
			startBursts(time.Hour, leader)
			time.Sleep(congestionDurationMax + congestionHoldTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				_, leader, followers := startEmulatedNetwork(t, 3).getRoles()
				injectFault(leader)
				time.Sleep(failoverTimeout)
				require.Equal(t, true, hasLeader(followers))
			})
		})
	}
}

func deliverHeartbeats(key datagramKey, sequence uint64, leadership *Leadership, followers []*emulatedReplica) {
	for _, follower := range followers {
		follower.datagrams <- require.Value(key.encodeDatagram(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), Term: &leadership.Term,
			From: new(uint64(leadership.LeaderIndex + 1)), To: new(uint64(follower.group.Peers.Index + 1)),
		}, sequence))
	}
}

func TestOnlyFreshAuthenticDatagramsPreventAnElection(t *testing.T) {
	for _, test := range []struct{ isReplayed, isForged bool }{{}, {isReplayed: true}, {isForged: true}} {
		runInBubble(t, func(t *testing.T) {
			leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
			leader.stallConnections(time.Hour)
			key, sequence := leader.group.Peers.getDatagramKey(), uint64(1)
			if test.isForged {
				key = datagramKey("another key")
			}
			for range failoverTimeout / TickInterval {
				deliverHeartbeats(key, sequence, leadership, followers)
				if time.Sleep(TickInterval); !test.isReplayed {
					sequence++
				}
			}
			require.Equal(t, test.isReplayed || test.isForged, hasLeader(followers))
		})
	}
}

// A replica that has restarted cannot tell recorded datagrams from fresh ones.
func TestDatagramsKeepAnUnreachableLeaderOnlyForTheLongestCongestion(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		leader.stallConnections(time.Hour)
		for sequence := range uint64((congestionDurationMax + congestionHoldTime + failoverTimeout) / TickInterval) {
			deliverHeartbeats(leader.group.Peers.getDatagramKey(), sequence, leadership, followers)
			time.Sleep(TickInterval)
		}
		require.Equal(t, true, hasLeader(followers))
	})
}

func TestPacketOfABondedInterfaceIsCountedOnce(t *testing.T) {
	var counter inboundCounter
	counter.addSample(procfs.NetDev{"lo": {}, "eth0": {RxBytes: 100}, "bond0": {RxBytes: 200}, "reset0": {RxBytes: 9000}})
	counter.addSample(procfs.NetDev{"lo": {RxBytes: 500}, "eth0": {RxBytes: 140}, "bond0": {RxBytes: 240}, "reset0": {}, "new0": {RxBytes: 700}})
	require.Equal(t, 40, counter.receivedBytes)
}

func FuzzDecodeDatagram(f *testing.F) {
	key := datagramKey("key")
	f.Add([]byte{1, 0})
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, _, err := key.decodeDatagram(content); err == nil {
			t.Errorf("datagram %x was accepted without a tag", content)
		}
		if message, sequence, err := key.decodeDatagram(append(key.computeTag(content), content...)); err == nil {
			_, actual, err := key.decodeDatagram(require.Value(key.encodeDatagram(message, sequence)))
			require.NoError(t, err)
			require.Equal(t, sequence, actual)
		}
	})
}

func TestKeepalivesConfirmNoRead(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, leader, _ := startEmulatedNetwork(t, 3).getRoles()
		startBursts(time.Hour, leader)
		ctx, cancel := context.WithTimeout(t.Context(), 3*electionTimeout)
		defer cancel()
		require.ErrorContains(t, leader.group.ConfirmRead(ctx, 0), "deadline")
		require.Equal(t, true, hasLeader([]*emulatedReplica{leader}))
	})
}

// A devnet of an earlier release reserves each of its TCP ports by binding the UDP port of that number.
func TestReplicaStartsAlthoughItsUDPPortIsInUse(t *testing.T) {
	occupant := require.Value(net.ListenPacket("udp", "127.0.0.1:0"))
	defer occupant.Close()
	peers := &Peers{Membership: Membership{Listener: addressedListener{address: occupant.LocalAddr()}}}
	var log strings.Builder
	require.NoError(t, peers.bindSockets(slog.New(slog.NewTextHandler(&log, nil))))
	if peers.Datagrams != nil || !strings.Contains(log.String(), "address already in use") {
		t.Errorf("Datagrams is %v and the log is %q, expected nil and a warning", peers.Datagrams, log.String())
	}
}

type addressedListener struct {
	net.Listener
	address net.Addr
}

func (l addressedListener) Addr() net.Addr { return l.address }
