package exchange

import (
	"github.com/kaldera-market/kaldera/protocol"
)

// rules holds everything about one block that depends on the rules version.
type rules struct {
	parseMemo  func(catalog *protocol.Catalog, coin protocol.AssetID, text string) (protocol.DepositMemo, error)
	computeFee func(received, feeBasisPoints, carried uint64) (fee, remainder uint64)
	// hasControls enables trade keys and the dead-man switch, and hasDisplacement displacement.
	hasControls     bool
	hasDisplacement bool
	// work is what remains of the block's budgets.
	work workBudget
	// The bounds of the state, and of the transfers that fit in the refund deadline.
	accountCapacity    capacity
	orderCapacity      capacity
	payoutCapacity     capacity
	refundTransfersMax int
}

// selectRules returns the rules of the current height, for a block of operationCount ledger operations.
func (s *State) selectRules(operationCount int) rules {
	if s.isVersion1() {
		return rulesV1
	}
	parameters := s.registry.Parameters()
	return rules{
		parseMemo:          protocol.ParseDepositMemo,
		computeFee:         computeFee,
		hasControls:        true,
		hasDisplacement:    true,
		work:               s.workLimits.newBudget(operationCount, len(s.markets)),
		accountCapacity:    newCapacity(parameters[protocol.AccountsMax]),
		orderCapacity:      newCapacity(parameters[protocol.OrdersMax]),
		payoutCapacity:     newPayoutCapacity(parameters[protocol.PayoutQueueMax]),
		refundTransfersMax: refundTransfersMax,
	}
}
