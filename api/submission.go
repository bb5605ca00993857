package api

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// SubmissionsPath is the route that submits transactions and waits for them. With "/" and a transaction
	// id appended, a GET waits without submitting.
	SubmissionsPath = "/v1/submissions"
	// SubmissionContentType is the media type of both responses: one SubmissionUpdate on each line.
	SubmissionContentType = "application/x-ndjson"
	// FirstUpdateMsMax is the time within which a node sends the first SubmissionUpdate, or an Error.
	FirstUpdateMsMax = 1000
	// GenesisHeader names the optional request header with the genesis hash, in hexadecimal, of the exchange for which a
	// SubmissionRequest is meant. A node of another exchange submits nothing, and answers with CodeOtherExchange.
	GenesisHeader = "Kaldera-Genesis-Hash"
	// CodeOtherExchange is the Error.Code for a GenesisHeader that differs from the node's genesis hash.
	CodeOtherExchange = "other_exchange"
)

// Stage says how far a transaction has come. A fork or a ledger failover can move a transaction back from any
// stage but StageFinal.
type Stage string

// The stages of a transaction.
const (
	// StageUnknown means that the node neither holds the transaction nor has seen it in a block. Only a wait
	// by id reports it.
	StageUnknown Stage = "unknown"
	// StageQueued means that only this node's memory is known to hold the transaction.
	StageQueued Stage = "queued"
	// StageMempool means that the ledger has admitted the transaction.
	StageMempool Stage = "mempool"
	// StageIncluded means that a block of the node's chain holds the transaction.
	StageIncluded Stage = "included"
	// StagePaid means that blocks also hold the payment of each of its payouts. A transaction without a payout
	// skips this stage, and a wait until StagePaid then ends at StageIncluded.
	StagePaid Stage = "paid"
	// StageFinal means that the transaction and all of its payments are in final blocks.
	StageFinal Stage = "final"
	// StageRefused means that the ledger refuses the transaction, that no block holds it, and that this node
	// no longer submits it.
	StageRefused Stage = "refused"
)

// SubmissionRequest submits signed transactions in order and waits for them. Sending it again, to any node, is
// safe and resumes the wait.
type SubmissionRequest struct {
	// Transactions holds results of ledger.SignedTransaction.Encode, which JSON carries as base64.
	Transactions [][]byte `json:"transactions" minItems:"1" maxItems:"100"`
	Until        Stage    `json:"until" enum:"queued,mempool,included,paid,final" doc:"The stage that ends the wait."`
}

// SubmissionUpdate is one line of the response. The first lists every transaction, in the order of the request,
// and a later one lists those that changed, which may be none. The response ends once every transaction is Done.
// If it ends earlier, repeat the request, preferably on another node.
type SubmissionUpdate struct {
	AsOf
	Transactions []TransactionProgress `json:"transactions,omitempty"`
	Head         []byte                `json:"head,omitempty" doc:"On a line with an outcome: the signed header of the node's head."`
	NextUpdateMs uint64                `json:"next_update_ms,omitempty" doc:"Another line follows within this time. Absent on the last line."`
	Settlement   Settlement            `json:"settlement,omitzero" doc:"Set while custody is stalled or frozen."`
	// PauseOrdersMs spares the client a refusal, which would leave a gap in its lane.
	PauseOrdersMs uint64 `json:"pause_orders_ms,omitempty" doc:"The node is overloaded, and asks the client to send no new orders to any node for this time."`
}

// TransactionProgress is the whole current state of one transaction. It replaces any earlier one.
type TransactionProgress struct {
	ID      ledger.Hash        `json:"id"`
	Stage   Stage              `json:"stage" enum:"unknown,queued,mempool,included,paid,final,refused"`
	Done    bool               `json:"done,omitempty" doc:"The wait is over: the transaction has reached the requested stage or is refused."`
	Refusal *Refusal           `json:"refusal,omitempty" doc:"Set in stage refused."`
	Outcome *TransactionLookup `json:"outcome,omitempty" doc:"Set in stages included, paid and final."`
}

// Refusal says why the ledger does not admit a transaction.
type Refusal struct {
	Code    ledger.SubmitCode `json:"code" example:"insufficient_funds"`
	Message string            `json:"message"`
	Final   bool              `json:"final,omitempty" doc:"A final block has given its sequence number to another transaction, or has ended its authority version. No copy can execute."`
}

// IsUrgent reports whether a transaction with these operations only cancels, withdraws or fills a sequence number.
// An overloaded node still takes a request whose last transaction is urgent, with a limited number of others.
func IsUrgent(operations []ledger.Operation) bool {
	return !slices.ContainsFunc(operations, isDeferrable)
}

// isDeferrable reports whether a trader's risk stays the same while operation is refused.
func isDeferrable(operation ledger.Operation) bool {
	decoded, _ := protocol.DecodeOperation(operation.Data)
	if delegated, isDelegated := decoded.(protocol.Delegated); isDelegated {
		decoded = delegated.Operation
	}
	switch decoded := decoded.(type) {
	case protocol.ReplaceLadder:
		return len(decoded.Bids)+len(decoded.Asks) > 0
	case protocol.CancelOrder, protocol.CancelAll, protocol.ScheduleCancelAll, protocol.RevokeTradeKey, protocol.Withdraw, protocol.NoOp:
		return false
	default:
		return true
	}
}
