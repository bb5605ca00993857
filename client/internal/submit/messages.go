package submit

import (
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// Lane is one sequence number of one account.
type Lane struct {
	Account ledger.Address
	Index   uint8
}

// Kind says how overloaded nodes treat a transaction.
type Kind uint8

// The kinds. The last two need no credit.
const (
	KindOther Kind = iota
	KindUrgent
	// KindNoOp answers an OutputSignNoOp.
	KindNoOp
)

// Delivery is what a Machine knows of a signed transaction.
type Delivery struct {
	ID       ledger.Hash
	Lane     Lane
	Sequence uint64
	Kind     Kind
	// CancelsAll is set if it cancels every order of its account, and so covers each earlier cancel.
	CancelsAll bool
	// NeedsReceipt is set if its success must be verified. Every failure must.
	NeedsReceipt bool
	// IsResumed is set if another process may have sent it.
	IsResumed bool
	// IsKeyless is set if no no-op can be signed for its sender.
	IsKeyless bool
	// Deadline is the time from which a no-op replaces it if every node has declined it. It may be Never.
	Deadline time.Duration
}

func (d *Delivery) isUrgent() bool { return d.Kind == KindUrgent || d.Kind == KindNoOp }

// FailureKind says what became of the transactions that a node no longer follows.
type FailureKind uint8

// The kinds of failure.
const (
	// FailureLost means that the node may hold them.
	FailureLost FailureKind = iota
	// FailureDeclined means that the node has taken none of them.
	FailureDeclined
	// FailureInvalid is a refusal of each of them.
	FailureInvalid
	// FailurePostponed means that a check of the driver has kept them from the node. It delays no other transaction.
	FailurePostponed
)

// CodeDropped is the Failure.Code of a transaction that its node has stopped delivering, as it does behind a gap.
const CodeDropped = "dropped"

// Failure says why a node no longer follows some transactions.
type Failure struct {
	Kind FailureKind
	// Code is an api.Error.Code, CodeDropped, or "".
	Code       string
	RetryAfter time.Duration
	// PausesOrders is a request to wait for this node, because the others are probably as overloaded.
	PausesOrders bool
}

// Verdict is what a receipt has shown, which may be the opposite of the node's claim.
type Verdict uint8

// The verdicts.
const (
	VerdictUnproven Verdict = iota
	VerdictExecuted
	VerdictFailed
)

// The stages that a Machine adds to those of package api.
const (
	StageSending api.Stage = "sending"
	// StageBusy means that every node so far has declined the transaction.
	StageBusy api.Stage = "busy"
)

// UnconfirmedReason says why a call ends without an outcome.
type UnconfirmedReason uint8

// The reasons.
const (
	// ReasonUnresolved means that neither the transaction nor its no-op is final.
	ReasonUnresolved UnconfirmedReason = iota + 1
	// ReasonUnproven means that no receipt supports a node's claim.
	ReasonUnproven
	// ReasonGap means that more than Config.GapLengthMax unused sequence numbers precede the transaction.
	ReasonGap
	// ReasonNoHistory means that a node lacks the transaction's block, and no other has reported it since.
	ReasonNoHistory
)

// OutputType selects the action of an Output, and its fields.
type OutputType uint8

// The actions.
const (
	// OutputSign ends the wait of Ticket, which has credit. The driver signs its call and adds it, or does nothing.
	OutputSign OutputType = iota
	// OutputNoCredit ends the wait of Ticket at its deadline.
	OutputNoCredit
	// OutputSend passes IDs to Node, which follows each until it is final or refused. OutputRelease ends that early.
	OutputSend
	OutputRelease
	// OutputProgress says that ID has reached Stage, with Outcome if a block includes it.
	OutputProgress
	// OutputVerify asks for a Verdict on Claim, which Node has made about ID.
	OutputVerify
	// OutputSignNoOp asks for a no-op with Lane and Sequence. The driver adds it, or does nothing. Unless it fills
	// a gap, it replaces ID, which was abandoned for Code.
	OutputSignNoOp
	// OutputReadAccount asks for the next sequence number of Lane, to be passed to FillGaps.
	OutputReadAccount
	// OutputUnconfirmed ends the call of ID for Reason. Its delivery continues.
	OutputUnconfirmed
	// OutputFinal ends the delivery of ID as executed, and OutputFailed as refused with Code.
	OutputFinal
	OutputFailed
)

// Output is one action for the driver.
type Output struct {
	Type     OutputType
	ID       ledger.Hash
	IDs      []ledger.Hash
	Ticket   *Ticket
	Node     int
	Stage    api.Stage
	Outcome  *api.TransactionLookup
	Claim    Verdict
	Lane     Lane
	Sequence uint64
	Reason   UnconfirmedReason
	Code     ledger.SubmitCode
}
