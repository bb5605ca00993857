package ledgerapi

import (
	"context"
	"errors"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// ErrPruned matches the error of a Client for a past account that the ledger has deleted.
var ErrPruned = errors.New("pruned")

// SequenceRef names the sequence number of a transaction. At most one final transaction has it.
type SequenceRef struct {
	Sender   ledger.Address
	Lane     uint8
	Sequence uint64
}

type sequenceKey struct{}

// WithSequence returns a context for GetTransactionStatus that names the transaction's sequence number. A ledger whose index
// expires needs it to tell a transaction that no block has from one that it has forgotten; see TransactionStatus.SearchedFrom.
func WithSequence(ctx context.Context, used SequenceRef) context.Context {
	return context.WithValue(ctx, sequenceKey{}, used)
}

// WithTransaction is WithSequence for the sequence number of transaction.
func WithTransaction(ctx context.Context, transaction *ledger.Transaction) context.Context {
	return WithSequence(ctx, SequenceRef{transaction.Sender, transaction.Lane, transaction.Sequence})
}

// FindSequence returns the argument of WithSequence.
func FindSequence(ctx context.Context) (used SequenceRef, found bool) {
	used, found = ctx.Value(sequenceKey{}).(SequenceRef)
	return used, found
}

// HeaderPageLengthMax caps the headers in one response.
const HeaderPageLengthMax = 4096

// HeaderPage is the response of GET /v1/headers.
type HeaderPage struct {
	// Headers holds the signed headers of consecutive final blocks, oldest first.
	Headers [][]byte `json:"headers"`
	// FirstStoredHeight is the height below which the replica has pruned the blocks' bodies.
	FirstStoredHeight uint64 `json:"first_stored_height,omitempty"`
}

// BackupPath is the route from which the holder of the producer key copies a replica's chain.
const BackupPath = "/v1/backup"

// ComputeBackupDigest returns what the producer signs to request a copy at timeMs. The chain is public, so the signature only keeps
// others from filling the link.
func ComputeBackupDigest(chainID ledger.ChainID, timeMs uint64) ledger.Hash {
	return ledger.ComputeDigest("ledger/backup", chainID, codec.AppendUint(nil, timeMs))
}
