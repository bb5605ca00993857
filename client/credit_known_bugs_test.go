package client

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// While signers lack processor time, gateways withhold credit for orders. A deposit has another lane, but waits for that credit too.
func TestExpectedFailureDepositPassesOrdersThatWaitForCredit(t *testing.T) {
	runWithStreams(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.nodes[0].creditBytes.Store(1)
		calls := []func() error{f.startOrder(), f.startOrder()}
		getError := f.startCall(func() (*api.TransactionLookup, error) { return f.Deposit(t.Context(), Funds{"0.5", "COIN"}, "") })
		f.base.produceBlocks(finalBlocks)
		requirePending(t, calls[1])
		isDepositUnsent := len(f.base.executed) == 1
		f.nodes[0].creditBytes.Store(0)
		f.base.produceBlocks(2 * finalBlocks)
		require.NoError(t, errors.Join(calls[0](), calls[1](), getError()))
		require.ExpectedFailure(t, "LOAD-2", isDepositUnsent)
	})
}
