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
}

// recordRefusal reports whether the refusal holds for every copy and for good.
func (p *refusalPeriod) recordRefusal(code ledger.SubmitCode, headHeight uint64) (isIrrevocable bool) {
	if p.code != code {
		*p = refusalPeriod{code, headHeight}
	}
	// The cause may be in a block that the source had yet to apply.
	return slices.Contains(invalidCodes, code) || (slices.Contains(chainCodes, code) && headHeight > p.startHeight+ledger.FinalityDepth)
}

// applyRefusal fails e if isIrrevocable is set, and ends it as unconfirmed if nothing can make the refusal irrevocable.
// Otherwise e stays tracked, and the caller submits filler, if any: a no-op that takes the sequence number of e.
func (s *Sender) applyRefusal(e *entry, refused *RefusedError, headHeight uint64, isIrrevocable bool) (filler *ledger.SignedTransaction) {
	isKeyShared := slices.Contains(sharedKeyCodes, refused.Code)
	if isKeyShared && e.firstRefusal == nil {
		s.tracker.accounts[e.transaction.Sender].isStale = true
	}
	e.firstRefusal = cmp.Or(e.firstRefusal, refused)
	switch {
	case isIrrevocable && refused.Code == ledger.SubmitSequenceConsumed:
		s.tracker.resolve(e, e.firstRefusal)
	case isIrrevocable || e.isFiller:
		s.tracker.fail(e, refused)
	case isKeyShared || slices.Contains(chainCodes, refused.Code):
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
