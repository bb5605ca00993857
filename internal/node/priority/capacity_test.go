package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

// machineModel is two cores that work off a backlog. Half of a submission's cost is due at the next block.
type machineModel struct {
	*Capacity
	submissionCost, backlog, deferred time.Duration
}

func newMachineModel(submissionCost time.Duration) *machineModel {
	m := &machineModel{submissionCost: submissionCost}
	m.Capacity = NewCapacity(2, func() time.Duration { return m.backlog })
	return m
}

// offerLoad offers callsPerSecond for blockCount blocks of 3 s. It returns the admitted rate and the longest delay.
func (m *machineModel) offerLoad(callsPerSecond, blockCount int) (admittedPerSecond int, delayMax time.Duration) {
	interval, admittedCount := time.Second/time.Duration(callsPerSecond), 0
	for range blockCount {
		m.backlog, m.deferred = m.backlog+m.deferred, 0
		for range 3 * callsPerSecond {
			time.Sleep(interval)
			m.backlog, delayMax = max(0, m.backlog-interval), max(delayMax, m.backlog)
			m.IsSaturated()
			m.backlog += m.submissionCost / 16
			if m.GetAvailableShare() > 0 {
				m.Take(1)
				admittedCount++
				m.backlog, m.deferred = m.backlog+3*m.submissionCost/16, m.deferred+m.submissionCost/4
			}
		}
	}
	return admittedCount / (3 * blockCount), delayMax
}

func TestCapacityFollowsTheMachine(t *testing.T) {
	for submissionCost, overloadRateMin := range map[time.Duration]int{400 * time.Microsecond: 1600, 800 * time.Microsecond: 700} {
		synctest.Test(t, func(t *testing.T) {
			const normalRate = 1000
			m := newMachineModel(submissionCost)
			before, _ := m.offerLoad(normalRate, 3)
			during, delayMax := m.offerLoad(5*normalRate, 8)
			m.offerLoad(normalRate, 2)
			after, _ := m.offerLoad(normalRate, 2)
			if before != normalRate || after != normalRate || during < overloadRateMin || delayMax > 1500*time.Millisecond {
				t.Errorf("at a cost of %s the rates were %d, %d and %d, with a delay of up to %s", submissionCost, before, during, after, delayMax)
			}
		})
	}
}

func TestCapacityFallsBelowItsInitialRateOnSlowMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachineModel(2 * time.Millisecond)
		m.offerLoad(2000, 4)
		if admitted, delayMax := m.offerLoad(2000, 4); admitted >= 1000 || delayMax > 1500*time.Millisecond {
			t.Errorf("it admitted %d a second with a delay of up to %s", admitted, delayMax)
		}
	})
}
