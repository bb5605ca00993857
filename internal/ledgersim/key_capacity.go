package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// Authorities stay in the state for ever and cost no fee, so admission bounds their keys. A replay checks no bound.
const (
	defaultFreeKeysMax = 800_000
	defaultKeysMax     = 1_000_000
	// weightPerKey is one coin.
	weightPerKey = 1000
)

// countAdditionalKeys returns the number of keys beyond the first.
func countAdditionalKeys(authority *ledger.Authority) int {
	if authority == nil {
		return 0
	}
	return len(authority.Keys) - 1
}

func (s *state) setAuthority(changed *account, authority *ledger.Authority, version uint64) {
	s.additionalKeyCount += countAdditionalKeys(authority) - countAdditionalKeys(changed.authority)
	changed.authority, changed.authorityVersion = authority, version
}

// checkKeyCapacity never refuses a priority account, or an authority that is no larger than the account's current one.
func (l *Ledger) checkKeyCapacity(offered *entry) *refusal {
	sender, keyCount := &l.state.accounts[offered.senderIndex], countAdditionalKeys(offered.nextAuthority)
	switch storedCount := l.state.additionalKeyCount; {
	case sender.isPriority || keyCount <= countAdditionalKeys(sender.authority) || storedCount < l.options.FreeKeysMax:
	case storedCount >= l.options.KeysMax:
		return newRefusal(ledger.SubmitInsufficientFunds, "the ledger stores %d additional keys, so no balance permits a larger authority", storedCount)
	case l.state.computeWeight(offered.senderIndex) < weightPerKey*uint64(keyCount):
		return newRefusal(ledger.SubmitInsufficientFunds,
			"the ledger stores %d additional keys, so this authority needs a balance of %d coins", storedCount, keyCount)
	}
	return nil
}
