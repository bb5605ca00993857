package protocol

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	payoutIDSize     = 16
	payoutMemoPrefix = "kaldera"
)

// PayoutID identifies a payout. It derives from the cause, so anyone can match causes to payments
// from the ledger alone. Its text form is lowercase hexadecimal.
type PayoutID [payoutIDSize]byte

// ComputePayoutID returns the id of the withdrawal or deposit refund that one ledger operation caused.
func ComputePayoutID(chainID ledger.ChainID, transactionID ledger.Hash, operationIndex int) PayoutID {
	digest := ledger.ComputeDigest("kaldera/payout", chainID, transactionID[:], codec.AppendCount(nil, operationIndex))
	return PayoutID(digest[:payoutIDSize])
}

// ComputeLimitRefundID returns the id of the refund of owner's bids in asset evicted at height.
func ComputeLimitRefundID(chainID ledger.ChainID, height uint64, owner ledger.Address, asset AssetID) PayoutID {
	digest := ledger.ComputeDigest("kaldera/limit-refund", chainID,
		codec.AppendUint(make([]byte, 0, 10), height), owner[:], []byte{byte(asset)})
	return PayoutID(digest[:payoutIDSize])
}

// ComputeClosingPayoutID returns the id of the payout of owner's whole balance of asset when the exchange of custody closes.
func ComputeClosingPayoutID(chainID ledger.ChainID, custody, owner ledger.Address, asset AssetID) PayoutID {
	digest := ledger.ComputeDigest("kaldera/closing-payout", chainID, custody[:], owner[:], []byte{byte(asset)})
	return PayoutID(digest[:payoutIDSize])
}

func (id PayoutID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id PayoutID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PayoutID) UnmarshalText(text []byte) error {
	return ledger.DecodeHex("payout id", id[:], text)
}

// PayoutKind says why custody pays.
type PayoutKind uint8

// The kinds of payout.
const (
	Withdrawal PayoutKind = iota
	DepositRefund
	LimitRefund
	ClosingPayout
)

var payoutKindNames = enumNames[PayoutKind]{"withdrawal", "deposit_refund", "limit_refund", "closing_payout"}

func (k PayoutKind) String() string { return payoutKindNames.format(k) }

// PayoutMemo is the memo of a transfer out of custody: "kaldera:KIND:ID", then a space and Text
// if the withdrawal had a memo.
type PayoutMemo struct {
	Kind PayoutKind
	ID   PayoutID
	Text string
}

func (m PayoutMemo) String() string { return string(m.AppendTo(nil)) }

// AppendTo appends the result of String.
func (m PayoutMemo) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, payoutMemoPrefix+":"...), m.Kind.String()...)
	buffer = hex.AppendEncode(append(buffer, ':'), m.ID[:])
	if m.Text != "" {
		buffer = append(append(buffer, ' '), m.Text...)
	}
	return buffer
}

// ParsePayoutMemo parses the result of PayoutMemo.String.
func ParsePayoutMemo(memo string) (PayoutMemo, error) {
	tag, text, _ := strings.Cut(memo, " ")
	fields := strings.SplitN(tag, ":", 3)
	if len(fields) != 3 || fields[0] != payoutMemoPrefix {
		return PayoutMemo{}, fmt.Errorf("memo %.80q does not have the form %s:KIND:ID", memo, payoutMemoPrefix)
	}
	kind, err := payoutKindNames.parse("payout kind", fields[1])
	if err != nil {
		return PayoutMemo{}, err
	}
	parsed := PayoutMemo{Kind: kind, Text: text}
	if err := parsed.ID.UnmarshalText([]byte(fields[2])); err != nil {
		return PayoutMemo{}, err
	}
	return parsed, nil
}
