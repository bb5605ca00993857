package traderload

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// Amounts are in base units.
const (
	ledgerCoinBalance = 1_000 * workload.Unit
	exchangeBalance   = 1_000_000 * workload.Unit
	// collateralPerTrader gives 100 signers a bond of 5,000 KAL each for 40,000 traders.
	collateralPerTrader = 6_250
)

// NewGenesis returns a network whose traders already have coins on the exchange. Depositing them would take
// 40,000 traders 80 blocks.
func NewGenesis(traderCount, signerCount int) (workload.Genesis, error) {
	if traderCount < 1 || traderCount > TradersMax || signerCount < 2 || signerCount > protocol.SignersMax {
		return workload.Genesis{}, fmt.Errorf("found %d traders and %d signers, expected 1 to %d and 2 to %d",
			traderCount, signerCount, TradersMax, protocol.SignersMax)
	}
	bond := workload.Amount(traderCount * collateralPerTrader / (signerCount / 2))
	genesis := workload.NewGenesis(traderCount+largeBidderCount+MakersMax, exchangeBalance, signerCount, bond)
	genesis.Deposits = map[string]workload.Amount{"COIN": exchangeBalance, transferCoin: exchangeBalance}
	for coin := range genesis.Deposits {
		genesis.Balances[coin] = ledgerCoinBalance
	}
	return genesis, nil
}

// SetMarketCount gives genesis marketCount markets, unless that is 0. The calls of the load stay in the primary markets, and
// the idle orders rest in all.
func SetMarketCount(genesis *workload.Genesis, marketCount int) {
	if marketCount != 0 {
		genesis.Markets, genesis.ListedBalance = marketCount, exchangeBalance
	}
}
