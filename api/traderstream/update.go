package traderstream

import (
	"fmt"
	"math"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// StatementsMax bounds the statements of one Update.
	StatementsMax = 1 << 16
	textBytesMax  = 4096
)

// Update is each message of a node after the Greeting. Once its statements are applied, each transaction whose last
// statement is StatementIncluded at or below FinalHeight is final.
type Update struct {
	// IsStale means that later blocks may exist, or that the node's transactions do not reach the ledger.
	IsStale             bool
	Height, FinalHeight uint64
	BlockHash           ledger.Hash
	// NextUpdateMs is the time within which another Update follows.
	NextUpdateMs uint64
	// CreditLimitBytes permits a new transaction that is not urgent while the connection has submitted fewer bytes of those.
	CreditLimitBytes uint64
	// RulesDigest changes with the markets' rules, the price band and the rules version.
	RulesDigest uint64
	// SignedHead is the signed header of the node's head, if a statement reports an inclusion.
	SignedHead []byte
	// Status is the JSON form of a Status, or empty if that has not changed.
	Status     []byte
	Reasons    []ReasonDefinition
	Statements []Statement
}

// ReasonDefinition gives the meaning of Number, before its first use on a connection.
type ReasonDefinition struct {
	Number protocol.Reason
	api.Reason
}

// StatementKind says which fields of a Statement are set.
type StatementKind uint8

// The kinds of statements.
const (
	// StatementQueued revokes the earlier statement.
	StatementQueued StatementKind = iota + 1
	// StatementMempool means that the ledger has admitted the transaction, and that no block of the node includes it.
	StatementMempool
	// StatementIncluded sets Outcome.
	StatementIncluded
	// StatementJSON sets JSON. All later statements for the tag have this kind.
	StatementJSON
	// StatementDeclined sets Decline, and ends the tag.
	StatementDeclined
)

// Statement is the current state of one transaction. It replaces any earlier one with the same Tag.
type Statement struct {
	Tag     uint64
	Kind    StatementKind
	Outcome Outcome
	// JSON is an api.SubmissionUpdate that lists only this transaction.
	JSON    []byte
	Decline Decline
}

// Decline says why the node did not take a transaction. Its fields are those of api.Error.
type Decline struct {
	RetryAfterMs uint64
	Code, Detail string
}

// GetAsOf returns the block that u describes.
func (u *Update) GetAsOf() api.AsOf {
	return api.AsOf{Height: u.Height, BlockHash: u.BlockHash, FinalHeight: u.FinalHeight, Final: u.Height <= u.FinalHeight, Stale: u.IsStale}
}

// AppendTo appends the message that holds u.
func (u *Update) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(append(buffer, messageUpdate), u.IsStale)
	buffer = append(codec.AppendUint(codec.AppendUint(buffer, u.Height), u.FinalHeight), u.BlockHash[:]...)
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, u.NextUpdateMs), u.CreditLimitBytes), u.RulesDigest)
	buffer = codec.AppendCount(codec.AppendBytes(codec.AppendBytes(buffer, u.SignedHead), u.Status), len(u.Reasons))
	for _, reason := range u.Reasons {
		buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, byte(reason.Number)), reason.Code), reason.Explanation)
	}
	buffer = codec.AppendCount(buffer, len(u.Statements))
	for index := range u.Statements {
		buffer = u.Statements[index].appendTo(buffer)
	}
	return buffer
}

// DecodeUpdate decodes the result of Update.AppendTo. Byte slices alias message.
func DecodeUpdate(message []byte) (*Update, error) {
	reader := codec.NewReader(message)
	readMessageKind(reader, messageUpdate)
	update := &Update{IsStale: reader.ReadBool(), Height: reader.ReadUint(), FinalHeight: reader.ReadUint()}
	reader.ReadFixed(update.BlockHash[:])
	update.NextUpdateMs, update.CreditLimitBytes, update.RulesDigest = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	update.SignedHead, update.Status = reader.ReadBytes("signed_head", textBytesMax), reader.ReadBytes("status", NodeMessageBytesMax)
	update.Reasons = readList(reader, "reasons", math.MaxUint8, func(reason *ReasonDefinition, reader *codec.Reader) {
		reason.Number = protocol.Reason(reader.ReadUint8())
		reason.Code, reason.Explanation = reader.ReadString("code", textBytesMax), reader.ReadString("explanation", textBytesMax)
	})
	update.Statements = readList(reader, "statements", StatementsMax, (*Statement).readFrom)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode update: %w", err)
	}
	return update, nil
}

// readList returns nil for an empty list.
func readList[T any](reader *codec.Reader, field string, countMax int, readItem func(*T, *codec.Reader)) []T {
	count := reader.ReadCount(field, countMax)
	if count == 0 {
		return nil
	}
	items := make([]T, count)
	for index := range items {
		readItem(&items[index], reader)
	}
	return items
}

func (s *Statement) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, s.Tag), byte(s.Kind))
	switch s.Kind {
	case StatementIncluded:
		return s.Outcome.appendTo(buffer)
	case StatementJSON:
		return codec.AppendBytes(buffer, s.JSON)
	case StatementDeclined:
		return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(buffer, s.Decline.RetryAfterMs), s.Decline.Code), s.Decline.Detail)
	default:
		return buffer
	}
}

func (s *Statement) readFrom(reader *codec.Reader) {
	switch s.Tag, s.Kind = readTag(reader), StatementKind(reader.ReadUint8()); s.Kind {
	case StatementQueued, StatementMempool:
	case StatementIncluded:
		s.Outcome.readFrom(reader)
	case StatementJSON:
		s.JSON = reader.ReadBytes("json", NodeMessageBytesMax)
	case StatementDeclined:
		s.Decline = Decline{reader.ReadUint(), reader.ReadString("code", textBytesMax), reader.ReadString("detail", textBytesMax)}
	default:
		reader.Failf("statement kind is %d, expected %d to %d", s.Kind, StatementQueued, StatementDeclined)
	}
}
