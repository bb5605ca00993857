package ledger

import (
	"cmp"
	"fmt"
)

// Units of the durations that CountBlocks converts.
const (
	SecondMs = 1_000
	MinuteMs = 60 * SecondMs
	HourMs   = 60 * MinuteMs
	DayMs    = 24 * HourMs
)

// Profile is the block interval and the block capacity that a ledger's genesis fixes. The genesis of an exchange names
// the same interval. A ledger that runs at another pace keeps its profile, and so every block count.
type Profile uint8

// The profiles. The zero value is that of every genesis that names none.
const (
	ProfileStandard Profile = iota
	ProfileFast
	// ProfileCount is the number of profiles.
	ProfileCount
)

// profileSpecs has the values of each profile. journal/profiles.md derives the caps.
var profileSpecs = [ProfileCount]struct {
	name                                             string
	intervalMs                                       uint64
	blockBytesMax, operationBytesMin, bytesPerWeight int
}{
	ProfileStandard: {"standard", DefaultIntervalMs, DefaultBlockBytesMax, OperationBytesMin, OperationBytesMin},
	ProfileFast:     {"fast", 250, 1_600_000, 32, 12},
}

// FindProfile returns the profile with intervalMs. An interval of 0 stands for DefaultIntervalMs.
func FindProfile(intervalMs uint64) (Profile, error) {
	for profile := range ProfileCount {
		if profile.IntervalMs() == cmp.Or(intervalMs, DefaultIntervalMs) {
			return profile, nil
		}
	}
	return 0, fmt.Errorf("block_interval_ms is %d, expected %d (%s) or %d (%s)",
		intervalMs, ProfileStandard.IntervalMs(), ProfileStandard, ProfileFast.IntervalMs(), ProfileFast)
}

// CountBlocks returns the number of blocks, intervalMs apart, that last at least durationMs. An interval of 0, as in a
// header of version 1, stands for DefaultIntervalMs.
func CountBlocks(durationMs, intervalMs uint64) uint64 {
	intervalMs = cmp.Or(intervalMs, DefaultIntervalMs)
	return durationMs/intervalMs + min(durationMs%intervalMs, 1)
}

// CountBlocks returns the number of p's blocks that last at least durationMs.
func (p Profile) CountBlocks(durationMs uint64) uint64 {
	return CountBlocks(durationMs, p.IntervalMs())
}

// IntervalMs returns the time between p's blocks.
func (p Profile) IntervalMs() uint64 { return profileSpecs[p].intervalMs }

// BlockBytesMax returns the producer's cap on a block body, unless its operator sets another.
func (p Profile) BlockBytesMax() int { return profileSpecs[p].blockBytesMax }

// OperationBytesMin returns the least that the producer counts for an operation toward its cap in bytes.
func (p Profile) OperationBytesMin() int { return profileSpecs[p].operationBytesMin }

// BytesPerWeight returns the ratio of the producer's cap in bytes to its separate cap on SumWeights.
func (p Profile) BytesPerWeight() int { return profileSpecs[p].bytesPerWeight }

// BlockOperationsMax returns the cap on SumWeights that goes with BlockBytesMax.
func (p Profile) BlockOperationsMax() int { return p.BlockBytesMax() / p.BytesPerWeight() }

// ProducedBlockBytesMax returns the highest cap that a producer may use: more could exceed OperationsPerBlockMax.
func (p Profile) ProducedBlockBytesMax() int { return OperationsPerBlockMax * p.BytesPerWeight() }

func (p Profile) String() string { return profileSpecs[p].name }

// MarshalText implements encoding.TextMarshaler.
func (p Profile) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Profile) UnmarshalText(text []byte) error {
	for profile := range ProfileCount {
		if profile.String() == string(text) {
			*p = profile
			return nil
		}
	}
	return fmt.Errorf("profile %.40q is unknown, expected %s or %s", text, ProfileStandard, ProfileFast)
}
