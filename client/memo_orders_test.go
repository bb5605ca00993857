package client

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The fixture's nodes show no order, so one of the cancel's own block counts as open.
func TestCallBehindAMemoOrderIsSignedOnceAndReportsThatOrder(t *testing.T) {
	for name, test := range map[string]struct {
		operation  protocol.Operation
		blockCount int
		isReported bool
	}{
		"cancel of all markets": {protocol.CancelAll{Market: protocol.AllMarkets}, 0, true},
		"empty ladder":          {protocol.ReplaceLadder{FirstID: 1}, 0, true},
		"ladder with a quote":   {protocol.ReplaceLadder{FirstID: 1, Asks: []protocol.Quote{{Price: 1, Quantity: 1}}}, 0, true},
		"other market":          {protocol.CancelAll{Market: 1}, 0, false},
		"earlier block":         {protocol.CancelAll{Market: protocol.AllMarkets}, 1, false},
	} {
		for _, confirmation := range []Confirmation{ConfirmSubmitted, ConfirmIncluded, ConfirmFinal} {
			t.Run(name, func(t *testing.T) {
				runWithTrader(t, TraderOptions{Confirmation: confirmation}, func(t *testing.T, f *traderFixture) {
					f.startCall(func() (*api.TransactionLookup, error) {
						return f.Deposit(t.Context(), Funds{"0.5", "COIN"}, "buy 1 KAL @ 0.25")
					})
					f.base.produceBlocks(test.blockCount)
					getError := f.startOperation(test.operation)
					f.base.produceBlocks(finalBlocks)
					err := getError()
					if confirmation == ConfirmSubmitted {
						require.NoError(t, err)
						err = f.sender.takeLateFailures()
					}
					require.Equal(t, test.isReported, errors.Is(err, ErrPartiallyExecuted))
					require.Equal(t, 2, len(f.base.executed))
				})
			})
		}
	}
}

func TestCancelReportsAWalletsMemoOrderUnlessThatDepositHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		outcome    *api.TransactionLookup
		err        error
		isReported bool
	}{
		"unconfirmed":   {nil, new(UnconfirmedError), true},
		"reverted":      {nil, &RefusedError{Code: CodeReverted}, false},
		"earlier block": {&api.TransactionLookup{Inclusion: new(api.Inclusion)}, nil, false},
		"later block":   {&api.TransactionLookup{Inclusion: &api.Inclusion{Height: 99}}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
				deposit := ledger.Operation{Transfer: &ledger.Transfer{To: testCustody, Coin: "COIN", Amount: 500, Memo: "buy 1 KAL @ 0.25"}}
				_, registration := f.sender.registerRequest(t.Context(), []ledger.Operation{deposit})
				call := f.sender.startWalletCall(registration, deposit, ledger.Hash{1})
				getError := f.startOperation(protocol.CancelAll{})
				f.sender.endWalletCall(call, test.outcome, test.err)
				f.base.produceBlocks(finalBlocks)
				require.Equal(t, test.isReported, errors.Is(getError(), ErrPartiallyExecuted))
				require.Equal(t, 0, len(f.sender.walletDeposits))
			})
		})
	}
}
