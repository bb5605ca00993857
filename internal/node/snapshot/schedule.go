package snapshot

import (
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Intervals makes a snapshot due at each multiple of Blocks, and at the first eligible height after the count of all
// operations since genesis passes a multiple of Operations.
type Intervals struct{ Blocks, Operations uint64 }

// schedule selects the snapshot heights.
type schedule struct {
	// operationCount is that of the last eligible height.
	operationCount uint64
}

// advanceTo must be given the state after each block. It reports whether to take a snapshot of it.
func (s *schedule) advanceTo(state *exchange.State, ledgerHeight uint64) bool {
	intervals, isEligible := getIntervals(state)
	if !isEligible {
		return false
	}
	hasPassedOperations := state.OperationCount()/intervals.Operations > s.operationCount/intervals.Operations
	s.operationCount = state.OperationCount()
	height, finalHeight := state.Checkpoint().Height, ledger.ComputeFinalHeight(ledgerHeight)
	// A node that lags needs its processor for settlement, so it takes only the last snapshot of the block interval.
	if height%intervals.Blocks == 0 {
		return finalHeight < height+intervals.Blocks
	}
	return hasPassedOperations && finalHeight <= height
}

// getIntervals makes only checkpoint heights eligible, so that each snapshot gets a certificate.
func getIntervals(state *exchange.State) (intervals Intervals, isEligible bool) {
	parameters := state.Signers().Parameters()
	intervals.Blocks = parameters[protocol.SnapshotIntervalBlocks]
	intervals.Operations = parameters[protocol.SnapshotIntervalOperations]
	return intervals, state.IsCheckpointHeight()
}
