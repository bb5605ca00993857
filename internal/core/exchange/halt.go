package exchange

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// No cancel can reach a halted ledger, and afterwards takers' orders may arrive before the cancels that were sent earlier.
// So matching pauses until those have had time to arrive (journal/markets-under-stress.md).
const (
	// haltMsMin, or haltIntervalsMin of a slow ledger's intervals, between two blocks are a halt.
	haltMsMin        = 15 * ledger.SecondMs
	haltIntervalsMin = 5
	// The pause counts blocks, because ledger time stands still after a block that is dated ahead.
	pauseMs        = 9 * ledger.SecondMs
	pauseBlocksMin = 6
)

// detectHalt starts a pause if the block ends a halt. It must precede the update of timestampMs, which is 0 before the first block.
func (x *executor) detectHalt() {
	header := &x.events.Source.Header
	if x.timestampMs != 0 && header.TimestampMs >= x.timestampMs+max(haltMsMin, haltIntervalsMin*header.IntervalMs) {
		x.pauseLastHeight = header.Height + max(pauseBlocksMin, x.registry.Profile().CountBlocks(pauseMs))
	}
}

// CountPausedBlocks returns the number of the next blocks in which no order trades, because the ledger was halted.
func (s *State) CountPausedBlocks() uint64 {
	return s.pauseLastHeight - min(s.pauseLastHeight, s.checkpoint.Height)
}

// IsMatchingStopped reports whether a frozen custody or the pause after a halt keeps orders from trading in the state's block.
func (s *State) IsMatchingStopped() bool {
	return s.IsCustodyFrozen() || (s.pauseLastHeight != 0 && s.checkpoint.Height <= s.pauseLastHeight)
}

// explainStoppedMatching returns the reason for an order that would trade while IsMatchingStopped.
func (s *State) explainStoppedMatching() protocol.Reason {
	if s.IsCustodyFrozen() {
		return protocol.ReasonCustodyFrozen
	}
	return protocol.ReasonMatchingPaused
}
