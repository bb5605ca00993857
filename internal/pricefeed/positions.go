package pricefeed

import (
	"github.com/kaldera-market/kaldera/internal/event"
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
}

// position is the net effect of the window's flows on one account.
type position struct {
	// bought is by market and counts trades. received is by token and counts all flows.
	bought    [protocol.MarketsMax]int64
	received  [protocol.AssetsMax]int64
	flowCount int64
}

// positions holds the accounts that have a flow in the window.
type positions map[ledger.Address]*position

func appendFlows(flows []flow, catalog *protocol.Catalog, block *event.Block) []flow {
	for index := range block.Trades {
		trade := &block.Trades[index]
		seller, buyer := trade.Maker.Owner, trade.Taker.Owner
		if trade.TakerSide == protocol.Sell {
			seller, buyer = buyer, seller
		}
		flows = append(flows, flow{
			from: seller, to: buyer, token: catalog.Markets[trade.Market].Token,
			isTrade: true, market: trade.Market, quantity: int64(trade.Quantity),
		})
	}
	for _, transfer := range block.TokenTransfers {
		flows = append(flows, flow{from: transfer.From, to: transfer.To, token: transfer.Asset, quantity: int64(transfer.Amount)})
	}
	return flows
}

func (p positions) addFlows(flows []flow) {
	for index := range flows {
		added := &flows[index]
		p.updatePosition(added.from, added, -added.quantity, 1)
		p.updatePosition(added.to, added, added.quantity, 1)
	}
}

func (p positions) removeFlows(flows []flow) {
	for index := range flows {
		removed := &flows[index]
		p.updatePosition(removed.from, removed, removed.quantity, -1)
		p.updatePosition(removed.to, removed, -removed.quantity, -1)
	}
}

func (p positions) updatePosition(owner ledger.Address, cause *flow, quantityDelta, flowCountDelta int64) {
	account := p[owner]
	if account == nil {
		account = new(position)
		p[owner] = account
	}
	account.received[cause.token] += quantityDelta
	if cause.isTrade {
		account.bought[cause.market] += quantityDelta
	}
	if account.flowCount += flowCountDelta; account.flowCount == 0 {
		delete(p, owner)
	}
}

// hasNetVolume reports whether accounts bought at least quantityMin in a market and still hold it.
// The result does not depend on the order of the map.
func (p positions) hasNetVolume(marketIndex int, token protocol.AssetID, quantityMin uint64) bool {
	var quantity uint64
	for _, account := range p {
		quantity += uint64(max(0, min(account.bought[marketIndex], account.received[token])))
		if quantity >= quantityMin {
			return true
		}
	}
	return false
}
