package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newClosingGenesis() *protocol.Genesis {
	genesis := newListingGenesis()
	genesis.Parameters[protocol.ClosingNoticeBlocks] = listingNotice
	genesis.Parameters[protocol.MakerFeeBasisPoints], genesis.Parameters[protocol.TakerFeeBasisPoints] = 10, 20
	return genesis
}

func (n *testNetwork) newClosingVote() protocol.Vote {
	return protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: n.Height() + 1 + listingNotice}
}

func (n *testNetwork) getClosing() registry.Closing { return n.chain.State().Signers().Closing() }

// settleUntil executes every outstanding batch in each block until the closing reaches stage, and returns those blocks.
func (n *testNetwork) settleUntil(stage registry.ClosingStage) (blocks []*event.Block) {
	n.t.Helper()
	for n.getClosing().Stage < stage {
		if blocks = append(blocks, n.applyBlock(n.includeOutstandingBatches()...)); len(blocks) > 40 {
			n.t.Fatalf("the closing is at %+v, expected stage %d", n.getClosing(), stage)
		}
	}
	return blocks
}

func TestClosingVoteNeedsItsNoticeAndCanBeReplacedOnlyBeforeItsActivation(t *testing.T) {
	network := newTestNetwork(t, newClosingGenesis())
	owner, early := network.genesis.Operators[0].Owner, network.newClosingVote()
	early.ActivationHeight--
	require.Equal(t, []protocol.Reason{protocol.ReasonInvalidVote}, network.listRejectionReasons(owner, early))
	network.applyBlock(network.newVotes(network.newClosingVote())...)
	network.passVotes(protocol.Vote{Parameter: protocol.VenueClosed, ActivationHeight: network.Height() + 2})
	require.Equal(t, registry.StageOpen, network.getClosing().Stage)

	network.passVotes(network.newClosingVote())
	require.Equal(t, registry.Closing{Stage: registry.StageRefunding, Height: network.Height()}, network.getClosing())
	require.Equal(t, []protocol.Reason{protocol.ReasonInvalidVote},
		network.listRejectionReasons(owner, protocol.Vote{Parameter: protocol.VenueClosed, ActivationHeight: 100}))
}

func TestClosingEndsEveryOrderAndRefundsDepositsUntilTheLedgerRefusesThem(t *testing.T) {
	network := newTestNetwork(t, newClosingGenesis())
	bid := protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Side: protocol.Buy, Price: 900, Quantity: unit}
	stop := protocol.PlaceOrder{
		ID: 2, Market: replaytest.KALUSD, Side: protocol.Sell, Price: 400, Quantity: unit, Type: protocol.StopOrder, Stop: protocol.Stop{TriggerPrice: 500},
	}
	require.Equal(t, nil, network.listRejectionReasons(buyer, bid, stop))
	activation := network.passVotes(network.newClosingVote())
	require.Equal(t, 2, len(activation.Orders))
	for _, order := range activation.Orders {
		require.Equal(t, protocol.ReasonVenueClosed, order.Reason)
	}
	require.Equal(t, true, activation.Sealed[0].Transaction.Operations[0].Authority.RefusesTransfers)
	swap := protocol.Swap{ID: 3, Asset: replaytest.USD, Amount: unit, Minimum: 1, Markets: []protocol.MarketID{replaytest.KALUSD}}
	require.Equal(t, slices.Repeat([]protocol.Reason{protocol.ReasonVenueClosed}, 3), network.listRejectionReasons(buyer, bid, stop, swap))

	// The ledger selects a block's deposits before it executes that block's rotation.
	last := network.applyBlock(append(network.includeOutstandingBatches(), network.NewDeposit(buyer, replaytest.USD, 7, ""))...)
	require.Equal(t, protocol.ReasonVenueClosed, last.Deposits[0].RefundReason)
	require.Equal(t, registry.StagePaying, network.getClosing().Stage)
	late := network.applyBlock(network.NewDeposit(buyer, replaytest.USD, 7, ""))
	require.Equal(t, protocol.ReasonVenueClosed, late.Deposits[0].RefundReason)
}

