package ledgersim

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// The keys that control a priority account coordinate through the ledger, and their own accounts may be new and
// nearly empty. So those accounts have a reserve.
const (
	// reserveBytesMax is the most that such an account gets of a congested block's reserve. A full mempool
	// keeps as many of its bytes.
	reserveBytesMax = 16 << 10
	// reserveHoldersMax exceeds one authority, so that a key that was removed can still ask to return.
	reserveHoldersMax = 2 * ledger.AuthorityKeysMax
)

type reserveHolder struct {
	key             ledger.PublicKey
	address         ledger.Address
	controlledIndex int
}

// reserveHolders lists the keys that controlled a priority account most recently, oldest first.
// It is mempool policy and not state: a restart keeps only the keys since the snapshot.
type reserveHolders []reserveHolder

// addKeysOf records the keys of authority, if the account at controlledIndex has priority.
func (h *reserveHolders) addKeysOf(current *state, controlledIndex int, authority *ledger.Authority) {
	if !current.accounts[controlledIndex].isPriority || authority == nil {
		return
	}
	for _, weighted := range authority.Keys {
		added := reserveHolder{weighted.Key, weighted.Key.Address(), controlledIndex}
		others := slices.DeleteFunc(*h, func(holder reserveHolder) bool { return holder == added })
		*h = keepLast(append(others, added), reserveHoldersMax)
	}
}

// listReserveAccounts returns two sets of account indexes. The first has the current keys and their substitutes.
// The second has the former keys and the seats' owners. owners has only the latter.
func (l *Ledger) listReserveAccounts() (groups []map[int]bool, owners map[int]bool) {
	current, others, owners := map[int]bool{}, map[int]bool{}, map[int]bool{}
	addAccount := func(group map[int]bool, address ledger.Address) {
		if accountIndex, exists := l.state.indexes[address]; exists {
			group[accountIndex] = true
		}
	}
	isListed := map[int]bool{}
	for _, holder := range l.reserveHolders {
		controlled := &l.state.accounts[holder.controlledIndex]
		if _, isCurrent := findSeat(controlled.address, controlled.authority, nil, holder.key); isCurrent {
			addAccount(current, holder.address)
		} else {
			addAccount(others, holder.address)
		}
		if isListed[holder.controlledIndex] || !controlled.authority.HasOwners() {
			continue
		}
		isListed[holder.controlledIndex] = true
		for _, key := range l.state.listSubstitutes(controlled.address, controlled.authority) {
			addAccount(current, key.Address())
		}
		for _, seat := range controlled.authority.Keys {
			addAccount(others, seat.Owner)
			addAccount(owners, seat.Owner)
		}
	}
	return []map[int]bool{current, others}, owners
}
