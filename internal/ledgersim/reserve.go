package ledgersim

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// The keys that control custody coordinate through the ledger, and their own accounts may be new and
// nearly empty. So those accounts have a reserve.
const (
	// reserveBytesMax is the most that such an account gets of a congested block's reserve. A full mempool
	// keeps as many of its bytes.
	reserveBytesMax = 16 << 10
	// reserveHoldersMax exceeds one authority, so that a key that was removed can still ask to return.
	reserveHoldersMax = 2 * ledger.AuthorityKeysMax
)

type reserveHolder struct {
	key     ledger.PublicKey
	address ledger.Address
}

// reserveHolders lists the keys that controlled custody most recently, oldest first.
// It is mempool policy and not state: a restart keeps only the keys since the snapshot.
type reserveHolders []reserveHolder

// addKeysOf records the keys of authority, which may be nil.
func (h *reserveHolders) addKeysOf(authority *ledger.Authority) {
	if authority == nil {
		return
	}
	for _, weighted := range authority.Keys {
		added := reserveHolder{weighted.Key, weighted.Key.Address()}
		others := slices.DeleteFunc(*h, func(holder reserveHolder) bool { return holder == added })
		*h = keepLast(append(others, added), reserveHoldersMax)
	}
}

// listReserveAccounts returns two sets of account indexes. The first has the current keys and their substitutes, also of claimants.
// The second has the former keys and the seats' owners. owners has only the latter.
func (l *Ledger) listReserveAccounts() (groups []map[int]bool, owners map[int]bool) {
	current, others, owners := map[int]bool{}, map[int]bool{}, map[int]bool{}
	addAccount := func(group map[int]bool, address ledger.Address) {
		if accountIndex, exists := l.state.indexes[address]; exists {
			group[accountIndex] = true
		}
	}
	authority := l.getCustodyAuthority()
	for _, holder := range l.reserveHolders {
		if _, isCurrent := findSeat(l.custody, authority, nil, holder.key); isCurrent {
			addAccount(current, holder.address)
		} else {
			addAccount(others, holder.address)
		}
	}
	addOwnersAndSubstitutes := func(custody ledger.Address, authority *ledger.Authority) {
		if !authority.HasOwners() {
			return
		}
		for _, key := range l.state.listSubstitutes(custody, authority) {
			addAccount(current, key.Address())
		}
		for _, seat := range authority.Keys {
			addAccount(others, seat.Owner)
			addAccount(owners, seat.Owner)
		}
	}
	addOwnersAndSubstitutes(l.custody, authority)
	for _, claimant := range l.claimants {
		// A fork can have dropped the claimant's handover.
		if claimed := l.state.accounts[l.state.indexes[claimant]].authority; claimed != nil {
			for _, seat := range claimed.Keys {
				addAccount(current, seat.Key.Address())
			}
			addOwnersAndSubstitutes(claimant, claimed)
		}
	}
	return []map[int]bool{current, others}, owners
}
