package ledgersim

import (
	"cmp"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// SequenceWindow is the number of sequence numbers of a lane that can be pending at once.
	SequenceWindow = 1 << 16
	// priorityGapMsMax replaces ledger.GapMsMax for a priority account, whose batches stay valid however late they execute.
	priorityGapMsMax = ledger.HourMs
	// accountCapacityDivisor limits an ordinary account to this fraction of Options.MempoolBytesMax.
	accountCapacityDivisor = 4
)

var alreadyPending = &refusal{code: ledger.SubmitAlreadyPending}

// ScreenCandidates refuses the candidates that no signature could make acceptable, duplicates above
// all, so that they cost no verification.
func (l *Ledger) ScreenCandidates(candidates []Candidate) {
	for index := range candidates {
		if candidate := &candidates[index]; candidate.refusal == nil {
			candidate.refusal = l.screenCandidate(candidate.entry)
			candidate.isPriority = candidate.refusal == nil && l.hasPriority(candidate.entry.senderIndex)
			if candidate.isPriority {
				candidate.priorityProof = l.state.findOwnSignature(&l.state.accounts[candidate.entry.senderIndex], candidate.signatures)
			}
		}
	}
}

// screenCandidate is screenEntry, except that it passes a duplicate whose signatures the pending transaction may need.
func (l *Ledger) screenCandidate(offered *entry) *refusal {
	if pending := l.getMempool().byID[offered.id]; pending != nil && pending.needsSubstitutes() {
		offered.senderIndex = pending.senderIndex
		return nil
	}
	if refused := l.screenEntry(offered); refused != nil {
		return refused
	}
	return l.checkStorageLimits(offered)
}

// AdmitCandidates adds verified candidates to the mempool in order and returns one result for each.
// It repeats the screening, so the ledger may change between the stages.
func (l *Ledger) AdmitCandidates(candidates []Candidate) []ledger.SubmitResult {
	results := make([]ledger.SubmitResult, len(candidates))
	for index := range candidates {
		candidate := &candidates[index]
		if candidate.refusal == nil {
			candidate.refusal = l.admitCandidate(candidate)
		}
		results[index] = candidate.getResult()
	}
	return results
}

func (l *Ledger) admitCandidate(candidate *Candidate) (refused *refusal) {
	if !candidate.isVerified {
		panic("ledgersim: AdmitCandidates was called before VerifyCandidates")
	}
	offered := candidate.entry
	if refused := l.screenCandidate(offered); refused != nil {
		return refused
	}
	if pending := l.getMempool().byID[offered.id]; pending != nil {
		return cmp.Or(pending.matchSigners(l.state, candidate.signatures), alreadyPending)
	}
	if refused := l.checkStoredAnchor(offered); refused != nil {
		return refused
	}
	sender := l.getPendingSender(offered.senderIndex)
	offered.authority, refused = l.resolveAuthority(offered, sender)
	if refused != nil {
		return refused
	}
	if refused := offered.matchSigners(l.state, candidate.signatures); refused != nil {
		return refused
	}
	if refused := l.checkAccountCapacity(offered, sender); refused != nil {
		return refused
	}
	offered.admittedHeight = l.getHeadBlock().Height
	if refused := l.insertEntry(offered, sender); refused != nil || sender.isPriority {
		return refused
	}
	return l.evictExcess(offered)
}

// readmitEntry returns an entry to the mempool after a rollback, if it is still valid.
func (l *Ledger) readmitEntry(offered *entry) bool {
	if l.screenEntry(offered) != nil || l.checkStoredAnchor(offered) != nil {
		return false
	}
	sender := l.getPendingSender(offered.senderIndex)
	return l.hasValidAuthority(offered, sender) && l.insertEntry(offered, sender) == nil
}

// getPendingSender returns an account's sums. Those of an account with nothing pending are new and
// enter the mempool with its first entry.
func (l *Ledger) getPendingSender(accountIndex int) *pendingSender {
	if sender := l.getMempool().senders[accountIndex]; sender != nil {
		return sender
	}
	return &pendingSender{accountIndex: accountIndex, isPriority: l.hasPriority(accountIndex)}
}

