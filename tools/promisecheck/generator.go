package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Amounts are in thousandths of an asset.
const (
	depositAmountMax    = 100_000
	withdrawalAmountMax = 20_000
	orderQuantityMax    = 10_000
	operationCountMax   = 6
	ladderLevelsMax     = 6
	// burstWithdrawalCount fills ten blocks, which is long enough to need slots for deposits.
	burstWithdrawalCount = 10 * ledger.TransfersPerBlockMax
	// Limit prices are within priceSpreadPercent of the genesis price, and cross it by at most crossingPercent.
	priceSpreadPercent = 20
	crossingPercent    = 4
	// With generator.hasConditions, one operation in explicitConditionsRatio has conditions from generateConditions.
	explicitConditionsRatio = 8
)

// generator produces the requests of one lane of one trader. Some are invalid on purpose.
type generator struct {
	genesis       *protocol.Genesis
	keys          []*ledger.PrivateKey
	random        *rand.Rand
	getHeight     func() uint64
	hasConditions bool
	lastOrderID   uint64
	lastOrder     protocol.PlaceOrder
}

func selectOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (g *generator) generateDeposit() *request {
	type memoCase struct{ text, expectedStatus string }
	market := selectOne(g.random, g.genesis.Markets...)
	coin, token := g.genesis.Assets[market.Coin].Symbol, g.genesis.Assets[market.Token].Symbol
	formatBid := func(price uint64) string {
		return fmt.Sprintf("buy 1 %s @ %s", token, g.genesis.FormatAmount(market.Coin, price))
	}
	tickCount := market.InitialPrice / market.TickSize
	memo := selectOne(g.random,
		memoCase{"", api.DepositCredited},
		memoCase{"  DePosit ", api.DepositCredited},
		memoCase{beneficiaryMemoPrefix + g.genesis.ChainID.FormatAddress(selectOne(g.random, g.keys...).Address()), api.DepositCredited},
		memoCase{formatBid(tickCount * 9 / 10 * market.TickSize), ""},
		memoCase{"withdraw 1 " + coin, ""},
		selectOne(g.random,
			memoCase{"depositt", api.DepositRefunded},
			memoCase{"deposit kal1invalid", api.DepositRefunded},
			memoCase{"cancel 999999999", api.DepositRefunded},
			memoCase{"withdraw 999999999 " + coin, api.DepositRefunded},
			memoCase{formatBid(market.InitialPrice * 10), api.DepositRefunded},
		),
	)
	transfer := &ledger.Transfer{
		To: g.genesis.Custody.Address, Coin: coin, Amount: g.generateAmount(market.Coin, depositAmountMax), Memo: memo.text,
	}
	return &request{Operations: []ledger.Operation{{Transfer: transfer}}, ExpectedDepositStatus: memo.expectedStatus}
}

// generateOperations leaves payments out of half of the requests, which then get a stream's compact outcomes.
// An EVM wallet sends a payment alone.
func (g *generator) generateOperations() *request {
	operations, hasPayments := make([]protocol.Operation, 1+g.random.IntN(operationCountMax)), g.random.IntN(2) == 0
	for index := range operations {
		if operations[index] = g.generateTradingOperation(); hasPayments && g.random.IntN(5) < 2 {
			if operations[index] = g.generatePayment(); g.genesis.ChainID.IsEVM() {
				return &request{Operations: protocol.WrapOperations(operations[index])}
			}
		}
	}
	sent := &request{Operations: protocol.WrapOperations(operations...)}
	for index, operation := range operations {
		if g.hasConditions && g.random.IntN(explicitConditionsRatio) == 0 {
			sent.Operations[index].Data = g.generateConditions().EncodeOperation(operation)
		}
	}
	return sent
}

