package ledgersim

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const holdsMax = 4096

// SetHold starts or ends a hold on address from the next block on. The mempool admits a held
// account's transactions, but no block includes them. Setting the current state again does nothing.
func (l *Ledger) SetHold(address ledger.Address, isHeld bool) error {
	if _, exists := l.state.indexes[address]; !exists && isHeld {
		return fmt.Errorf("account %s does not exist", address)
	}
	headHeight := l.getHeadBlock().Height
	index := slices.IndexFunc(l.holds, func(hold ledgerapi.Hold) bool { return hold.IsActive && hold.Address == address })
	switch {
	case isHeld == (index >= 0):
	case !isHeld:
		l.holds[index].LastHeight, l.holds[index].IsActive = headHeight, false
	case len(l.holds) >= holdsMax:
		return fmt.Errorf("the ledger has recorded the maximum of %d holds", holdsMax)
	default:
		l.holds = append(l.holds, ledgerapi.Hold{Address: address, FirstHeight: headHeight + 1, IsActive: true})
	}
	return nil
}

// Holds returns every past and active hold, oldest first.
func (l *Ledger) Holds() []ledgerapi.Hold { return append([]ledgerapi.Hold{}, l.holds...) }

// RestoreHolds replaces the holds with an earlier result of Holds.
func (l *Ledger) RestoreHolds(holds []ledgerapi.Hold) { l.holds = slices.Clone(holds) }

func (l *Ledger) listHeldAddresses() []ledger.Address {
	var addresses []ledger.Address
	for _, hold := range l.holds {
		if hold.IsActive {
			addresses = append(addresses, hold.Address)
		}
	}
	return addresses
}
