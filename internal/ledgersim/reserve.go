package ledgersim

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// Accounts and transactions are free, so enough filler accounts make any fair share too small. The keys
// that control a priority account coordinate through the ledger, so their own accounts have a reserve.
const (
	// reservedBlockBytes is what such an account may put in a congested block ahead of the fair shares.
	reservedBlockBytes = 16 << 10
	// reservedMemoryBytes replaces guaranteedMemoryBytes for it.
	reservedMemoryBytes = 64 << 10
	// reserveHoldersMax exceeds one authority, so that a key that was removed can still ask to return.
	reserveHoldersMax = 2 * ledger.AuthorityKeysMax
)

// reserveHolders lists the addresses of the keys that controlled a priority account most recently,
// oldest first. It is mempool policy and not state: a restart keeps only the keys since the snapshot.
type reserveHolders []ledger.Address

// addKeysOf records the keys of authority, if controlled is a priority account.
func (h *reserveHolders) addKeysOf(controlled *account, authority *ledger.Authority) {
	if !controlled.isPriority || authority == nil {
		return
	}
	for _, weighted := range authority.Keys {
		address := weighted.Key.Address()
		others := slices.DeleteFunc(*h, func(holder ledger.Address) bool { return holder == address })
		*h = keepLast(append(others, address), reserveHoldersMax)
	}
}
