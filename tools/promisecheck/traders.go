package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Amounts are in base units.
const (
	depositAmountMax    = 100_000
	withdrawalAmountMax = 20_000
	orderQuantityMax    = 10_000
	operationCountMax   = 6
	// burstWithdrawalCount fills ten blocks, which is long enough to need slots for deposits.
	burstWithdrawalCount = 10 * ledger.TransfersPerBlockMax
	// Limit prices are within priceSpreadPercent of the genesis price, and cross it by at most crossingPercent.
	priceSpreadPercent = 20
	crossingPercent    = 4
)

// runTrader sends deposits and data operations concurrently, each after the previous one is final.
func (r *recorder) runTrader(ctx context.Context, index int) error {
	options := client.TraderOptions{SenderOptions: client.SenderOptions{PollInterval: 2 * r.getPollInterval()}}
	options.AllowStalledDeposits = index%2 == 0 // Exercises both a deposit during a stall and its refusal.
	trader, err := r.clients[index%len(r.clients)].NewTrader(ctx, r.keys[index], options)
	if err != nil {
		return fmt.Errorf("connect trader %d: %w", index, err)
	}
	defer trader.Close()
	var lanes sync.WaitGroup
	for lane, generateRequest := range map[uint8]func(*generator) *request{
		protocol.LaneTransfer: (*generator).generateDeposit,
		protocol.LaneData:     (*generator).generateOperations,
	} {
		source := &generator{genesis: r.genesis, keys: r.keys, random: rand.New(rand.NewPCG(r.seed+uint64(lane), uint64(index)))}
		lanes.Go(func() {
			isBurstPending := lane == protocol.LaneData
			for !r.isDraining.Load() && r.waitForPoll(ctx) {
				if isBurstPending && r.ledgerHeight.Load() >= r.burstHeight {
					isBurstPending = false
					r.executeRequest(ctx, trader, lane, source.generateBurst())
				}
				r.executeRequest(ctx, trader, lane, generateRequest(source))
			}
		})
	}
	lanes.Wait()
	return nil
}

func (r *recorder) executeRequest(ctx context.Context, trader *client.Trader, lane uint8, sent *request) {
	outcome, err := trader.ExecuteRequest(ctx, lane, sent.Operations...)
	for ctx.Err() == nil {
		unconfirmed, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err)
		if !isUnconfirmed || (sent.WasSettled && !r.waitForPoll(ctx)) {
			break
		}
		sent.WasSettled = true
		outcome, err = trader.SettleTransaction(ctx, unconfirmed)
	}
	sent.Sender, sent.Outcome = trader.Address(), outcome
	if outcome != nil {
		r.finalTransactions.LoadOrStore(outcome.Inclusion.Height, outcome.ID)
	} else {
		sent.Error = err.Error()
		_, sent.IsUnconfirmed = errors.AsType[*client.UnconfirmedError](err)
		if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
			sent.RefusalCode = string(refused.Code)
		}
	}
	r.writeEntry(entry{Request: sent})
}

// generator produces the requests of one lane of one trader. Some are invalid on purpose.
type generator struct {
	genesis     *protocol.Genesis
	keys        []*ledger.PrivateKey
	random      *rand.Rand
	lastOrderID uint64
	lastOrder   protocol.PlaceOrder
}

func selectOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (g *generator) generateDeposit() *request {
	type memoCase struct{ text, expectedStatus string }
	market := selectOne(g.random, g.genesis.Markets...)
	coin, token := g.genesis.Assets[market.Coin].Symbol, g.genesis.Assets[market.Token].Symbol
	formatBid := func(price uint64) string {
		return fmt.Sprintf("buy 1 %s @ %s", token, g.genesis.FormatAmount(market.Coin, price))
	}
	memo := selectOne(g.random,
		memoCase{"", api.DepositCredited},
		memoCase{"  DePosit ", api.DepositCredited},
		memoCase{beneficiaryMemoPrefix + selectOne(g.random, g.keys...).Address().String(), api.DepositCredited},
		memoCase{formatBid(market.InitialPrice * 9 / 10), ""},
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
		To: g.genesis.Custody.Address, Coin: coin, Amount: 1 + g.random.Uint64N(depositAmountMax), Memo: memo.text,
	}
	return &request{Operations: []ledger.Operation{{Transfer: transfer}}, ExpectedDepositStatus: memo.expectedStatus}
}

