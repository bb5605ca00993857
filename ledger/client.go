package ledger

import (
	"context"
	"errors"
)

// ErrNotFound matches the error of a Client for something that the ledger does not have.
var ErrNotFound = errors.New("not found")

// Client is everything that settlement needs from a base ledger.
type Client interface {
	// GetInfo returns the ledger's identity and head.
	GetInfo(ctx context.Context) (Info, error)
	// GetAccount returns an account at the head. An unused address has Exists false.
	GetAccount(ctx context.Context, address Address) (Account, error)
	// GetAccountAt returns an account with an explicit authority as it was after block height, or ErrNotFound.
	GetAccountAt(ctx context.Context, address Address, height uint64) (Account, error)
	// GetBlock returns the encoded block at height, or ErrNotFound.
	GetBlock(ctx context.Context, height uint64) ([]byte, error)
	// FollowBlocks calls handle with every block from fromHeight on, in order, and waits for new
	// ones. After a fork it continues from the first replaced height. It returns the error of
	// handle, ctx or the connection; the caller then resumes after its last final block.
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(BlockUpdate) error) error
	// SubmitTransactions offers transactions to the mempool in order and returns one result for
	// each. Submitting a transaction again is harmless.
	SubmitTransactions(ctx context.Context, transactions ...*SignedTransaction) ([]SubmitResult, error)
}

// Coin is a currency of the ledger. Amounts count units of 10^-Decimals.
type Coin struct {
	Symbol   string `json:"symbol"`
	Decimals uint8  `json:"decimals"`
}

// Info describes a ledger. Block 0 is its genesis block and holds no transactions.
type Info struct {
	ChainID         ChainID   `json:"chain_id"`
	ProducerKey     PublicKey `json:"producer_key"`
	Coins           []Coin    `json:"coins"`
	BlockIntervalMs uint64    `json:"block_interval_ms"`
	// Profile is fixed in the genesis. BlockIntervalMs, the pace of this run, differs from its interval only in tests.
	Profile Profile  `json:"profile,omitzero"`
	Head    BlockRef `json:"head"`
	// SignedHead is CutSignedHeader of the head block. Without it, a client must download the block to verify Head.
	SignedHead []byte `json:"signed_head,omitempty"`
	// EVM is set by a deriver.
	EVM *EVMParameters `json:"evm,omitempty"`
	// IsLeader is set if the server that answered leads the replicas. A mirror never sets it.
	IsLeader bool `json:"is_leader,omitempty"`
}

// Account is the state of one address after block Height.
type Account struct {
	Address Address `json:"address"`
	Height  uint64  `json:"height"`
	// BlockHash is the hash of the block at Height, or zero if the source does not name it.
	BlockHash Hash `json:"block_hash,omitzero"`
	// Exists is true once genesis or a transfer has created the account. Only then can it send.
	Exists bool `json:"exists"`
	// Balances holds base units by coin symbol.
	Balances map[string]uint64 `json:"balances"`
	// Sequences holds the next sequence number of each lane.
	Sequences [LaneCount]uint64 `json:"sequences"`
	// PendingSequences is Sequences advanced past consecutive transactions in the mempool.
	PendingSequences [LaneCount]uint64 `json:"pending_sequences"`
	// AcceptedSequence is set for custody while an EVM chain's finality lags. It also counts the batches in EVM blocks that have no derived block yet.
	AcceptedSequence uint64 `json:"accepted_sequence,omitempty"`
	AuthorityVersion uint64 `json:"authority_version"`
	// Authority is nil while the key that the address derives from controls the account.
	Authority *Authority `json:"authority,omitempty"`
	// Substitutes holds the substitute keys of Authority's seats.
	Substitutes Substitutes `json:"substitutes,omitempty"`
}

// BlockUpdate is one block from FollowBlocks.
type BlockUpdate struct {
	// HeadHeight is the height of the ledger's head when the block was sent.
	HeadHeight uint64
	// Encoded is the input of DecodeBlock. The handler may keep it but must not modify it.
	Encoded []byte
}

// GapMsMax is how long the mempool keeps a trader's transaction whose predecessor is missing. If its sender has
// crashed, it would otherwise execute whenever a later process uses the missing sequence number.
const GapMsMax = 24 * SecondMs

// GapBlocksMax is GapMsMax in ProfileStandard.
const GapBlocksMax = GapMsMax / DefaultIntervalMs

// SubmitCode is the ledger's answer to a submission.
type SubmitCode string

// The answers to a submission. All but the first two are refusals.
const (
	SubmitAccepted          SubmitCode = "accepted"
	SubmitAlreadyPending    SubmitCode = "already_pending"
	SubmitMalformed         SubmitCode = "malformed"
	SubmitWrongChain        SubmitCode = "wrong_chain"
	SubmitUnknownAccount    SubmitCode = "unknown_account"
	SubmitSequenceConsumed  SubmitCode = "sequence_consumed"
	SubmitSequenceConflict  SubmitCode = "sequence_conflict"
	SubmitSequenceTooHigh   SubmitCode = "sequence_too_high"
	SubmitWrongAuthority    SubmitCode = "wrong_authority_version"
	SubmitUnauthorized      SubmitCode = "unauthorized"
	SubmitUnknownAnchor     SubmitCode = "unknown_anchor"
	SubmitExpired           SubmitCode = "expired"
	SubmitInsufficientFunds SubmitCode = "insufficient_funds"
	SubmitRecipientClosed   SubmitCode = "recipient_closed"
	SubmitMempoolFull       SubmitCode = "mempool_full"
	SubmitLedgerFull        SubmitCode = "ledger_full"
)

// SubmitResult is the outcome of submitting one transaction.
type SubmitResult struct {
	ID      Hash       `json:"id"`
	Code    SubmitCode `json:"code"`
	Message string     `json:"message,omitempty"`
}

// IsPending reports whether the transaction is now in the mempool.
func (r SubmitResult) IsPending() bool {
	return r.Code == SubmitAccepted || r.Code == SubmitAlreadyPending
}