// screenEntry checks the rules that earlier submissions cannot turn in offered's favour, and sets
// offered.senderIndex. It never reads the store.
func (l *Ledger) screenEntry(offered *entry) *refusal {
	if l.IsPending(offered.id) {
		return alreadyPending
	}
	if l.headerVersion == ledger.Version1 && offered.RequiresHeaderV2() {
		return newRefusal(ledger.SubmitMalformed,
			"an expiry time, an authority with owners and a substitute key need header version 2, but the ledger has version 1")
	}
	senderIndex, exists := l.state.findSender(offered)
	if !exists {
		return newRefusal(ledger.SubmitUnknownAccount, "account %s does not exist; send it a transfer first",
			offered.Sender)
	}
	offered.senderIndex = senderIndex
	next := l.state.accounts[senderIndex].sequences[offered.Lane]
	headHeight, headTimestampMs := l.getHeadBlock().Height, l.getHeadBlock().TimestampMs
	offered.isAnchoredToCompetingBranch = l.split.hasBlock(offered.Anchor)
	switch {
	case offered.Sequence < next:
		return newRefusal(ledger.SubmitSequenceConsumed, "sequence is %d, but lane %d is at %d",
			offered.Sequence, offered.Lane, next)
	case offered.Sequence-next >= SequenceWindow:
		return newRefusal(ledger.SubmitSequenceTooHigh, "sequence is %d, expected less than %d",
			offered.Sequence, next+SequenceWindow)
	case offered.isExpiredAfter(headHeight):
		return newRefusal(ledger.SubmitExpired, "expiry height is %d, but the next block is %d",
			offered.ExpiryHeight, headHeight+1)
	case offered.isExpiredAt(headTimestampMs):
		return newRefusal(ledger.SubmitExpired, "expiry time is %s, but the ledger's time is %s; check the sender's clock",
			formatTime(offered.ExpiryTimeMs), formatTime(headTimestampMs))
	case !offered.Anchor.Hash.IsZero() && !offered.isAnchoredToCompetingBranch && !l.hasStoredAnchor(offered) && !l.hasBlock(offered.Anchor):
		return newAnchorRefusal(offered.Anchor)
	}
	return l.checkRecipients(offered)
}

// checkRecipients refuses a transfer to an account whose authority has RefusesTransfers. It exempts every transaction
// that can be a custody's batch, because one refused payout would block all later ones.
func (l *Ledger) checkRecipients(offered *entry) *refusal {
	if offered.transferCount == 0 || l.state.resemblesBatch(offered) {
		return nil
	}
	for _, operation := range offered.Operations {
		if operation.Transfer == nil {
			continue
		}
		if index, exists := l.state.indexes[operation.Transfer.To]; exists {
			if authority := l.state.accounts[index].authority; authority != nil && authority.RefusesTransfers {
				return newRefusal(ledger.SubmitRecipientClosed, "account %s is closed, and accepts no transfer", operation.Transfer.To)
			}
		}
	}
	return nil
}

