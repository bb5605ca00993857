package relay_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// countBlocksOfFullBatch returns the number of EVM blocks that pay one batch of 500 transfers to new holders.
func (f *fixture) countBlocksOfFullBatch() (blockCount int) {
	f.expectCode(0, f.SealBatch(f.NewPayouts(evmtest.StableCoin, 0, ledger.TransfersPerBlockMax, 1)...).Sign(), ledger.SubmitAccepted)
	for f.runTurns(0, 1, 2, 3); len(f.pending) > 0; f.runTurns(0, 1, 2, 3) {
		f.minePending()
		blockCount++
	}
	f.expectPaid(ledger.TransfersPerBlockMax-1, 1)
	return blockCount
}

func TestExpectedFailureFullBatchTakesOneBlockAfterGasIsRepriced(t *testing.T) {
	t.Run("Osaka", func(t *testing.T) { require.Equal(t, 1, newFixture(t).countBlocksOfFullBatch()) })
	t.Run("Amsterdam", func(t *testing.T) {
		require.ExpectedFailure(t, "EVM-403", newFixture(t, enableAmsterdam).countBlocksOfFullBatch() > 1)
	})
}

func TestExpectedFailureBatchJustWithinTheFeeLimitIsPaid(t *testing.T) {
	const payoutCount, gasLimit = 110, 4_400_000 // 0.98 ether at 223 gwei.
	f := newFeeLimitFixture(t, 223)
	batch := f.sealPayouts(payoutCount)
	f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
	f.runAtBaseFee(4)
	isPaid := f.LoadBalance(evmtest.StableCoin, evmtest.DeriveAddress("recipient", 0)) > 0
	if !isPaid {
		f.MineTransactions(require.Value(f.Wallets[1].SignCall(t.Context(), &f.Custody.Custody, gasLimit, batch.EncodeCall())))
		f.expectPaid(payoutCount-1, 1)
	}
	require.ExpectedFailure(t, "DUST-800", !isPaid)
}
