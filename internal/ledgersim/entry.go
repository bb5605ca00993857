package ledgersim

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/kaldera-market/kaldera/ledger"
)

// The memory of a pending transaction beyond its encoding: the entry with its index slots, and
// each decoded operation.
const (
	entryOverheadBytes     = 512
	operationOverheadBytes = 64
)

// memoryPerMempoolByteMax bounds the mempool's memory to this multiple of its capacity.
const memoryPerMempoolByteMax = 16

// entry is a transaction in the mempool or in a block that is not final.
type entry struct {
	ledger.IncludedTransaction
	id ledger.Hash
	// encoded is the signed transaction as it was submitted, or nil if the entry comes from a block.
	encoded []byte
	// blockBytes is the size of the transaction in a block body, with room for the longest signer bitmap.
	blockBytes int
	// weightBytes is the weight of the operations, in the unit of capacity.weightBytes.
	weightBytes   int
	memoryBytes   int
	transferCount int
	// spends is the sum of the transfers, or nil without any.
	spends *amounts
	// nextAuthority is the operand of the set_authority operation, if there is one.
	nextAuthority *ledger.Authority
	// nextSubstitute is the operand of the set_substitute_key operation, if there is one.
	nextSubstitute *ledger.SetSubstituteKey
	// substituteChanges is set when the entry executes.
	substituteChanges []substituteChange
	// substituted is nil unless the mempool has seen the signature of a substitute.
	substituted *substituteSignatures
	// authority is the one that Signers indexes. It is nil for the key that the sender's address derives from.
	authority   *ledger.Authority
	senderIndex int

	// sender is nil once the entry has left the mempool.
	sender *pendingSender
	// laneIndex is the entry's index in its laneHeap.
	laneIndex      int
	arrivalIndex   int
	admittedHeight uint64
	// gaplessHeight is the last head at which the mempool held all of the entry's predecessors.
	gaplessHeight uint64
	// isAnchoredToCompetingBranch is set while the anchor is on the competing branch of a split.
	isAnchoredToCompetingBranch bool
	// isAnchorResolved is set once the anchor was compared with a final block, and isAnchorFinal if they are equal.
	isAnchorResolved, isAnchorFinal bool
}

// newEntry checks the rules that depend on neither signatures nor accounts. The entry has its id
// even if the error is not nil.
func newEntry(chainID ledger.ChainID, coins []ledger.Coin, profile ledger.Profile, transaction *ledger.Transaction) (*entry, error) {
	size := len(transaction.AppendTo(make([]byte, 0, 256)))
	created := &entry{
		IncludedTransaction: ledger.IncludedTransaction{Transaction: *transaction},
		id:                  transaction.ComputeID(chainID),
		blockBytes:          max(size+1+len(ledger.SignerBitmap{}), profile.OperationBytesMin()*len(transaction.Operations)),
		weightBytes:         profile.BytesPerWeight() * ledger.SumWeights(transaction.Operations),
		memoryBytes:         size + entryOverheadBytes + operationOverheadBytes*len(transaction.Operations),
	}
	for index, operation := range transaction.Operations {
		var err error
		switch operation.Kind() {
		case ledger.KindTransfer:
			err = created.addTransfer(coins, operation.Transfer)
		case ledger.KindSetAuthority, ledger.KindSetSubstituteKey:
			err = created.setKeyChange(operation)
		}
		if err != nil {
			return created, fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return created, nil
}

func (e *entry) addTransfer(coins []ledger.Coin, transfer *ledger.Transfer) error {
	coinIndex := FindCoin(coins, transfer.Coin)
	if coinIndex < 0 {
		return fmt.Errorf("coin %q does not exist", transfer.Coin)
	}
	if transfer.Amount == 0 {
		return errors.New("transfer amount is 0")
	}
	if e.spends == nil {
		e.spends = new(amounts)
	}
	var carry uint64
	e.spends[coinIndex], carry = bits.Add64(e.spends[coinIndex], transfer.Amount, 0)
	if carry != 0 {
		return fmt.Errorf("transfers of %s overflow 64 bits", transfer.Coin)
	}
	e.transferCount++
	if e.transferCount > ledger.TransfersPerBlockMax {
		return fmt.Errorf("a transaction may hold at most %d transfers", ledger.TransfersPerBlockMax)
	}
	e.memoryBytes += operationOverheadBytes + len(transfer.Memo)
	return nil
}

func (e *entry) setKeyChange(operation ledger.Operation) error {
	if e.nextAuthority != nil || e.nextSubstitute != nil {
		return errors.New("a transaction may hold only one set_authority or set_substitute_key")
	}
	e.nextAuthority, e.nextSubstitute = operation.Authority, operation.Substitute
	if e.nextAuthority == nil {
		return nil
	}
	return validateAuthority(e.nextAuthority)
}

// computeBodyBytes returns at least the size of e in a block body of either version. The length prefix of version 2 fits
// in the room that a shorter bitmap leaves, unless one of the last keys of a large authority has signed.
func (e *entry) computeBodyBytes() int {
	const prefixBytesMax = 3 // For ledger.TransactionBytesMax.
	if [prefixBytesMax]byte(e.Signers[len(e.Signers)-prefixBytesMax:]) == [prefixBytesMax]byte{} {
		return e.blockBytes
	}
	return e.blockBytes + prefixBytesMax
}

// computeMempoolBytes returns what e counts toward the mempool's capacity. That is its size or its weight in a block,
// unless it has many signatures, which only the mempool stores.
func (e *entry) computeMempoolBytes() int {
	return max(e.blockBytes, e.weightBytes, e.memoryBytes/memoryPerMempoolByteMax)
}

func (e *entry) getSlot() slot { return slot{e.senderIndex, e.Lane, e.Sequence} }

// isExpiredAfter reports whether no descendant of the block at height may include e.
func (e *entry) isExpiredAfter(height uint64) bool {
	return e.ExpiryHeight != 0 && e.ExpiryHeight <= height
}

// isExpiredAt reports whether no block with timestampMs or a later one may include e.
func (e *entry) isExpiredAt(timestampMs uint64) bool {
	return e.ExpiryTimeMs != 0 && e.ExpiryTimeMs < timestampMs
}

// isSignedUnder reports whether e's signatures were checked against authority.
func (e *entry) isSignedUnder(authority *ledger.Authority) bool {
	return e.authority == authority || (e.authority != nil && authority != nil && e.authority.Equal(authority))
}
