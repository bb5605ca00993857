package priority

import (
	"slices"
	"sync"
	"time"
)

// journal/slow-gateways.md has the measurements behind these values.
const (
	// A period has periodBlockCount blocks. The delay is the highest that delayedPeriodCount of the last recentPeriodCount have reached,
	// so that one stall, which can touch two periods, does not count.
	periodBlockCount, delayedPeriodCount, recentPeriodCount = 6, 3, 12
	// baselinePeriodCount bounds for how long a step of the clock, or a longer route from the ledger, counts as a delay.
	baselinePeriodCount = 40
	// forkRecoveryBlocks after a fork are late on every node.
	forkRecoveryBlocks = 3
)

// BlockDelayMeter measures by how much the outcomes of blocks are repeatedly later than the node's earliest, each counted from its
// block's timestamp. The offset of the clock and the distance from the ledger cancel out. The zero value is ready for concurrent use.
type BlockDelayMeter struct {
	mutex sync.Mutex
	// periods ends with the current one.
	periods []delayPeriod
	// The last fork excuses the blocks up to excusedHeight.
	headHeight, excusedHeight uint64
}

type delayPeriod struct {
	blockCount       int
	ageMin, delayMax time.Duration
}

// RecordBlock takes the time from the timestamp of a new head until its outcomes were ready. It ignores the blocks of a fork, which
// keep the timestamps of those that they replace and appear at once, and those that wait behind them.
func (m *BlockDelayMeter) RecordBlock(height uint64, age time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height <= m.headHeight {
		m.excusedHeight = m.headHeight + 1 + forkRecoveryBlocks
	}
	if m.headHeight = height; height <= m.excusedHeight {
		return
	}
	if count := len(m.periods); count == 0 || m.periods[count-1].blockCount == periodBlockCount {
		m.periods = append(m.periods[max(0, count+1-baselinePeriodCount):], delayPeriod{ageMin: age})
	}
	current := &m.periods[len(m.periods)-1]
	current.blockCount, current.ageMin = current.blockCount+1, min(current.ageMin, age)
	for _, period := range m.periods {
		current.delayMax = max(current.delayMax, age-period.ageMin)
	}
}

// GetDelay returns false until the meter has seen enough blocks.
func (m *BlockDelayMeter) GetDelay() (delay time.Duration, isKnown bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.periods) < delayedPeriodCount {
		return 0, false
	}
	delays := make([]time.Duration, 0, recentPeriodCount)
	for _, period := range m.periods[max(0, len(m.periods)-recentPeriodCount):] {
		delays = append(delays, period.delayMax)
	}
	slices.Sort(delays)
	return delays[len(delays)-delayedPeriodCount], true
}
