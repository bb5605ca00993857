package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newLadders returns ladderCount ladders of the largest size, each of whose quotes takes 5 bytes.
func newLadders(ladderCount int) []ledger.Operation {
	ladder := protocol.ReplaceLadder{FirstID: 1 << 50}
	for index := range uint64(protocol.LadderQuotesMax) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 1_000 * (index + 1), Quantity: 1_000_000})
	}
	return protocol.WrapOperations(slices.Repeat([]protocol.Operation{ladder}, ladderCount)...)
}

func (f *unsignedFixture) produceAndSumWeights() (weight int) {
	for _, included := range require.Value(ledger.DecodeBlock(f.ProduceBlock(0).Encoded)).Transactions {
		weight += ledger.SumWeights(included.Operations)
	}
	return weight
}

func TestFastBlockHoldsAQuarterSecondOfThePeakLoad(t *testing.T) {
	t.Parallel()
	const makerCount, traderCount = 400_000 / 4 / 2_000, 30_000 / 4
	f := newUnsignedFixture(make([]uint64, 1+makerCount+traderCount), ledgersim.Options{Profile: ledger.ProfileFast})
	for index := range makerCount {
		f.submitNext(1+index, newLadders(10))
	}
	order := protocol.PlaceOrder{ID: 1 << 60, Price: 1 << 30, Quantity: 1 << 30, Deadline: protocol.NewDeadline(1<<41, 60_000)}
	for index := range traderCount {
		f.submitNext(1+makerCount+index, protocol.WrapOperations(order))
	}
	require.Equal(t, 100_000+traderCount, f.produceAndSumWeights())
}

func TestLaddersFillABlockUpToTheCapOnOperationsAndExcludeNoTrader(t *testing.T) {
	t.Parallel()
	for profile := range ledger.ProfileCount {
		const fillerIndex, traderIndex = 1, 2
		f := newUnsignedFixture([]uint64{0, 1_000_000 * coinUnits, 100_000 * coinUnits}, ledgersim.Options{Profile: profile})
		for range profile.BlockOperationsMax()/protocol.LadderQuotesMax + 2 {
			f.submitNext(fillerIndex, newLadders(1))
		}
		f.submitNext(traderIndex, newLadders(5))
		if weight := f.produceAndSumWeights(); weight > profile.BlockOperationsMax() || weight < profile.BlockOperationsMax()-protocol.LadderQuotesMax {
			t.Errorf("a block of profile %s has weight %d, expected just under %d", profile, weight, profile.BlockOperationsMax())
		}
		require.Equal(t, 1, f.countExecuted(traderIndex))
	}
}

func TestTransactionAboveTheMaximumWeightIsRefused(t *testing.T) {
	t.Parallel()
	f := newUnsignedFixture([]uint64{0, 0}, ledgersim.Options{})
	require.Equal(t, ledger.SubmitMalformed, f.submitNext(1, newLadders(11)).Code)
	require.Equal(t, ledger.SubmitAccepted, f.submitNext(1, newLadders(10)).Code)
}
