package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	relayAddress, relayedKey = ledger.Address{0xee}, ledger.Address{0xdd}
	// At the initial prices, an operation costs 0.010 KAL, 0.040 COIN, 0.010 USD or 0.020 ORE.
	relayedAccounts = []protocol.Allocation{
		{Owner: newNumberedAddress(0), Balances: []uint64{replaytest.KAL: 25, replaytest.ORE: 50, replaytest.ASH: 0}},
		{Owner: newNumberedAddress(1), Balances: []uint64{replaytest.KAL: 100 * unit, replaytest.ASH: 0}},
	}
)

func newRelayedNetwork(t *testing.T) *testNetwork {
	return newRelayedNetworkWithRules(t, protocol.SupportedRulesVersion)
}

func newRelayedNetworkWithRules(t *testing.T, rulesVersion uint64) *testNetwork {
	genesis := newFundedGenesis(0, nil)
	genesis.Parameters[protocol.RulesVersion] = rulesVersion
	genesis.Allocations = relayedAccounts
	genesis.Parameters[protocol.OperationFee], genesis.Parameters[protocol.WithdrawalFee] = 10, 30
	replaytest.ConvertToEVM(genesis)
	return newTestNetwork(t, genesis)
}

// applyRelayed applies a block in which relayAddress has posted transactions.
func (n *testNetwork) applyRelayed(transactions ...ledger.IncludedTransaction) *event.Block {
	return n.applyBlock(append(transactions, n.NewReport(protocol.RelayReport{Relay: relayAddress, TransactionCount: uint64(len(transactions))}))...)
}

func (n *testNetwork) getRelayedFunds(owner ledger.Address) [3]uint64 {
	balances := n.chain.State().GetBalances(owner)
	return [3]uint64{balances[replaytest.USD].Available, balances[replaytest.KAL].Available, balances[replaytest.ORE].Available}
}

func TestBundledOperationsPayTheirRelayAsFarAsTheFundsCover(t *testing.T) {
	n, owner := newRelayedNetwork(t), newNumberedAddress(0)
	rejected := protocol.Delegated{Account: owner, Operation: protocol.CancelOrder{ID: 1}}
	require.Equal(t, 0, len(n.applyRelayed(n.NewOperations(relayedKey, rejected)).RelayCharges)) // A stranger spends nothing of the account.
	require.Equal(t, 0, len(n.applyBlock(n.NewOperations(owner, protocol.GrantTradeKey{Key: relayedKey, ExpiryHeight: 100})).RelayCharges))

	n.applyRelayed(n.NewOperations(relayedKey, rejected, protocol.NoOp{}))
	require.Equal(t, [3]uint64{0, 15, 50}, n.getRelayedFunds(owner))
	require.Equal(t, 3, n.chain.State().CountPayableOperations(owner))
	charge := n.applyRelayed(n.NewOperations(relayedKey, rejected, rejected), n.NewOperations(relayedKey, rejected, rejected, rejected)).RelayCharges[0]
	require.Equal(t, [2]uint64{5, 3}, [2]uint64{charge.Count, charge.PaidCount})
	require.Equal(t, [3]uint64{0, 5, 10}, n.getRelayedFunds(owner))
	require.Equal(t, [3]uint64{0, 20, 40}, n.getRelayedFunds(relayAddress))
}

