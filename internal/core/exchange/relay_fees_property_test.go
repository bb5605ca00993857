package exchange_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// drawBatchReports returns each outstanding batch with its relay and with refusals, and then a claim.
func (g operationGenerator) drawBatchReports(network *testNetwork, relay ledger.Address) (transactions []ledger.IncludedTransaction) {
	for _, batch := range network.chain.State().Payouts().Outstanding() {
		report := protocol.TransferReport{Sequence: batch.Transaction.Sequence, EndIndex: len(batch.Payouts)}
		for index := range batch.Payouts {
			if rapid.Bool().Draw(g.T, "is refused") {
				report.RefusedIndexes = append(report.RefusedIndexes, index)
			}
		}
		transactions = append(transactions, replaytest.IncludeBatch(batch), network.NewReport(protocol.RelayReport{Relay: relay, TransactionCount: 1}), network.NewReport(report))
	}
	return append(transactions, network.NewReport(protocol.ClaimReport{Coin: "USD", Recipient: g.drawTrader()}))
}

// Each block checks conservation, and another node replays the final branch through a snapshot.
func TestRelayFeesAndRefusalsSurviveForksAndSnapshots(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := replaytest.NewGenesis(3, allocatedTraderCount)
		for _, fee := range []protocol.Parameter{protocol.OperationFee, protocol.WithdrawalFee} {
			genesis.Parameters[fee] = drawFrom[uint64](t, fee.String(), 0, 1, 30, 2*unit, protocol.AmountMax)
		}
		genesis.Parameters[protocol.BondMin] = 1
		for index := range genesis.Operators {
			genesis.Operators[index].Bond = 2 * unit
		}
		for index := range genesis.Allocations {
			genesis.Allocations[index].Balances = []uint64{replaytest.KAL: 12 * unit, replaytest.ORE: 12 * unit, replaytest.ASH: 12 * unit}
		}
		if rapid.Bool().Draw(t, "has a listed token") {
			convertASHToListed(genesis, 60*unit, 2_500)
		}
		replaytest.ConvertToEVM(genesis)
		g := operationGenerator{
			T: t, prices: rapid.SampledFrom([]uint64{250, 333, 999, 1_005}), quantities: rapid.Uint64Range(3, 6_000), amounts: rapid.Uint64Range(1, 20*unit),
		}
		network := newTestNetwork(t, genesis)
		for range 10 {
			var transactions []ledger.IncludedTransaction
			relay := drawFrom(t, "relay", relayAddress, g.drawTrader())
			if !drawFork(t, network) {
				transactions = g.drawBatchReports(network, relay)
			}
			transactions = append(transactions, network.NewDeposit(g.drawTrader(), g.drawCoin(), g.amounts.Draw(t, "deposit"), drawFrom(t, "memo", "", "", "invoice")))
			account, key := g.drawTrader(), drawFrom(t, "trade key", relayedKey, ledger.Address{0xcc})
			if rapid.Bool().Draw(t, "has a grant") {
				transactions = append(transactions, network.NewOperations(account,
					protocol.GrantTradeKey{Key: key, ExpiryHeight: network.Height() + 4, FeeAllowance: drawFrom[uint32](t, "allowance", 0, 1, 2, math.MaxUint32)}))
			}
			transactions = append(transactions, network.NewOperations(key, protocol.Delegated{Account: account, Operation: protocol.CancelOrder{ID: 1}}))
			for range 14 {
				transactions = append(transactions, network.NewOperations(g.drawTransaction(network)))
			}
			network.applyBlock(slices.Concat(transactions, []ledger.IncludedTransaction{network.NewReport(protocol.RelayReport{Relay: relay, TransactionCount: 15})},
				network.newPriceFeeds(replaytest.KALUSD, drawFrom[uint64](t, "feed price", 4_000, 700, 90)))...)
		}
		checkOtherNodesAgree(t, network, newReference(genesis).triggerCount)
	})
}
