package relay_test

import (
	"flag"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var isFullSize = flag.Bool("full-size", false, "run the hazards at the sizes of journal/evm-launch.md, which takes minutes")

func enableAmsterdam(genesis *core.Genesis) { genesis.Config.AmsterdamTime = new(uint64) }

// A transfer to a new holder costs four times as much under the Amsterdam rules, so each full batch needs several calls.
func TestRefundStormIsPaidOnceAfterGasIsRepriced(t *testing.T) {
	f, batchCount := newFixture(t, enableAmsterdam), 2
	if *isFullSize {
		batchCount = 40
	}
	firstNumber, callCount := f.Head().Number.Uint64(), 0
	for index := range batchCount {
		batch := f.SealBatch(f.NewPayouts(evmtest.StableCoin, index*ledger.TransfersPerBlockMax, ledger.TransfersPerBlockMax, 1)...)
		f.expectCode(index%seatCount, batch.Sign(), ledger.SubmitAccepted)
		for f.runTurns(0, 1, 2, 3); len(f.pending) > 0; f.runTurns(0, 1, 2, 3) {
			callCount += f.minePending()
		}
	}
	for index := range batchCount * ledger.TransfersPerBlockMax {
		f.expectPaid(index, 1)
	}
	t.Logf("%d batches took %d calls in %d blocks", batchCount, callCount, f.Head().Number.Uint64()-firstNumber)
	if callCount <= batchCount {
		t.Errorf("%d batches took %d calls, expected resumptions", batchCount, callCount)
	}
}

func TestBundleExecutesAfterGasIsRepriced(t *testing.T) {
	f := newFixture(t, enableAmsterdam)
	const transactionCount = 60
	for sequence := range uint64(transactionCount) {
		f.expectCode(0, f.signNoOp(sequence, 0), ledger.SubmitAccepted)
	}
	require.Equal(t, 1, f.mineBundles())
	require.Equal(t, transactionCount, f.getSequence(tradeLane))
}

func TestOldAnchorIsProvedAfterGasIsRepriced(t *testing.T) {
	modifiers, blockCount := []func(*core.Genesis){enableAmsterdam}, 8500
	if !*isFullSize { // The window is then 256 blocks.
		modifiers, blockCount = append(modifiers, func(genesis *core.Genesis) { delete(genesis.Alloc, params.HistoryStorageAddress) }), 420
	}
	f := newFixture(t, modifiers...)
	batch := f.sealPayouts(1)
	f.MineEmptyBlocks(blockCount)
	f.deriveBlocks()
	require.Equal(t, [32]byte{}, require.Value(contracts.ReadValue[[32]byte](t.Context(), f.GetView(), "getBlockHash", new(big.Int).SetUint64(batch.Anchor.Height))))
	f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
	for f.runTurns(0); len(f.pending) > 0; f.runTurns(0) {
		f.minePending()
	}
	f.expectPaid(0, 1)
}
