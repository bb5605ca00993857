package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureCancelCoversTheMemoOrderOfAnEarlierDeposit(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.startCall(func() (*api.TransactionLookup, error) {
			return f.Deposit(t.Context(), Funds{"0.5", "COIN"}, "buy 1 KAL @ 0.25")
		})
		getError := f.startOperation(protocol.CancelAll{Market: protocol.AllMarkets})
		f.base.produceBlocks(finalBlocks)
		require.ExpectedFailure(t, "CLIENT-401", errors.Is(getError(), ErrPartiallyExecuted))
	})
}

func TestExpectedFailureTransactionThatLostItsSequenceNumberLongAgoIsSettled(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		competitor := ledger.Transaction{Sender: f.keyAddress, Operations: protocol.WrapOperations(protocol.ClaimFees{})}
		f.base.moveToHead(0, ledger.SignTransaction(testChainID, competitor, f.key))
		f.base.produceBlocks(finalBlocks)
		f.client.trustsNodes = false
		// A node proves the competitor by its id, but no longer finds it as the conflict of another transaction.
		f.replaceReceipts(func(request *http.Request) any {
			if strings.Contains(request.URL.Path, competitor.ComputeID(testChainID).String()) {
				return nil
			}
			return denyReceipt(request)
		})
		getError := f.startSettlement(lostTransactionID, 0)
		f.base.produceBlocks(finalBlocks)
		_, isUnconfirmed := errors.AsType[*UnconfirmedError](getError())
		require.ExpectedFailure(t, "CLIENT-60", isUnconfirmed)
	})
}
