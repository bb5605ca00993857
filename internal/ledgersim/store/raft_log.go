package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The key prefixes of a RaftLog.
const (
	prefixRaftEntry byte = iota + 1
	prefixRaftState
)

// Applied entries are kept up to these bounds. A replica that is further behind copies the Chain instead.
const (
	retainedEntriesMax = 256
	retainedBytesMax   = 64 << 20
)

// raftCorruptionMarkerName tells the next start about damage among discarded entries, which only a compaction reads.
const raftCorruptionMarkerName = "corrupt"

// Position identifies an entry of the Raft log.
type Position struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// GetPosition returns the position of entry.
func GetPosition(entry *raftpb.Entry) Position {
	return Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// Compare orders the last entries of two logs as Raft does: by term, then by index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// RaftState is what a replica stores beside its entries.
type RaftState struct {
	Term uint64 `json:"term"`
	Vote uint64 `json:"vote"`
	// Compacted precedes the first stored entry.
	Compacted    Position `json:"compacted"`
	ReplicaCount int      `json:"replica_count"`
	// HasHadLeader is set once the replica has followed or been a leader of several replicas.
	HasHadLeader bool `json:"has_had_leader"`
}

// RaftLog is a raft.Storage that is read from memory and written through to disk. It names no members. Raft may read it at any
// time; the caller serializes the other methods. After a failed write it is unusable.
type RaftLog struct {
	*raft.MemoryStorage
	// State is stored by SaveState and by every other write.
	State      RaftState
	database   *pebble.DB
	entryBytes int
}

// OpenRaftLog opens or creates the log in directory.
func OpenRaftLog(fileSystem vfs.FS, directory string) (*RaftLog, error) {
	markerPath := fileSystem.PathJoin(directory, raftCorruptionMarkerName)
	if _, err := fileSystem.Stat(markerPath); err == nil {
		return nil, fmt.Errorf("%w: an earlier run has left %s; remove it if the damaged file was restored", errCorrupt, markerPath)
	}
	var isLoaded atomic.Bool // Until then, the failed read is returned.
	database, err := openDatabase(fileSystem, directory, func(err error) {
		err = errors.Join(err, createMarker(fileSystem, markerPath))
		if isLoaded.Load() {
			pebble.DefaultLogger.Fatalf("%v", err)
		}
	})
	if err != nil {
		return nil, err
	}
	log := &RaftLog{database: database}
	if err := log.loadContents(); err != nil {
		return nil, errors.Join(fmt.Errorf("load the Raft log in %s: %w", directory, err), database.Close())
	}
	isLoaded.Store(true)
	return log, nil
}

// createMarker does not sync: after a power loss, a compaction finds the damage again.
func createMarker(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// Close releases the database.
func (l *RaftLog) Close() error { return l.database.Close() }

func (l *RaftLog) loadContents() error {
	if err := loadJSON(l.database, []byte{prefixRaftState}, &l.State); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	l.MemoryStorage = raft.NewMemoryStorage()
	if err := l.ApplySnapshot(&raftpb.Snapshot{Metadata: l.describeSnapshot(l.State.Compacted)}); err != nil {
		return err
	}
	iterator, err := l.database.NewIter(&pebble.IterOptions{UpperBound: []byte{prefixRaftEntry + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var entries []*raftpb.Entry
	for iterator.First(); iterator.Valid(); iterator.Next() {
		entry := new(raftpb.Entry)
		if err := proto.Unmarshal(iterator.Value(), entry); err != nil {
			return fmt.Errorf("%w: %w", errCorrupt, err)
		}
		// MemoryStorage panics at a gap before the first entry, and misnumbers the entries after any other.
		if expected := l.State.Compacted.Index + uint64(len(entries)) + 1; entry.GetIndex() != expected {
			return fmt.Errorf("%w: found entry %d, expected entry %d", errCorrupt, entry.GetIndex(), expected)
		}
		entries = append(entries, entry)
	}
	l.entryBytes = sumDataBytes(entries)
	return errors.Join(iterator.Error(), l.Append(entries))
}

func sumDataBytes(entries []*raftpb.Entry) (sum int) {
	for _, entry := range entries {
		sum += len(entry.Data)
	}
	return sum
}

func (l *RaftLog) describeSnapshot(position Position) *raftpb.SnapshotMetadata {
	return &raftpb.SnapshotMetadata{Index: &position.Index, Term: &position.Term, ConfState: raftpb.EnsureConfState(nil)}
}

// Snapshot implements raft.Storage. The result has no data; it tells its receiver to copy the Chain.
func (l *RaftLog) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, _ := l.FirstIndex() // A MemoryStorage returns no error.
	term, err := l.Term(firstIndex - 1)
	if err != nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: l.describeSnapshot(Position{Index: firstIndex - 1, Term: term})}, nil
}

// GetLastIndex is LastIndex, which cannot fail.
func (l *RaftLog) GetLastIndex() uint64 {
	lastIndex, _ := l.LastIndex()
	return lastIndex
}

// GetLastPosition returns the position of the last entry, or State.Compacted.
func (l *RaftLog) GetLastPosition() Position {
	lastIndex := l.GetLastIndex()
	term, _ := l.Term(lastIndex) // It is 0 if a concurrent write has removed the entry.
	return Position{Index: lastIndex, Term: term}
}

// HasEntry reports whether position is that of a stored entry or State.Compacted.
func (l *RaftLog) HasEntry(position Position) bool {
	if position.Index > l.GetLastIndex() {
		return false // Term panics from index 2^63 on.
	}
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

// ListEntriesAfter returns the entries above index, which is at least State.Compacted.Index.
func (l *RaftLog) ListEntriesAfter(index uint64) ([]*raftpb.Entry, error) {
	if index >= l.GetLastIndex() {
		return nil, nil
	}
	return l.Entries(index+1, l.GetLastIndex()+1, math.MaxUint64)
}

// SaveState syncs State.
func (l *RaftLog) SaveState() error { return putJSON(l.database, []byte{prefixRaftState}, l.State) }

// ResumeAt prepares the log for a Raft node that has applied the committed entry at applied. A log
// without that entry is obsolete as a whole, and restarts there. So does one that receives a tail.
func (l *RaftLog) ResumeAt(applied Position, tail []*raftpb.Entry) error {
	batch := l.database.NewBatch()
	defer batch.Close()
	var err error
	if !l.HasEntry(applied) || len(tail) > 0 {
		l.State.Compacted = applied
		err = errors.Join(batch.DeleteRange([]byte{prefixRaftEntry}, []byte{prefixRaftEntry + 1}, nil), putEntries(batch, tail))
	}
	if err == nil {
		err = l.commitBatch(batch)
	}
	if err == nil {
		err = l.loadContents()
	}
	if err != nil {
		return fmt.Errorf("resume the Raft log at entry %d: %w", applied.Index, err)
	}
	return l.SetHardState(&raftpb.HardState{Term: new(l.State.Term), Vote: new(l.State.Vote), Commit: &applied.Index})
}

// SaveEntries syncs State and entries, which replace those from their first index on. It also discards
// old entries up to appliedIndex.
func (l *RaftLog) SaveEntries(entries []*raftpb.Entry, appliedIndex uint64) error {
	batch := l.database.NewBatch()
	defer batch.Close()
	err := errors.Join(l.deleteEntries(batch, entries[0].GetIndex(), appliedIndex), putEntries(batch, entries))
	if err == nil {
		err = l.commitBatch(batch)
	}
	if err != nil {
		return fmt.Errorf("save Raft entries from index %d: %w", entries[0].GetIndex(), err)
	}
	l.entryBytes += sumDataBytes(entries)
	return l.Append(entries)
}

func putEntries(batch *pebble.Batch, entries []*raftpb.Entry) (err error) {
	for _, entry := range entries {
		encoded, encodeErr := proto.Marshal(entry)
		err = errors.Join(err, encodeErr, batch.Set(buildKey(prefixRaftEntry, nil, entry.GetIndex()), encoded, nil))
	}
	return err
}

// deleteEntries deletes the entries from replacedIndex on, and the applied ones that exceed the retention.
func (l *RaftLog) deleteEntries(batch *pebble.Batch, replacedIndex, appliedIndex uint64) error {
	previous := l.State.Compacted
	stored, err := l.ListEntriesAfter(previous.Index)
	for offset, entry := range stored {
		isExcess := len(stored)-offset > retainedEntriesMax || l.entryBytes > retainedBytesMax
		if isExcess && entry.GetIndex() <= appliedIndex {
			l.State.Compacted = GetPosition(entry)
		} else if entry.GetIndex() < replacedIndex {
			continue
		}
		l.entryBytes -= len(entry.Data)
		err = errors.Join(err, batch.Delete(buildKey(prefixRaftEntry, nil, entry.GetIndex()), nil))
	}
	if err != nil || l.State.Compacted == previous {
		return err
	}
	// Pebble drops the tables under a range deletion at once. Those under point deletions stay until a compaction reaches them.
	if l.State.Compacted.Index/retainedEntriesMax != previous.Index/retainedEntriesMax {
		err = batch.DeleteRange([]byte{prefixRaftEntry}, buildKey(prefixRaftEntry, nil, l.State.Compacted.Index+1), nil)
	}
	return errors.Join(err, l.Compact(l.State.Compacted.Index))
}

func (l *RaftLog) commitBatch(batch *pebble.Batch) error {
	if err := putJSON(batch, []byte{prefixRaftState}, l.State); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}
