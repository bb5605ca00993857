package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *testNetwork) newConditionalOperations(sender ledger.Address, conditions protocol.Conditions, operations ...protocol.Operation) ledger.IncludedTransaction {
	return n.NewTransaction(sender, conditions.Attach(protocol.WrapOperations(operations...))...)
}

func newAsk(id, price, quantity uint64) protocol.PlaceOrder {
	return protocol.PlaceOrder{ID: id, Side: protocol.Sell, Price: price, Quantity: quantity}
}

func TestDelayedOperationsOnlyCancel(t *testing.T) {
	for _, reason := range []protocol.Reason{protocol.ReasonPlacementLate, protocol.ReasonSwitchNotSet} {
		n, owner := newTestNetwork(t, newFundedGenesis(1, replaytest.TraderAddress)), replaytest.TraderAddress(0)
		quoted := protocol.ReplaceLadder{Market: replaytest.ORECoin, FirstID: 10, Asks: []protocol.Quote{{Price: 3_000, Quantity: unit}, {Price: 3_100, Quantity: unit}}}
		n.applyBlock(n.NewOperations(owner, newAsk(1, 5_000, unit), newAsk(2, 5_000, unit), quoted))

		conditions := protocol.Conditions{NeedsSwitch: true}
		if reason == protocol.ReasonPlacementLate {
			conditions = protocol.Conditions{PlacementDeadline: protocol.NewDeadline(n.NextTimestampMs()-24_000, 24_000)}
		}
		quoted.FirstID, quoted.Asks = 20, []protocol.Quote{{Price: 3_000, Quantity: unit / 2}, {Price: 3_200, Quantity: unit}}
		block := n.applyBlock(n.newConditionalOperations(owner, conditions,
			newAsk(3, 5_000, unit), protocol.Swap{ID: 4, Asset: replaytest.KAL, Amount: unit, Minimum: 1, Markets: []protocol.MarketID{replaytest.KALCoin}},
			protocol.ReplaceOrder{ID: 1, Order: newAsk(1, 6_000, unit)},
			protocol.ReplaceOrder{ID: 2, Order: newAsk(2, 5_000, unit/4), Keeps: protocol.KeepAllTerms}, quoted,
			protocol.Withdraw{Amount: unit, To: owner}))
		require.Equal(t, []protocol.Reason{reason, reason, reason}, listRejectionReasons(block))
		require.Equal(t, []protocol.QuoteOutcome{{OrderID: 10, Status: protocol.QuoteReduced}, {OrderID: 21, Status: protocol.QuoteRejected, Reason: reason}},
			block.Ladders[0].Outcomes)
		remainders := map[uint64]uint64{}
		for order := range n.chain.State().Orders() {
			remainders[order.ID] = order.Remaining
		}
		require.Equal(t, map[uint64]uint64{2: unit / 4, 10: unit / 2}, remainders)
		require.Equal(t, 1, len(block.Queued))
	}
}

func TestLateReplacementClosesItsOrderEvenIfItOnlyLowersTheQuantity(t *testing.T) {
	n, owner := newTestNetwork(t, newFundedGenesis(1, replaytest.TraderAddress)), replaytest.TraderAddress(0)
	require.Equal(t, nil, n.listRejectionReasons(owner, newAsk(1, 5_000, unit)))
	conditions := protocol.Conditions{PlacementDeadline: protocol.NewDeadline(n.NextTimestampMs()-24_000, 24_000)}
	block := n.applyBlock(n.newConditionalOperations(owner, conditions, protocol.ReplaceOrder{ID: 1, Order: newAsk(1, 5_000, unit/4)}))
	require.Equal(t, []protocol.Reason{protocol.ReasonPlacementLate}, listRejectionReasons(block))
	require.Equal(t, 0, n.chain.State().CountOrders())
}

// BOT-3 and BOT-8: the switch triggers before the first block's operations, and the delayed renewal has expired.
func TestNoOrderRestsAfterTheSwitchThatItNeeds(t *testing.T) {
	n, owner, key := newTestNetwork(t, newFundedGenesis(1, replaytest.TraderAddress)), replaytest.TraderAddress(0), ledger.Address{9}
	renewal := protocol.Delegated{Account: owner, Operation: protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(n.NextTimestampMs(), 5_000)}}
	placeAsk := func(id uint64) []protocol.Reason {
		placement := protocol.Delegated{Account: owner, Operation: newAsk(id, 5_000, unit)}
		return listRejectionReasons(n.applyBlock(n.newConditionalOperations(key, protocol.Conditions{NeedsSwitch: true}, renewal, placement)))
	}
	n.applyBlock(n.NewOperations(owner, protocol.GrantTradeKey{Key: key, ExpiryHeight: 100}))
	require.Equal(t, 0, len(placeAsk(1)))
	require.Equal(t, []protocol.Reason{protocol.ReasonExpired, protocol.ReasonSwitchNotSet}, placeAsk(2))
	require.Equal(t, 0, n.chain.State().GetAccount(owner).OpenOrderCount)
}

