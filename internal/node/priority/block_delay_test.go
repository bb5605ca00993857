package priority

import (
	"slices"
	"testing"
	"time"
)

func TestBlockDelayCountsOnlyRepeatedLateness(t *testing.T) {
	const clockOffset = -time.Hour
	punctual := func(blockCount int) []int { return make([]int, blockCount) }
	for name, test := range map[string]struct {
		agesMs          []int
		expectedDelayMs int64
	}{
		"one long stall":          {slices.Concat(punctual(21), []int{1500, 1250, 1000, 750, 500, 250}, punctual(10)), 0},
		"a late block in twenty":  {slices.Repeat(append(punctual(19), 200), 3), 200},
		"a steady lag":            {slices.Concat(punctual(6), slices.Repeat([]int{400}, 13)), 400},
		"a recovery":              {slices.Concat(punctual(6), slices.Repeat([]int{400}, 18), punctual(60)), 0},
		"catching up":             {slices.Concat([]int{900, 800, 700, 600, 500, 400, 300, 200, 100}, punctual(9)), 0},
		"an old step of its time": {slices.Concat(punctual(6), slices.Repeat([]int{5000}, 320)), 0},
	} {
		var meter BlockDelayMeter
		for index, ageMs := range test.agesMs {
			meter.RecordBlock(uint64(index+1), clockOffset+time.Duration(ageMs)*time.Millisecond)
		}
		if delay, isKnown := meter.GetDelay(); !isKnown || delay.Milliseconds() != test.expectedDelayMs {
			t.Errorf("after %s, the delay is %s and isKnown %t, expected %d ms", name, delay, isKnown, test.expectedDelayMs)
		}
	}
}

func TestForksAreNoBlockDelay(t *testing.T) {
	var meter BlockDelayMeter
	if _, isKnown := meter.GetDelay(); isKnown {
		t.Error("the delay is known before the first block")
	}
	for height := uint64(4); height < 100; height++ {
		if height%10 != 0 {
			meter.RecordBlock(height, time.Duration(max(0, 4-int(height%10)))*100*time.Millisecond)
			continue
		}
		for replacedHeight := height - 2; replacedHeight <= height; replacedHeight++ {
			meter.RecordBlock(replacedHeight, time.Second)
		}
	}
	if delay, isKnown := meter.GetDelay(); delay != 0 || !isKnown {
		t.Errorf("the delay is %s and isKnown %t, expected 0", delay, isKnown)
	}
}
