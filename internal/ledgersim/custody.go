package ledgersim

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// The genesis lists the accounts that may become custody, and one account has priority in each block. That is mempool policy,
// so no replay depends on it. See journal/ledger-custody-succession.md.

// custodyIdleMsMax is four checkpoint intervals of an exchange with the default parameters.
const custodyIdleMsMax = 120_000

// SetCustody gives priority to address, also for its pending transactions. The zero address gives it to none.
// A new Ledger gives it to the first listed account.
//
// claimants are listed accounts with operators that have not taken the role from address. The ledger cannot tell which side
// is honest, so each has priority in a share of the blocks.
func (l *Ledger) SetCustody(address ledger.Address, claimants ...ledger.Address) {
	if address == l.custody && slices.Equal(claimants, l.claimants) {
		return
	}
	if address != l.custody {
		l.custody, l.custodySendingHeight, l.reserveHolders = address, l.Head().Height, nil
		l.reserveHolders.addKeysOf(l.getCustodyAuthority())
	}
	l.claimants, l.signerAccounts = claimants, signerAccounts{}
	pool := l.getMempool()
	pool.ordinaryBytes, pool.evictionIndex = 0, nil
	for _, sender := range pool.senders {
		sender.isPriority, sender.eviction = l.hasPriority(sender.accountIndex), evictionState{}
		if !sender.isPriority {
			pool.ordinaryBytes += sender.mempoolBytes
		}
	}
}

// HasOperators distinguishes an exchange's authority from the result of a key rotation. Before rules version 5, it has no owners.
func HasOperators(authority *ledger.Authority) bool {
	return authority != nil && (authority.HasOwners() || len(authority.Keys) > 1)
}

// YieldsCustodyRole reports whether a successor's handover takes the role from custody at once: custody belongs to no exchange,
// or to one that has closed and has nothing left to pay. An exchange refuses transfers from before its first closing payout, and
// only a replay with its genesis could tell unowned coins from unpaid ones.
func YieldsCustodyRole(custody *ledger.Account) bool {
	if !HasOperators(custody.Authority) {
		return true
	}
	for _, balance := range custody.Balances {
		if balance > 0 {
			return false
		}
	}
	return custody.Authority.RefusesTransfers
}

func (s *state) findFirstListedAddress() ledger.Address {
	for index := range s.accounts {
		if s.accounts[index].isListed {
			return s.accounts[index].address
		}
	}
	return ledger.Address{}
}

// hasPriority reports whether the account is custody or a claimant.
func (l *Ledger) hasPriority(accountIndex int) bool {
	address := l.state.accounts[accountIndex].address
	return address == l.custody || slices.Contains(l.claimants, address)
}

// selectFirstSender returns the account whose transactions go first in the next block. The active ones of custody and the claimants
// alternate. A block stays with its account even if that has nothing pending,
// because the other could take every slot from its deposits.
func (l *Ledger) selectFirstSender() ledger.Address {
	active := slices.DeleteFunc(append([]ledger.Address{l.custody}, l.claimants...), func(address ledger.Address) bool { return !l.isActive(address) })
	if len(active) == 0 {
		return l.custody
	}
	return active[l.Head().Height%uint64(len(active))]
}

// isActive reports whether the listed account with address has a pending or a recent transaction.
func (l *Ledger) isActive(address ledger.Address) bool {
	if index, exists := l.state.indexes[address]; exists && l.getMempool().senders[index] != nil {
		return true
	}
	sendingHeight, hasSent := l.listedSendingHeights[address]
	return hasSent && l.Head().Height <= sendingHeight+l.options.Profile.CountBlocks(custodyIdleMsMax)
}

// getCustodyAuthority returns nil if there is no custody account, or if it has no explicit authority.
func (l *Ledger) getCustodyAuthority() *ledger.Authority {
	if index, exists := l.state.indexes[l.custody]; exists && !l.custody.IsZero() {
		return l.state.accounts[index].authority
	}
	return nil
}

// isCustodyInactive reports whether neither custody nor a claimant belongs to an exchange that takes deposits. One without priority may then run.
func (l *Ledger) isCustodyInactive() bool {
	if slices.ContainsFunc(l.claimants, l.isActive) {
		return false
	}
	authority := l.getCustodyAuthority()
	return authority == nil || authority.RefusesTransfers ||
		l.Head().Height > l.custodySendingHeight+l.options.Profile.CountBlocks(custodyIdleMsMax)
}

// isHandover reports whether offered only sets the first explicit authority of a listed account. That happens once for each,
// and must not depend on the present custody, whose keys may belong to thieves.
func (s *state) isHandover(offered *entry) bool {
	sender := &s.accounts[offered.senderIndex]
	return offered.nextAuthority != nil && len(offered.Operations) == 1 && sender.isListed && sender.authority == nil && offered.AuthorityVersion == 0
}

// resemblesBatch reports whether offered can be the batch of an exchange's custody.
func (s *state) resemblesBatch(offered *entry) bool {
	return !offered.Anchor.Hash.IsZero() && s.accounts[offered.senderIndex].authority != nil
}
