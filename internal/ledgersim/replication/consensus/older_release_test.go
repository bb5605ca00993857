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
		peers := &scriptedPeers{rounds: [][]consensus.Status{statuses}, applied: genesisBlock.position, copied: genesisBlock.position}
		log := require.Value(store.OpenRaftLog(newDisk().fileSystem, raftDirectory))
		storage := require.Value(consensus.OpenStorage(consensus.Config{ReplicaCount: 3, Log: log, Watermarks: &replica{}, StateMachine: peers}))
		peers.exchangeErr = storage.CheckIncarnation(announced, statuses)
		if err := storage.Join(t.Context(), peers, nil); errors.Is(err, consensus.ErrNotJoined) != test.isRefused {
			t.Errorf("%s: error is %v, expected ErrNotJoined: %t", name, err, test.isRefused)
		}
		require.NoError(t, log.Close())
	}
}
