package pricefeed

import (
	"iter"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// flow is a movement of tokens between two accounts: a trade in market, or a token transfer.
type flow struct {
	from, to ledger.Address
	token    protocol.AssetID
	isTrade  bool
	market   protocol.MarketID
	quantity int64
	value    int64
}

// position is the net effect of the window's flows on one account.
type position struct {
	// netReceived is indexed by token and counts trades in every market and transfers.
	netReceived [protocol.AssetsMax]int64
	flowCount   int64
}

// marketTotals sums one account's trades in one market. An account that overflows them falsifies
// only its own purchase price, which it chooses anyway.
type marketTotals struct{ netQuantity, boughtQuantity, boughtValue int64 }

// positions holds the accounts that have a flow in the window, and their non-zero totals in each market.
type positions struct {
	byOwner  map[ledger.Address]*position
	byMarket [protocol.MarketsMax]map[*position]marketTotals
}

func appendFlows(flows []flow, catalog *protocol.Catalog, block *event.Block) []flow {
	for index := range block.Trades {
		trade := &block.Trades[index]
		seller, buyer := trade.Maker.Owner, trade.Taker.Owner
		if trade.TakerSide == protocol.Sell {
			seller, buyer = buyer, seller
		}
		flows = append(flows, flow{
			from: seller, to: buyer, token: catalog.Markets[trade.Market].Token,
			isTrade: true, market: trade.Market, quantity: int64(trade.Quantity), value: int64(trade.Value),
		})
	}
	for _, transfer := range block.TokenTransfers {
		flows = append(flows, flow{from: transfer.From, to: transfer.To, token: transfer.Asset, quantity: int64(transfer.Amount)})
	}
	return flows
}

// addFlows adds flows to the positions if sign is 1, and removes them if it is -1.
func (p *positions) addFlows(flows []flow, sign int64) {
	for index := range flows {
		p.updatePosition(flows[index].from, &flows[index], sign, -1)
		p.updatePosition(flows[index].to, &flows[index], sign, 1)
	}
}

// updatePosition applies one side of cause: direction is 1 for the receiver and -1 for the sender.
func (p *positions) updatePosition(owner ledger.Address, cause *flow, sign, direction int64) {
	account := p.byOwner[owner]
	if account == nil {
		account = new(position)
		p.byOwner[owner] = account
	}
	account.netReceived[cause.token] += sign * direction * cause.quantity
	if cause.isTrade {
		p.updateTotals(account, cause, sign, direction)
	}
	if account.flowCount += sign; account.flowCount == 0 {
		delete(p.byOwner, owner)
	}
}

func (p *positions) updateTotals(account *position, trade *flow, sign, direction int64) {
	if p.byMarket[trade.market] == nil {
		p.byMarket[trade.market] = map[*position]marketTotals{}
	}
	accounts := p.byMarket[trade.market]
	totals := accounts[account]
	totals.netQuantity += sign * direction * trade.quantity
	if direction > 0 {
		totals.boughtQuantity += sign * trade.quantity
		totals.boughtValue += sign * trade.value
	}
	if totals == (marketTotals{}) {
		delete(accounts, account)
	} else {
		accounts[account] = totals
	}
}

// holding is what one account bought in a market and still holds, and its average purchase price.
type holding struct{ quantity, price uint64 }

// iterateHoldings yields the holdings of market, in no particular order.
func (p *positions) iterateHoldings(catalog *protocol.Catalog, market protocol.MarketID) iter.Seq[holding] {
	token := catalog.Markets[market].Token
	scale := protocol.ComputeScale(catalog.Assets[token].Decimals)
	return func(yield func(holding) bool) {
		for account, totals := range p.byMarket[market] {
			quantity := min(totals.netQuantity, account.netReceived[token])
			if quantity <= 0 {
				continue
			}
			price := protocol.MulDivFloor(uint64(totals.boughtValue), scale, uint64(totals.boughtQuantity))
			if !yield(holding{uint64(quantity), price}) {
				return
			}
		}
	}
}
