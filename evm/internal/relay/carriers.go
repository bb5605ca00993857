package relay

import (
	"bytes"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/ledger"
)

// carrier is a valid EVM transaction with which another operator's certified relay makes a call.
type carrier struct {
	callID
	anchor ledger.BlockRef
	fees   wallet.Fees
	sender common.Address
	nonce  uint64
	// transferCount is that of the batch.
	transferCount int
	// certifier is the signing key that has certified sender.
	certifier ledger.PublicKey
	// nextAuthority is nil unless the call executes a rotation.
	nextAuthority *ledger.Authority
}

func (c *carrier) isOnChain(view *store.View) bool {
	return view.GetBlockHash(c.anchor.Height) == c.anchor.Hash
}

// ObserveAnnouncement is ObserveTransaction for the JSON form of a transaction.
func (r *Relay) ObserveAnnouncement(encoded []byte) error {
	observed := new(types.Transaction)
	if !contracts.MayCallBatch(encoded) || observed.UnmarshalJSON(encoded) != nil {
		return nil //nolint:nilerr // A chain may have types of transactions that go-ethereum lacks.
	}
	return r.ObserveTransaction(observed)
}

// ObserveTransaction takes a transaction that has entered the endpoint's mempool. Its sender can keep it out of every block,
// so it counts only if a signer has certified that sender. Any other costs two signature recoveries, and changes nothing.
func (r *Relay) ObserveTransaction(observed *types.Transaction) error {
	inputLength := len(observed.Data()) - certificateBytes
	// A blob's fee could keep the transaction in the mempool, and an access list could consume its gas.
	if observed.Type() != types.DynamicFeeTxType || len(observed.AccessList()) > 0 || observed.Gas() < batchGas ||
		observed.To() == nil || *observed.To() != r.custody || observed.Value().Sign() != 0 || inputLength < 0 {
		return nil
	}
	sender, err := types.Sender(types.LatestSignerForChainID(new(big.Int).SetUint64(r.store.Deployment.ChainNumber)), observed)
	input := observed.Data()[:inputLength]
	certifier, isCertified := r.recoverCertifier(sender, ledger.Signature(observed.Data()[inputLength:]))
	if err != nil || sender == r.sender.wallet.Address || !isCertified {
		return nil //nolint:nilerr // A transaction without a valid sender is no carrier.
	}
	if err := r.readPools(func(view *store.View) { isCertified = r.batches.hasSeat(view, certifier) }); err != nil || !isCertified {
		return err
	}
	signed, call := r.decodeCall(input)
	if signed == nil {
		return nil
	}
	added := carrier{callID: call, anchor: signed.Transaction.Anchor, fees: wallet.GetFees(observed), sender: sender, nonce: observed.Nonce(), certifier: certifier}
	added.transferCount = signed.Transaction.CountTransfers()
	return r.readPools(func(view *store.View) {
		if slot := r.batches.addCarrier(view, added, signed, input); slot != nil && slot.batch != nil {
			r.batchChange.Send() // This relay may have sent a duplicate.
		}
	})
}

// addCarrier returns the slot of signed, or nil if its call with input must revert.
func (p *batchPool) addCarrier(view *store.View, added carrier, signed *ledger.SignedTransaction, input []byte) *batchSlot {
	sequence, nextSequence := signed.Transaction.Sequence, view.Head.Sequence
	// The batch before nextSequence may be incomplete.
	if sequence < max(nextSequence, 1)-1 || sequence >= nextSequence+cosign.BatchesMax {
		return nil
	}
	if !added.isResume { // A resumption has no signatures, so it proves no authority.
		authority, refusal := p.checkWeight(view, signed)
		if refusal != nil || !bytes.Equal(input, contracts.EncodeBatchCall(signed, authority)) {
			return nil
		}
		added.nextAuthority = getNextAuthority(&signed.Transaction)
	}
	slot := p.ensureSlot(sequence)
	if slot.overdueCall == added.callID {
		return nil
	}
	isReplaced := func(other carrier) bool {
		return other.certifier == added.certifier && other.isResume == added.isResume
	}
	slot.carriers = append(slices.DeleteFunc(slot.carriers, isReplaced), added)
	return slot
}

