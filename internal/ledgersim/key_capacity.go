package ledgersim

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// defaultFreeKeysMax is the default of Options.FreeKeysMax. Authorities stay in the state for ever and cost no fee, so blocks
// limit their growth. Nothing refuses one: a custody account without priority cannot withdraw a sealed rotation.
const defaultFreeKeysMax = 1_000_000

// oldestChangesBytesMax is the part of a congested block that limitAddedKeys gives out. It holds any one authority.
const oldestChangesBytesMax = 16 << 10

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

// limitAddedKeys sets s.remainingKeys. On a ledger with FreeKeysMax keys, that is one full authority, which goes to the
// oldest changes first, so that no newer one overtakes them in every block. The richest sender's change does not count, so that
// no queue of dust accounts delays a custody account.
func (l *Ledger) limitAddedKeys(s *selection, isUncongested bool) {
	if l.state.additionalKeyCount < l.options.FreeKeysMax {
		s.remainingKeys = math.MaxInt
		return
	}
	s.remainingKeys = ledger.AuthorityKeysMax
	var richest *scheduleItem
	for _, index := range s.ordinary {
		if item := &s.items[index]; item.addedKeyCount > 0 && (richest == nil || s.senders[item.sender].weight > s.senders[richest.sender].weight) {
			richest = item
		}
	}
	if richest != nil {
		richest.addedKeyCount = 0
	}
	if isUncongested {
		return // The block is selected in arrival order.
	}
	changes := slices.DeleteFunc(slices.Clone(s.ordinary), func(index uint32) bool { return s.items[index].addedKeyCount == 0 })
	s.selectInOrder(changes, unlimitedShare, s.withholdAllBut(oldestChangesBytesMax, s.remaining.transfers))
	// This pass omits a change that has transfers, is large or has a predecessor. The oldest competes for space like any
	// transaction, but not for keys. Reserving keys for it would stop all others for as long as it gets no space.
	if len(changes) > 0 {
		s.items[changes[0]].addedKeyCount = 0
	}
}
