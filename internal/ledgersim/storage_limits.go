package ledgersim

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// DefaultAccountsMax takes about 3 GiB of memory.
	DefaultAccountsMax = 8_000_000
	// keysPerAccount authority keys take about the memory of one account.
	keysPerAccount = 8
	// restrictedBlockBytesMax slows a filler that sends only exits. It holds the largest transaction beside a full batch.
	restrictedBlockBytesMax = 2 * ledger.TransactionBytesMax
)

// InspectData tells the ledger what a data operation does in the application above it. An exit reduces what its sender has at risk.
// payee, unless zero, is an address that custody will pay because of the operation.
type InspectData func(data []byte) (isExit bool, payee ledger.Address)

// InspectMemo is InspectData for the memo of a deposit.
type InspectMemo func(memo string) (isExit bool, payee ledger.Address)

// SetRestricted starts or ends the admission of only custody, its signers and exits, in smaller blocks.
func (l *Ledger) SetRestricted(isRestricted bool) { l.isRestricted = isRestricted }

// CountAccounts returns the size of the state in the unit of Options.AccountsMax.
func (l *Ledger) CountAccounts() int {
	return len(l.state.accounts) + l.state.additionalKeyCount/keysPerAccount
}

func (l *Ledger) getBlockBytesMax() int {
	if l.isRestricted {
		return min(l.options.BlockBytesMax, restrictedBlockBytesMax)
	}
	return l.options.BlockBytesMax
}

// checkStorageLimits is mempool policy, so no replay depends on it. offered has passed screenEntry.
func (l *Ledger) checkStorageLimits(offered *entry) *refusal {
	isStateFull, sender := l.CountAccounts() >= l.options.AccountsMax, &l.state.accounts[offered.senderIndex]
	if (!l.isRestricted && !isStateFull) || l.hasPriority(offered.senderIndex) || l.state.isHandover(offered) {
		return nil
	}
	hasOnlyExits, enlargesState := true, countAdditionalKeys(offered.nextAuthority) > countAdditionalKeys(sender.authority)
	for _, operation := range offered.Operations {
		isExit, isNew := l.inspectOperation(operation)
		hasOnlyExits, enlargesState = hasOnlyExits && isExit, enlargesState || isNew
	}
	switch isSigner := l.isSignerAccount(offered.senderIndex); {
	case l.isRestricted && !hasOnlyExits && !isSigner:
		return newRefusal(ledger.SubmitLedgerFull, "the ledger's disk is nearly full, so it admits only cancels and withdrawals")
	case isStateFull && enlargesState && (!isSigner || offered.nextSubstitute == nil || offered.transferCount > 1):
		return newRefusal(ledger.SubmitLedgerFull,
			"the ledger has its maximum of %d accounts, so it admits no new address and no larger authority", l.options.AccountsMax)
	}
	return nil
}

// inspectOperation reports whether operation is an exit, and whether it or the payout that it requests creates an account.
func (l *Ledger) inspectOperation(operation ledger.Operation) (isExit, createsAccount bool) {
	var payee ledger.Address
	if transfer := operation.Transfer; transfer != nil {
		index, exists := l.state.indexes[transfer.To]
		if !exists {
			return false, true
		}
		// An account with owners may be the custody of an exchange without priority.
		if l.options.InspectMemo != nil && (l.hasPriority(index) || l.state.accounts[index].authority.HasOwners()) {
			isExit, payee = l.options.InspectMemo(transfer.Memo)
		}
	} else if operation.Kind() == ledger.KindData && l.options.InspectData != nil {
		isExit, payee = l.options.InspectData(operation.Data)
	}
	_, exists := l.state.indexes[payee]
	return isExit, !exists && !payee.IsZero()
}

// signerAccounts caches the groups of listReserveAccounts at the block with headHash.
type signerAccounts struct {
	headHash ledger.Hash
	groups   []map[int]bool
}

func (l *Ledger) isSignerAccount(accountIndex int) bool {
	if head := l.Head(); l.signerAccounts.headHash != head.Hash {
		l.signerAccounts.headHash = head.Hash
		l.signerAccounts.groups, _ = l.listReserveAccounts()
	}
	return slices.ContainsFunc(l.signerAccounts.groups, func(group map[int]bool) bool { return group[accountIndex] })
}