func TestClosingPaysDustAndFeesWithinTheQueueBoundBeforeItReleasesTheBonds(t *testing.T) {
	genesis := newClosingGenesis()
	genesis.Parameters[protocol.PayoutQueueMax], genesis.Assets[replaytest.USD].WithdrawalMin = 3, unit
	network, dustOwner := newTestNetwork(t, genesis), replaytest.TraderAddress(9)
	order := protocol.PlaceOrder{Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1_003, Quantity: 50 * unit}
	ask := network.NewOperations(issuer, order)
	order.Side = protocol.Buy
	require.Equal(t, 1, len(network.applyBlock(ask, network.NewOperations(buyer, order), network.NewDeposit(dustOwner, replaytest.USD, 1, "")).Trades))
	network.passVotes(network.newClosingVote())
	network.settleUntil(registry.StagePaying)
	network.applyBlock()
	network.Fork(1)
	network.applyBlock()

	paid, lastPaymentHeight := map[holding]uint64{}, uint64(0)
	for _, block := range network.settleUntil(registry.StageClosed) {
		require.Equal(t, true, len(block.Queued) <= 3)
		for _, payment := range block.Payments {
			for _, payout := range payment.Payouts {
				paid[holding{payout.To, payout.Asset}], lastPaymentHeight = payout.Amount, block.Height
			}
		}
		require.Equal(t, block.Height == network.Height(), len(block.OperatorChanges) > 0)
	}
	require.Equal(t, lastPaymentHeight+ledger.FinalityDepth, network.Height())
	require.Equal(t, 1, paid[holding{dustOwner, replaytest.USD}])
	require.Equal(t, replaytest.TokenBalance-50_150, paid[holding{buyer, replaytest.USD}])
	var fees uint64
	for _, operator := range genesis.Operators {
		fees += paid[holding{operator.Owner, replaytest.USD}]
		require.Equal(t, true, network.chain.State().GetAccount(operator.Owner).Balances[replaytest.KAL].Available > listingCollateral)
	}
	require.Equal(t, 50, fees)
	supplies := network.observations[network.Height()].supplies
	require.Equal(t, 0, supplies[replaytest.Coin]+supplies[replaytest.USD])

	require.Equal(t, []protocol.Reason{protocol.ReasonVenueClosed, protocol.ReasonVenueClosed},
		network.listRejectionReasons(buyer, protocol.TransferToken{Asset: replaytest.KAL, Amount: 1, To: issuer}, protocol.Bond{Amount: unit}))
	checkRestartsAgree(t, network)
}

// checkRestartsAgree restarts a second node from a snapshot after every block.
func checkRestartsAgree(t *testing.T, network *testNetwork) {
	chain := require.Value(replay.New(network.genesis))
	for _, observed := range network.observations[1:] {
		require.Value(chain.Apply(observed.encodedBlock))
		chain = require.Value(replay.Restore(network.genesis, chain.State().EncodeSnapshot()))
	}
	require.Equal(t, network.chain.Head(), chain.Head())
}

// VENUE-4: a successor inherits the state of the block that ends the closing.
func TestListingLapsesIfItsActivationFollowsTheClosing(t *testing.T) {
	network := newTestNetwork(t, newClosingGenesis())
	vote := network.newListingVote("GEM", 1_000)
	vote.ActivationHeight += 30
	network.passVotes(vote, network.newClosingVote())
	network.settleUntil(registry.StageClosed)
	require.Equal(t, 1, len(network.chain.State().Signers().ScheduledListings()))
	for network.Height() < vote.ActivationHeight {
		require.Equal(t, 0, len(network.applyBlock().Issuances))
	}
	signers := network.chain.State().Signers()
	require.Equal(t, 0, len(signers.ScheduledListings()))
	require.Equal(t, true, signers.GetMarketStatus(gemUSD).IsClosed)
	checkRestartsAgree(t, network)
}
