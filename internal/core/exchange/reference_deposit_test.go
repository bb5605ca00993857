package exchange_test

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// applyDeposit reports whether the block's only deposit is credited. custodyBalances is that of the parent block, and
// earlier holds the transactions before the deposit. A theft needs all of the three equal bonds.
func (r *reference) applyDeposit(to holding, amount uint64, custodyBalances [protocol.AssetsMax]uint64, earlier []ledger.IncludedTransaction) bool {
	for _, transaction := range earlier {
		for _, operation := range transaction.Operations {
			if operation.Transfer != nil {
				coin, _ := r.genesis.FindCoin(operation.Transfer.Coin)
				custodyBalances[coin] -= operation.Transfer.Amount
			}
		}
	}
	custodyBalances[to.Asset] += amount
	custodyCap := 3 * r.genesis.Operators[0].Bond * r.genesis.Parameters[protocol.CustodyCapBasisPoints] / protocol.BasisPointsPerUnit
	if custodyCap > 0 && r.sumValues(custodyBalances) > custodyCap {
		return false
	}
	r.available[to] += amount
	return true
}
