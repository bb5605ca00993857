package exchange

import (
	"io"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestBrokenPreconditionsPanic(t *testing.T) {
	for name, misuse := range map[string]func(*State){
		"overdraft":                 func(s *State) { s.accounts.subtractAvailable(0, replaytest.USD, 1) },
		"release without a hold":    func(s *State) { s.accounts.releaseFunds(0, replaytest.USD, 1) },
		"rollback of a final block": func(s *State) { s.undoDepth = 0; s.Rollback() },
	} {
		state := newStateWithBatch(1)
		t.Run(name, func(t *testing.T) {
			defer func() { require.Equal(t, true, recover() != nil) }()
			misuse(state)
		})
	}
}

func TestStalledSnapshotFailsBeyondItsMemoryBound(t *testing.T) {
	genesis, trader := replaytest.NewGenesis(1, 1), replaytest.TraderAddress(0)
	state := New(genesis)
	snapshot, fuller := state.CaptureSnapshot(), state.CaptureSnapshot()
	// Each block counts itself and a balance. Its order and its control record are beyond the captured arrays.
	snapshot.trackedBytes = trackedBytesMax - trackedBlockBytes - trackedBalanceBytes
	fuller.trackedBytes = snapshot.trackedBytes + 1
	for height := uint64(1); height <= 3; height++ {
		transaction := replaytest.NewProducer(genesis).NewOperations(trader,
			protocol.PlaceOrder{ID: height, Side: protocol.Sell, Price: 1_000, Quantity: 1}, protocol.ScheduleCancelAll{Height: 9})
		state.applyTransactionsAt(height, transaction)
		require.Equal(t, height == 3, snapshot.EncodeTo(io.Discard, new(sync.Mutex)) != nil)
		require.Equal(t, height >= 2, fuller.EncodeTo(io.Discard, new(sync.Mutex)) != nil)
	}
}

// A maker's quotes reuse their slots. Tracking each of them made the snapshots of a busy exchange fail.
func TestSnapshotTracksEachOrderAndControlRecordOnce(t *testing.T) {
	genesis, trader := replaytest.NewGenesis(1, 1), replaytest.TraderAddress(0)
	state := New(genesis)
	replaceOrderAndKey := func(height uint64) {
		state.applyTransactionsAt(height, replaytest.NewProducer(genesis).NewOperations(trader, protocol.CancelAll{Market: protocol.AllMarkets},
			protocol.PlaceOrder{ID: height, Side: protocol.Sell, Price: 1_000, Quantity: 1}, protocol.GrantTradeKey{Key: ledger.Address{1}, ExpiryHeight: 100 + height}))
	}
	replaceOrderAndKey(1)
	snapshot, sectionsBytes := state.CaptureSnapshot(), len(state.controls.getPacked(0).sections)
	const blockCount = 10
	for height := range uint64(blockCount) {
		replaceOrderAndKey(2 + height)
		snapshot.TrackBlock()
	}
	require.Equal(t, true, sectionsBytes > ledger.AddressSize)
	require.Equal(t, blockCount*(trackedBlockBytes+trackedBalanceBytes)+trackedOrderBytes+trackedControlsBytes+sectionsBytes, snapshot.trackedBytes)
}

func (s *State) applyTransactionsAt(height uint64, transactions ...ledger.IncludedTransaction) {
	block := &ledger.Block{Header: ledger.Header{Height: height}, Transactions: transactions}
	require.Value(s.Apply(PrepareBlock(block, s.custody), ledger.Hash{1}))
}

// The decoder runs ahead of matching, which may still revert a new account and reuse its id.
func TestDecoderResolvesNoAccountOfTheCurrentBlock(t *testing.T) {
	accounts := newAccountTable(1)
	accounts.create(ledger.Address{1})
	chunk := instructionDecoder{accounts: accounts, rules: protocol.GetRules(1)}.resolveSenders([]instruction{{sender: trader{owner: ledger.Address{1}}}})
	require.Equal(t, noAccount, chunk[0].sender.account)
	accounts.revert(new(balanceLog), 0, 0)
	require.Equal(t, 0, accounts.idByOwner.Len())
}

func TestOperationSpendsItsAllowanceBeforeTheSharedBudget(t *testing.T) {
	visits := blockWorkLimits.newVisitBudget(2)
	visits.spend(8_191)
	require.Equal(t, blockWorkLimits.failedVisitCount, visits.shared)
	visits.spend(2)
	require.Equal(t, blockWorkLimits.failedVisitCount-1, visits.shared)
}
