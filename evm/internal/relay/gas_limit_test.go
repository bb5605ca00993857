package relay_test

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newFeeLimitFixture has geth's default fee limit, and a base fee within 1% of baseFeeGwei.
func newFeeLimitFixture(t *testing.T, baseFeeGwei int64, modifiers ...func(*core.Genesis)) *fixture {
	f := newFixture(t, append(modifiers, func(genesis *core.Genesis) { genesis.BaseFee = big.NewInt(4 * baseFeeGwei * params.GWei) })...)
	f.feeMax = params.Ether
	computeRatio := func() float64 { return float64(baseFeeGwei*params.GWei) / float64(f.getNextBaseFee().Int64()) }
	for computeRatio() < 0.99 { // An empty block lowers the base fee by an eighth, and a half-full one keeps it.
		f.mineWithFillers(nil, uint64(float64(f.Head().GasLimit/2)*max(0.01, 1-8*(1-computeRatio()))))
	}
	require.Equal(t, true, computeRatio() < 1.01)
	return f
}

func (f *fixture) getNextBaseFee() *big.Int {
	return eip1559.CalcBaseFee(params.AllDevChainProtocolChanges, f.Head())
}

// mineWithFillers appends a block with transactions, none of which may revert, and a stranger's that use fillerGas.
func (f *fixture) mineWithFillers(transactions []*types.Transaction, fillerGas uint64) {
	f.t.Helper()
	count := len(transactions)
	for range 4 {
		transactions = append(transactions, require.Value(f.Wallets[3].SignCall(f.t.Context(), nil, fillerGas/4, []byte{byte(vm.INVALID)})))
	}
	for _, receipt := range f.MineTransactions(transactions...)[:count] {
		require.Equal(f.t, types.ReceiptStatusSuccessful, receipt.Status)
	}
	f.deriveBlocks()
}

// mineAtBaseFee appends a block that keeps the base fee from falling, and returns the pending transactions that have paid it.
func (f *fixture) mineAtBaseFee() []*types.Transaction {
	f.t.Helper()
	slices.SortFunc(f.pending, func(a, b *types.Transaction) int { return cmp.Compare(a.Nonce(), b.Nonce()) })
	count := 0
	for count < len(f.pending) && f.pending[count].GasFeeCap().Cmp(f.getNextBaseFee()) >= 0 {
		count++
	}
	included := slices.Clone(f.pending[:count])
	f.pending = f.pending[count:]
	f.mineWithFillers(included, f.Head().GasLimit/2)
	return included
}

// runAtBaseFee lets relay 0 send batches for blockCount blocks.
func (f *fixture) runAtBaseFee(blockCount int) {
	f.t.Helper()
	for range blockCount {
		f.runTurns(0)
		f.mineAtBaseFee()
	}
}

// DUST-800
func TestBatchThatFitsTheFeeLimitIsPaidAtAHighBaseFee(t *testing.T) {
	for _, scenario := range []struct {
		baseFeeGwei             int64
		payoutCount, blockCount int
	}{{52, 1, 3}, {56, 1, 2}, {223, 1, 2}, {223, 70, 2}, {600, 1, 2}, {70, ledger.TransfersPerBlockMax, 6}} {
		t.Run(fmt.Sprint(scenario), func(t *testing.T) {
			f := newFeeLimitFixture(t, scenario.baseFeeGwei)
			f.expectCode(0, f.sealPayouts(scenario.payoutCount).Sign(), ledger.SubmitAccepted)
			f.runAtBaseFee(scenario.blockCount)
			f.expectPaid(scenario.payoutCount-1, 1)
		})
	}
}

func TestBatchAboveTheFeeLimitWaitsWithoutSpendingGas(t *testing.T) {
	f := newFeeLimitFixture(t, 223)
	f.expectCode(0, f.sealPayouts(ledger.TransfersPerBlockMax).Sign(), ledger.SubmitAccepted)
	f.runAtBaseFee(4)
	require.Equal(t, 0, require.Value(f.NonceAt(t.Context(), f.Wallets[20].Address, nil)))
	f.MineEmptyBlocks(9)
	f.runAtBaseFee(6)
	f.expectPaid(ledger.TransfersPerBlockMax-1, 1)
}

func TestNextBatchDoesNotBlockAResumptionUnderTheFeeLimit(t *testing.T) {
	const firstCount = ledger.TransfersPerBlockMax - 1
	f := newFeeLimitFixture(t, 70)
	f.expectCode(0, f.sealPayouts(firstCount).Sign(), ledger.SubmitAccepted)
	f.expectCode(0, f.SealBatch(f.NewPayouts(evmtest.StableCoin, firstCount, 1, 1)...).Sign(), ledger.SubmitAccepted)
	f.runAtBaseFee(10)
	f.expectPaid(firstCount, 1)
}

func TestFeeLimitIsLearnedAgainWithinOneBlock(t *testing.T) {
	f := newFeeLimitFixture(t, 223)
	f.expectCode(0, f.sealPayouts(1).Sign(), ledger.SubmitAccepted)
	f.runTurns(0)
	for range 64 { // The wallet forgets the limit after this many blocks.
		f.mineWithFillers(nil, f.Head().GasLimit/2)
	}
	f.runAtBaseFee(1)
	f.expectPaid(0, 1)
}

func TestEachResumptionUnderTheFeeLimitPaysTransfers(t *testing.T) {
	for _, baseFeeGwei := range []int64{200, 250, 300} {
		t.Run(fmt.Sprint(baseFeeGwei), func(t *testing.T) {
			f := newFeeLimitFixture(t, baseFeeGwei)
			batch := f.sealPayouts(ledger.TransfersPerBlockMax)
			f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
			stranger := require.Value(f.Wallets[1].SignCall(t.Context(), &f.Custody.Custody, 10_000_000, batch.EncodeCall()))
			f.mineWithFillers([]*types.Transaction{stranger}, f.Head().GasLimit/2-stranger.Gas())
			initialBalance := f.LoadBalance(evmtest.StableCoin, ledger.Address(f.Custody.Custody))
			f.runAtBaseFee(2)
			require.Equal(t, 1, require.Value(f.NonceAt(t.Context(), f.Wallets[20].Address, nil)))
			require.Equal(t, true, f.LoadBalance(evmtest.StableCoin, ledger.Address(f.Custody.Custody)) < initialBalance)
		})
	}
}
