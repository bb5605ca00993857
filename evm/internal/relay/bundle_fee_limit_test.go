package relay_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// submitNoOps gives relay 0 a transaction that is padded to 48 bytes for each of operationCount.
func (f *fixture) submitNoOps(key *ledger.PrivateKey, sequence uint64, operationCount int) derive.Lane {
	operations := slices.Repeat([]protocol.Operation{protocol.NoOp{Nonce: 1 << 60}}, operationCount)
	f.expectCode(0, evmtest.SignOperations(f.GetChainID(), key, sequence, operations...), ledger.SubmitAccepted)
	return derive.Lane{Address: key.Address(), Index: protocol.LaneData}
}

// mineBundlesAtBaseFee lets relay 0 post for one block, and returns the transactions of that block.
func (f *fixture) mineBundlesAtBaseFee() []*types.Transaction {
	for range 3 {
		require.NoError(f.t, f.relays[0].PostBundles(f.t.Context()))
	}
	return f.mineAtBaseFee()
}

// GAS-801
func TestBundleAboveTheFeeLimitIsSplit(t *testing.T) {
	const transactionCount = 30
	f := newFeeLimitFixture(t, 200)
	for sequence := range uint64(transactionCount) {
		f.submitNoOps(tradeKey, sequence, 100)
	}
	inputBytes := 0
	for _, transaction := range f.mineBundlesAtBaseFee() {
		inputBytes += len(transaction.Data())
	}
	require.Equal(t, transactionCount, f.getSequence(tradeLane))
	require.Equal(t, true, inputBytes < transactionCount*100*50) // No transaction is posted twice.
	require.Equal(t, 0, len(f.mineBundlesAtBaseFee()))
}

func TestTransactionAboveTheFeeLimitBlocksOnlyItsLane(t *testing.T) {
	f := newFeeLimitFixture(t, 700)
	f.submitNoOps(tradeKey, 0, 450)
	f.submitNoOps(tradeKey, 1, 1)
	otherLane := f.submitNoOps(ledger.NewPrivateKey(ledger.Seed{8}), 0, 1)
	f.mineBundlesAtBaseFee()
	require.Equal(t, []uint64{0, 1}, []uint64{f.getSequence(tradeLane), f.getSequence(otherLane)})
	require.Equal(t, 0, len(f.mineBundlesAtBaseFee()))
	for range 5 { // Each lowers the base fee by an eighth.
		f.mineWithFillers(nil, 240_000)
	}
	f.mineBundlesAtBaseFee()
	require.Equal(t, 2, f.getSequence(tradeLane))
}

func TestBundleThatARisingBaseFeeExcludesIsPostedAgainWithItsSuccessors(t *testing.T) {
	const transactionCount = 9
	f := newFeeLimitFixture(t, 200)
	for sequence := range uint64(transactionCount) {
		f.submitNoOps(tradeKey, sequence, 100)
	}
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	f.submitNoOps(tradeKey, transactionCount, 1)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	require.Equal(t, 2, len(f.pending))
	require.Equal(t, true, len(f.pending[0].Data()) > transactionCount*100*48)
	for range 4 { // Each raises the base fee by about a tenth.
		f.mineWithFillers(nil, f.Head().GasLimit/10*9)
	}
	f.mineBundlesAtBaseFee()
	require.Equal(t, transactionCount+1, f.getSequence(tradeLane))
}

// GAS-811: the fee limit admits the base fee for this bundle, but not the 10% more that a replacement must offer.
func TestBundleThatCannotBeRaisedIsPostedAgain(t *testing.T) {
	const transactionCount = 11
	f := newFeeLimitFixture(t, 105)
	for sequence := range uint64(transactionCount) {
		f.submitNoOps(tradeKey, sequence, 100)
	}
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	require.Equal(t, 1, len(f.pending))
	feeCap := float64(f.pending[0].GasFeeCap().Int64())
	require.Equal(t, true, 1.1*feeCap*float64(f.pending[0].Gas()) > params.Ether)
	computeRatio := func() float64 { return feeCap / float64(f.getNextBaseFee().Int64()) }
	for computeRatio() >= 1 { // It ends less than 1% above feeCap.
		f.mineWithFillers(nil, uint64(float64(f.Head().GasLimit/2)*min(1.9, 1+8*(1.005*computeRatio()-1))))
	}
	otherLane := f.submitNoOps(ledger.NewPrivateKey(ledger.Seed{8}), 0, 1)
	f.mineBundlesAtBaseFee()
	require.Equal(t, []uint64{transactionCount, 1}, []uint64{f.getSequence(tradeLane), f.getSequence(otherLane)})
	require.Equal(t, 0, len(f.mineBundlesAtBaseFee()))
}

func TestExpectedFailureTransactionsAboveTheFeeLimitLeaveRoomInThePool(t *testing.T) {
	isPoolFull := func(t *testing.T, baseFeeGwei int64) bool {
		f := newFeeLimitFixture(t, baseFeeGwei)
		for index := range byte(12) {
			f.submitNoOps(ledger.NewPrivateKey(ledger.Seed{8, index}), 0, 450)
		}
		f.mineBundlesAtBaseFee()
		operations := slices.Repeat([]protocol.Operation{protocol.NoOp{Nonce: 1 << 60}}, 1000) // They exceed urgentBytesMax.
		result := require.Value(f.relays[0].SubmitTransaction(evmtest.SignOperations(f.GetChainID(), tradeKey, 0, operations...)))
		return result.Code == ledger.SubmitMempoolFull
	}
	t.Run("200 gwei", func(t *testing.T) { require.Equal(t, false, isPoolFull(t, 200)) })
	t.Run("700 gwei", func(t *testing.T) { require.ExpectedFailure(t, "GAS-810", isPoolFull(t, 700)) })
}