func (g *generator) generateOperations() *request {
	operations := make([]protocol.Operation, 1+g.random.IntN(operationCountMax))
	for index := range operations {
		operations[index] = g.generateOperation()
	}
	return &request{Operations: protocol.WrapOperations(operations...)}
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

func (g *generator) generateOperation() protocol.Operation {
	market, recipient := selectOne(g.random, g.genesis.Markets...), selectOne(g.random, g.keys...).Address()
	amount, recentOrderID := 1+g.random.Uint64N(withdrawalAmountMax), g.lastOrderID-g.random.Uint64N(min(g.lastOrderID, 5)+1)
	switch percentile := g.random.IntN(100); {
	case percentile < 3:
		return g.generateSwap()
	case percentile < 60:
		return g.generateOrder()
	case percentile < 65 && g.lastOrder.ID != 0:
		return g.generateAmendment()
	case percentile < 70:
		return protocol.ReplaceOrder{ID: recentOrderID, Order: g.generateOrder()}
	case percentile < 78:
		return protocol.CancelOrder{ID: recentOrderID}
	case percentile < 79:
		return protocol.CancelAll{Market: protocol.AllMarkets}
	case percentile < 85:
		return protocol.TransferToken{Asset: market.Token, Amount: amount, To: recipient}
	case percentile < 87:
		return protocol.Withdraw{Asset: market.Coin, Amount: protocol.AmountMax, To: recipient}
	default:
		return protocol.Withdraw{Asset: market.Coin, Amount: amount, To: recipient, Memo: selectOne(g.random, "", "invoice 7")}
	}
}

func (g *generator) generateOrder() protocol.PlaceOrder {
	g.lastOrderID++
	order := protocol.PlaceOrder{
		ID:       g.lastOrderID,
		Market:   protocol.MarketID(g.random.IntN(len(g.genesis.Markets))),
		Side:     selectOne(g.random, protocol.Buy, protocol.Buy, protocol.Sell),
		Quantity: 1 + g.random.Uint64N(orderQuantityMax),
	}
	basePrice := g.genesis.Markets[order.Market].InitialPrice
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
		// A trader sends an order about every second block, so this height is past for some and near for others.
		order.ExpiryHeight = 1 + g.random.Uint64N(40+4*g.lastOrderID)
	case 4:
		order.Type, order.TriggerPrice = selectOne(g.random, protocol.StopOrder, protocol.OCOOrder), basePrice*(97+g.random.Uint64N(7))/100
		if order.Type == protocol.OCOOrder {
			order.StopLimitPrice = basePrice * (95 + g.random.Uint64N(11)) / 100
		}
	}
	g.lastOrder = order
	return order
}

// generateSwap returns a swap between any two assets, whose minimum is often out of reach.
func (g *generator) generateSwap() protocol.Swap {
	input := g.random.IntN(len(g.genesis.Assets))
	output := (input + 1 + g.random.IntN(len(g.genesis.Assets)-1)) % len(g.genesis.Assets)
	swap := protocol.Swap{
		ID: g.lastOrderID + 1, Asset: protocol.AssetID(input), Amount: 1 + g.random.Uint64N(orderQuantityMax),
		Markets: selectOne(g.random, g.genesis.ListRoutes(protocol.AssetID(input), protocol.AssetID(output))...),
	}
	swap.Minimum, g.lastOrderID = 1+g.random.Uint64N(swap.Amount), g.lastOrderID+protocol.SwapMarketsMax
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
