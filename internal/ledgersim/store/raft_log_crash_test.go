package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestPowerLossAfterRangeDeletionsKeepsEveryRetainedEntryAndTheVote(t *testing.T) {
	random, fileSystem := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	log := require.Value(OpenRaftLog(fileSystem, "raft"))
	listPositions := func() (positions []Position) {
		for _, entry := range require.Value(log.ListEntriesAfter(log.State.Compacted.Index)) {
			positions = append(positions, GetPosition(entry))
		}
		return positions
	}
	var appliedIndex uint64
	for term := uint64(1); term <= 60; term++ {
		// Each term replaces a part of the unapplied entries.
		firstIndex := appliedIndex + 1 + random.Uint64N(log.GetLastIndex()-appliedIndex+1)
		appliedIndex += random.Uint64N(firstIndex - appliedIndex)
		log.State.Term, log.State.Vote = term, 1+term%3
		require.NoError(t, log.SaveEntries(newEntries(term, firstIndex, firstIndex+random.Uint64N(retainedEntriesMax), []byte("block")), appliedIndex))
		if term%4 == 0 {
			require.NoError(t, log.database.Compact(t.Context(), []byte{prefixRaftEntry}, []byte{prefixRaftState + 1}, false))
		}
		expectedState, expectedPositions := log.State, listPositions()
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, log.Close())
		log = require.Value(OpenRaftLog(fileSystem, "raft"))
		require.Equal(t, expectedState, log.State)
		require.Equal(t, expectedPositions, listPositions())
	}
	require.Equal(t, true, log.State.Compacted.Index > 4*retainedEntriesMax)
	require.NoError(t, log.Close())
}
