package protocol

import (
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// ConditionsRulesVersion is the first rules version that accepts Conditions.
	ConditionsRulesVersion = 6
	// PlacementClockAheadMsMax is how far the start of Conditions.PlacementDeadline may lie after the time of the block that includes it.
	PlacementClockAheadMsMax = 60 * ledger.SecondMs

	// A placement outlasts a failover of the ledger, which takes at most 6 s, and a fork.
	placementDurationMsMin = 10 * ledger.SecondMs
	placementBlocks        = 8
)

// The bits of the first byte of encoded Conditions.
const (
	flagExchangeID = 1 << iota
	flagPlacementDeadline
	flagNeedsSwitch
	flagNamesWallet
	conditionFlagsEnd
)

// ExchangeID tells the exchanges of one ledger apart. It is the start of custody's address.
type ExchangeID [8]byte

// ComputeExchangeID returns the id of the exchange whose custody account is custody.
func ComputeExchangeID(custody ledger.Address) ExchangeID { return ExchangeID(custody[:]) }

// IsZero reports whether id names no exchange.
func (id ExchangeID) IsZero() bool { return id == ExchangeID{} }

// Conditions say where and until when an operation may take effect. They follow the operation in its payload, because the
// ledger reads fixed offsets of its start. The zero value has no condition and no encoding.
//
// A rule enforces them, and not the ledger's expiry, which would consume no sequence number and so block the sender's later transactions.
type Conditions struct {
	// ExchangeID, unless zero, makes every other exchange reject the operation.
	ExchangeID ExchangeID
	// PlacementDeadline, unless zero, keeps a block that has reached it from placing an order. It does not end a placed order.
	PlacementDeadline Deadline
	// NeedsSwitch allows a placement only while the account's dead-man switch is set.
	NeedsSwitch bool
	// NamesWallet states that the sender was given the result of GetPayee as an EVM wallet's address. Its 20 bytes could also be
	// those of an Ed25519 key, for which no EVM key can spend.
	NamesWallet bool
}

// NewPlacementDeadline returns the default Conditions.PlacementDeadline of an operation that is signed at the Unix time nowMs,
// for a ledger whose blocks are intervalMs apart.
func NewPlacementDeadline(nowMs, intervalMs uint64) Deadline {
	return NewDeadline(nowMs, max(placementDurationMsMin, placementBlocks*intervalMs))
}

// IsZero reports whether c has no condition.
func (c Conditions) IsZero() bool { return c == Conditions{} }

// ValidateTime returns why a block with the timestamp blockTimeMs places no order under c, or ReasonNone.
func (c Conditions) ValidateTime(blockTimeMs uint64) Reason {
	switch deadline := c.PlacementDeadline; {
	case deadline.IsZero():
		return ReasonNone
	case deadline.TimeMs <= blockTimeMs:
		return ReasonPlacementLate
	case deadline.ComputeStartMs() > blockTimeMs+PlacementClockAheadMsMax:
		return ReasonClockAhead
	default:
		return ReasonNone
	}
}

// CanPlaceOrder reports whether operation is of a kind that places orders. Only those take a placement's conditions.
func CanPlaceOrder(operation Operation) bool {
	switch operation := operation.(type) {
	case PlaceOrder, ReplaceOrder, ReplaceLadder, Swap:
		return true
	case Delegated:
		return CanPlaceOrder(operation.Operation)
	default:
		return false
	}
}

// GetPayee returns the zero address unless operation is a withdrawal, a transfer of tokens or a vote to list a new token.
func GetPayee(operation Operation) ledger.Address {
	switch operation := operation.(type) {
	case Withdraw:
		return operation.To
	case TransferToken:
		return operation.To
	case ListingVote:
		return operation.Token.Issuer
	default:
		return ledger.Address{}
	}
}

