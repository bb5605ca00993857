package store

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func openTestLog(t *testing.T) *RaftLog {
	log := require.Value(OpenRaftLog(vfs.NewMem(), "raft"))
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func newEntries(term, firstIndex, lastIndex uint64, data []byte) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: &term, Data: data})
	}
	return entries
}

func TestReplacedEntriesDoNotReturnFromTheDisk(t *testing.T) {
	log := openTestLog(t)
	require.NoError(t, log.SaveEntries(newEntries(1, 1, 4, nil), 0))
	require.NoError(t, log.SaveEntries(newEntries(2, 3, 3, nil), 0))
	require.NoError(t, log.loadContents())
	require.Equal(t, Position{Index: 3, Term: 2}, log.GetLastPosition())
	require.NoError(t, log.ResumeAt(Position{Index: 1, Term: 1}, newEntries(3, 2, 2, nil)))
	require.Equal(t, Position{Index: 2, Term: 3}, log.GetLastPosition())
	require.Equal(t, false, log.HasEntry(Position{}) || log.HasEntry(Position{Index: math.MaxUint64}))
}

func TestAppliedEntriesAreRetainedUpToACount(t *testing.T) {
	const lastIndex = retainedEntriesMax + 3
	log := openTestLog(t)
	require.NoError(t, log.SaveEntries(append(newEntries(1, 1, 3, nil), newEntries(2, 4, lastIndex, nil)...), 0))
	require.NoError(t, log.SaveEntries(newEntries(2, lastIndex+1, lastIndex+1, nil), lastIndex))
	metadata := require.Value(log.Snapshot()).GetMetadata()
	require.Equal(t, Position{Index: 3, Term: 1}, Position{Index: metadata.GetIndex(), Term: metadata.GetTerm()})
}

func TestAppliedEntriesAreRetainedUpToASize(t *testing.T) {
	log, data := openTestLog(t), make([]byte, 10)
	require.NoError(t, log.ResumeAt(Position{Index: 1, Term: 1}, newEntries(1, 2, 4, data)))
	require.NoError(t, log.SaveEntries(newEntries(2, 4, 5, data), 1))
	require.Equal(t, 4*len(data), log.entryBytes)
	log.entryBytes = retainedBytesMax + len(data)
	require.NoError(t, log.SaveEntries(newEntries(2, 6, 6, nil), 5))
	require.Equal(t, 2, log.State.Compacted.Index)
}

func FuzzLoadRaftLog(f *testing.F) {
	state, entry := []byte(`{"term":1,"compacted":{"index":1,"term":1},"replica_count":3}`), require.Value(proto.Marshal(newEntries(1, 2, 2, nil)[0]))
	f.Add(state, entry)
	f.Add([]byte("{}"), entry)
	f.Add(state[1:], require.Value(proto.Marshal(newEntries(1, 1, 1, nil)[0])))
	f.Add(state, slices.Concat(entry, []byte{0xff}))
	f.Fuzz(func(t *testing.T, state, entry []byte) {
		log := openTestLog(t)
		require.NoError(t, errors.Join(log.database.Set([]byte{prefixRaftState}, state, nil), log.database.Set(buildKey(prefixRaftEntry, nil, 2), entry, nil)))
		if log.loadContents() == nil {
			require.Equal(t, true, json.Valid(state) && proto.Unmarshal(entry, new(raftpb.Entry)) == nil)
		}
	})
}

func TestLogWithAGapIsNotOpened(t *testing.T) {
	fileSystem := vfs.NewMem()
	log := require.Value(OpenRaftLog(fileSystem, "raft"))
	require.NoError(t, errors.Join(log.SaveEntries(newEntries(1, 1, 3, nil), 0), log.database.Delete(buildKey(prefixRaftEntry, nil, 2), nil), log.Close()))
	_, err := OpenRaftLog(fileSystem, "raft")
	require.ErrorContains(t, err, "found entry 3, expected entry 2")
	require.Equal(t, true, IsCorruption(err))
}

// Point deletions alone let the directory grow slowly for hours.
func TestDiscardedEntriesAreAlsoDeletedAsOneRange(t *testing.T) {
	const lastIndex = 2 * retainedEntriesMax
	log, firstKey := openTestLog(t), buildKey(prefixRaftEntry, nil, 1)
	require.NoError(t, log.SaveEntries(newEntries(1, 1, lastIndex-1, nil), 0))
	require.NoError(t, log.SaveEntries(newEntries(1, lastIndex, lastIndex, nil), lastIndex-1))
	require.Equal(t, retainedEntriesMax-1, log.State.Compacted.Index)
	require.NoError(t, log.database.Set(firstKey, nil, nil)) // No further point deletion covers it.
	require.NoError(t, log.SaveEntries(newEntries(1, lastIndex+1, lastIndex+1, nil), lastIndex))
	_, err := loadBytes(log.database, firstKey)
	require.Equal(t, true, errors.Is(err, ErrNotFound))
	require.NoError(t, log.loadContents())
	require.Equal(t, retainedEntriesMax+1, len(require.Value(log.ListEntriesAfter(retainedEntriesMax))))
}

// The first start runs in a child process, because the compaction ends it.
func TestDamageAmongDiscardedEntriesFailsTheNextStart(t *testing.T) {
	const variable = "KALDERA_TEST_RAFT_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		log := require.Value(OpenRaftLog(vfs.Default, directory))
		_ = log.database.Compact(t.Context(), []byte{0}, []byte{0xFF}, false) // The parent checks the exit code.
		return
	}
	directory, data := t.TempDir(), make([]byte, 64<<10)
	rand.Read(data)
	log := require.Value(OpenRaftLog(vfs.Default, directory))
	require.NoError(t, errors.Join(log.SaveEntries(newEntries(1, 1, 8, data), 0), log.SaveEntries(newEntries(1, 9, 9, nil), 0), log.database.Flush()))
	require.NoError(t, errors.Join(log.ResumeAt(Position{Index: 8, Term: 1}, newEntries(1, 9, 9, nil)), log.Close()))
	path := require.Value(filepath.Glob(filepath.Join(directory, "*.sst")))[0]
	content := require.Value(os.ReadFile(path))
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+directory)
	require.ErrorContains(t, child.Run(), "exit status")
	_, err := OpenRaftLog(vfs.Default, directory)
	require.ErrorContains(t, err, "an earlier run has left")
	require.Equal(t, true, IsCorruption(err))
}
