package relay

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// sentCall is an own transaction that makes a call.
type sentCall struct {
	nonce, sequence uint64
	anchor          ledger.BlockRef
}

// cancelUselessCalls replaces each pending call that would revert, or that a certified relay makes too. A revert pays for the
// batch's bytes, which is up to 2 million gas, and a cancellation pays 21,000.
func (s *step) cancelUselessCalls(ctx context.Context, nextSequence uint64, isIncomplete bool) error {
	for id, sent := range s.sender.sentCalls {
		isUseless, err := s.isOwnNoncePending(ctx, sent.nonce)
		if isUseless {
			isUseless, err = s.isCallUseless(ctx, id, sent, nextSequence, isIncomplete)
		}
		if isUseless {
			isUseless, err = s.sender.wallet.CancelCall(ctx, sent.nonce)
		}
		if err != nil {
			return err
		}
		if isUseless {
			delete(s.sender.sentCalls, id)
		}
	}
	return nil
}

// isCallDone reports whether the contract, at nextSequence, no longer needs a call for the batch with sequence.
func isCallDone(id callID, sequence, nextSequence uint64, isIncomplete bool) bool {
	isResumable := id.isResume && isIncomplete && sequence+1 == nextSequence
	return sequence < nextSequence && !isResumable
}

func (s *step) isCallUseless(ctx context.Context, id callID, sent sentCall, nextSequence uint64, isIncomplete bool) (bool, error) {
	var anchorHash ledger.Hash
	if err := s.store.Read(func(view *store.View) { anchorHash = view.GetBlockHash(sent.anchor.Height) }); err != nil {
		return false, err
	}
	if isCallDone(id, sent.sequence, nextSequence, isIncomplete) || anchorHash != sent.anchor.Hash {
		return true, nil
	}
	// Of two relays that have sent at once, both keep the copy of the lower address.
	isPreferred := func(observed carrier) bool {
		return observed.callID == id && common.Address.Cmp(observed.sender, s.sender.wallet.Address) < 0
	}
	return s.checkCarriers(ctx, sent.sequence, isPreferred, sent.sequence < nextSequence || (sent.sequence == nextSequence && !isIncomplete))
}
