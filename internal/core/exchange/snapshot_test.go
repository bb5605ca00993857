package exchange_test

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var alice, bob = replaytest.TraderAddress(0), replaytest.TraderAddress(1)

// newPopulatedNetwork returns a network with orders on both sides, an empty order slot, fees, controls
// and an outstanding batch.
func newPopulatedNetwork(t testingT) *testNetwork {
	network := newTestNetwork(t, replaytest.NewGenesis(2, 2))
	network.applyBlock(
		network.NewDeposit(alice, replaytest.Coin, 100*unit, ""),
		network.NewOperations(alice,
			protocol.PlaceOrder{ID: 1, Price: 3 * unit, Quantity: unit},
			protocol.PlaceOrder{ID: 2, Price: 4 * unit, Quantity: 9 * unit, ExpiryHeight: 9},
			protocol.Withdraw{Amount: unit, To: bob, Memo: "memo"}),
		network.NewOperations(bob,
			protocol.PlaceOrder{ID: 1, Side: protocol.Sell, Price: 5 * unit, Quantity: unit, TimeInForce: protocol.PostOnly},
			protocol.PlaceOrder{ID: 2, Side: protocol.Sell, Price: 4 * unit, Quantity: 2 * unit}),
		network.NewOperations(alice, protocol.CancelOrder{ID: 1},
			protocol.GrantTradeKey{Key: bob, ExpiryHeight: 9}, protocol.ScheduleCancelAll{Height: 9}))
	return network
}

// newNetworkWithEveryField adds deadlines and a batch with an outcome commitment to newPopulatedNetwork.
func newNetworkWithEveryField(t testingT) *testNetwork {
	network := newPopulatedNetwork(t)
	deadline := protocol.NewDeadline(network.NextTimestampMs(), dayMs)
	network.applyBlock(network.NewOperations(bob, protocol.GrantTradeKey{Key: alice, Deadline: deadline}, protocol.ScheduleCancelAll{Deadline: deadline},
		protocol.ReplaceOrder{ID: 1, Order: protocol.PlaceOrder{ID: 1, Side: protocol.Sell, TimeInForce: protocol.PostOnly, Deadline: deadline}}))
	if batch := network.applyBlock().Sealed[0]; batch.Outcomes.Height != 1 {
		t.Fatalf("the batch commits to the outcomes of height %d, expected 1", batch.Outcomes.Height)
	}
	return network
}

func TestStateHashCoversEveryBitOfASnapshot(t *testing.T) {
	t.Parallel()
	network := newNetworkWithEveryField(t)
	network.applyBlock(network.NewTransaction(network.genesis.Custody.Address, ledger.Operation{})) // Adds theft evidence.
	encoded := network.chain.State().EncodeSnapshot()
	for bit := range 8 * len(encoded) {
		modified := slices.Clone(encoded)
		modified[bit/8] ^= 1 << (bit % 8)
		if _, err := exchange.Restore(network.genesis, modified); err == nil {
			t.Errorf("Restore accepted a change of bit %d in byte %d of %d", bit%8, bit/8, len(encoded))
		}
	}
}

func TestRestoreRefusesASnapshotOfAnotherGenesis(t *testing.T) {
	network, other := newPopulatedNetwork(t), replaytest.NewGenesis(2, 2)
	other.Markets[0].LotSize++
	if _, err := exchange.Restore(other, network.chain.State().EncodeSnapshot()); err == nil {
		t.Error("Restore accepted the snapshot")
	}
}

// blockApplyingLock applies a block each time that EncodeTo is about to read a part, and does not track it.
type blockApplyingLock struct{ applyBlock func() }

func (l blockApplyingLock) Lock() { l.applyBlock() }
func (blockApplyingLock) Unlock() {}

