package traderload

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// Amounts are in base units.
const (
	ledgerCoinBalance = 1_000 * workload.Unit
	exchangeBalance   = 1_000_000 * workload.Unit
	// collateralPerTrader gives 100 signers a bond of 5,000 KAL each for 40,000 traders.
	collateralPerTrader = 6_250

	// A price drop to a quarter evicts every small bid, because the large ones fill the whole remaining limit.
	priceDropDivisor = 4
	largeBidderCount = 4
	smallBidQuantity = 20_000
	refundBidMarket  = "ORE/COIN"
	refundBidOrderID = 1 << 62
)

// NewGenesis returns a network whose traders already have coins on the exchange. Depositing them would take
// 40,000 traders 80 blocks.
func NewGenesis(traderCount, signerCount int) (workload.Genesis, error) {
	if traderCount < 1 || traderCount > TradersMax || signerCount < 2 || signerCount > protocol.SignersMax {
		return workload.Genesis{}, fmt.Errorf("found %d traders and %d signers, expected 1 to %d and 2 to %d",
			traderCount, signerCount, TradersMax, protocol.SignersMax)
	}
	bond := workload.Amount(traderCount * collateralPerTrader / (signerCount / 2))
	genesis := workload.NewGenesis(traderCount+largeBidderCount, exchangeBalance, signerCount, bond)
	genesis.Deposits = map[string]workload.Amount{"COIN": exchangeBalance, transferCoin: exchangeBalance}
	for coin := range genesis.Deposits {
		genesis.Balances[coin] = ledgerCoinBalance
	}
	return genesis, nil
}

// PlaceRefundBids gives the less active half of the traders one bid each, and waits until all are final. Once the
// signers' feeds lower KAL to a quarter of its genesis prices, all of those bids are refunded. It returns their number.
func PlaceRefundBids(ctx context.Context, ledgerURLs []string, seed uint64, traderCount int) (int, error) {
	base, genesis, err := connectLedger(ctx, ledgerURLs, seed, traderCount+largeBidderCount)
	if err != nil {
		return 0, err
	}
	market, err := genesis.FindMarket(refundBidMarket)
	if err != nil {
		return 0, err
	}
	var requests []client.Request
	addBid := func(traderIndex int, price, quantity uint64) {
		requests = append(requests, client.NewDataRequest(workload.DeriveKey(seed, workload.RoleTrader, traderIndex),
			protocol.PlaceOrder{ID: refundBidOrderID, Market: market, Side: protocol.Buy, Price: price, Quantity: quantity}))
	}
	// After the drop one KAL is worth one COIN, so the limit in COIN equals the collateral.
	bestPrice, largeValue := genesis.Markets[market].InitialPrice, registry.NewGenesisSet(genesis).Collateral/largeBidderCount
	for index := range largeBidderCount {
		addBid(traderCount+index, bestPrice, largeValue*uint64(workload.Unit)/bestPrice)
	}
	for index := traderCount - traderCount/2; index < traderCount; index++ {
		addBid(index, bestPrice/2+uint64(index)%(bestPrice/4), smallBidQuantity)
	}
	sender, err := client.NewSender(ctx, base, client.SenderOptions{})
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	submissions, err := sender.Send(ctx, requests...)
	for _, submission := range submissions {
		if _, err := submission.WaitFinal(ctx); err != nil {
			return 0, err
		}
	}
	return traderCount / 2, err
}