func TestSuccessorExecutesOnlyOperationsThatNameIt(t *testing.T) {
	const wrong = protocol.ReasonWrongExchange
	for isRequired, expected := range [][]protocol.Reason{{wrong}, {wrong, wrong, wrong}} {
		genesis, owner := newFundedGenesis(1, replaytest.TraderAddress), replaytest.TraderAddress(0)
		genesis.Parameters[protocol.ExchangeIDRequired] = uint64(isRequired)
		n, withdrawal := newTestNetwork(t, genesis), protocol.Withdraw{Amount: unit, To: owner}
		block := n.applyBlock(
			n.newConditionalOperations(owner, protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(genesis.Custody.Address)}, withdrawal, newAsk(1, 5_000, unit)),
			n.newConditionalOperations(owner, protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(owner)}, withdrawal),
			n.NewOperations(owner, withdrawal, protocol.NoOp{}, protocol.ScheduleCancelAll{}))
		require.Equal(t, expected, listRejectionReasons(block))
		require.Equal(t, 2-isRequired, len(block.Queued))

		rotation := n.newModelTransaction(owner, keyRotation{})
		rotation.Operations = append(rotation.Operations, protocol.WrapOperations(protocol.CancelAll{Market: protocol.AllMarkets}, protocol.ScheduleCancelAll{})...)
		require.Equal(t, 0, len(n.applyBlock(rotation).Rejections))
		require.Equal(t, 0, n.chain.State().GetAccount(owner).OpenOrderCount)
	}
}

func TestConditionsAreMalformedBeforeVersion6(t *testing.T) {
	genesis, owner, key := newFundedGenesis(1, replaytest.TraderAddress), replaytest.TraderAddress(0), ledger.Address{9}
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.OperationFee] = 5, 10
	replaytest.ConvertToEVM(genesis)
	n, conditions := newTestNetwork(t, genesis), protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(genesis.Custody.Address)}
	n.applyBlock(n.NewOperations(owner, protocol.GrantTradeKey{Key: key, ExpiryHeight: 100}))
	block := n.applyRelayed(n.newConditionalOperations(key, conditions, protocol.Delegated{Account: owner, Operation: newAsk(1, 5_000, unit)}))
	require.Equal(t, []protocol.Reason{protocol.ReasonMalformedOperation}, listRejectionReasons(block))
	require.Equal(t, 0, len(block.RelayCharges)) // Release 699c950e cannot read the account.
}

func TestEVMChainPaysAnotherAccountOnlyIfItIsNamedAsAWallet(t *testing.T) {
	const invalid = protocol.ReasonInvalidRecipient
	owner, other := replaytest.TraderAddress(0), replaytest.TraderAddress(1)
	for name, test := range map[string]struct {
		isEVM, namesWallet bool
		rulesVersion       uint64
		expected           []protocol.Reason
	}{
		"plain bytes":      {true, false, 6, []protocol.Reason{invalid, invalid}},
		"wallet":           {true, true, 6, nil},
		"earlier rules":    {true, false, 5, nil},
		"simulated ledger": {false, true, 6, []protocol.Reason{invalid, invalid}},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := newFundedGenesis(1, replaytest.TraderAddress)
			if genesis.Parameters[protocol.RulesVersion] = test.rulesVersion; test.isEVM {
				replaytest.ConvertToEVM(genesis)
			}
			n := newTestNetwork(t, genesis)
			block := n.applyBlock(n.NewOperations(owner, protocol.Withdraw{Amount: unit, To: owner}),
				n.newConditionalOperations(owner, protocol.Conditions{NamesWallet: test.namesWallet},
					protocol.Withdraw{Amount: unit, To: other}, protocol.TransferToken{Asset: replaytest.KAL, Amount: unit, To: other}),
				n.NewTransaction(owner, ledger.Operation{Transfer: &ledger.Transfer{
					To: genesis.Custody.Address, Coin: "USD", Amount: unit, Memo: "withdraw 1 USD to " + other.String(),
				}}))
			require.Equal(t, test.expected, listRejectionReasons(block))
			require.Equal(t, 3-len(test.expected)/2, len(block.Queued))
		})
	}
}