func TestSnapshotIsIndependentOfBlocksBetweenItsParts(t *testing.T) {
	const extraAccountCount = 5_000
	genesis := replaytest.NewGenesis(2, 2)
	for index := range extraAccountCount {
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
			Owner: ledger.Address{1, byte(index), byte(index >> 8)}, Balances: genesis.Allocations[0].Balances,
		})
	}
	network := newTestNetwork(t, genesis)
	captured, expected := network.chain.State().CaptureSnapshot(), network.chain.State().EncodeSnapshot()
	var actual bytes.Buffer
	err := captured.EncodeTo(&actual, blockApplyingLock{func() {
		operations := []protocol.Operation{
			protocol.PlaceOrder{ID: network.Height(), Side: protocol.Sell, Price: 5 * unit, Quantity: unit},
			protocol.TransferToken{Asset: replaytest.KAL, Amount: unit, To: ledger.Address{2, byte(network.Height())}},
		}
		for index := 1; index < len(genesis.Allocations); index += 1_000 {
			operations = append(operations, protocol.TransferToken{
				Asset: replaytest.KAL, Amount: unit, To: genesis.Allocations[index].Owner,
			})
		}
		network.applyBlock(network.NewOperations(alice, operations...))
	}})
	if err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("later blocks changed the snapshot; the error is %v", err)
	}
}

func TestSnapshotFailsAfterAnUntrackedBlockAndAfterAForkOfItsBlock(t *testing.T) {
	for _, forkDepth := range []int{0, 1} {
		network := newPopulatedNetwork(t)
		captured := network.chain.State().CaptureSnapshot()
		if forkDepth > 0 {
			network.Fork(forkDepth)
		} else {
			network.applyBlock()
		}
		network.applyBlock()
		if err := captured.EncodeTo(io.Discard, new(sync.Mutex)); err == nil {
			t.Errorf("EncodeTo succeeded with fork depth %d", forkDepth)
		}
	}
}

func FuzzRestore(f *testing.F) {
	network := newNetworkWithEveryField(f)
	original := network.chain.State().EncodeSnapshot()
	f.Add(original)
	f.Add(original[:len(original)/2])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := exchange.Restore(network.genesis, encoded); err == nil && !slices.Equal(encoded, original) {
			t.Error("Restore accepted a modified snapshot")
		}
	})
}

func FuzzApplyOperationAndMemo(f *testing.F) {
	for memo, operation := range map[string]protocol.Operation{
		"buy 1 KAL @ 5":   protocol.ReplaceOrder{ID: 2, Order: protocol.PlaceOrder{Price: 5 * unit, Quantity: 1_005}},
		"sell 1 KAL @ 4":  protocol.PlaceOrder{Type: protocol.MarketOrder, Quantity: 7},
		"withdraw 1 COIN": protocol.Withdraw{Amount: 1, To: bob},
		"cancel 2":        protocol.TransferToken{Asset: replaytest.KAL, Amount: 1, To: bob},
		"":                protocol.Bond{Amount: replaytest.Bond},
	} {
		f.Add(protocol.EncodeOperation(operation), memo, uint32(unit))
	}
	f.Fuzz(func(t *testing.T, payload []byte, memo string, amount uint32) {
		if len(payload) > ledger.DataBytesMax || len(memo) > ledger.MemoBytesMax || !utf8.ValidString(memo) {
			t.Skip("no valid block can hold this input")
		}
		network := newPopulatedNetwork(t)
		network.applyBlock(
			network.NewTransaction(alice, ledger.Operation{Data: payload}),
			network.NewDeposit(bob, replaytest.Coin, uint64(amount), memo),
			network.NewTransaction(bob, ledger.Operation{Data: payload}))
	})
}

func TestControlsOfAnyAccountSurviveASnapshot(t *testing.T) {
	const accountCount = 5_000
	network := newTestNetwork(t, newFundedGenesis(accountCount, newNumberedAddress))
	for _, index := range []int{accountCount - 1, 2_048, 2_047, 0} {
		owner := newNumberedAddress(index)
		network.applyBlock(network.NewOperations(owner,
			protocol.GrantTradeKey{Key: bob, ExpiryHeight: 99}, protocol.ScheduleCancelAll{Height: 50}))
		controls := require.Value(exchange.Restore(network.genesis, network.chain.State().EncodeSnapshot())).GetControls(owner)
		if controls.CancelAllHeight != 50 || !slices.Equal(controls.TradeKeys, []exchange.TradeKey{{Key: bob, ExpiryHeight: 99}}) {
			t.Errorf("account %d was restored with controls %+v", index, controls)
		}
	}
}
