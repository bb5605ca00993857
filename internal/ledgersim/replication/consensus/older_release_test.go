package consensus_test

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestAdoptionNeedsAMajorityThatStoresTheNewIncarnation(t *testing.T) {
	const announced = 9
	for name, test := range map[string]struct {
		upgradedCount        int
		hasLeader, isRefused bool
	}{
		"two older replicas":    {0, false, true},
		"one older replica":     {1, false, true},
		"two upgraded replicas": {2, false, false},
		"older leader":          {0, true, false},
	} {
		statuses := describeFollowers(genesisBlock.position)
		statuses[0].IsLeader = test.hasLeader
		for index := range test.upgradedCount {
			statuses[index].Incarnations[0] = announced
		}
		if err := joinWithIncarnation(t, announced, statuses); errors.Is(err, consensus.ErrNotJoined) != test.isRefused {
			t.Errorf("%s: error is %v, expected ErrNotJoined: %t", name, err, test.isRefused)
		}
	}
}

// KNOWN-21 is open as the cost of LEDGER-84: all replicas answer after a reboot, but one runs an older release.
func TestExpectedFailureRebootedMajorityJoinsBesideAnOlderRelease(t *testing.T) {
	const announced = 9
	statuses := describeFollowers(genesisBlock.position)
	statuses[0].Incarnations[0] = announced
	err := joinWithIncarnation(t, announced, statuses)
	if err == nil {
		t.Fatal("this case of KNOWN-21 no longer shows; make this a regression test, and update its row in README.md")
	}
	require.ErrorContains(t, err, "replica 2 runs an older release")
	t.Log("expected failure KNOWN-21: the replica waits for an operator")
}

func joinWithIncarnation(t *testing.T, announced uint64, statuses []consensus.Status) error {
	peers := &scriptedPeers{rounds: [][]consensus.Status{statuses}, applied: genesisBlock.position, copied: genesisBlock.position}
	log := require.Value(store.OpenRaftLog(newDisk().fileSystem, raftDirectory))
	storage := require.Value(consensus.OpenStorage(consensus.Config{ReplicaCount: 3, Log: log, Watermarks: &replica{}, StateMachine: peers}))
	peers.exchangeErr = storage.CheckIncarnation(announced, statuses)
	defer func() { require.NoError(t, log.Close()) }()
	return storage.Join(t.Context(), peers, nil)
}
