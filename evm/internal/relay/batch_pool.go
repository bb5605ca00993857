package relay

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// batchGas is the gas limit of each batch and each resumption, until the endpoint's fee limit requires a lower one. A transaction
// pays only for the gas that it uses, and the contract leaves a batch incomplete only for a caller that offers about half of this.
const batchGas = params.MaxTxGas

// callID names one call that custody needs: the executeBatch or a resumeBatch of the batch with that id.
type callID struct {
	batchID  ledger.Hash
	isResume bool
}

// batchSlot is what the pool knows about one of custody's sequence numbers.
type batchSlot struct {
	// batch is nil unless a node has submitted one. It is immutable.
	batch *ledger.SignedTransaction
	id    ledger.Hash
	// authority is the one that has signed batch.
	authority *ledger.Authority
	// carriers holds at most one executeBatch and one resumeBatch for each certifier.
	carriers []carrier
	// overdueCall is the last executeBatch that a height has omitted. No later carrier of it makes the batch pending again.
	overdueCall callID
}

// findNextAuthority returns the authority that the slot's batch or one of its carriers installs, or nil.
func (s *batchSlot) findNextAuthority(view *store.View) *ledger.Authority {
	if s.batch != nil {
		return getNextAuthority(&s.batch.Transaction)
	}
	for _, observed := range s.carriers {
		if observed.nextAuthority != nil && observed.isOnChain(view) {
			return observed.nextAuthority
		}
	}
	return nil
}

func getNextAuthority(transaction *ledger.Transaction) *ledger.Authority {
	if len(transaction.Operations) == 0 {
		return nil
	}
	return transaction.Operations[0].Authority
}

type batchPool struct {
	// slots holds cosign.BatchesMax sequence numbers from custody's next one on, and the one before, which may be incomplete.
	slots map[uint64]*batchSlot
}

func newBatchPool() batchPool { return batchPool{slots: map[uint64]*batchSlot{}} }

func (p *batchPool) ensureSlot(sequence uint64) *batchSlot {
	if p.slots[sequence] == nil {
		p.slots[sequence] = new(batchSlot)
	}
	return p.slots[sequence]
}

func (p *batchPool) hasBatch(id ledger.Hash) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.slots)), func(slot *batchSlot) bool { return slot.batch != nil && slot.id == id })
}

func (p *batchPool) findPendingSequence(view *store.View) uint64 {
	carriesBatch := func(observed carrier) bool { return !observed.isResume && observed.isOnChain(view) }
	sequence := view.Head.Sequence
	for slot := p.slots[sequence]; slot != nil && (slot.batch != nil || slices.ContainsFunc(slot.carriers, carriesBatch)); slot = p.slots[sequence] {
		sequence++
	}
	return sequence
}

func (p *batchPool) pruneEntries(view *store.View) {
	for _, sequence := range slices.Sorted(maps.Keys(p.slots)) { // A batch depends on the rotations before it.
		if slot := p.slots[sequence]; sequence+1 < view.Head.Sequence {
			delete(p.slots, sequence)
		} else if slot.batch != nil {
			if authority, refusal := p.checkBatch(view, slot.batch); refusal == nil {
				slot.authority = authority
			} else {
				slot.batch = nil
			}
		}
	}
}

// checkBatch applies the contract's checks that depend on its state, given that every signature is valid. It returns the
// authority that has signed.
func (p *batchPool) checkBatch(view *store.View, signed *ledger.SignedTransaction) (*ledger.Authority, *derive.Refusal) {
	transaction, head := &signed.Transaction, &view.Head
	switch {
	case transaction.Sequence < head.Sequence:
		return nil, derive.NewRefusal(ledger.SubmitSequenceConsumed, "sequence is %d, but custody is at %d", transaction.Sequence, head.Sequence)
	case transaction.Sequence-head.Sequence >= cosign.BatchesMax:
		return nil, derive.NewRefusal(ledger.SubmitSequenceTooHigh, "sequence is %d, expected less than %d", transaction.Sequence, head.Sequence+cosign.BatchesMax)
	case transaction.Anchor.Hash.IsZero() || view.GetBlockHash(transaction.Anchor.Height) != transaction.Anchor.Hash:
		return nil, derive.NewRefusal(ledger.SubmitUnknownAnchor, "block %d is not %s", transaction.Anchor.Height, transaction.Anchor.Hash)
	}
	return p.checkWeight(view, signed)
}

