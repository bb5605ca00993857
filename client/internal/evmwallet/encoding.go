package evmwallet

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

const (
	wordSize     = 32
	selectorSize = 4

	rlpStringOffset    = 0x80
	rlpListOffset      = 0xc0
	rlpShortLengthMax  = 55
	dynamicFeeTypeByte = 2
)

// word is one static argument of the contract ABI.
type word = [wordSize]byte

func encodeAddress(address ledger.Address) (encoded word) {
	copy(encoded[wordSize-ledger.AddressSize:], address[:])
	return encoded
}

func encodeNumber(value *big.Int) word { return word(value.FillBytes(make([]byte, wordSize))) }

// encodeCall returns the input of a function whose arguments are all static.
func encodeCall(signature string, arguments ...word) []byte {
	topic := evmrpc.ComputeTopic(signature)
	input := topic[:selectorSize]
	for _, argument := range arguments {
		input = append(input, argument[:]...)
	}
	return input
}

// encodeCallWithBytes is encodeCall for a function that takes content after the static arguments.
func encodeCallWithBytes(signature string, content []byte, arguments ...word) []byte {
	offset, length := big.NewInt(int64(wordSize*(len(arguments)+1))), big.NewInt(int64(len(content)))
	input := encodeCall(signature, append(arguments, encodeNumber(offset), encodeNumber(length))...)
	return slices.Concat(input, content, make([]byte, -len(content)&(wordSize-1)))
}

// decodeTrailingBytes returns the field of type bytes that follows wordCount static fields in the data of an event.
func decodeTrailingBytes(data []byte, wordCount int) ([]byte, error) {
	contentOffset := wordSize * (wordCount + 2)
	if len(data) < contentOffset {
		return nil, fmt.Errorf("a log has %d bytes, expected at least %d", len(data), contentOffset)
	}
	length := new(big.Int).SetBytes(data[contentOffset-wordSize : contentOffset])
	if length.Cmp(big.NewInt(int64(len(data)-contentOffset))) > 0 {
		return nil, fmt.Errorf("a log of %d bytes declares a field of %s", len(data), length)
	}
	return data[contentOffset:][:length.Int64()], nil
}

func encodeRLPString(content []byte) []byte {
	if len(content) == 1 && content[0] < rlpStringOffset {
		return content
	}
	return prependRLPLength(rlpStringOffset, content)
}

func encodeRLPList(items ...[]byte) []byte {
	return prependRLPLength(rlpListOffset, slices.Concat(items...))
}

// encodeRLPNumber takes a big-endian number.
func encodeRLPNumber(digits []byte) []byte {
	return encodeRLPString(new(big.Int).SetBytes(digits).Bytes())
}

func encodeRLPUint(value uint64) []byte {
	return encodeRLPNumber(binary.BigEndian.AppendUint64(nil, value))
}

func prependRLPLength(offset byte, content []byte) []byte {
	if len(content) <= rlpShortLengthMax {
		return append([]byte{offset + byte(len(content))}, content...)
	}
	length := big.NewInt(int64(len(content))).Bytes()
	return slices.Concat([]byte{offset + rlpShortLengthMax + byte(len(length))}, length, content)
}

// transaction is a transaction of EIP-1559 that moves none of the native coin. Its fees are in wei for each unit of gas.
type transaction struct {
	Call
	chainNumber, nonce, tip, feeCap, gasLimit uint64
}

func (t *transaction) sign(key *ledger.PrivateKey) []byte {
	fields := [][]byte{
		encodeRLPUint(t.chainNumber), encodeRLPUint(t.nonce), encodeRLPUint(t.tip), encodeRLPUint(t.feeCap), encodeRLPUint(t.gasLimit),
		encodeRLPString(t.To[:]), encodeRLPUint(0), encodeRLPString(t.Input), encodeRLPList(),
	}
	signature := key.Sign(ledger.ComputeKeccak(append([]byte{dynamicFeeTypeByte}, encodeRLPList(fields...)...)))
	parity := signature[wordSize] >> 7 // EIP-2098 stores it in the top bit of s.
	signature[wordSize] &= 0x7f
	fields = append(fields, encodeRLPUint(uint64(parity)), encodeRLPNumber(signature[:wordSize]), encodeRLPNumber(signature[wordSize:]))
	return append([]byte{dynamicFeeTypeByte}, encodeRLPList(fields...)...)
}
