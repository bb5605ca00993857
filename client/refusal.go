package client

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// A refusal concerns one copy of a transaction. Others may be on their way, in a paused process or in a socket's buffer,
// because nodes, mirrors and followers repeat requests. So a transaction has failed only once no copy can execute.
var (
	// invalidCodes lists the refusals that the bytes alone cause.
	invalidCodes = []ledger.SubmitCode{ledger.SubmitMalformed, ledger.SubmitWrongChain, ledger.SubmitUnauthorized}
	// chainCodes lists the refusals that a block causes, and that only a fork can end.
	chainCodes = []ledger.SubmitCode{
		ledger.SubmitSequenceConsumed, ledger.SubmitExpired, ledger.SubmitWrongAuthority, ledger.SubmitUnknownAnchor,
	}
	// sharedKeyCodes lists the refusals which show that another process uses the key.
	sharedKeyCodes = []ledger.SubmitCode{ledger.SubmitSequenceConsumed, ledger.SubmitSequenceConflict, ledger.SubmitWrongAuthority}
)

// refusalPeriod says since which head one source has refused a transaction with the same code.
type refusalPeriod struct {
	code        ledger.SubmitCode
	startHeight uint64
	// headCount counts the later heads at which the source has repeated it, up to lastHeight.
	headCount  int
	lastHeight uint64
}

// proofBlocksMax is how many blocks a refusal may last without a proof that its cause is final. A node of an earlier
// release gives none.
const proofBlocksMax = 12

func (p *refusalPeriod) recordRefusal(code ledger.SubmitCode, headHeight uint64) {
	if p.code != code {
		*p = refusalPeriod{code: code, startHeight: headHeight, lastHeight: headHeight}
	} else if headHeight > p.lastHeight {
		p.headCount, p.lastHeight = p.headCount+1, headHeight
	}
}

// unprovenConsumptionError means that another transaction has the sequence number, in a block that is not known to be final.
type unprovenConsumptionError struct{ error }

// refusalProof is what one source has shown about a refusal.
type refusalProof struct {
	// isIrrevocable means that the refusal holds for every copy and for good. Its age does not show that, because each
	// fork can move its cause to a higher block.
	isIrrevocable bool
	// isOverdue means that one of chainCodes has lasted for proofBlocksMax.
	isOverdue bool
}

// evaluateRefusal judges the last refusal of transaction. isCauseFinal has the meaning of api.Refusal.Final.
func (p *refusalPeriod) evaluateRefusal(transaction *ledger.Transaction, headHeight uint64, isCauseFinal bool) refusalProof {
	proof := refusalProof{isOverdue: slices.Contains(chainCodes, p.code) && p.headCount >= proofBlocksMax}
	switch finalHeight := ledger.ComputeFinalHeight(headHeight); p.code {
	case ledger.SubmitSequenceConsumed, ledger.SubmitWrongAuthority:
		proof.isIrrevocable = isCauseFinal
	case ledger.SubmitExpired:
		proof.isIrrevocable = finalHeight > p.startHeight && finalHeight >= transaction.ExpiryHeight
	case ledger.SubmitUnknownAnchor:
		proof.isIrrevocable = finalHeight > p.startHeight && finalHeight >= transaction.Anchor.Height
	default:
		proof.isIrrevocable = slices.Contains(invalidCodes, p.code)
	}
	return proof
}

// applyRefusal fails e if proof.isIrrevocable is set, and ends it as unconfirmed if nothing can make the refusal irrevocable.
// Otherwise e stays tracked, and the caller submits filler, if any: a no-op that takes the sequence number of e.
func (s *Sender) applyRefusal(e *entry, refused *RefusedError, headHeight uint64, proof refusalProof) (filler *ledger.SignedTransaction) {
	isKeyShared := slices.Contains(sharedKeyCodes, refused.Code)
	if isKeyShared && e.firstRefusal == nil {
		s.tracker.accounts[e.transaction.Sender].isStale = true
	}
	e.firstRefusal = cmp.Or(e.firstRefusal, refused)
	switch {
	case proof.isIrrevocable && refused.Code == ledger.SubmitSequenceConsumed:
		s.tracker.resolve(e, e.firstRefusal)
	case proof.isIrrevocable || e.isFiller:
		s.tracker.fail(e, refused)
	case proof.isOverdue:
		cause := fmt.Errorf("%s; after %d blocks, no final block is known to exclude a copy of it", e.firstRefusal.Error(), proofBlocksMax)
		if refused.Code == ledger.SubmitSequenceConsumed {
			s.tracker.resolve(e, e.newUnconfirmedError(unprovenConsumptionError{cause}))
		} else {
			s.tracker.fail(e, e.newUnconfirmedError(cause))
		}
	// The height of a false anchor may never become final, so only a no-op frees its lane.
	case slices.Contains(chainCodes, refused.Code) && (refused.Code != ledger.SubmitUnknownAnchor || e.key == nil), isKeyShared:
	case e.key == nil || refused.Code == ledger.SubmitUnknownAccount:
		s.tracker.fail(e, e.newUnconfirmedError(fmt.Errorf("%s; a copy of it can execute once that cause ends", refused.Error())))
	case !e.isDisplaced || headHeight != e.fillerHeight:
		e.isDisplaced, e.fillerHeight = true, headHeight
		return s.signFiller(e, e.transaction.Sequence)
	}
	return nil
}

// refuseUnknownAccounts fails the entries whose senders have no ledger account, and returns the others. Nothing could
// revoke them once sent, since such a sender cannot send a no-op either.
func (s *Sender) refuseUnknownAccounts(entries []*entry) (remaining []*entry) {
	s.updateTracker(func(t *tracker) {
		for _, e := range entries {
			if sender := e.transaction.Sender; t.accounts[sender].isMissing {
				message := fmt.Sprintf("account %s does not exist; send it a transfer first", sender)
				t.fail(e, &RefusedError{Code: ledger.SubmitUnknownAccount, Message: message})
			} else {
				remaining = append(remaining, e)
			}
		}
	})
	return remaining
}
