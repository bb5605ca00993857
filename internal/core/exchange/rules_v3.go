package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

func (s *summary) isVersion3() bool { return s.registry.Parameters()[protocol.RulesVersion] == 3 }

// executorV3 replays a block of rules version 3. It overrides each method of bookRules that has changed since,
// and the earlier versions embed it. Its behaviour must never change.
type executorV3 struct{ *executor }

// computeDisplacedQuantityV3 takes every bid whole, except an aged one once the aged bids hold less than valueMin.
func (d *displacement) computeDisplacedQuantityV3(bid *book.Order, valueMin uint64) uint64 {
	if d.agedBids.containsOrder(bid) && d.limit.convert(d.markets[bid.Market].Coin, d.remainingAgedBids.amounts[bid.Market]) < valueMin {
		return 0
	}
	return bid.Remaining
}
