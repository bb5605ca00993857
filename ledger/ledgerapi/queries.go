package ledgerapi

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// PageLengthMax caps the transfers or forks in one response.
	PageLengthMax = 1000
	// SequenceAddressesMax caps the addresses of GET /v1/sequences, so that its URL fits the 8 KiB that proxies allow.
	SequenceAddressesMax = 128
	// AttachmentBytesMax caps the document that is stored with a ledger's genesis.
	AttachmentBytesMax = 512 << 20
)

// Details is ledger.Info and what the simulated ledger adds to it.
type Details struct {
	ledger.Info
	// PriorityAccounts are those that the genesis allows to become custody.
	PriorityAccounts []ledger.Address `json:"priority_accounts"`
	// Custody is the account that has priority at the head. A ledger of release 0.5.0 or older omits it.
	Custody ledger.Address `json:"custody,omitzero"`
	// Claimants are the priority accounts that were handed to operators but have not taken the role from Custody. They share its priority.
	Claimants []ledger.Address `json:"claimants,omitempty"`
	// GenesisAuthorities holds authority version 0 of each account for which genesis names one.
	GenesisAuthorities map[ledger.Address]*ledger.Authority `json:"genesis_authorities"`
	HasFaucet          bool                                 `json:"has_faucet"`
	HasAdmin           bool                                 `json:"has_admin"`
	HasAttachment      bool                                 `json:"has_attachment"`
}

// ListPrioritized returns the accounts whose transactions go first at the head. It omits Claimants, which go first only in some blocks.
func (d *Details) ListPrioritized() []ledger.Address {
	if d.Custody.IsZero() {
		return d.PriorityAccounts
	}
	return []ledger.Address{d.Custody}
}

// IsCustodyCandidate reports whether address has priority, or may have it at another height.
func (d *Details) IsCustodyCandidate(address ledger.Address) bool {
	return address == d.Custody || slices.Contains(d.PriorityAccounts, address)
}

// AccountSequences is the part of a ledger.Account that the signer of its next transaction needs.
type AccountSequences struct {
	PendingSequences [ledger.LaneCount]uint64 `json:"pending_sequences"`
	AuthorityVersion uint64                   `json:"authority_version"`
}

// TransactionState says how far a transaction has come.
type TransactionState string

// The states of a transaction. A fork can move one from StateIncluded to any earlier state.
const (
	StateUnknown  TransactionState = "unknown"
	StatePending  TransactionState = "pending"
	StateIncluded TransactionState = "included"
	StateFinal    TransactionState = "final"
)

// TransactionStatus locates a transaction.
type TransactionStatus struct {
	ID    ledger.Hash      `json:"id"`
	State TransactionState `json:"state"`
	// Height is the including block, in StateIncluded and StateFinal.
	Height uint64 `json:"height,omitempty"`
	// SearchedFrom, unless 0, makes StateUnknown inconclusive: the ledger's index has expired below that height, and an earlier
	// block may include the transaction. It is 0 if the sequence number of WithSequence rules that out.
	SearchedFrom uint64 `json:"searched_from,omitempty"`
}

// Transfer is an executed transfer operation. Amount is in base units.
type Transfer struct {
	Height         uint64         `json:"height"`
	TransactionID  ledger.Hash    `json:"transaction_id"`
	OperationIndex int            `json:"operation_index"`
	From           ledger.Address `json:"from"`
	To             ledger.Address `json:"to"`
	Coin           string         `json:"coin"`
	Amount         uint64         `json:"amount"`
	Memo           string         `json:"memo"`
	IsFinal        bool           `json:"is_final"`
}

// TransferPage is a part of an account's transfers, newest first.
type TransferPage struct {
	Transfers []Transfer `json:"transfers"`
	// NextCursor requests the older transfers. It is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
	// SearchedFrom is set on the last page if the ledger's index has expired below that height.
	SearchedFrom uint64 `json:"searched_from,omitempty"`
}

// FaucetRequest is the body of POST /v1/faucet.
type FaucetRequest struct {
	Address ledger.Address `json:"address"`
}

// Percentiles summarizes the most recent Count samples.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Stats describes the load on a ledger since its process started.
type Stats struct {
	Height       uint64                       `json:"height"`
	PendingCount int                          `json:"pending_count"`
	PendingBytes int                          `json:"pending_bytes"`
	SubmitCounts map[ledger.SubmitCode]uint64 `json:"submit_counts"`
	// AnchorToAdmissionMs has one sample for each anchored transaction of a priority account: the
	// time from the publication of the anchor block to the transaction's admission.
	AnchorToAdmissionMs Percentiles `json:"anchor_to_admission_ms"`
	// ProductionMs is the time to build, sign and sync a block.
	ProductionMs Percentiles `json:"production_ms"`
}

// ReplicaStatus describes one replica of a ledger.
type ReplicaStatus struct {
	Index        int    `json:"index"`
	ReplicaCount int    `json:"replica_count"`
	Height       uint64 `json:"height"`
	// IsServing is false while the replica catches up or has no leader.
	IsServing bool `json:"is_serving"`
	// Waiting, unless empty, says what the replica needs before it takes part in Raft.
	Waiting string `json:"waiting,omitempty"`
	// IsRemoved is set once the replica knows that it is no member.
	IsRemoved bool `json:"is_removed,omitempty"`
	IsLeader  bool `json:"is_leader"`
	// Term rises with each election. It is 0 while the replica catches up or has no leader.
	Term uint64 `json:"term"`
	// StartTimeMs is when the replica's process opened the ledger, in Unix milliseconds by that machine's clock.
	StartTimeMs int64 `json:"start_time_ms"`
}