// generateConditions returns conditions that often fail. The client keeps them instead of adding its own.
func (g *generator) generateConditions() protocol.Conditions {
	const durationMs = 10 * ledger.SecondMs
	conditions, nowMs := protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(g.genesis.Custody.Address)}, uint64(time.Now().UnixMilli())
	switch g.random.IntN(8) {
	case 0:
		conditions.ExchangeID[g.random.IntN(len(conditions.ExchangeID))]++
	case 1:
		conditions.PlacementDeadline = protocol.NewDeadline(nowMs+protocol.PlacementClockAheadMsMax+g.random.Uint64N(durationMs), durationMs)
	case 2, 3, 4: // The deadline is close to the time of the next block, on either side.
		intervalMs := g.genesis.Profile().IntervalMs()
		conditions.PlacementDeadline = protocol.NewDeadline(nowMs-durationMs-2*intervalMs+g.random.Uint64N(4*intervalMs), durationMs)
	default:
		conditions.NeedsSwitch = true
	}
	return conditions
}

// generateBurst returns one trader's share of burstWithdrawalCount, but at most a block of withdrawals.
func (g *generator) generateBurst() *request {
	operations := make([]protocol.Operation, min(ledger.TransfersPerBlockMax, 1+burstWithdrawalCount/(len(g.keys)-1)))
	for index := range operations {
		coin := selectOne(g.random, g.genesis.Markets...).Coin
		operations[index] = protocol.Withdraw{Asset: coin, Amount: 1, To: selectOne(g.random, g.keys...).Address()}
	}
	return &request{Operations: protocol.WrapOperations(operations...)}
}

func (g *generator) generateTradingOperation() protocol.Operation {
	recentOrderID := g.lastOrderID - g.random.Uint64N(min(g.lastOrderID, 5)+1)
	switch percentile := g.random.IntN(100); {
	case percentile < 5:
		return g.generateSwap()
	case percentile < 74:
		return g.generateOrder()
	case percentile < 81 && g.lastOrder.ID != 0:
		return g.generateAmendment()
	case percentile < 88:
		return protocol.ReplaceOrder{ID: recentOrderID, Order: g.generateOrder()}
	case percentile < 98:
		return protocol.CancelOrder{ID: recentOrderID}
	case percentile < 99:
		return g.generateLadder()
	default:
		return protocol.CancelAll{Market: protocol.AllMarkets}
	}
}

func (g *generator) generatePayment() protocol.Operation {
	market, recipient := selectOne(g.random, g.genesis.Markets...), selectOne(g.random, g.keys...).Address()
	switch percentile := g.random.IntN(100); {
	case percentile < 30:
		return protocol.TransferToken{Asset: market.Token, Amount: g.generateAmount(market.Token, withdrawalAmountMax), To: recipient}
	case percentile < 40:
		return protocol.Withdraw{Asset: market.Coin, Amount: protocol.AmountMax, To: recipient}
	default:
		amount := g.generateAmount(market.Coin, withdrawalAmountMax)
		return protocol.Withdraw{Asset: market.Coin, Amount: amount, To: recipient, Memo: selectOne(g.random, "", "invoice 7")}
	}
}

func (g *generator) generateOrder() protocol.PlaceOrder {
	g.lastOrderID++
	order := protocol.PlaceOrder{
		ID:       g.lastOrderID,
		Market:   g.selectMarket(),
		Side:     selectOne(g.random, protocol.Buy, protocol.Buy, protocol.Sell),
		Quantity: 1 + g.random.Uint64N(orderQuantityMax),
	}
	tickSize := g.genesis.Markets[order.Market].TickSize
	basePrice := g.genesis.Markets[order.Market].InitialPrice / tickSize
	offset := g.random.Uint64N(1 + basePrice*(priceSpreadPercent+crossingPercent)/100)
	order.Price = basePrice*(100+crossingPercent)/100 - offset
	if order.Side == protocol.Sell {
		order.Price = basePrice*(100-crossingPercent)/100 + offset
	}
	switch g.random.IntN(10) {
	case 0:
		order.Type, order.TimeInForce, order.Price = protocol.MarketOrder, protocol.ImmediateOrCancel, 0
	case 1, 2:
		order.TimeInForce = selectOne(g.random, protocol.ImmediateOrCancel, protocol.FillOrKill, protocol.PostOnly)
	case 3:
		order.ExpiryHeight = max(g.getHeight(), 3) - 2 + g.random.Uint64N(40)
	case 5:
		order.Deadline = g.generateDeadline(20 * time.Second)
	case 4:
		order.Type, order.TriggerPrice = selectOne(g.random, protocol.StopOrder, protocol.OCOOrder), basePrice*(97+g.random.Uint64N(7))/100
		if order.Type == protocol.OCOOrder {
			order.StopLimitPrice = basePrice * (95 + g.random.Uint64N(11)) / 100
		}
	}
	order.Price, order.TriggerPrice, order.StopLimitPrice = order.Price*tickSize, order.TriggerPrice*tickSize, order.StopLimitPrice*tickSize
	g.lastOrder = order
	return order
}

