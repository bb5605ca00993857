package relay_test

import (
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// mineCongestedBlock appends a block that a stranger fills with tip, and that has nothing of the mempool.
func (f *fixture) mineCongestedBlock(tip uint64) {
	stranger := f.Wallets[3]
	stranger.Fees.Tip = tip
	var fillers []*types.Transaction
	for range 4 {
		fillers = append(fillers, require.Value(stranger.SignCall(f.t.Context(), nil, f.Head().GasLimit/4-params.TxGas, []byte{byte(vm.INVALID)})))
	}
	f.MineTransactions(fillers...)
	f.deriveBlocks()
}

func (f *fixture) submitToAll(batch *evmtest.Batch) {
	for index := range seatCount {
		f.expectCode(index, batch.Sign(), ledger.SubmitAccepted)
	}
}

func (f *fixture) listTipsGwei() (tips []float64) {
	for _, pending := range f.pending {
		tips = append(tips, float64(pending.GasTipCap().Uint64()/(params.GWei/10))/10)
	}
	return tips
}

func TestOutbidRelayRaisesItsFees(t *testing.T) {
	f := newFixture(t)
	f.expectCode(0, f.sealPayouts(1).Sign(), ledger.SubmitAccepted)
	f.expectCode(0, evmtest.SignOperations(f.GetChainID(), ledger.NewPrivateKey(ledger.Seed{1}), 0, protocol.NoOp{}), ledger.SubmitAccepted)
	expectTips := func(batchTip, bundleTip float64) {
		t.Helper()
		require.Value(f.relays[0].SendBatches(t.Context(), f.now))
		require.NoError(t, f.relays[0].PostBundles(t.Context()))
		f.runTurns(0, 1, 2, 3)
		require.Equal(t, []float64{batchTip, bundleTip}, f.listTipsGwei())
	}
	expectTips(2, 1)
	f.MineEmptyBlocks(1)
	expectTips(2.3, 1.1)
	f.mineCongestedBlock(100 * params.GWei)
	expectTips(230, 115)
	f.mineCongestedBlock(100 * params.GWei)
	expectTips(264.5, 132.2)
	// The fees end at the cap.
	for range 3 {
		f.mineCongestedBlock(wallet.DevelopmentFees.Cap)
		require.NoError(t, f.relays[0].PostBundles(t.Context()))
		require.Value(f.relays[0].SendBatches(t.Context(), f.now))
	}
	expectTips(9_999.9, 9_999.9)
	require.Equal(t, 2, f.minePending())
	f.expectPaid(0, 1)
	require.Equal(t, 1, f.getSequence(derive.Lane{Address: ledger.NewPrivateKey(ledger.Seed{1}).Address(), Index: protocol.LaneData}))
}

func TestOutbidCopyOfAStoppedRelayIsSentAgain(t *testing.T) {
	f := newFixture(t)
	f.submitToAll(f.sealPayouts(1))
	f.runTurns(0)
	f.mineCongestedBlock(100 * params.GWei)
	f.runTurns(1, 2, 3)
	require.Equal(t, []float64{2, 230}, f.listTipsGwei())
	outbid := f.pending[0]
	f.pending = f.pending[1:]
	f.minePending()
	f.expectPaid(0, 1)
	// The first relay returns, and cancels the call that would revert.
	f.pending = append(f.pending, outbid)
	f.runTurns(0)
	require.Equal(t, params.TxGas, f.pending[0].Gas())
	require.Equal(t, 1, f.minePending())
}

func TestEmptyKeyLeavesTheBatchToTheNextRelay(t *testing.T) {
	f := newFixture(t)
	f.submitToAll(f.sealPayouts(1))
	f.sendErr = errors.New("insufficient funds for gas * price + value")
	_, err := f.relays[0].SendBatches(t.Context(), f.now)
	require.ErrorContains(t, err, "insufficient funds")
	f.sendErr = nil
	f.runTurns(1, 2, 3)
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 1)
	// Once it is funded, it sends no call that would revert.
	f.runTurns(0)
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 1)
}

func TestOneOfSeveralSimultaneousCopiesRemains(t *testing.T) {
	f := newFixture(t)
	f.submitToAll(f.sealPayouts(200))
	observers := f.relays
	for index, sender := range observers { // No announcement arrives in time.
		f.relays = nil
		require.Value(sender.SendBatches(t.Context(), f.now))
		require.Value(sender.SendBatches(t.Context(), f.now.Add(lastTurnDelay)))
		require.Equal(t, index+1, len(f.pending))
	}
	f.relays = observers
	for _, announced := range slices.Clone(f.pending) {
		f.broadcastTransaction(announced)
	}
	f.runTurns(0, 1, 2, 3)
	isCancellation := func(pending *types.Transaction) bool { return pending.Gas() == params.TxGas }
	require.Equal(t, 1, len(slices.DeleteFunc(slices.Clone(f.pending), isCancellation)))
	require.Equal(t, seatCount, f.minePending())
	f.expectPaid(199, 1)
}

func TestRestartedRelayReplacesTheUnderpricedTransactionOfItsPredecessor(t *testing.T) {
	f := newFixture(t)
	stuck := types.MustSignNewTx(evmtest.DeriveWalletKey(20), types.LatestSignerForChainID(big.NewInt(int64(f.ChainNumber))), &types.DynamicFeeTx{
		ChainID: big.NewInt(int64(f.ChainNumber)), To: &f.Custody.Custody, Gas: params.TxGas, GasTipCap: big.NewInt(1), GasFeeCap: big.NewInt(1),
	})
	f.broadcastTransaction(stuck)
	f.expectCode(0, f.sealPayouts(1).Sign(), ledger.SubmitAccepted)
	for range 2 {
		f.runTurns(0)
		f.MineEmptyBlocks(1)
	}
	f.runTurns(0)
	require.Equal(t, 2, f.minePending())
	f.expectPaid(0, 1)
}

func TestFillerCannotExcludeALargeTransactionOfARelay(t *testing.T) {
	f, key := newFixture(t), ledger.NewPrivateKey(ledger.Seed{1})
	large := evmtest.SignOperations(f.GetChainID(), key, 0, slices.Repeat([]protocol.Operation{protocol.NoOp{}}, 200)...)
	// Each operation declares the weight of up to 510 quotes in 4 bytes.
	prefix := protocol.EncodeOperation(protocol.ReplaceLadder{})[:2:2]
	for _, counts := range append(slices.Repeat([][]byte{{255, 255}}, 90), slices.Repeat([][]byte{{100, 0}}, 6)...) {
		input := contracts.Custody.EncodeCall("sendOperation", append(prefix, counts...))
		f.pending = append(f.pending, require.Value(f.Wallets[1].SignCall(t.Context(), &f.Custody.Custody, 100_000, input)))
	}
	unpadded := evmtest.SignOperations(f.GetChainID(), ledger.NewPrivateKey(ledger.Seed{2}), 0, slices.Repeat([]protocol.Operation{protocol.NoOp{}}, 200)...)
	f.pending = append(f.pending, f.SignCall(f.Wallets[2], f.Custody.Custody, contracts.Custody.EncodeCall("postBundle", contracts.AppendToBundle(nil, unpadded))))
	f.expectCode(0, large, ledger.SubmitAccepted)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	f.minePending()
	require.Equal(t, []uint64{0, 1}, []uint64{
		f.getSequence(derive.Lane{Address: unpadded.Transaction.Sender, Index: protocol.LaneData}), f.getSequence(derive.Lane{Address: key.Address(), Index: protocol.LaneData}),
	})
}
