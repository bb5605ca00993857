package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

// newRulesV1 returns rules version 1, which bounds neither work nor state and rounds the fee of each fill down.
func newRulesV1(x *executor) rules {
	const unbounded = math.MaxInt / 2
	size := capacity{freeCount: unbounded, countMax: unbounded}
	return rules{
		bookRules:          executorV1{executorV3{x}},
		parseMemo:          protocol.ParseDepositMemoV1,
		computeFee:         computeFeeV1,
		failedVisits:       budget{shared: unbounded},
		accountCapacity:    size,
		payoutCapacity:     size,
		refundTransfersMax: unbounded,
	}
}

type executorV1 struct{ executorV3 }

func (x executorV1) endTrading() { x.closeExpiredOrders(x.checkpoint.Height) }

func (x executorV1) computeEvictionBase(market protocol.MarketID) uint64 {
	return x.findBestBidPrice(market)
}

func computeFeeV1(received, feeBasisPoints, _ uint64) (fee, remainder uint64) {
	return protocol.MulDivFloor(received, feeBasisPoints, protocol.BasisPointsPerUnit), 0
}

func (s *summary) isVersion1() bool { return s.registry.Parameters()[protocol.RulesVersion] == 1 }

// hasExtendedEncoding reports whether the state hash and the snapshot include fee remainders and controls.
func (s *summary) hasExtendedEncoding() bool { return !s.isVersion1() }

// HasCheckpoints is false under rules version 1, whose batches carry no checkpoint and whose account leaves
// lack the held amounts.
func (s *summary) HasCheckpoints() bool { return !s.isVersion1() }
