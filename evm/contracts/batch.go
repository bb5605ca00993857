package contracts

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/ledger"
)

// selectorSize is the length of the method id that starts the input of a call.
const selectorSize = 4

// Coin is the argument of Custody's constructor that lists one token.
type Coin struct {
	Symbol string
	Token  common.Address
	// Scale is the number of the token's base units in one base unit of the ledger.
	Scale *big.Int
}

// authorityArgument is Custody.Authority.
type authorityArgument struct {
	Threshold *big.Int
	Seats     []*big.Int
	Owners    []*big.Int
}

// batchArguments holds the arguments of executeBatch.
type batchArguments struct {
	Transaction []byte
	Authority   authorityArgument
	Signatures  [][32]byte
}

// EncodeBatchCall returns the input of executeBatch for a transaction that authority controls. It checks no signature.
func EncodeBatchCall(signed *ledger.SignedTransaction, authority *ledger.Authority) []byte {
	signatures := slices.SortedFunc(slices.Values(signed.Signatures), func(a, b ledger.KeySignature) int { return a.Key.Compare(b.Key) })
	signatures = slices.CompactFunc(signatures, func(a, b ledger.KeySignature) bool { return a.Key == b.Key })
	// The owners cost 370 gas a seat, so a batch has them only if the contract reads them.
	needsOwners := len(signed.Transaction.Operations) > 0 && signed.Transaction.Operations[0].Authority != nil
	words := make([][32]byte, 0, 2*len(signatures))
	for _, signature := range signatures {
		_, isSeated := authority.FindKey(signature.Key)
		needsOwners = needsOwners || !isSeated
		words = append(words, [32]byte(signature.Signature[:32]), [32]byte(signature.Signature[32:]))
	}
	argument := authorityArgument{Threshold: new(big.Int).SetUint64(authority.Threshold)}
	for _, seat := range authority.Keys {
		address := seat.Key.Address()
		word := binary.BigEndian.AppendUint64(append(address[:], 0, 0, 0, 0), seat.Weight)
		argument.Seats = append(argument.Seats, new(big.Int).SetBytes(word))
		if needsOwners {
			argument.Owners = append(argument.Owners, new(big.Int).SetBytes(seat.Owner[:]))
		}
	}
	return Custody.EncodeCall("executeBatch", signed.Transaction.AppendTo(nil), argument, words)
}

// EncodeResumeCall returns the input of resumeBatch.
func EncodeResumeCall(transaction *ledger.Transaction) []byte {
	return Custody.EncodeCall("resumeBatch", transaction.AppendTo(nil))
}

// IsResumeCall reports whether input calls resumeBatch.
func IsResumeCall(input []byte) bool {
	return bytes.HasPrefix(input, Custody.ABI.Methods["resumeBatch"].ID)
}

// DecodeBatchCall returns the encoded transaction and the signatures in the input of executeBatch or resumeBatch.
func DecodeBatchCall(input []byte) (transaction []byte, signatures []ledger.Signature, err error) {
	method, err := Custody.ABI.MethodById(input)
	if err != nil || (method.Name != "executeBatch" && method.Name != "resumeBatch") {
		return nil, nil, errors.New("input calls neither executeBatch nor resumeBatch")
	}
	var arguments batchArguments
	values, err := method.Inputs.Unpack(input[selectorSize:])
	if err == nil {
		err = method.Inputs.Copy(&arguments, values)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode input of %s: %w", method.Name, err)
	}
	for words := arguments.Signatures; len(words) >= 2; words = words[2:] {
		signatures = append(signatures, ledger.Signature(slices.Concat(words[0][:], words[1][:])))
	}
	return arguments.Transaction, signatures, nil
}

// batchInputPrefixes start the JSON strings of the inputs that DecodeBatchCall accepts.
var batchInputPrefixes = [...][]byte{fmt.Appendf(nil, `"0x%x`, Custody.ABI.Methods["executeBatch"].ID), fmt.Appendf(nil, `"0x%x`, Custody.ABI.Methods["resumeBatch"].ID)}

// MayCallBatch reports whether the JSON form of an EVM transaction can have an input that DecodeBatchCall accepts. It spares
// the decoding of a whole chain's mempool.
func MayCallBatch(encoded []byte) bool {
	return bytes.Contains(encoded, batchInputPrefixes[0]) || bytes.Contains(encoded, batchInputPrefixes[1])
}

// CountSigners returns the seats of authority for which the contract counts the signatures of keys.
func CountSigners(authority *ledger.Authority, substitutes ledger.Substitutes, keys []ledger.PublicKey) (signers ledger.SignerBitmap) {
	isOtherKey := map[ledger.PublicKey]bool{}
	for _, key := range keys {
		if index, isSeated := authority.FindKey(key); isSeated {
			signers.Add(index)
		} else {
			isOtherKey[key] = true
		}
	}
	for index, seat := range authority.Keys {
		if substitute, isSet := substitutes[seat.Owner]; isSet && isOtherKey[substitute] {
			signers.Add(index)
		}
	}
	return signers
}

// EncodeSubstituteCall returns the input of setSubstituteKey.
func EncodeSubstituteCall(operation *ledger.SetSubstituteKey) []byte {
	return Custody.EncodeCall("setSubstituteKey",
		common.Address(operation.Key.Address()), [32]byte(operation.Proof[:32]), [32]byte(operation.Proof[32:]))
}