// decodeCall returns custody's batch in input with the keys that have signed it, or nil.
func (r *Relay) decodeCall(input []byte) (*ledger.SignedTransaction, callID) {
	encoded, signatures, err := contracts.DecodeBatchCall(input)
	if err != nil {
		return nil, callID{}
	}
	transaction, err := ledger.DecodeTransaction(encoded)
	if err != nil || common.Address(transaction.Sender) != r.custody || len(signatures) > 2*ledger.AuthorityKeysMax {
		return nil, callID{}
	}
	signed := &ledger.SignedTransaction{ChainID: r.chainID, Transaction: *transaction}
	call := callID{batchID: signed.ComputeID(), isResume: bytes.Equal(input, contracts.EncodeResumeCall(transaction))}
	for _, signature := range signatures {
		key, isValid := ledger.RecoverEVMKey(call.batchID, signature)
		if !isValid {
			return nil, callID{}
		}
		signed.Signatures = append(signed.Signatures, ledger.KeySignature{Key: key, Signature: signature})
	}
	return signed, call
}

// checkCarriers reports whether the relay yields to one of the selected carriers of sequence, and forgets those to which it
// does not. It yields for one height for each call, however many carriers that has.
func (s *step) checkCarriers(ctx context.Context, sequence uint64, isSelected func(carrier) bool, isFirst bool) (isCarried bool, err error) {
	s.mutex.Lock()
	slot := s.batches.slots[sequence]
	var carriers []carrier
	if slot != nil {
		carriers = slices.DeleteFunc(slices.Clone(slot.carriers), func(observed carrier) bool { return !isSelected(observed) })
	}
	s.mutex.Unlock()
	for _, observed := range carriers {
		latestNumber := s.latest.Number.Uint64()
		wait, hasWaited := s.sender.waits[observed.callID]
		if !hasWaited {
			wait = carrierWait{sequence: sequence, endNumber: latestNumber + s.store.Deployment.BlocksPerHeight}
		}
		if latestNumber < wait.endNumber {
			if isCarried, err = s.canCarrierExecute(ctx, observed, isFirst); isCarried {
				s.sender.waits[observed.callID] = wait
			}
			if isCarried || err != nil {
				return isCarried, err
			}
		}
		s.mutex.Lock()
		slot.carriers = slices.DeleteFunc(slot.carriers, func(other carrier) bool { return other == observed })
		if latestNumber >= wait.endNumber && !observed.isResume {
			slot.overdueCall = observed.callID
		}
		s.mutex.Unlock()
	}
	return false, nil
}

// canCarrierExecute reports whether the next block can include observed. The carrier of the contract's next call must not wait
// behind another transaction of its sender, which may never execute.
func (s *step) canCarrierExecute(ctx context.Context, observed carrier, isFirst bool) (bool, error) {
	nextNonce, err := s.endpoint.NonceAtHash(ctx, observed.sender, s.latest.Hash())
	if err != nil {
		return false, fmt.Errorf("fetch the nonce of %s: %w", observed.sender, err)
	}
	// The nonce outlasts a replacement with higher fees. If a block after s.latest has it, the next step sees the result.
	pendingNonce, err := s.endpoint.PendingNonceAt(ctx, observed.sender)
	if err != nil {
		return false, fmt.Errorf("fetch the pending nonce of %s: %w", observed.sender, err)
	}
	isPending := nextNonce <= observed.nonce && observed.nonce < pendingNonce
	return isPending && (observed.nonce == nextNonce || !isFirst) && s.sender.wallet.IsCompetitive(observed.fees, batchGas), nil
}
