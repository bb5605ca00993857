package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
)

const (
	// DeadlineRulesVersion is the first rules version that accepts a Deadline.
	DeadlineRulesVersion = 5
	// DeadlineMsMax caps both fields of a Deadline, so that a JSON number holds them exactly.
	DeadlineMsMax = 1<<53 - 1
	// ClockAheadMsMax is how far the start of a Deadline may lie after the time of the block that includes it.
	ClockAheadMsMax = 300_000
)

// Deadline ends an order or a grant, or triggers a dead-man switch, before the operations of the first block that has
// reached TimeMs. The zero value is no deadline; otherwise both fields are 1 to DeadlineMsMax.
type Deadline struct {
	// TimeMs is in Unix milliseconds. A node that withholds the transaction cannot move it.
	TimeMs uint64
	// DurationMs bounds the time after inclusion, and the number of blocks. That holds while ledger time stands still.
	DurationMs uint64
}

// NewDeadline returns the deadline that is durationMs after the Unix time nowMs.
func NewDeadline(nowMs, durationMs uint64) Deadline {
	return Deadline{TimeMs: nowMs + durationMs, DurationMs: durationMs}
}

// IsZero reports whether d stands for no deadline.
func (d Deadline) IsZero() bool { return d == Deadline{} }

// GetDeadline returns the Deadline that operation carries, or the zero value.
func GetDeadline(operation Operation) Deadline {
	switch operation := operation.(type) {
	case PlaceOrder:
		return operation.Deadline
	case ReplaceOrder:
		return operation.Order.Deadline
	case GrantTradeKey:
		return operation.Deadline
	case ScheduleCancelAll:
		return operation.Deadline
	case Delegated:
		return GetDeadline(operation.Operation)
	default:
		return Deadline{}
	}
}

// Validate returns why a block with the timestamp blockTimeMs rejects d, or ReasonNone.
func (d Deadline) Validate(blockTimeMs uint64) Reason {
	switch startMs := d.ComputeStartMs(); {
	case d.IsZero():
		return ReasonNone
	case d.TimeMs <= blockTimeMs:
		return ReasonExpired
	case startMs > blockTimeMs && startMs-blockTimeMs > ClockAheadMsMax:
		return ReasonClockAhead
	default:
		return ReasonNone
	}
}

// ComputeStartMs returns the sender's clock at the time of signing, or 0.
func (d Deadline) ComputeStartMs() uint64 { return d.TimeMs - min(d.TimeMs, d.DurationMs) }

// appendPrefix appends what precedes the kind byte of an operation that carries d.
func (d Deadline) appendPrefix(buffer []byte) []byte {
	if d.IsZero() {
		return buffer
	}
	return d.appendFields(append(buffer, kindDeadline))
}

func (d Deadline) appendFields(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, d.TimeMs), d.DurationMs)
}

func readDeadline(reader *codec.Reader) Deadline {
	deadline := Deadline{TimeMs: reader.ReadUint(), DurationMs: reader.ReadUint()}
	if min(deadline.TimeMs, deadline.DurationMs) == 0 || max(deadline.TimeMs, deadline.DurationMs) > DeadlineMsMax {
		reader.Failf("deadline has time_ms %d and duration_ms %d, expected 1 to %d", deadline.TimeMs, deadline.DurationMs, uint64(DeadlineMsMax))
	}
	return deadline
}

// readDeadlineOperation reads a Deadline and the operation that carries it.
func readDeadlineOperation(reader *codec.Reader) Operation {
	deadline := readDeadline(reader)
	switch kind := reader.ReadUint8(); kind {
	case kindPlaceOrder:
		return readPlaceOrder(reader, deadline)
	case kindReplaceOrder:
		return ReplaceOrder{ID: reader.ReadUint(), Order: readPlaceOrder(reader, deadline)}
	case kindAmendOrder:
		return readAmendment(reader, deadline)
	case kindGrantTradeKey, kindGrantWithFees:
		return readGrant(reader, kind, deadline)
	case kindScheduleCancelAll:
		return ScheduleCancelAll{Height: reader.ReadUint(), Deadline: deadline}
	default:
		reader.Failf("operation kind %d takes no deadline", kind)
		return nil
	}
}
