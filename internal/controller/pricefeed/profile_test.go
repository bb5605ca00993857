package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPriceFallsEquallySlowlyInEveryProfile(t *testing.T) {
	t.Parallel()
	for profile := range ledger.ProfileCount {
		n := startProfileNetwork(t, profile)
		n.produceBlocks(int(profile.CountBlocks(3*ledger.MinuteMs) - n.Height()))
		n.replaceQuotes(kalCoin, 0, 400)
		var prices []uint64
		for index := range int(profile.CountBlocks(5 * ledger.MinuteMs)) {
			n.produceBlocks(1)
			prices = append(prices, n.getBondPrices()[kalCoin])
			if earlier := prices[max(0, index-int(profile.CountBlocks(stepMs)))]; prices[index]*100 < earlier*70 {
				t.Fatalf("%s: the price fell from %d to %d within %d ms", profile, earlier, prices[index], stepMs)
			}
		}
		require.Equal(t, 4_000, prices[profile.CountBlocks(63*ledger.SecondMs)])
		require.Equal(t, 2_800, prices[profile.CountBlocks(90*ledger.SecondMs)])
		require.Equal(t, 400, prices[profile.CountBlocks(270*ledger.SecondMs)])
	}
}

func TestQuoteThatIsAbsentOnceInEverySampleDoesNotCount(t *testing.T) {
	t.Parallel()
	n := startProfileNetwork(t, ledger.ProfileFast)
	for range 2 * WindowSamples {
		n.sendTransaction(0, protocol.CancelAll{Market: kalCoin})
		n.replaceQuotes(kalCoin, 0, 400)
		n.produceBlocks(int(ledger.ProfileFast.CountBlocks(sampleMs)))
	}
	n.expectPrices(4_000, 1_000)
}

func TestSampleWithAMissingBlockIsNoEvidence(t *testing.T) {
	t.Parallel()
	blocks := newSampleRing(8, 1)
	for _, height := range []uint64{2, 3, 4} {
		*blocks.locateSample(height) = sample{height: height, spreads: marketSpreads{{low: height, high: 10 + height}}}
	}
	merged := blocks.mergeSamples(4, 3, protocol.MarketsMax)
	require.Equal(t, []uint64{4, 2, 14}, []uint64{merged.height, merged.spreads[0].low, merged.spreads[0].high})
	require.Equal(t, 0, blocks.mergeSamples(4, 4, protocol.MarketsMax).height)
}