// NeedsExchangeID reports whether ExchangeIDRequired applies to operation, which is one of a transaction's operations. A no-op
// and the cancels of a key rotation are meant for every exchange.
func NeedsExchangeID(operation Operation, operations []ledger.Operation) bool {
	switch operation.(type) {
	case NoOp:
		return false
	case CancelAll, ScheduleCancelAll:
		// Only the ends are searched, so that the work for a transaction is linear.
		return operations[0].Kind() != ledger.KindSetAuthority && operations[len(operations)-1].Kind() != ledger.KindSetAuthority
	default:
		return true
	}
}

// EncodeOperation returns the payload of operation with those of c that apply to it. A no-op gets none, because it does the same on every exchange.
func (c Conditions) EncodeOperation(operation Operation) []byte {
	if _, isNoOp := operation.(NoOp); isNoOp {
		c = Conditions{}
	} else if !CanPlaceOrder(operation) {
		c.PlacementDeadline, c.NeedsSwitch = Deadline{}, false
	}
	c.NamesWallet = c.NamesWallet && !GetPayee(operation).IsZero()
	return c.appendTo(EncodeOperation(operation))
}

// Attach returns a copy of operations in which each well-formed exchange operation without conditions has those of c that apply to it.
func (c Conditions) Attach(operations []ledger.Operation) []ledger.Operation {
	if c.IsZero() {
		return operations
	}
	operations = slices.Clone(operations)
	for index := range operations {
		if operation, existing, err := DecodeWithConditions(operations[index].Data); err == nil && existing.IsZero() {
			operations[index].Data = c.EncodeOperation(operation)
		}
	}
	return operations
}

// DecodeWithConditions is DecodeOperation, and also returns the conditions in payload.
func DecodeWithConditions(payload []byte) (Operation, Conditions, error) {
	reader := codec.NewReader(payload)
	reader.ReadVersion("operation", OperationFormatVersion)
	operation := readOperation(reader)
	var conditions Conditions
	if reader.Err() == nil && reader.Len() > 0 {
		conditions = readConditions(reader, operation)
	}
	if err := reader.Finish(); err != nil {
		return nil, Conditions{}, err // Wrapping would format the message.
	}
	return operation, conditions, nil
}

func (c Conditions) appendTo(buffer []byte) []byte {
	if c.IsZero() {
		return buffer
	}
	flagsIndex := len(buffer)
	buffer = append(buffer, 0)
	if !c.ExchangeID.IsZero() {
		buffer[flagsIndex] |= flagExchangeID
		buffer = append(buffer, c.ExchangeID[:]...)
	}
	if !c.PlacementDeadline.IsZero() {
		buffer[flagsIndex] |= flagPlacementDeadline
		buffer = c.PlacementDeadline.appendFields(buffer)
	}
	if c.NeedsSwitch {
		buffer[flagsIndex] |= flagNeedsSwitch
	}
	if c.NamesWallet {
		buffer[flagsIndex] |= flagNamesWallet
	}
	return buffer
}

func readConditions(reader *codec.Reader, operation Operation) (conditions Conditions) {
	flags := reader.ReadUint8()
	if flags == 0 || flags >= conditionFlagsEnd || (flags&(flagPlacementDeadline|flagNeedsSwitch) != 0 && !CanPlaceOrder(operation)) ||
		(flags&flagNamesWallet != 0 && GetPayee(operation).IsZero()) {
		reader.Failf("the operation is followed by the byte %d, which names no conditions that it takes", flags)
	}
	if flags&flagExchangeID != 0 {
		if reader.ReadFixed(conditions.ExchangeID[:]); conditions.ExchangeID.IsZero() {
			reader.Failf("exchange id is zero")
		}
	}
	if flags&flagPlacementDeadline != 0 {
		conditions.PlacementDeadline = readDeadline(reader)
	}
	conditions.NeedsSwitch, conditions.NamesWallet = flags&flagNeedsSwitch != 0, flags&flagNamesWallet != 0
	return conditions
}
