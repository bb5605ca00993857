package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestAmountsAndPricesAreValidatedAtTheirBounds(t *testing.T) {
	genesis := replaytest.NewGenesis(1, 2)
	genesis.Assets[replaytest.Coin].WithdrawalMin = unit
	network := newTestNetwork(t, genesis)
	for operation, expected := range map[protocol.Operation]protocol.Reason{
		protocol.Withdraw{Amount: unit - 1, To: bob}:                                 protocol.ReasonBelowMinimum,
		protocol.PlaceOrder{Type: protocol.MarketOrder, Price: unit, Quantity: unit}: protocol.ReasonInvalidPrice,
		protocol.PlaceOrder{Price: unit, Quantity: protocol.AmountMax}:               protocol.ReasonInsufficientBalance,
		protocol.PlaceOrder{Price: unit + 1, Quantity: protocol.AmountMax}:           protocol.ReasonInvalidAmount,
	} {
		requireRejections(t, network.applyBlock(network.NewOperations(alice, operation)), expected, 1)
	}
}

// The ledger would refuse the refund of such a deposit, and with it every later batch.
func TestDepositOfNothingOrOfAnUnlistedCoinIsNeitherCreditedNorRefunded(t *testing.T) {
	network := newDefaultSizeNetwork(t, protocol.BondMin, 1)
	for expected, deposit := range map[protocol.Reason]ledger.IncludedTransaction{
		protocol.ReasonInvalidAmount: network.NewDeposit(alice, replaytest.Coin, 0, ""),
		protocol.ReasonUnknownAsset:  network.NewDeposit(alice, replaytest.KAL, 1, ""),
	} {
		block := network.applyUnchecked(deposit)
		requireRejections(t, block, expected, 1)
		require.Equal(t, 0, len(block.Deposits)+len(block.Queued))
	}
}

func TestOnlyAListingCreatesATokenOrAMarket(t *testing.T) {
	genesis := replaytest.NewGenesis(1, 2)
	network := newTestNetwork(t, genesis)
	newAsset, newMarket := protocol.AssetID(len(genesis.Assets)), protocol.MarketID(len(genesis.Markets))
	rules := protocol.MarketRules{TickSize: 1, LotSize: 1, OrderValueMin: 1}
	// The only operator has the whole weight, so its valid vote passes.
	owner := genesis.Operators[0].Owner
	for operation, expected := range map[protocol.Operation]protocol.Reason{
		protocol.MarketVote{Market: newMarket, Rules: rules, ActivationHeight: 100}: protocol.ReasonInvalidVote,
		protocol.PlaceOrder{Market: newMarket, Price: unit, Quantity: unit}:         protocol.ReasonUnknownMarket,
		protocol.TransferToken{Asset: newAsset, Amount: unit, To: bob}:              protocol.ReasonUnknownAsset,
	} {
		requireRejections(t, network.applyBlock(network.NewOperations(owner, operation)), expected, 1)
	}
	listedVote := protocol.MarketVote{Market: newMarket - 1, Rules: rules, ActivationHeight: 100}
	require.Equal(t, 0, len(network.applyBlock(network.NewOperations(owner, listedVote)).Rejections))
}