// generateSwap returns a swap between any two assets, whose minimum is often out of reach.
func (g *generator) generateSwap() protocol.Swap {
	input := g.random.IntN(len(g.genesis.Assets))
	output := (input + 1 + g.random.IntN(len(g.genesis.Assets)-1)) % len(g.genesis.Assets)
	swap := protocol.Swap{
		ID: g.lastOrderID + 1, Asset: protocol.AssetID(input), Amount: g.generateAmount(protocol.AssetID(input), orderQuantityMax),
		Markets: selectOne(g.random, g.genesis.ListRoutes(protocol.AssetID(input), protocol.AssetID(output))...),
	}
	swap.Minimum, g.lastOrderID = g.generateAmount(protocol.AssetID(output), orderQuantityMax/2), g.lastOrderID+protocol.SwapMarketsMax
	return swap
}

// generateAmendment names at most the quantity of the last order, whose terms therefore still bound all fills with its id.
func (g *generator) generateAmendment() protocol.ReplaceOrder {
	last := g.lastOrder
	order := protocol.PlaceOrder{
		ID: last.ID, Market: last.Market, Side: last.Side,
		Quantity: selectOne(g.random, protocol.RemainingQuantity, last.Quantity, 1+g.random.Uint64N(last.Quantity)),
	}
	return protocol.ReplaceOrder{ID: last.ID, Order: order, Keeps: protocol.KeepAllTerms}
}

// selectMarket gives market 0 two thirds of the traffic.
func (g *generator) selectMarket() protocol.MarketID {
	if g.random.IntN(3) < 2 {
		return 0
	}
	return protocol.MarketID(1 + g.random.IntN(len(g.genesis.Markets)-1))
}

// generateAmount returns the base units of 1 to thousandthsMax thousandths of asset.
func (g *generator) generateAmount(asset protocol.AssetID, thousandthsMax uint64) uint64 {
	return (1 + g.random.Uint64N(thousandthsMax)) * protocol.ComputeScale(g.genesis.Assets[asset].Decimals) / 1000
}

// generateDeadline returns a deadline within durationMax. For some, the duration ends before the time.
func (g *generator) generateDeadline(durationMax time.Duration) protocol.Deadline {
	durationMs := 1 + g.random.Uint64N(uint64(durationMax.Milliseconds()))
	return protocol.Deadline{TimeMs: uint64(time.Now().UnixMilli()) + durationMs*selectOne[uint64](g.random, 1, 1, 2), DurationMs: durationMs}
}

// generateLadder uses few prices and quantities, so that successive ladders keep, reduce and replace quotes.
func (g *generator) generateLadder() protocol.ReplaceLadder {
	ladder := protocol.ReplaceLadder{
		Market: g.selectMarket(), TimeInForce: selectOne(g.random, protocol.GoodTillCancelled, protocol.PostOnly), FirstID: g.lastOrderID + 1,
	}
	market := g.genesis.Markets[ladder.Market]
	stepPrice := max(1, market.InitialPrice/market.TickSize/100) * market.TickSize
	middlePrice := market.InitialPrice - stepPrice + stepPrice*g.random.Uint64N(3)
	for level := range g.random.Uint64N(ladderLevelsMax + 1) {
		distance := (level + 1) * stepPrice
		ladder.Bids = append(ladder.Bids, protocol.Quote{Price: middlePrice - distance, Quantity: selectOne[uint64](g.random, 500, 1000, 2000)})
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: middlePrice + distance, Quantity: selectOne[uint64](g.random, 500, 1000, 2000)})
	}
	g.lastOrderID += uint64(ladder.CountQuotes())
	return ladder
}
