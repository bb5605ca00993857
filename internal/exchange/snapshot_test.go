package exchange_test

import (
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/kaldera-market/kaldera/internal/exchange"
	"github.com/kaldera-market/kaldera/internal/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var alice, bob = replaytest.TraderAddress(0), replaytest.TraderAddress(1)

// newPopulatedNetwork returns a network with orders on both sides, an empty order slot, fees and an
// outstanding batch.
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
		network.NewOperations(alice, protocol.CancelOrder{ID: 1}))
	return network
}

func TestStateHashCoversEveryBitOfASnapshot(t *testing.T) {
	network := newPopulatedNetwork(t)
	network.applyBlock(network.NewTransaction(network.genesis.Custody.Address, ledger.Operation{})) // Adds theft evidence.
	encoded := network.chain.CaptureSnapshot().Encode()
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
	if _, err := exchange.Restore(other, network.chain.CaptureSnapshot().Encode()); err == nil {
		t.Error("Restore accepted the snapshot")
	}
}

func TestCapturedSnapshotIsIndependentOfLaterBlocks(t *testing.T) {
	network := newPopulatedNetwork(t)
	captured, expected := network.chain.CaptureSnapshot(), network.chain.CaptureSnapshot().Encode()
	result := make(chan []byte)
	go func() { result <- captured.Encode() }()
	network.applyBlock(append(network.includeOutstandingBatches(), network.NewOperations(alice, protocol.CancelAll{}))...)
	if !slices.Equal(<-result, expected) || !slices.Equal(captured.Encode(), expected) {
		t.Error("a later block changed the captured snapshot")
	}
	if claimed, err := exchange.DecodeSnapshotCheckpoint(expected[:128]); err != nil || claimed != captured.Checkpoint {
		t.Errorf("claimed checkpoint is %+v with error %v, expected %+v", claimed, err, captured.Checkpoint)
	}
}

func FuzzRestore(f *testing.F) {
	network := newPopulatedNetwork(f)
	original := network.chain.CaptureSnapshot().Encode()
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
