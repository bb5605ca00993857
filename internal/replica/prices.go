package replica

import (
	"github.com/kaldera-market/kaldera/internal/replica/pricefeed"
	"github.com/kaldera-market/kaldera/protocol"
)

// updateFeed gives the price feed the head block, and must precede the next block. To stay off the
// signing path, it normally runs in the pause after the signature exchange.
func (r *Replica) updateFeed() {
	block := r.unsampledBlock
	r.unsampledBlock = nil
	if block != nil && (r.state == Live || block.Height+pricefeed.WindowBlocks > r.ledgerHeight) {
		r.feed.AddBlock(block, r.chain.State())
	}
}

func (r *Replica) computePrices() []uint64 {
	prices := r.feed.ComputePrices(r.getRegistry().Prices())
	for market := range prices {
		if price, found := r.heartbeat.priceOverrides[protocol.MarketID(market)]; found {
			prices[market] = price
		}
	}
	return prices
}
