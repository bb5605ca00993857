package launch

import (
	"maps"
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// addSaturating returns a+b, or AmountMax+1 if that is less, which Genesis.Validate then refuses.
func addSaturating(a, b uint64) uint64 {
	const limit = protocol.AmountMax + 1
	return min(min(a, limit)+min(b, limit), limit)
}

// amounts holds base units of one asset by address.
type amounts map[ledger.Address]uint64

func (a amounts) add(owner ledger.Address, amount uint64) {
	if amount > 0 {
		a[owner] = addSaturating(a[owner], amount)
	}
}

func (a amounts) addAll(other amounts) {
	for owner, amount := range other {
		a.add(owner, amount)
	}
}

// subtract takes up to amount from owner and returns the part that owner did not have.
func (a amounts) subtract(owner ledger.Address, amount uint64) (shortfall uint64) {
	taken := min(a[owner], amount)
	a[owner] -= taken
	if a[owner] == 0 {
		delete(a, owner)
	}
	return amount - taken
}

func (a amounts) sum() (total uint64) {
	for _, amount := range a {
		total = addSaturating(total, amount)
	}
	return total
}

// weights holds a positive integer of any size by address.
type weights map[ledger.Address]*big.Int

// add increases owner's weight by amount times factor.
func (w weights) add(owner ledger.Address, amount uint64, factor *big.Int) {
	if amount == 0 {
		return
	}
	product := new(big.Int).SetUint64(amount)
	product.Mul(product, factor)
	if w[owner] != nil {
		product.Add(product, w[owner])
	}
	w[owner] = product
}

func (w weights) sum() *big.Int {
	total := new(big.Int)
	for _, weight := range w {
		total.Add(total, weight)
	}
	return total
}

// distribute divides total in proportion to w. It rounds the running sum in address order, not each
// share, so the shares sum to exactly total and each is within one unit of its exact value.
func (w weights) distribute(total uint64) amounts {
	shares, weightSum := make(amounts, len(w)), w.sum()
	var runningWeight, runningTotal big.Int
	for _, owner := range slices.SortedFunc(maps.Keys(w), ledger.Address.Compare) {
		distributed := runningTotal.Uint64()
		runningWeight.Add(&runningWeight, w[owner])
		runningTotal.Div(runningTotal.Mul(runningTotal.SetUint64(total), &runningWeight), weightSum)
		shares.add(owner, runningTotal.Uint64()-distributed)
	}
	return shares
}

func (a amounts) toWeights() weights {
	converted, one := make(weights, len(a)), big.NewInt(1)
	for owner, amount := range a {
		converted.add(owner, amount, one)
	}
	return converted
}

// scaleDown returns a copy of a, reduced in proportion if its sum exceeds sumMax.
func (a amounts) scaleDown(sumMax uint64) amounts {
	return a.toWeights().distribute(min(a.sum(), sumMax))
}

// balanceSheet holds amounts for each asset, indexed by AssetID.
type balanceSheet []amounts

func newBalanceSheet(catalog *protocol.Catalog) balanceSheet {
	sheet := make(balanceSheet, len(catalog.Assets))
	for asset := range sheet {
		sheet[asset] = amounts{}
	}
	return sheet
}

// listAllocations returns the sheet in address order, so that the genesis hash does not depend on
// the order of any input.
func (s balanceSheet) listAllocations() []protocol.Allocation {
	var owners []ledger.Address
	for _, holders := range s {
		owners = slices.AppendSeq(owners, maps.Keys(holders))
	}
	slices.SortFunc(owners, ledger.Address.Compare)
	allocations := []protocol.Allocation{}
	for _, owner := range slices.Compact(owners) {
		balances := make([]uint64, len(s))
		for asset, holders := range s {
			balances[asset] = holders[owner]
		}
		allocations = append(allocations, protocol.Allocation{Owner: owner, Balances: balances})
	}
	return allocations
}
