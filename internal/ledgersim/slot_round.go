package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// slotRound joins the transfer slots that priority accounts leave in consecutive congested blocks, until they amount to
// one block's. What a sender got earlier in the round counts against its shares, so a filler must fill as many slots as
// without payouts. It only orders a selection, so a fork or a new leader need not restore it. The zero value begins a round.
type slotRound struct {
	slotCount int
	// balanceSlots holds the slots that each account has won by balance.
	balanceSlots map[ledger.Address]float64
	// hasAgeSlot is set for each account that has won a slot by its age.
	hasAgeSlot map[ledger.Address]bool
	// weightLimits excludes the coins that an account has received in the round. They may have won slots for another account.
	weightLimits map[ledger.Address]uint64
}

// recordSelection adds a congested block with slotCount slots for ordinary accounts, and the entries that won them in each way.
func (r *slotRound) recordSelection(slotCount int, byBalance, byAge []*entry) {
	if r.slotCount += slotCount; r.slotCount >= ledger.TransfersPerBlockMax {
		*r = slotRound{}
		return
	}
	if r.balanceSlots == nil {
		r.balanceSlots, r.hasAgeSlot, r.weightLimits = map[ledger.Address]float64{}, map[ledger.Address]bool{}, map[ledger.Address]uint64{}
	}
	for _, selected := range byBalance {
		r.balanceSlots[selected.Sender] += float64(selected.transferCount)
	}
	for _, selected := range byAge {
		r.hasAgeSlot[selected.Sender] = true
	}
}

// recordRecipients stores the weight that each recipient of entries has before its first receipt in the round.
// None of entries has been executed in accounts.
func (r *slotRound) recordRecipients(accounts *state, entries []*entry) {
	for _, selected := range entries {
		if r.weightLimits == nil || selected.transferCount == 0 {
			continue
		}
		for _, operation := range selected.Operations {
			if transfer := operation.Transfer; transfer != nil {
				var weight uint64
				if index, exists := accounts.indexes[transfer.To]; exists {
					weight = accounts.computeWeight(index)
				}
				r.weightLimits[transfer.To] = r.limitWeight(transfer.To, weight)
			}
		}
	}
}

// limitWeight returns the part of weight with which address competes for slots.
func (r *slotRound) limitWeight(address ledger.Address, weight uint64) uint64 {
	if limit, found := r.weightLimits[address]; found {
		return min(weight, limit)
	}
	return weight
}
