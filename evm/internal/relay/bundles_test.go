package relay_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	tradeKey  = ledger.NewPrivateKey(ledger.Seed{7})
	tradeLane = derive.Lane{Address: tradeKey.Address(), Index: protocol.LaneData}
)

func (f *fixture) signNoOp(sequence, nonce uint64) *ledger.SignedTransaction {
	return evmtest.SignOperations(f.GetChainID(), tradeKey, sequence, protocol.NoOp{Nonce: nonce})
}

// mineBundles returns the number of bundles that relay 0 has posted.
func (f *fixture) mineBundles() int {
	require.NoError(f.t, f.relays[0].PostBundles(f.t.Context()))
	require.NoError(f.t, f.relays[0].PostBundles(f.t.Context()))
	return f.minePending()
}

func (f *fixture) getSequence(lane derive.Lane) (sequence uint64) {
	require.NoError(f.t, f.store.Read(func(view *store.View) { sequence = view.GetSequence(lane) }))
	return sequence
}

func TestBundleFollowsTheSequenceNumbers(t *testing.T) {
	f := newFixture(t)
	f.expectCode(0, f.signNoOp(1, 0), ledger.SubmitAccepted)
	f.expectCode(0, f.signNoOp(3, 0), ledger.SubmitAccepted)
	require.Equal(t, 0, f.mineBundles())
	f.expectCode(0, f.signNoOp(0, 0), ledger.SubmitAccepted)
	f.expectCode(0, f.signNoOp(0, 0), ledger.SubmitAlreadyPending)
	f.expectCode(0, f.signNoOp(0, 1), ledger.SubmitSequenceConflict)
	require.Equal(t, 2, f.findPendingSequence(0, tradeLane))
	require.Equal(t, 1, f.mineBundles())
	require.Equal(t, 2, f.getSequence(tradeLane))
	f.expectCode(0, f.signNoOp(1, 0), ledger.SubmitSequenceConsumed)

	// The predecessor may come through another relay.
	f.expectCode(1, f.signNoOp(2, 0), ledger.SubmitAccepted)
	require.NoError(t, f.relays[1].PostBundles(t.Context()))
	f.minePending()
	f.mineBundles()
	require.Equal(t, 4, f.getSequence(tradeLane))

	abandoned := f.signNoOp(5, 0)
	f.expectCode(0, abandoned, ledger.SubmitAccepted)
	for range ledger.GapBlocksMax {
		if !f.relays[0].IsPending(abandoned.ComputeID()) {
			t.Fatal("a transaction behind a gap is dropped early")
		}
		f.mineBundles()
	}
	f.expectCode(0, f.signNoOp(4, 0), ledger.SubmitAccepted)
	require.Equal(t, 5, f.findPendingSequence(0, tradeLane))
}

func TestSuccessorOfAnExpiredTransactionIsPostedAgain(t *testing.T) {
	f := newFixture(t)
	expiring := f.signNoOp(0, 0).Transaction
	expiring.ExpiryHeight = f.Head().Number.Uint64() + 1
	f.expectCode(0, ledger.SignTransaction(f.GetChainID(), expiring, tradeKey), ledger.SubmitAccepted)
	f.expectCode(0, f.signNoOp(1, 0), ledger.SubmitAccepted)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	f.MineEmptyBlocks(1)
	f.minePending()
	require.Equal(t, 0, f.getSequence(tradeLane))
	f.expectCode(0, f.signNoOp(0, 1), ledger.SubmitAccepted)
	f.mineBundles()
	require.Equal(t, 2, f.getSequence(tradeLane))
}

func TestRelayPaysForNoTransactionThatDerivationSkips(t *testing.T) {
	f := newFixture(t)
	forged := f.signNoOp(0, 0)
	forged.Signatures[0].Signature[0]++
	f.expectCode(0, forged, ledger.SubmitUnauthorized)
	forged.Signatures = nil
	f.expectCode(0, forged, ledger.SubmitUnauthorized)
	f.expectCode(0, evmtest.SignOperations("other", tradeKey, 0, protocol.NoOp{}), ledger.SubmitWrongChain)
	withdrawal := evmtest.SignOperations(f.GetChainID(), tradeKey, 0, protocol.Withdraw{Amount: 1, To: tradeKey.Address()})
	f.expectCode(0, withdrawal, ledger.SubmitUnauthorized)
	require.Equal(t, 0, f.mineBundles())
}

