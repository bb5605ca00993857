package exchange

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// TradeKey is a ledger account that may trade for an exchange account, up to and including block ExpiryHeight.
type TradeKey struct {
	Key          ledger.Address
	ExpiryHeight uint64
	// ExpiryTimeMs, unless 0, ends the grant before the operations of the first block with that timestamp or a later one.
	ExpiryTimeMs uint64
}

// Controls are an account's trade-only keys and its dead-man switch.
type Controls struct {
	TradeKeys []TradeKey
	// CancelAllHeight is the block before whose operations all orders are cancelled, or 0.
	CancelAllHeight uint64
	// CancelAllTimeMs, unless 0, makes an earlier block cancel them if it has that timestamp or a later one.
	CancelAllTimeMs uint64
}

// controlRecord is the state of an account beside its balances and orders. Its slices are immutable.
type controlRecord struct {
	Controls
	controlRecordV2
}

func (r *controlRecord) isEmpty() bool {
	return len(r.TradeKeys) == 0 && r.CancelAllHeight == 0 && r.controlRecordV2.isEmpty()
}

// controlTable holds the controlRecord of each account. It has its own Merkle tree, so that trades do not
// rehash keys.
type controlTable struct {
	// records is nil for an empty record. A stored record is immutable.
	records     dense.Array[*controlRecord]
	recordCount int
	// switches holds each account's CancelAllHeight, and switchTimes its CancelAllTimeMs.
	switches, switchTimes dense.Deadlines
	tree                  merkle.Tree
	undoLog               *controlLog
	controlIndexV2
}

func newControlTable() *controlTable {
	table := new(controlTable)
	table.tree.PrefetchLeaves = table.prefetchTradeKeys
	return table
}

// controlLog records the previous value of each modified record.
type controlLog []controlLogEntry

type controlLogEntry struct {
	account  book.AccountID
	previous *controlRecord
}

// get returns the record of account, which is empty for noAccount.
func (t *controlTable) get(account book.AccountID) controlRecord {
	if record := t.findRecord(account); record != nil {
		return *record
	}
	return controlRecord{}
}

// findRecord returns nil for an empty record.
func (t *controlTable) findRecord(account book.AccountID) *controlRecord {
	if int(account) < t.records.Len() {
		return *t.records.At(int(account))
	}
	return nil
}

func (t *controlTable) set(account book.AccountID, record controlRecord) {
	stored := &record
	if record.isEmpty() {
		stored = nil
	}
	*t.undoLog = append(*t.undoLog, controlLogEntry{account, t.swap(account, stored)})
}

// swap stores record without an undo log entry, and returns the previous one.
func (t *controlTable) swap(account book.AccountID, record *controlRecord) *controlRecord {
	t.records.Extend(int(account) + 1)
	stored := t.records.At(int(account))
	previous := *stored
	*stored = record
	if previous != nil {
		t.recordCount--
	}
	if record != nil {
		t.recordCount++
	}
	var empty controlRecord
	t.updateIndexes(account, cmp.Or(previous, &empty), cmp.Or(record, &empty))
	t.tree.MarkDirty(int(account))
	return previous
}

func (t *controlTable) updateIndexes(account book.AccountID, previous, record *controlRecord) {
	if previous.CancelAllHeight != record.CancelAllHeight {
		t.switches.Set(int(account), dense.Deadline{Due: record.CancelAllHeight})
	}
	if previous.CancelAllTimeMs != record.CancelAllTimeMs {
		t.switchTimes.Set(int(account), dense.Deadline{Due: record.CancelAllTimeMs})
	}
	t.updateIndexV2(account, previous, record)
}

// findDueSwitch returns the account with the earliest CancelAllHeight, if that is at most height, and otherwise the one
// with the earliest CancelAllTimeMs, if that is at most timestampMs.
func (t *controlTable) findDueSwitch(height, timestampMs uint64) (book.AccountID, bool) {
	account, isDue := t.switches.FindDue(height)
	if !isDue {
		account, isDue = t.switchTimes.FindDue(timestampMs)
	}
	return book.AccountID(account), isDue
}

// startUndoLog empties log and records every later modification in it.
func (t *controlTable) startUndoLog(log *controlLog) {
	*log = nil
	t.undoLog = log
}

func (t *controlTable) revert(log controlLog) {
	for index := len(log) - 1; index >= 0; index-- {
		t.swap(log[index].account, log[index].previous)
	}
}

func (t *controlTable) computeRoot() ledger.Hash {
	return t.tree.ComputeRoot(t.records.Len(), func(buffer []byte, index int) []byte {
		if record := t.findRecord(book.AccountID(index)); record != nil {
			return record.appendTo(buffer)
		}
		return buffer
	})
}

// timesFlag is set in the encoded count of trade keys if the record's times follow the keys. A record without a time keeps
// the encoding, and so the hash, that it had before the rules had deadlines.
const timesFlag = 0x40

func (c *Controls) hasTimes() bool {
	return c.CancelAllTimeMs != 0 || slices.ContainsFunc(c.TradeKeys, func(key TradeKey) bool { return key.ExpiryTimeMs != 0 })
}

func (r *controlRecord) appendTo(buffer []byte) []byte {
	hasTimes, countAndFlag := r.hasTimes(), byte(len(r.TradeKeys))
	if hasTimes {
		countAndFlag |= timesFlag
	}
	buffer = append(codec.AppendUint(buffer, r.CancelAllHeight), countAndFlag)
	for _, key := range r.TradeKeys {
		buffer = codec.AppendUint(append(buffer, key.Key[:]...), key.ExpiryHeight)
	}
	if hasTimes {
		buffer = codec.AppendUint(buffer, r.CancelAllTimeMs)
		for _, key := range r.TradeKeys {
			buffer = codec.AppendUint(buffer, key.ExpiryTimeMs)
		}
	}
	return r.controlRecordV2.appendTo(buffer)
}

func readControlRecord(reader *codec.Reader, marketCount int) *controlRecord {
	record := new(controlRecord)
	record.CancelAllHeight = reader.ReadUint()
	countAndFlag := reader.ReadUint8()
	keyCount := countAndFlag &^ timesFlag
	if keyCount > protocol.TradeKeysMax {
		reader.Failf("control record has %d trade keys, the maximum is %d", keyCount, protocol.TradeKeysMax)
		return record
	}
	record.TradeKeys = make([]TradeKey, keyCount)
	for index := range record.TradeKeys {
		reader.ReadFixed(record.TradeKeys[index].Key[:])
		record.TradeKeys[index].ExpiryHeight = reader.ReadUint()
	}
	if countAndFlag&timesFlag != 0 {
		record.CancelAllTimeMs = reader.ReadUint()
		for index := range record.TradeKeys {
			record.TradeKeys[index].ExpiryTimeMs = reader.ReadUint()
		}
		if !record.hasTimes() {
			reader.Failf("control record has the flag of times, and every time is 0")
		}
	}
	record.controlRecordV2 = readControlRecordV2(reader, marketCount)
	return record
}

// readFrom reads a count, and that many accounts in ascending order, each with its record.
func (t *controlTable) readFrom(reader *codec.Reader, accountCount, marketCount int) {
	for range reader.ReadCount("control records", accountCount) {
		account := reader.ReadUint()
		record := readControlRecord(reader, marketCount)
		if account < uint64(t.records.Len()) || account >= uint64(accountCount) || record.isEmpty() {
			reader.Failf("control record of account %d is out of order, out of range or empty", account)
		}
		if reader.Err() != nil {
			return
		}
		t.swap(book.AccountID(account), record)
	}
}