// EVM-6: the thief of relayedKey is relayAddress.
func TestTradeKeyCostsAtMostItsFeeAllowance(t *testing.T) {
	n, owner, otherKey := newRelayedNetwork(t), newNumberedAddress(1), ledger.Address{0xcc}
	relayOperations := func(key ledger.Address, count int) {
		rejected := []protocol.Operation{protocol.Delegated{Account: owner, Operation: protocol.CancelOrder{ID: 1}}}
		n.applyRelayed(slices.Repeat([]ledger.IncludedTransaction{n.NewOperations(key, rejected...)}, count)...)
	}
	n.applyBlock(n.NewOperations(owner, protocol.GrantTradeKey{Key: relayedKey, ExpiryHeight: 100, FeeAllowance: 5}, protocol.GrantTradeKey{Key: otherKey, ExpiryHeight: 100}))
	for range 3 {
		relayOperations(relayedKey, 3)
	}
	require.Equal(t, [3]uint64{0, 5 * 10, 0}, n.getRelayedFunds(relayAddress))
	require.Equal(t, []exchange.TradeKey{{Key: relayedKey, ExpiryHeight: 100}, {Key: otherKey, ExpiryHeight: 100, FeeAllowance: protocol.DefaultFeeAllowance}},
		n.chain.State().GetControls(owner).TradeKeys)

	// Only the account's own key raises an allowance.
	renewal := protocol.GrantTradeKey{Key: relayedKey, ExpiryHeight: 100, FeeAllowance: 2}
	requireRejections(t, n.applyRelayed(n.NewOperations(relayedKey, protocol.Delegated{Account: owner, Operation: renewal})), protocol.ReasonNotAuthorized, 1)
	n.applyBlock(n.NewOperations(owner, renewal))
	relayOperations(relayedKey, 3)
	require.Equal(t, [3]uint64{0, 7 * 10, 0}, n.getRelayedFunds(relayAddress))

	n.applyBlock(n.NewDeposit(owner, replaytest.USD, 1000*unit, ""))
	for range 3 {
		relayOperations(otherKey, protocol.DefaultFeeAllowance/2)
	}
	require.Equal(t, [3]uint64{protocol.DefaultFeeAllowance * 10, 7 * 10, 0}, n.getRelayedFunds(relayAddress))
}

func TestOperationFeeNeverRejectsAnOrderOrACancel(t *testing.T) {
	n, owner := newRelayedNetwork(t), newNumberedAddress(1)
	ask := protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: unit, Quantity: 100 * unit}
	require.Equal(t, 0, len(n.applyRelayed(n.NewOperations(owner, ask)).Rejections))
	require.Equal(t, 0, len(n.applyRelayed(n.NewOperations(owner, protocol.CancelOrder{ID: 1})).Rejections))
	require.Equal(t, [3]uint64{0, 100*unit - 10, 0}, n.getRelayedFunds(owner))
}

func TestWithdrawalsAndTradingFeesPayTheRelayOfABatch(t *testing.T) {
	for rulesVersion, refundFee := range map[uint64]uint64{5: 30, 6: 0} {
		checkBatchFees(t, newRelayedNetworkWithRules(t, rulesVersion), refundFee)
	}
}

func checkBatchFees(t *testing.T, n *testNetwork, refundFee uint64) {
	seller, buyer, leaver := newNumberedAddress(1), newNumberedAddress(2), newNumberedAddress(3)
	order := protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: unit, Quantity: 100 * unit}
	bid := order
	bid.Side = protocol.Buy
	n.applyBlock(n.NewOperations(seller, order), n.NewDeposit(buyer, replaytest.USD, 110*unit, ""), n.NewOperations(buyer, bid),
		n.NewOperations(buyer, protocol.Withdraw{Asset: replaytest.USD, Amount: 5 * unit, To: buyer}),
		n.NewDeposit(leaver, replaytest.USD, 5*unit, ""), n.NewOperations(leaver, protocol.Withdraw{Asset: replaytest.USD, Amount: 5 * unit, To: leaver}),
		n.NewDeposit(leaver, replaytest.USD, 5*unit, "invoice 17"))
	pooled := n.chain.State().Signers().PooledFees()
	require.Equal(t, [2]uint64{100, 200}, [2]uint64{pooled.Get(replaytest.USD), pooled.Get(replaytest.KAL)})

	// The pool pays for the batch twice, and refundFee for the refund of the deposit. The account that has withdrawn everything pays nothing.
	paid := n.applyRelayed(n.includeOutstandingBatches()...)
	require.Equal(t, 3, len(paid.Executed[0].Payouts))
	require.Equal(t, 5*unit-30, n.getRelayedFunds(buyer)[0])
	require.Equal(t, [3]uint64{3*30 + refundFee, 0, 0}, n.getRelayedFunds(relayAddress))
	require.Equal(t, 40-refundFee, n.chain.State().Signers().PooledFees().Get(replaytest.USD))
}
