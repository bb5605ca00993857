package exchange

// SetWorkLimits sets every shared budget to count and each operation's allowance to its minimum, so that a
// few orders exhaust them. Every closure of a list of orders then takes the path of a long list.
func (s *State) SetWorkLimits(count int) {
	s.workLimits = workLimits{
		switchCount: 1, failedVisitCount: count, trimCount: count, triggerCount: count,
		workLimitsV2: workLimitsV2{fillCount: count, closureCount: count, cleanupCount: count},
	}
}

// SetTriggerCount sets the number of stops that a block executes.
func (s *State) SetTriggerCount(count int) { s.workLimits.triggerCount = count }

// SetConcurrentClosureCountMin selects how closeOrders processes a list of count or more orders.
func (s *State) SetConcurrentClosureCountMin(count int) {
	s.workLimits.concurrentClosureCountMin = count
}
