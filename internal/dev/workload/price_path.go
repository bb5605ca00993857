package workload

import (
	"math"
	"math/rand/v2"
)

// priceOctaveCount gives the slowest component of a price path a period of 1,024 blocks.
const priceOctaveCount = 11

// computeMidPrice returns a market's mid price at height. The path is value noise whose amplitude
// grows with the square root of the period, as in a random walk. Unlike a walk it is bounded and is
// a function of the height, so a resumed devnet continues from the price at which it stopped.
func computeMidPrice(seed uint64, market int, height uint64, volatility float64) float64 {
	var offset, amplitudeSum float64
	for octave := range priceOctaveCount {
		period := uint64(1) << octave
		drawKnot := func(index uint64) float64 {
			if index == 0 {
				return 0 // The path starts at the genesis price.
			}
			return 2*rand.New(rand.NewPCG(seed, index<<16|uint64(market<<8|octave))).Float64() - 1
		}
		fraction := float64(height%period) / float64(period)
		amplitude := math.Sqrt(float64(period))
		offset += amplitude * (drawKnot(height/period)*(1-fraction) + drawKnot(height/period+1)*fraction)
		amplitudeSum += amplitude
	}
	return float64(catalog.Markets[market].InitialPrice) * math.Exp(volatility*offset/amplitudeSum)
}
