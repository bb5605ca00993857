package relay_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/evm/contracts"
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

func TestExpectedFailureRecipientsCannotMakeALoweredBatchRevert(t *testing.T) {
	const payoutCount = 56
	f := newFeeLimitFixture(t, 200, func(genesis *core.Genesis) {
		for index := range payoutCount {
			genesis.Alloc[crypto.PubkeyToAddress(evmtest.DeriveWalletKey(evmtest.WalletCount+index).PublicKey)] = types.Account{Balance: new(big.Int).Lsh(big.NewInt(1), 80)}
		}
	})
	coin, payouts := f.Coins[evmtest.StableCoin], f.NewPayouts(evmtest.StableCoin, 0, payoutCount, 1)
	var mints, transfers []*types.Transaction
	for index, payout := range payouts {
		recipient := f.NewWallet(evmtest.WalletCount + index)
		payout.Transfer.To = ledger.Address(recipient.Address)
		mints = append(mints, require.Value(f.Wallets[1].SignCall(t.Context(), &coin.Token, 100_000, contracts.PlainToken.EncodeCall("mintTokens", recipient.Address, big.NewInt(1)))))
		transfers = append(transfers, require.Value(recipient.SignCall(t.Context(), &coin.Token, 100_000, contracts.PlainToken.EncodeCall("transfer", f.Wallets[1].Address, big.NewInt(1)))))
	}
	f.mineWithFillers(mints, f.Head().GasLimit/2)
	f.expectCode(0, f.SealBatch(payouts...).Sign(), ledger.SubmitAccepted)
	f.runAtBaseFee(1)
	f.runTurns(0)
	// A transfer to an empty balance costs 17,100 gas more than the relay has measured.
	receipts := f.MineTransactions(append(transfers, f.pending...)...)
	require.Equal(t, payoutCount+1, len(receipts))
	f.pending = nil
	f.deriveBlocks()
	f.runAtBaseFee(3)
	for _, payout := range payouts {
		require.Equal(t, 1, f.LoadBalance(evmtest.StableCoin, payout.Transfer.To))
	}
	require.ExpectedFailure(t, "GAS-802", receipts[payoutCount].Status == types.ReceiptStatusFailed)
}
