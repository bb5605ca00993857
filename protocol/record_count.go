package protocol

import "math"

// recordCountSlack exceeds the records that the rules admit above a parameter, such as a block's orders before
// the book is trimmed, or the refunds above payout_queue_max.
const recordCountSlack = 1 << 20

// ComputeRecordCountMax bounds the records of a snapshot whose number ceiling limits: AccountsMax, OrdersMax or
// PayoutQueueMax. No vote raises those above their genesis values. A chain that began under rules version 1 has no bound.
func (g *Genesis) ComputeRecordCountMax(ceiling Parameter) int {
	if !g.Parameters.GetRules().BoundsResources {
		return math.MaxInt32
	}
	return int(g.Parameters[ceiling]) + g.CountAllocations() + recordCountSlack
}
