package blocktime

import (
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// Clocks holds what the clock of each signing key shows at one instant.
type Clocks map[ledger.PublicKey]time.Time

// Merge adds the clocks of other, which were read the given time ago. The later of two readings counts, because a proxy
// can delay a signed time but cannot advance it.
func (c Clocks) Merge(other Clocks, age time.Duration) {
	for key, reading := range other {
		if current := reading.Add(age); current.After(c[key]) {
			c[key] = current
		}
	}
}

// EstimateTime returns the earliest time that the clocks of a threshold of account's seats have not passed. So fewer
// signers cannot hold it back.
func (c Clocks) EstimateTime(account ledger.Account) (_ time.Time, found bool) {
	type seatClock struct {
		time   time.Time
		weight uint64
	}
	seats := make([]seatClock, len(account.Authority.Keys))
	for key, reading := range c {
		if index, isSeated := account.Authority.FindSeat(key, account.Substitutes); isSeated && reading.After(seats[index].time) {
			seats[index] = seatClock{reading, account.Authority.Keys[index].Weight}
		}
	}
	slices.SortFunc(seats, func(a, b seatClock) int { return a.time.Compare(b.time) })
	var weight uint64
	for _, seat := range seats {
		if weight += seat.weight; weight >= account.Authority.Threshold {
			return seat.time, true
		}
	}
	return time.Time{}, false
}
