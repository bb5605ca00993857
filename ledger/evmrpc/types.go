package evmrpc

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/kaldera-market/kaldera/ledger"
)

const hexPrefix = "0x"

// Quantity is a number in the API's hexadecimal form.
type Quantity uint64

// MarshalText implements encoding.TextMarshaler.
func (q Quantity) MarshalText() ([]byte, error) {
	return strconv.AppendUint([]byte(hexPrefix), uint64(q), 16), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (q *Quantity) UnmarshalText(text []byte) error {
	digits, hasPrefix := bytes.CutPrefix(text, []byte(hexPrefix))
	value, err := strconv.ParseUint(string(digits), 16, 64)
	if *q = Quantity(value); err != nil || !hasPrefix {
		return fmt.Errorf("quantity %.40q is not 0x and a hexadecimal number of at most 64 bits", text)
	}
	return nil
}

// Data is a byte string in the API's hexadecimal form.
type Data []byte

// MarshalText implements encoding.TextMarshaler.
func (d Data) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte(hexPrefix), d), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Data) UnmarshalText(text []byte) (err error) {
	digits, hasPrefix := bytes.CutPrefix(text, []byte(hexPrefix))
	if *d, err = hex.AppendDecode(nil, digits); err != nil || !hasPrefix {
		return fmt.Errorf("data %.40q is not 0x and pairs of hexadecimal digits", text)
	}
	return nil
}

// Hash is a block's or a transaction's hash, or a log's topic. Its text form starts with 0x.
type Hash ledger.Hash

func (h Hash) String() string { return hexPrefix + ledger.Hash(h).String() }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return Data(h[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	var decoded Data
	if err := decoded.UnmarshalText(text); err != nil || len(decoded) != len(h) {
		return fmt.Errorf("hash %.80q is not 0x and %d hexadecimal digits", text, 2*len(h))
	}
	*h = Hash(decoded)
	return nil
}

// ComputeTopic returns the first topic of the event with a signature such as "Transfer(address,address,uint256)".
// For a function's signature, its first four bytes are the selector.
func ComputeTopic(signature string) Hash { return Hash(ledger.ComputeKeccak([]byte(signature))) }

// Header is the part of a block's header that clients need.
type Header struct {
	Number Quantity `json:"number"`
	Hash   Hash     `json:"hash"`
	// Timestamp is in Unix seconds.
	Timestamp Quantity `json:"timestamp"`
	BaseFee   Quantity `json:"baseFeePerGas"`
}

// Log is an event that a contract has emitted.
type Log struct {
	Address ledger.Address `json:"address"`
	Topics  []Hash         `json:"topics"`
	Data    Data           `json:"data"`
	// Index counts the logs of the whole block.
	Index           Quantity `json:"logIndex"`
	BlockNumber     Quantity `json:"blockNumber"`
	BlockHash       Hash     `json:"blockHash"`
	TransactionHash Hash     `json:"transactionHash"`
}

// Receipt is the result of an included transaction.
type Receipt struct {
	TransactionHash Hash     `json:"transactionHash"`
	BlockNumber     Quantity `json:"blockNumber"`
	BlockHash       Hash     `json:"blockHash"`
	Status          Quantity `json:"status"`
	Logs            []Log    `json:"logs"`
}

// IsSuccess reports whether the transaction has not reverted.
func (r *Receipt) IsSuccess() bool { return r.Status == 1 }
