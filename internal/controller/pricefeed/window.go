package pricefeed

import (
	"iter"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// sampleMs is the time through which a quote must stand to count in one sample. So a profile with shorter blocks has
	// the same window, and its medians cost the same.
	sampleMs = 3 * ledger.SecondMs
	// WindowSamples is the length of the median's window. A majority of it is a minute.
	WindowSamples = 41
)

// sample describes consecutive blocks. The zero value stands for blocks that were not all added.
type sample struct {
	// height and referencePrices are those of the last block.
	height          uint64
	referencePrices marketPrices
	// spreads holds each market's bid and ask prices that stood throughout the blocks.
	spreads marketSpreads
}

// sampleRing holds the newest samples, which end at the multiples of blocksPerSample. It is indexed by height, so a fork's
// blocks replace the orphaned ones.
type sampleRing struct {
	samples         []sample
	blocksPerSample uint64
}

func newSampleRing(sampleCount, blocksPerSample uint64) sampleRing {
	return sampleRing{samples: make([]sample, sampleCount), blocksPerSample: blocksPerSample}
}

func (r *sampleRing) locateSample(height uint64) *sample {
	return &r.samples[height/r.blocksPerSample%uint64(len(r.samples))]
}

// iterateSamples yields those that exist of the last sampleCount samples up to headHeight, newest first.
func (r *sampleRing) iterateSamples(headHeight, sampleCount uint64) iter.Seq[*sample] {
	return func(yield func(*sample) bool) {
		lastIndex := headHeight / r.blocksPerSample
		for age := range min(sampleCount, lastIndex) {
			height := (lastIndex - age) * r.blocksPerSample
			if stored := r.locateSample(height); stored.height == height && !yield(stored) {
				return
			}
		}
	}
}

// mergeSamples returns one sample for the sampleCount samples that end with the one at lastHeight.
func (r *sampleRing) mergeSamples(lastHeight, sampleCount uint64, marketCount int) sample {
	merged, missingCount := *r.locateSample(lastHeight), sampleCount
	for stored := range r.iterateSamples(lastHeight, sampleCount) {
		missingCount--
		for market, spread := range stored.spreads[:marketCount] {
			widest := &merged.spreads[market]
			widest.low, widest.high = min(widest.low, spread.low), max(widest.high, spread.high)
		}
	}
	if missingCount > 0 {
		return sample{}
	}
	return merged
}
