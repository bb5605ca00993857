package exchange

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// snapshotFormatVersion is the first byte of an encoded Snapshot.
	snapshotFormatVersion = 1
	// recordsPerPart accounts or orders take about 0.1 ms to encode, which is all that a block can wait.
	recordsPerPart = 2048
	// trackedBytesMax bounds the memory of a Snapshot whose output has stalled. It allows the closure of a million orders.
	trackedBytesMax = 192 << 20
	// These are the sizes of what a Snapshot tracks, apart from the sections of a control record.
	trackedBlockBytes, trackedBalanceBytes, trackedOrderBytes, trackedControlsBytes = 128, 32, 88, 48
)

// Snapshot is a State as it was after one block. It copies neither accounts nor orders: it reads the
// live ones and replaces those that later blocks modified with the values in those blocks' undo records.
type Snapshot struct {
	Checkpoint protocol.Checkpoint

	state *State
	// prefix is the encoding of everything that precedes the outbox.
	prefix []byte
	outbox *payout.Snapshot
	// controlsPrefix is the encoding of what lies between the book and the control records.
	controlsPrefix []byte

	mutex    sync.Mutex
	accounts *accountView
	book     book.Snapshot
	controls *dense.View[packedControls, packedControls]
	// tracked holds Checkpoint and its descendants, on any branch, whose undo records the views have.
	// On each branch the first modification of a record overwrites its value at Checkpoint, so a fork
	// invalidates nothing.
	tracked      map[protocol.Checkpoint]bool
	trackedBytes int
}

// CaptureSnapshot returns the Snapshot of the latest block. Until it is encoded, TrackBlock must follow
// each Apply.
func (s *State) CaptureSnapshot() *Snapshot {
	prefix := protocol.AppendCheckpoint([]byte{snapshotFormatVersion}, s.checkpoint)
	prefix = s.registry.AppendTo(s.appendScalars(prefix))
	var controlsPrefix []byte
	if s.getRules().HasExtendedEncoding {
		controlsPrefix = codec.AppendCount(s.appendExtension(nil), s.controls.recordCount)
	}
	records, getRecord := &s.controls.records, func(record *packedControls) packedControls { return *record }
	return &Snapshot{
		Checkpoint:     s.checkpoint,
		state:          s,
		prefix:         prefix,
		outbox:         s.outbox.CaptureSnapshot(),
		accounts:       newAccountView(s.accounts, s.accounts.getFormat(len(s.catalog.Assets), s.getRules().HasExtendedEncoding)),
		book:           s.book.CaptureSnapshot(recordsPerPart),
		controlsPrefix: controlsPrefix,
		controls:       dense.NewView(records, records.Len(), recordsPerPart, getRecord),
		tracked:        map[protocol.Checkpoint]bool{s.checkpoint: true},
	}
}

// EncodeSnapshot returns the input of Restore. Equal states have equal encodings.
func (s *State) EncodeSnapshot() (encoded []byte) {
	snapshot := s.CaptureSnapshot()
	for part := range snapshot.countParts() {
		encoded = snapshot.appendPart(encoded, part)
	}
	return encoded
}

// TrackBlock records what the State's latest block overwrote. It only reads the State, and may run
// concurrently with EncodeTo.
func (s *Snapshot) TrackBlock() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.state.getUndoRecord(s.state.checkpoint.Height)
	if s.tracked[s.state.checkpoint] || !s.tracked[record.summary.checkpoint] || s.trackedBytes > trackedBytesMax {
		return
	}
	for entry := range record.balances.All() {
		s.accounts.recordPrevious(entry)
	}
	for entry := range record.controls.All() {
		if s.controls.NeedsRecord(int(entry.account)) {
			s.controls.RecordPrevious(int(entry.account), entry.previous)
			s.trackedBytes += trackedControlsBytes
			if !bytes.Equal(entry.previous.sections, s.state.controls.getPacked(entry.account).sections) {
				s.trackedBytes += len(entry.previous.sections)
			}
		}
	}
	s.trackedBytes += trackedBlockBytes + trackedBalanceBytes*record.balances.Len() + trackedOrderBytes*s.book.TrackModifications(&record.orders)
	s.tracked[s.state.checkpoint] = true
}

// EncodeTo writes what EncodeSnapshot returned at Checkpoint. stateLock must exclude Apply and Rollback;
// it is held for one part at a time and never during a write.
func (s *Snapshot) EncodeTo(output io.Writer, stateLock sync.Locker) (err error) {
	var buffer []byte
	for part := 0; part < s.countParts() && err == nil; part++ {
		stateLock.Lock()
		buffer, err = s.appendTrackedPart(buffer[:0], part)
		stateLock.Unlock()
		if err == nil {
			_, err = output.Write(buffer)
		}
	}
	return err
}

func (s *Snapshot) appendTrackedPart(buffer []byte, part int) ([]byte, error) {
	s.TrackBlock() // The caller of Apply may not have called it yet.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if head := s.state.checkpoint; !s.tracked[head] {
		return nil, fmt.Errorf("the state of height %d cannot be derived at height %d: it was forked or too much has changed",
			s.Checkpoint.Height, head.Height)
	}
	return s.appendPart(buffer, part), nil
}

func (s *Snapshot) countParts() int {
	return 1 + s.outbox.CountParts() + 1 + s.accounts.countParts() + s.book.CountParts() + 1 + s.controls.CountParts()
}

func (s *Snapshot) appendPart(buffer []byte, part int) []byte {
	accountCountPart := 1 + s.outbox.CountParts()
	firstBookPart := accountCountPart + 1 + s.accounts.countParts()
	controlsPrefixPart := firstBookPart + s.book.CountParts()
	switch {
	case part == 0:
		return append(buffer, s.prefix...)
	case part < accountCountPart:
		return s.outbox.AppendPart(buffer, part-1)
	case part == accountCountPart:
		return codec.AppendCount(buffer, s.accounts.accountCount)
	case part < firstBookPart:
		return s.accounts.appendPart(buffer, part-accountCountPart-1)
	case part < controlsPrefixPart:
		return s.book.AppendPart(buffer, part-firstBookPart)
	case part == controlsPrefixPart:
		return append(buffer, s.controlsPrefix...)
	default:
		return s.appendControls(buffer, part-controlsPrefixPart-1)
	}
}

func (s *Snapshot) appendControls(buffer []byte, part int) []byte {
	for offset, record := range s.controls.ReadPart(part) {
		if !record.isEmpty() {
			buffer = record.appendTo(codec.AppendCount(buffer, part*recordsPerPart+offset))
		}
	}
	return buffer
}