func TestTradersCannotCrowdOutASigner(t *testing.T) {
	f := newFixture(t)
	operations := make([]protocol.Operation, 500)
	for index := range operations {
		operations[index] = protocol.NoOp{Nonce: 1 << 60}
	}
	var count uint64
	for require.Value(f.relays[0].SubmitTransaction(evmtest.SignOperations(f.GetChainID(), tradeKey, count, operations...))).IsPending() {
		count++
	}
	f.expectCode(0, evmtest.SignOperations(f.GetChainID(), tradeKey, count, operations...), ledger.SubmitMempoolFull)
	f.expectCode(0, evmtest.SignOperations(f.GetChainID(), f.Signers.Keys[0], 0, operations...), ledger.SubmitAccepted)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	later := f.pending[1:]
	f.pending = f.pending[:1]
	f.minePending()
	require.Equal(t, 1, f.getSequence(derive.Lane{Address: f.Signers.Keys[0].Address(), Index: protocol.LaneData}))
	f.pending = later
	require.Equal(t, 2, f.minePending())
	require.Equal(t, count, f.getSequence(tradeLane))
}

func TestRestartedRelayFillsTheNonceOfALostTransaction(t *testing.T) {
	f := newFixture(t)
	f.expectCode(0, f.signNoOp(0, 0), ledger.SubmitAccepted)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	f.relays[0] = f.newRelay(0)
	f.expectCode(0, f.signNoOp(0, 0), ledger.SubmitAccepted)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))

	// The endpoint loses both transactions, and only the previous process had the first.
	f.pending = nil
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	require.Equal(t, 2, len(f.pending))
	require.Equal(t, 2, f.mineBundles())
	require.Equal(t, 1, f.getSequence(tradeLane))
}

// fillPool submits orders of a new key from firstSequence on, in falling sizes, until not even a single one fits.
func (f *fixture) fillPool(firstSequence uint64) {
	key, sequence := ledger.NewPrivateKey(ledger.Seed{8}), firstSequence
	order := protocol.Delegated{Account: ledger.Address{1}, Operation: protocol.PlaceOrder{ID: 1, Side: protocol.Buy, Price: 1, Quantity: 1}}
	for _, count := range []int{200, 10, 1} {
		for range 300 {
			signed := evmtest.SignOperations(f.GetChainID(), key, sequence, slices.Repeat([]protocol.Operation{order}, count)...)
			if !require.Value(f.relays[0].SubmitTransaction(signed)).IsPending() {
				break
			}
			sequence++
		}
	}
}

func (f *fixture) signRepeated(sequence uint64, operation protocol.Operation) *ledger.SignedTransaction {
	return evmtest.SignOperations(f.GetChainID(), tradeKey, sequence, slices.Repeat([]protocol.Operation{protocol.Delegated{Account: ledger.Address{2}, Operation: operation}}, 300)...)
}

func TestTransactionsBehindAGapYieldToOneThatCanExecute(t *testing.T) {
	f := newFixture(t)
	f.fillPool(100)
	order := protocol.PlaceOrder{ID: 1, Side: protocol.Buy, Price: 1, Quantity: 1}
	f.expectCode(0, f.signRepeated(5, order), ledger.SubmitMempoolFull)
	f.expectCode(0, f.signRepeated(0, order), ledger.SubmitAccepted)
	require.Equal(t, 1, f.mineBundles())
	require.Equal(t, 1, f.getSequence(tradeLane))
}

func TestOrdersLeaveRoomForCancels(t *testing.T) {
	f := newFixture(t)
	f.fillPool(0)
	f.expectCode(0, f.signRepeated(0, protocol.PlaceOrder{ID: 1, Side: protocol.Buy, Price: 1, Quantity: 1}), ledger.SubmitMempoolFull)
	f.expectCode(0, f.signRepeated(0, protocol.CancelOrder{ID: 1}), ledger.SubmitAccepted)
}
