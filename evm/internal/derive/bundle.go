package derive

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// tradeKeyPrefixes holds the format version and the kind of each operation that an Ed25519 key may send. The rule reads
// no further, so that it does not change when a release defines more operations that a trade key can delegate.
var tradeKeyPrefixes = [][]byte{
	protocol.EncodeOperation(protocol.Delegated{Operation: protocol.NoOp{}})[:2],
	protocol.EncodeOperation(protocol.NoOp{})[:2],
	protocol.EncodeOperation(protocol.NoOp{Nonce: 1})[:2],
}

// Refusal says why no block can include a transaction.
type Refusal struct {
	Code ledger.SubmitCode
	// format and arguments are those of the message, which only a submitter needs.
	format    string
	arguments []any
}

// NewRefusal returns the refusal with a formatted message.
func NewRefusal(code ledger.SubmitCode, format string, arguments ...any) *Refusal {
	return &Refusal{code, format, arguments}
}

func (r *Refusal) Error() string { return fmt.Sprintf(r.format, r.arguments...) }

// CheckBundled applies every rule for a bundled transaction in the block at height with timestampMs, apart from its
// sequence number, its signature's validity and the budgets.
func CheckBundled(signed *ledger.SignedTransaction, history History, height, timestampMs uint64) *Refusal {
	transaction := &signed.Transaction
	switch {
	case len(signed.Signatures) != 1 || signed.Signatures[0].Key.Address() != transaction.Sender:
		return NewRefusal(ledger.SubmitUnauthorized, "transaction needs exactly one signature, by the key of %s", transaction.Sender)
	case transaction.AuthorityVersion != 0:
		return NewRefusal(ledger.SubmitWrongAuthority, "authority version is %d, expected 0", transaction.AuthorityVersion)
	case transaction.ExpiryHeight != 0 && transaction.ExpiryHeight < height:
		return NewRefusal(ledger.SubmitExpired, "expiry height is %d, but the next block is %d", transaction.ExpiryHeight, height)
	case transaction.ExpiryTimeMs != 0 && transaction.ExpiryTimeMs < timestampMs:
		return NewRefusal(ledger.SubmitExpired, "expiry_time_ms is %d, but the ledger's time is %d; check the sender's clock", transaction.ExpiryTimeMs, timestampMs)
	case !transaction.Anchor.Hash.IsZero() && history.GetBlockHash(transaction.Anchor.Height) != transaction.Anchor.Hash:
		return NewRefusal(ledger.SubmitUnknownAnchor, "block %d is not %s", transaction.Anchor.Height, transaction.Anchor.Hash)
	case protocol.SumWeights(transaction.Operations) > ledger.OperationsMax:
		return NewRefusal(ledger.SubmitMalformed, "the operations' weight exceeds %d", ledger.OperationsMax)
	}
	for index := range transaction.Operations {
		if refusal := checkOperation(&transaction.Operations[index], signed.Signatures[0].Key); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkOperation enforces the account rule: an Ed25519 address never acts as the owner of an account. No EVM key
// controls it, so a refund or a default withdrawal to it would be lost.
func checkOperation(operation *ledger.Operation, key ledger.PublicKey) *Refusal {
	if operation.Kind() != ledger.KindData {
		return NewRefusal(ledger.SubmitMalformed, "on an EVM chain, only an EVM wallet can transfer coins or name a substitute key")
	}
	if !key.IsEVM() && !slices.ContainsFunc(tradeKeyPrefixes, func(prefix []byte) bool { return bytes.HasPrefix(operation.Data, prefix) }) {
		return NewRefusal(ledger.SubmitUnauthorized,
			"on an EVM chain, an Ed25519 key owns no account: it may send only no-ops, and delegated operations for a wallet that has granted it")
	}
	return nil
}

// applyBundle skips each transaction that breaks a rule, because anyone can post any bytes. An invalid signature ends the
// bundle: no relay posts one, and a forger then pays for a whole log for each signature of the budget.
func (b *builder) applyBundle(bundle []byte) {
	paddingBytes := len(bundle) - len(bytes.TrimRight(bundle, "\x00"))
	applyBundled := b.applyBundledV1
	if b.HasReserves() {
		applyBundled = b.applyBundled
	}
	for signed := range contracts.DecodeBundle(b.chainID, bundle) {
		transaction := &signed.Transaction
		if !b.isWallet(transaction.Sender) || transaction.Sequence != b.tables.GetSequence(Lane{transaction.Sender, transaction.Lane}) ||
			CheckBundled(signed, b.tables, b.tip.Height, b.tip.TimestampMs) != nil {
			continue
		}
		if !applyBundled(signed, &paddingBytes) {
			return
		}
	}
}

func (b *builder) includeBundled(transaction *ledger.Transaction) {
	b.tables.SetSequence(Lane{transaction.Sender, transaction.Lane}, transaction.Sequence+1)
	b.includeTransaction(*transaction)
}

// VerifySignature is ledger.PublicKey.Verify. For a secp256k1 key it uses the C library of the EVM's ecrecover, which is
// about as fast as Ed25519, so that one budget fits both kinds.
func VerifySignature(digest ledger.Hash, signed ledger.KeySignature) bool {
	if !signed.Key.IsEVM() {
		return signed.Key.Verify(digest, signed.Signature)
	}
	// EIP-2098 stores the recovery id in the top bit of s.
	expanded := slices.Concat(signed.Signature[:], []byte{signed.Signature[common.HashLength] >> 7})
	expanded[common.HashLength] &= 0x7f
	key, err := crypto.SigToPub(digest[:], expanded)
	return err == nil && ledger.Address(crypto.PubkeyToAddress(*key)) == signed.Key.Address()
}
