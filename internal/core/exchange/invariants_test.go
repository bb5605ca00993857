package exchange

import (
	"errors"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newStateWithBatch returns a state at height 1 that has one outstanding batch.
func newStateWithBatch(operatorCount int) *State {
	genesis := replaytest.NewGenesis(operatorCount, 1)
	state := New(genesis)
	deposit := replaytest.NewProducer(genesis).NewDeposit(replaytest.TraderAddress(0), replaytest.Coin, 5_000, "withdraw 1 COIN")
	block := &ledger.Block{Header: ledger.Header{Height: 1}, Transactions: []ledger.IncludedTransaction{deposit}}
	require.Value(state.Apply(PrepareBlock(block, state.custody), ledger.Hash{1}))
	return state
}

func TestCorruptStateRefusesTheNextBlock(t *testing.T) {
	for name, corrupt := range map[string]func(*State){
		"created coin":     func(s *State) { s.accounts.addAvailable(0, replaytest.Coin, 1) },
		"destroyed token":  func(s *State) { s.accounts.subtractAvailable(0, replaytest.ASH, 1) },
		"larger bond":      func(s *State) { s.registry.Operators()[0].Bond++ },
		"lost batch":       func(s *State) { s.outbox.MatchExecuted(s.outbox.Outstanding()[0].ID) },
		"skipped sequence": func(s *State) { s.outbox.Outstanding()[0].Transaction.Sequence++ },
	} {
		state := newStateWithBatch(3)
		corrupt(state)
		_, err := state.Apply(PrepareBlock(&ledger.Block{Header: ledger.Header{Height: 2}}, state.custody), ledger.Hash{2})
		if !errors.Is(err, ErrInvariantViolated) || state.Checkpoint().Height != 1 {
			t.Errorf("%s: the error is %v at height %d, expected ErrInvariantViolated at 1", name, err, state.Checkpoint().Height)
		}
	}
}

func TestHeldValueMayEqualButNotExceedTheCollateral(t *testing.T) {
	state := newStateWithBatch(3)
	exposure := state.GetExposure()
	exposure.HeldValue = exposure.Collateral
	if err := state.checkInvariants(&exposure); err != nil {
		t.Error(err)
	}
	exposure.HeldValue++
	if err := state.checkInvariants(&exposure); err == nil || !strings.Contains(err.Error(), "exceeds the collateral") {
		t.Errorf("the error is %v, expected one about the collateral", err)
	}
}

func BenchmarkCheckInvariants(b *testing.B) {
	state := newStateWithBatch(protocol.SignersMax)
	exposure := state.GetExposure()
	for b.Loop() {
		if err := state.checkInvariants(&exposure); err != nil {
			b.Fatal(err)
		}
	}
}
