package traderload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Amounts are in base units.
const (
	largeBidderCount = 4
	refundBidMarket  = "ORE/COIN"
	refundBidOrderID = 1 << 62
	idleOrderIDMin   = 1 << 61

	// A price drop to a quarter evicts every small bid, because the large ones fill the whole remaining limit.
	priceDropDivisor     = 4
	priceDropBidQuantity = 20_000
	// A crash does so at a third. Its large bids rank below the bids of the load, and are split, so that those displace only a part.
	crashDivisor           = 3
	crashBidQuantity       = 8_000
	crashLargeBidsPerOwner = 25
	crashLargePricePercent = 90

	operationsPerRequest = 1000
	operationsPerGroup   = 250_000
	requestsPerGroup     = 20_000
	idleCountMax         = 20_000_000
)

// State is what a network holds before the load starts.
type State struct {
	// IdleAccountCount accounts hold one token and never trade. IdleOrderCount asks of the traders rest far above the market.
	IdleAccountCount, IdleOrderCount int
	// Bids is empty, BidsForPriceDrop or BidsForCrash.
	Bids string
}

// The values of State.Bids, which are also the names of the faults that evict them.
const (
	// BidsForPriceDrop gives the less active half of the traders one bid each. KAL at a quarter of its genesis prices evicts them all.
	BidsForPriceDrop = "price-drop"
	// BidsForCrash gives every trader one bid. KAL at a third of its genesis prices evicts them all.
	BidsForCrash = "crash"
)

// Validate returns an error that names the first invalid field.
func (s State) Validate() error {
	switch {
	case min(s.IdleAccountCount, s.IdleOrderCount) < 0 || max(s.IdleAccountCount, s.IdleOrderCount) > idleCountMax:
		return fmt.Errorf("found %d idle accounts and %d idle orders, expected 0 to %d of each", s.IdleAccountCount, s.IdleOrderCount, idleCountMax)
	case !slices.Contains([]string{"", BidsForPriceDrop, BidsForCrash}, s.Bids):
		return fmt.Errorf("the bids are for %.20q, expected %s or %s", s.Bids, BidsForPriceDrop, BidsForCrash)
	}
	return nil
}

// stateBuilder collects the transactions that build a State.
type stateBuilder struct {
	genesis     *protocol.Genesis
	seed        uint64
	traderCount int
	requests    []client.Request
	bidCount    int
}

// BuildState sends the transactions of state, and waits until all are final. It returns the number of bids that the fault will refund.
func BuildState(ctx context.Context, ledgerURLs []string, seed uint64, traderCount int, state State) (bidCount int, err error) {
	if err := state.Validate(); err != nil {
		return 0, err
	}
	base, genesis, err := connectLedger(ctx, ledgerURLs, seed, traderCount)
	if err != nil {
		return 0, err
	}
	b := stateBuilder{genesis: genesis, seed: seed, traderCount: traderCount}
	b.addIdleAccounts(state.IdleAccountCount)
	b.addIdleOrders(state.IdleOrderCount)
	if state.Bids != "" {
		if err := b.addRefundBids(state.Bids == BidsForCrash); err != nil {
			return 0, err
		}
	}
	sender, err := client.NewSender(ctx, base, client.SenderOptions{})
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	return b.bidCount, sendInGroups(ctx, sender, b.requests)
}

// sendInGroups keeps two groups of requests pending, until all are final. A full mempool would refuse some, and the Sender's
// retries of those take minutes.
func sendInGroups(ctx context.Context, sender *client.Sender, requests []client.Request) error {
	var pending []*client.Submission
	for len(requests)+len(pending) > 0 {
		count := 0
		for operationCount := 0; count < min(len(requests), requestsPerGroup) && operationCount < operationsPerGroup; count++ {
			operationCount += len(requests[count].Operations)
		}
		sent, err := sender.Send(ctx, requests[:count]...)
		if err != nil {
			return err
		}
		for _, submission := range pending {
			if _, err := submission.WaitFinal(ctx); err != nil {
				return err
			}
		}
		requests, pending = requests[count:], sent
	}
	return nil
}

