package exchange

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/book"
	"github.com/kaldera-market/kaldera/internal/dense"
	"github.com/kaldera-market/kaldera/internal/payout"
	"github.com/kaldera-market/kaldera/internal/signers"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// snapshotFormatVersion is the first byte of an encoded Snapshot.
	snapshotFormatVersion = 1
	// typicalRecordBytes exceeds the usual encoded size of an account or an order.
	typicalRecordBytes = 36
)

// Snapshot is an immutable copy of a State, which any goroutine may encode.
type Snapshot struct {
	Checkpoint protocol.Checkpoint

	summary    summary
	assetCount int
	owners     []ledger.Address
	// available has assetCount consecutive elements for each owner.
	available []uint64
	book      book.Snapshot
	outbox    []byte
}

// CaptureSnapshot copies the state. It leaves the encoding of accounts and orders to Encode.
func (s *State) CaptureSnapshot() *Snapshot {
	return &Snapshot{
		Checkpoint: s.checkpoint,
		summary:    s.summary,
		assetCount: s.accounts.assetCount,
		owners:     dense.CopyField(&s.accounts.owners, func(owner *ledger.Address) ledger.Address { return *owner }),
		available:  dense.CopyField(&s.accounts.balances, func(balance *Balance) uint64 { return balance.Available }),
		book:       s.book.CaptureSnapshot(),
		outbox:     s.outbox.AppendTo(nil),
	}
}

// Encode returns the input of Restore. Equal states have equal encodings.
func (s *Snapshot) Encode() []byte {
	buffer := make([]byte, 0, len(s.outbox)+typicalRecordBytes*(len(s.owners)+s.book.CountSlots()))
	buffer = codec.AppendUint(append(buffer, snapshotFormatVersion), s.Checkpoint.Height)
	buffer = append(append(buffer, s.Checkpoint.BlockHash[:]...), s.Checkpoint.StateHash[:]...)
	buffer = append(s.summary.registry.AppendTo(s.summary.appendScalars(buffer)), s.outbox...)
	buffer = codec.AppendCount(buffer, len(s.owners))
	for index := range s.owners {
		buffer = append(buffer, s.owners[index][:]...)
		for _, amount := range s.available[index*s.assetCount:][:s.assetCount] {
			buffer = codec.AppendUint(buffer, amount)
		}
	}
	return s.book.AppendTo(buffer)
}

// DecodeSnapshotCheckpoint returns the checkpoint that a snapshot claims, from at most its first
// 128 bytes. Only Restore verifies the claim.
func DecodeSnapshotCheckpoint(prefix []byte) (protocol.Checkpoint, error) {
	reader := codec.NewReader(prefix)
	checkpoint := readCheckpoint(reader)
	if reader.Err() != nil {
		return protocol.Checkpoint{}, fmt.Errorf("decode snapshot: %w", reader.Err())
	}
	return checkpoint, nil
}

func readCheckpoint(reader *codec.Reader) (checkpoint protocol.Checkpoint) {
	reader.ReadVersion("snapshot", snapshotFormatVersion)
	checkpoint.Height = reader.ReadUint()
	reader.ReadFixed(checkpoint.BlockHash[:])
	reader.ReadFixed(checkpoint.StateHash[:])
	return checkpoint
}

// Restore decodes an untrusted snapshot of a valid genesis and checks that its content has the
// state hash that it claims. The caller decides whether to trust that hash.
func Restore(genesis *protocol.Genesis, encoded []byte) (*State, error) {
	s, reader := newEmptyState(genesis), codec.NewReader(encoded)
	s.checkpoint = readCheckpoint(reader)
	s.readScalars(reader)
	s.registry = signers.ReadRegistry(reader, genesis)
	s.outbox = payout.ReadOutbox(reader, genesis)
	s.accounts.readFrom(reader)
	s.book = book.Read(reader, s.accounts.count(), len(s.markets))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	for order := range s.book.All() {
		asset, amount := s.computeOrderHold(order)
		balance := s.accounts.getBalance(order.Account, asset)
		balance.Held += amount
		s.accounts.store(order.Account, asset, balance)
	}
	if actual := s.computeHash(); actual != s.checkpoint.StateHash {
		return nil, fmt.Errorf("snapshot of height %d claims state hash %s, but its content has %s: it is corrupted or of another genesis",
			s.checkpoint.Height, s.checkpoint.StateHash, actual)
	}
	return s, nil
}

func (t *accountTable) readFrom(reader *codec.Reader) {
	for range reader.ReadCount("accounts", reader.Len()/ledger.AddressSize) {
		var owner ledger.Address
		reader.ReadFixed(owner[:])
		if t.find(owner) != noAccount {
			reader.Failf("account %s is duplicated", owner)
		}
		if reader.Err() != nil {
			return
		}
		account := t.create(owner)
		for asset := range protocol.AssetID(t.assetCount) {
			t.store(account, asset, Balance{Available: reader.ReadUint()})
		}
	}
}
