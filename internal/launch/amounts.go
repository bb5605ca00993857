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
	if a[owner] -= taken; a[owner] == 0 {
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

// distribute divides total in proportion to weights. It rounds the running sum in address order, not
// each share, so the shares sum to exactly total and each is within one unit of its exact value.
func distribute(total uint64, weights amounts) amounts {
	var weightSum, runningWeight, scratch big.Int
	for _, weight := range weights {
		weightSum.Add(&weightSum, scratch.SetUint64(weight))
	}
	shares := make(amounts, len(weights))
	var distributed uint64
	for _, owner := range slices.SortedFunc(maps.Keys(weights), ledger.Address.Compare) {
		runningWeight.Add(&runningWeight, scratch.SetUint64(weights[owner]))
		scratch.Div(scratch.Mul(scratch.SetUint64(total), &runningWeight), &weightSum)
		shares.add(owner, scratch.Uint64()-distributed)
		distributed = scratch.Uint64()
	}
	return shares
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