// checkWeight returns the authority that has signed: custody's, or one that a pending predecessor installs. The head's substitutes
// count for both, because the contract ends a substitute only after the height of the rotation.
// signed.Transaction.Sequence must be below view.Head.Sequence + cosign.BatchesMax.
func (p *batchPool) checkWeight(view *store.View, signed *ledger.SignedTransaction) (*ledger.Authority, *derive.Refusal) {
	transaction, head := &signed.Transaction, &view.Head
	authority, version := head.Keys.Authority, head.AuthorityVersion
	for sequence := head.Sequence; sequence < transaction.Sequence && version < transaction.AuthorityVersion; sequence++ {
		if slot := p.slots[sequence]; slot != nil {
			if next := slot.findNextAuthority(view); next != nil {
				authority, version = next, version+1
			}
		}
	}
	if version != transaction.AuthorityVersion {
		return nil, derive.NewRefusal(ledger.SubmitWrongAuthority,
			"authority version is %d, expected %d or one that a pending predecessor sets", transaction.AuthorityVersion, head.AuthorityVersion)
	}
	keys := make([]ledger.PublicKey, len(signed.Signatures))
	for index, signature := range signed.Signatures {
		keys[index] = signature.Key
	}
	if weight := authority.SumWeight(contracts.CountSigners(authority, head.Keys.Substitutes, keys)); weight < authority.Threshold {
		return nil, derive.NewRefusal(ledger.SubmitUnauthorized, "signatures have weight %d, the threshold is %d", weight, authority.Threshold)
	}
	return authority, nil
}

// checkShape applies the contract's checks that depend on the batch alone, so that the relay pays for no call that must revert.
func checkShape(deployed *deployment.Deployment, transaction *ledger.Transaction) *derive.Refusal {
	isValid := transaction.Lane == protocol.LaneTransfer && transaction.ExpiryHeight == 0 && transaction.ExpiryTimeMs == 0 &&
		transaction.CountTransfers() <= ledger.TransfersPerBlockMax
	for index, operation := range transaction.Operations {
		switch operation.Kind() {
		case ledger.KindTransfer:
			isValid = isValid && operation.Transfer.Amount > 0 && deployed.FindCoin(operation.Transfer.Coin) >= 0
		case ledger.KindSetAuthority:
			isValid = isValid && index == 0 && operation.Authority.HasOwners() && !operation.Authority.RefusesTransfers && operation.Authority.Validate() == nil &&
				!slices.ContainsFunc(operation.Authority.Keys, func(seat ledger.WeightedKey) bool { return !seat.Key.IsEVM() })
		case ledger.KindSetSubstituteKey:
			isValid = false
		}
	}
	if !isValid {
		return derive.NewRefusal(ledger.SubmitMalformed,
			"custody executes only lane 0 without an expiry: a rotation to secp256k1 keys with owners, up to %d transfers of its coins, and data", ledger.TransfersPerBlockMax)
	}
	return nil
}

// addBatch takes a batch whose signatures are valid. As on the simulated ledger, a duplicate adds its signatures, so that
// an owner who withdraws its substitute removes only its own weight.
func (p *batchPool) addBatch(view *store.View, deployed *deployment.Deployment, signed *ledger.SignedTransaction, id ledger.Hash) *derive.Refusal {
	if refusal := checkShape(deployed, &signed.Transaction); refusal != nil {
		return refusal
	}
	authority, refusal := p.checkBatch(view, signed)
	if refusal != nil {
		return refusal
	}
	slot := p.ensureSlot(signed.Transaction.Sequence)
	merged := *signed
	var result *derive.Refusal
	if slot.batch != nil {
		if slot.id != id {
			return derive.NewRefusal(ledger.SubmitSequenceConflict, "pending transaction %s has sequence %d", slot.id, signed.Transaction.Sequence)
		}
		merged.Signatures, result = slices.Concat(slot.batch.Signatures, signed.Signatures), derive.NewRefusal(ledger.SubmitAlreadyPending, "")
	}
	isListed := map[ledger.PublicKey]bool{}
	merged.Signatures = slices.DeleteFunc(slices.Clone(merged.Signatures), func(signature ledger.KeySignature) bool {
		_, counts := authority.FindSeat(signature.Key, view.Head.Keys.Substitutes)
		isRepeated := isListed[signature.Key]
		isListed[signature.Key] = true
		return isRepeated || !counts
	})
	if size := len(contracts.EncodeBatchCall(&merged, authority)); size > inputBytesMax {
		return derive.NewRefusal(ledger.SubmitMalformed, "the call of the batch has %d bytes, the maximum is %d", size, inputBytesMax)
	}
	slot.batch, slot.id, slot.authority = &merged, id, authority
	return result
}