func formatTime(unixMs uint64) string {
	return time.UnixMilli(int64(unixMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// resolveAuthority returns the authority that will control the account when offered executes: the
// current one, or one that a pending set_authority installs.
func (l *Ledger) resolveAuthority(offered *entry, sender *pendingSender) (*ledger.Authority, *refusal) {
	version, stored := offered.AuthorityVersion, &l.state.accounts[offered.senderIndex]
	change := sender.authorityChanges[version]
	if change != nil && change.Lane == offered.Lane && change.Sequence < offered.Sequence {
		return nil, newRefusal(ledger.SubmitWrongAuthority, "authority version %d ends with sequence %d",
			version, change.Sequence)
	}
	if version == stored.authorityVersion {
		return stored.authority, nil
	}
	change = sender.authorityChanges[version-1]
	if version < stored.authorityVersion || change == nil ||
		(change.Lane == offered.Lane && change.Sequence >= offered.Sequence) {
		return nil, newRefusal(ledger.SubmitWrongAuthority,
			"authority version is %d, expected %d or one that a pending predecessor sets", version, stored.authorityVersion)
	}
	return change.nextAuthority, nil
}

// hasValidAuthority reports whether pending's signatures still count in the next block. It updates pending.Signers.
func (l *Ledger) hasValidAuthority(pending *entry, sender *pendingSender) bool {
	authority, refused := l.resolveAuthority(pending, sender)
	return refused == nil && pending.isSignedUnder(authority) && pending.updateSigners(l.state)
}

// checkAccountCapacity bounds one account's part of the mempool. The next transaction of a lane is exempt, because
// the later ones cannot leave without it.
func (l *Ledger) checkAccountCapacity(offered *entry, sender *pendingSender) *refusal {
	senderBytesMax := l.options.MempoolBytesMax
	if !sender.isPriority {
		senderBytesMax /= accountCapacityDivisor
	}
	if sender.mempoolBytes+offered.computeMempoolBytes() > senderBytesMax && !l.isNextInLane(offered) {
		return newRefusal(ledger.SubmitMempoolFull,
			"the account's pending transactions exceed %d bytes; retry after a block", senderBytesMax)
	}
	return nil
}

func (l *Ledger) isNextInLane(pending *entry) bool {
	return pending.Sequence == l.state.accounts[pending.senderIndex].sequences[pending.Lane]
}

// insertEntry adds an authorized entry if its slot is free and its transfers are funded.
func (l *Ledger) insertEntry(offered *entry, sender *pendingSender) *refusal {
	occupant := l.getMempool().bySlot[offered.getSlot()]
	if occupant != nil && occupant.isAnchoredToCompetingBranch && !offered.isAnchoredToCompetingBranch {
		l.removeCompetingEntries(occupant)
	} else if occupant != nil {
		if l.hasValidAuthority(occupant, sender) {
			return newRefusal(ledger.SubmitSequenceConflict, "pending transaction %s has sequence %d",
				occupant.id, occupant.Sequence)
		}
		// A set_authority that arrived after the occupant precedes it, so the occupant can never execute.
		l.getMempool().removeEntry(occupant)
	}
	if change := sender.authorityChanges[offered.AuthorityVersion]; change != nil && offered.nextAuthority != nil {
		return newRefusal(ledger.SubmitSequenceConflict, "pending transaction %s already replaces the authority", change.id)
	}
	if offered.spends != nil {
		for coinIndex, coin := range l.state.coins {
			available := l.state.accounts[offered.senderIndex].balances[coinIndex] - sender.spends[coinIndex]
			if offered.spends[coinIndex] > available {
				return newRefusal(ledger.SubmitInsufficientFunds,
					"transfers need %d base units of %s, but %d are available",
					offered.spends[coinIndex], coin.Symbol, available)
			}
		}
	}
	l.getMempool().addEntry(offered, sender)
	return nil
}

// removeCompetingEntries removes first and its successors in the lane that are anchored to the competing branch.
// They cannot execute on the own branch, so they must not hold a sequence number against a transaction that can.
func (l *Ledger) removeCompetingEntries(first *entry) {
	pending := l.getMempool()
	for next := first.getSlot(); pending.bySlot[next] != nil && pending.bySlot[next].isAnchoredToCompetingBranch; next.sequence++ {
		pending.removeEntry(pending.bySlot[next])
	}
}

// isObsolete reports whether a pending entry can no longer execute, or has waited too long for its predecessor.
// It updates pending.gaplessHeight.
func (l *Ledger) isObsolete(pending *entry) bool {
	headHeight := l.getHeadBlock().Height
	if pending.isExpiredAfter(headHeight) || pending.isExpiredAt(l.getHeadBlock().TimestampMs) || !l.hasValidAuthority(pending, pending.sender) ||
		l.checkRecipients(pending) != nil {
		return true
	}
	gapMsMax := uint64(ledger.GapMsMax)
	if pending.sender.isPriority {
		gapMsMax = priorityGapMsMax
	}
	next := slot{pending.senderIndex, pending.Lane, l.state.accounts[pending.senderIndex].sequences[pending.Lane]}
	if pending.Sequence <= l.getMempool().findFreeSequence(next) {
		pending.gaplessHeight = headHeight
	}
	return headHeight >= max(pending.admittedHeight, pending.gaplessHeight)+l.options.Profile.CountBlocks(gapMsMax)
}
