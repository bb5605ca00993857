package server

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// custodyLedger reports one balance of custody's coin at every height.
type custodyLedger struct {
	Ledger
	balance   atomic.Uint64
	blockHash ledger.Hash
}

func (l *custodyLedger) GetAccountAt(context.Context, ledger.Address, uint64) (ledger.Account, error) {
	return ledger.Account{BlockHash: l.blockHash, Balances: map[string]uint64{"COIN": l.balance.Load()}}, nil
}

func TestReservesCompareLedgerWithDebts(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	custody := &custodyLedger{Ledger: n.ledger}
	n.options.Ledger = custody
	n.startServer()
	custody.balance.Store(240_000_000)
	custody.blockHash = n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 240_000_000, ""), n.NewOperations(buyer,
		newOrder(1, protocol.Buy, 4_000, 1_000), protocol.Withdraw{Asset: replaytest.Coin, Amount: 9_000, To: buyer})).BlockHash
	reserves := getJSON[api.Reserves](n, "/v1/reserves")
	require.Equal(t, api.CoinReserve{Asset: "COIN", InCustody: "240000.000", Owed: "240000.000", Shortfall: "0.000", BondPrice: "4.000"}, reserves.Coins[0])
	require.Equal(t, []any{true, "60000.000", "15000.000", uint64(2500)},
		[]any{reserves.IsBacked, reserves.OwedValue, reserves.ForfeitMin, reserves.CoveredBasisPoints})
	require.Equal(t, 0.25, n.server.computeCoveredRatio())

	custody.balance.Store(239_999_999)
	custody.blockHash = n.publishBlock().BlockHash
	reserves = getJSON[api.Reserves](n, "/v1/reserves")
	require.Equal(t, []any{false, "0.001"}, []any{reserves.IsBacked, reserves.Coins[0].Shortfall})
}

func TestReservesRefuseTheBalanceOfAnotherBranch(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	n.options.Ledger = &custodyLedger{Ledger: n.ledger, blockHash: ledger.Hash{1}}
	withShortWaitTimeout(&n.options)
	n.startServer()
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9000, ""))
	n.expectError("/v1/reserves", http.StatusServiceUnavailable, api.CodeBehind, "needs block 2")
}

func TestHaltedNodeReportsTheReservesOfAHeadThatAForkHasReplaced(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	base := &custodyLedger{Ledger: n.ledger}
	n.options.Ledger = base
	withShortWaitTimeout(&n.options)
	n.startServer()
	base.blockHash = n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9000, "")).BlockHash
	base.balance.Store(9000)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 500, ""))
	head := n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 20, ""))
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{}})
	reserves := getJSON[api.Reserves](n, "/v1/reserves")
	require.Equal(t, []any{head.BlockHash, true, "9.520"}, []any{reserves.BlockHash, reserves.IsBacked, reserves.Coins[0].InCustody})
}
