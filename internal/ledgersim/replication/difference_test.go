package replication

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// prefixDifferences is a DifferenceCodec for commands that start with their bases.
type prefixDifferences struct {
	isFaulty     atomic.Bool
	decodedCount atomic.Int64
}

func (*prefixDifferences) EncodeDifference(command []byte, bases [][]byte) []byte {
	prefix := slices.Concat(bases...)
	if difference, found := bytes.CutPrefix(command, prefix); found && len(prefix) >= transferBytesMin {
		return difference
	}
	return nil
}

func (d *prefixDifferences) DecodeDifference(difference []byte, bases [][]byte) ([]byte, error) {
	if d.decodedCount.Add(1); d.isFaulty.Load() {
		return difference, nil
	}
	return append(slices.Concat(bases...), difference...), nil
}

// commitFork commits two large commands and one that repeats them. It returns the bytes that the leader has sent until all have applied the last.
func commitFork(t *testing.T, leadership *Leadership, leader *emulatedReplica, followers []*emulatedReplica) (sentBytes int64) {
	content := make([]byte, 2*commandBytes+1)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	for _, command := range [][]byte{content[:commandBytes], content[commandBytes : 2*commandBytes], content} {
		time.Sleep(time.Second)
		sentBytes = -leader.sentBytes.Load()
		require.NoError(t, leader.commitCommand(leadership, command))
		for _, follower := range followers {
			require.NoError(t, follower.group.WaitUntilApplied(t.Context(), leader.group.GetAppliedIndex()))
		}
	}
	return sentBytes + leader.sentBytes.Load()
}

func TestCommandThatRepeatsItsPredecessorsTravelsAsADifference(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		if sentBytes := commitFork(t, leadership, leader, followers); sentBytes > commandBytes/10 {
			t.Errorf("the leader sent %d bytes, expected at most %d", sentBytes, commandBytes/10)
		}
		require.Equal(t, []int64{1, 1}, []int64{followers[0].differences.decodedCount.Load(), followers[1].differences.decodedCount.Load()})
	})
}

func TestFollowersThatRebuildAWrongCommandGetTheWholeOne(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		for _, follower := range followers {
			follower.differences.isFaulty.Store(true)
		}
		if sentBytes := commitFork(t, leadership, leader, followers); sentBytes < 2*commandBytes {
			t.Errorf("the leader sent %d bytes, expected at least %d", sentBytes, 2*commandBytes)
		}
		require.Equal(t, 1, followers[0].differences.decodedCount.Load())
	})
}

func TestOnlyTheSuccessorOfTwoCarriedEntriesOfItsTermHasBases(t *testing.T) {
	var carried carriedEntries
	for _, step := range []struct {
		term, index   uint64
		expectedCount int
	}{{1, 1, 0}, {1, 2, 0}, {1, 3, 2}, {1, 3, 0}, {1, 4, 0}, {1, 5, 2}, {1, 7, 0}, {1, 8, 0}, {2, 9, 0}} {
		entries := []*raftpb.Entry{{Term: &step.term, Index: &step.index}}
		require.Equal(t, step.expectedCount, len(carried.listBases(entries)))
		carried.recordEntries(entries)
	}
}
