package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// slotRound joins the transfer slots that priority accounts leave in consecutive congested blocks, until they amount to
// one block's. What a sender got earlier in the round counts against its shares, so a filler must fill as many slots as
// without payouts. It only orders a selection, so a fork or a new leader need not restore it. The zero value begins a round.
type slotRound struct {
	slotCount int
	// balanceSlots holds the slots that each account's coins have won by balance.
	balanceSlots map[ledger.Address]float64
	// hasAgeSlot is set for each account that has won a slot by its age.
	hasAgeSlot map[ledger.Address]bool
}

// recordSelection adds a congested block with slotCount slots for ordinary accounts, and the entries that won them in each way.
// None of them has been executed in accounts.
func (r *slotRound) recordSelection(accounts *state, slotCount int, byBalance, byAge []*entry) {
	if r.slotCount += slotCount; r.slotCount >= ledger.TransfersPerBlockMax {
		*r = slotRound{}
		return
	}
	if r.balanceSlots == nil {
		r.balanceSlots, r.hasAgeSlot = map[ledger.Address]float64{}, map[ledger.Address]bool{}
	}
	for _, selected := range byBalance {
		r.balanceSlots[selected.Sender] += float64(selected.transferCount)
	}
	for _, selected := range byAge {
		r.hasAgeSlot[selected.Sender] = true
	}
	// The slots follow the coins. Otherwise the same coins would win again from another account.
	changes := map[ledger.Address]float64{}
	for _, selected := range append(byBalance, byAge...) {
		weight := float64(max(1, accounts.computeWeight(selected.senderIndex)))
		for _, operation := range selected.Operations {
			if transfer := operation.Transfer; transfer != nil {
				moved := r.balanceSlots[selected.Sender] * float64(computeCoinWeight(accounts.coins[FindCoin(accounts.coins, transfer.Coin)], transfer.Amount)) / weight
				changes[selected.Sender] -= moved
				changes[transfer.To] += moved
			}
		}
	}
	for address, change := range changes {
		r.balanceSlots[address] = max(0, r.balanceSlots[address]+change)
	}
}