func (b *stateBuilder) addOperations(traderIndex int, operations ...protocol.Operation) {
	key := workload.DeriveKey(b.seed, workload.RoleTrader, traderIndex)
	for chunk := range slices.Chunk(operations, operationsPerRequest) {
		b.requests = append(b.requests, client.NewDataRequest(key, chunk...))
	}
}

func (b *stateBuilder) addIdleAccounts(accountCount int) {
	for first := 0; first < accountCount; first += operationsPerRequest {
		var transfers []protocol.Operation
		for index := first; index < min(first+operationsPerRequest, accountCount); index++ {
			hash := sha256.Sum256(fmt.Append(nil, "idle account ", index))
			transfers = append(transfers, protocol.TransferToken{Asset: b.genesis.BondAsset, Amount: 1, To: ledger.Address(hash[:])})
		}
		b.addOperations(first/operationsPerRequest%b.traderCount, transfers...)
	}
}

func (b *stateBuilder) addIdleOrders(orderCount int) {
	for traderIndex := range min(b.traderCount, orderCount) {
		var orders []protocol.Operation
		markets := b.listSellableMarkets(traderIndex)
		for index := traderIndex; index < orderCount; index += b.traderCount {
			market := markets[(traderIndex+len(orders))%len(markets)]
			price := b.genesis.Markets[market].InitialPrice
			orders = append(orders, protocol.PlaceOrder{
				ID: idleOrderIDMin + uint64(index), Market: market, Side: protocol.Sell,
				Price: 2*price + uint64(index)*7919%price, Quantity: quantityMin,
			})
		}
		b.addOperations(traderIndex, orders...)
	}
}

// listSellableMarkets returns the markets whose tokens a trader starts with.
func (b *stateBuilder) listSellableMarkets(traderIndex int) (markets []protocol.MarketID) {
	token, _ := workload.SelectListedToken(&b.genesis.Catalog, traderIndex)
	for index := range b.genesis.Markets {
		if market := &b.genesis.Markets[index]; !market.IsListed() || market.Token == token {
			markets = append(markets, protocol.MarketID(index))
		}
	}
	return markets
}

func (b *stateBuilder) addRefundBids(isCrash bool) error {
	market, err := b.genesis.FindMarket(refundBidMarket)
	if err != nil {
		return err
	}
	newBid := func(idOffset, price, quantity uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: refundBidOrderID + idOffset, Market: market, Side: protocol.Buy, Price: price, Quantity: quantity}
	}
	// KAL starts at priceDropDivisor COIN, so after that drop the limit in COIN equals the collateral.
	initialPrice, remainingLimit := b.genesis.Markets[market].InitialPrice, registry.NewGenesisSet(b.genesis).Collateral
	largePrice, largeBidsPerOwner, smallQuantity := initialPrice, uint64(1), uint64(priceDropBidQuantity)
	b.bidCount = b.traderCount / 2
	if isCrash {
		remainingLimit = remainingLimit * priceDropDivisor / crashDivisor
		largePrice, largeBidsPerOwner, smallQuantity = initialPrice*crashLargePricePercent/100, crashLargeBidsPerOwner, crashBidQuantity
		b.bidCount = b.traderCount
	}
	largeQuantity := remainingLimit / largeBidderCount / largeBidsPerOwner * uint64(workload.Unit) / largePrice
	for index := range largeBidderCount {
		for idOffset := range largeBidsPerOwner {
			b.addOperations(b.traderCount+index, newBid(idOffset, largePrice, largeQuantity))
		}
	}
	for index := b.traderCount - b.bidCount; index < b.traderCount; index++ {
		b.addOperations(index, newBid(0, initialPrice/2+uint64(index)%(initialPrice/4), smallQuantity))
	}
	return nil
}
