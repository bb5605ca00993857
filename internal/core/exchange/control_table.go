package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
)

// controlTable holds the controlRecord of each account. It has its own Merkle tree, so that trades do not
// rehash keys.
type controlTable struct {
	records     dense.Array[packedControls]
	recordCount int
	// switches indexes each account's CancelAllHeight, and switchTimes its CancelAllTimeMs.
	switches, switchTimes dense.Deadlines
	tree                  merkle.Tree
	undoLog               *controlLog
	controlIndexV2
}

func newControlTable() *controlTable {
	table := new(controlTable)
	table.switches = dense.NewDeadlines(func(account int) uint64 { return table.getPacked(book.AccountID(account)).cancelAllHeight })
	table.switchTimes = dense.NewDeadlines(func(account int) uint64 { return table.getPacked(book.AccountID(account)).cancelAllTimeMs })
	table.controlIndexV2 = newControlIndexV2(table)
	table.tree.PrefetchLeaves = table.records.PrefetchRange
	table.tree.PrefetchReferents = table.prefetchSections
	return table
}

// controlLog records the previous value of each modified record.
type controlLog = dense.Log[controlLogEntry]

type controlLogEntry struct {
	account  book.AccountID
	previous packedControls
}

// noControls is the record of an account beyond the table.
var noControls packedControls

// getPacked returns the record of account, which is empty for noAccount. The caller must not modify it.
func (t *controlTable) getPacked(account book.AccountID) *packedControls {
	if int(account) < t.records.Len() {
		return t.records.At(int(account))
	}
	return &noControls
}

func (t *controlTable) get(account book.AccountID) controlRecord {
	return t.getPacked(account).unpack()
}

func (t *controlTable) set(account book.AccountID, record controlRecord) {
	t.setPacked(account, record.pack())
	t.indexDeferring(account, &record.controlRecordV2)
}

func (t *controlTable) setSwitch(account book.AccountID, height, timeMs uint64) {
	t.setPacked(account, packedControls{height, timeMs, t.getPacked(account).sections})
}

func (t *controlTable) setPacked(account book.AccountID, record packedControls) {
	*t.undoLog.Append() = controlLogEntry{account, *t.getPacked(account)}
	t.store(account, record)
}

// store sets a record without an undo log entry. The caller must index new deferred cancels.
func (t *controlTable) store(account book.AccountID, record packedControls) {
	t.records.Extend(int(account) + 1)
	stored := t.records.At(int(account))
	if !stored.isEmpty() {
		t.recordCount--
	}
	if !record.isEmpty() {
		t.recordCount++
	}
	*stored = record
	t.switches.Add(int(account), record.cancelAllHeight)
	t.switchTimes.Add(int(account), record.cancelAllTimeMs)
	t.tree.MarkDirty(int(account))
}

// load is store for a record of a snapshot or of the undo log.
func (t *controlTable) load(account book.AccountID, record packedControls) {
	previous := t.getPacked(account).sections
	if len(record.sections) > 0 && (len(previous) == 0 || &previous[0] != &record.sections[0]) {
		t.indexDeferring(account, new(record.unpackV2()))
	}
	t.store(account, record)
}

// findDueSwitch returns the account with the earliest CancelAllHeight, if that is at most height, and otherwise the one
// with the earliest CancelAllTimeMs, if that is at most timestampMs. It needs exclusive access.
func (t *controlTable) findDueSwitch(height, timestampMs uint64) (book.AccountID, bool) {
	account, isDue := t.switches.FindDue(height)
	if !isDue {
		account, isDue = t.switchTimes.FindDue(timestampMs)
	}
	return book.AccountID(account), isDue
}

// startUndoLog empties log and records every later modification in it.
func (t *controlTable) startUndoLog(log *controlLog) {
	*log = controlLog{} // Reused entries would keep old sections alive.
	t.undoLog = log
}

func (t *controlTable) revert(log *controlLog) {
	getEntry := func(step int) *controlLogEntry { return log.At(log.Len() - 1 - step) }
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, log.Len(),
		func(step int) { t.records.PrefetchRange(&queue, int(getEntry(step).account), 1) },
		func(step int) { t.load(getEntry(step).account, getEntry(step).previous) })
}

func (t *controlTable) computeRoot() ledger.Hash {
	return t.tree.ComputeRoot(t.records.Len(), func(buffer []byte, index int) []byte {
		if record := t.records.At(index); !record.isEmpty() {
			return record.appendTo(buffer)
		}
		return buffer
	})
}

// readFrom reads a count, and that many accounts in ascending order, each with its record.
func (t *controlTable) readFrom(reader *codec.Reader, accountCount, marketCount int) {
	for range reader.ReadCount("control records", accountCount) {
		account := reader.ReadUint()
		record := readControls(reader, marketCount)
		if account < uint64(t.records.Len()) || account >= uint64(accountCount) || record.isEmpty() {
			reader.Failf("control record of account %d is out of order, out of range or empty", account)
		}
		if reader.Err() != nil {
			return
		}
		t.load(book.AccountID(account), record)
	}
}
