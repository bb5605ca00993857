package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/protocol"
)

// rulesV1 replays the blocks of rules version 1, which bounds neither work nor state and rounds the fee
// of each fill down.
var rulesV1 = func() rules {
	const unbounded = math.MaxInt / 2
	work, size := budget{shared: unbounded}, capacity{freeCount: unbounded, countMax: unbounded}
	return rules{
		parseMemo:          protocol.ParseDepositMemoV1,
		computeFee:         computeFeeV1,
		work:               workBudget{fills: work, closures: work, cleanup: work, failedVisits: work},
		accountCapacity:    size,
		orderCapacity:      size,
		payoutCapacity:     size,
		refundTransfersMax: unbounded,
	}
}()

func computeFeeV1(received, feeBasisPoints, _ uint64) (fee, remainder uint64) {
	return protocol.MulDivFloor(received, feeBasisPoints, protocol.BasisPointsPerUnit), 0
}

func (s *summary) isVersion1() bool { return s.registry.Parameters()[protocol.RulesVersion] == 1 }

// hasExtendedEncoding reports whether the state hash and the snapshot include fee remainders and controls.
func (s *summary) hasExtendedEncoding() bool { return !s.isVersion1() }

// HasCheckpoints is false under rules version 1, whose batches carry no checkpoint and whose account leaves
// lack the held amounts.
func (s *summary) HasCheckpoints() bool { return !s.isVersion1() }
