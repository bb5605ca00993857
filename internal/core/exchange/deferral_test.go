package exchange_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// deferralNetwork is on an EVM chain. Its first batch pays 4 USD to recipient 0, 3 to recipient 1, 2 to recipient 0, and 1 COIN to recipient 0.
type deferralNetwork struct {
	*testNetwork
	ids []protocol.PayoutID
}

func newDeferralNetwork(t *testing.T, queueMax uint64) *deferralNetwork {
	genesis := newFundedGenesis(4, newNumberedAddress)
	genesis.Parameters[protocol.PayoutQueueMax] = queueMax
	replaytest.ConvertToEVM(genesis)
	n := &deferralNetwork{testNetwork: newTestNetwork(t, genesis)}
	sealed := n.applyBlock(n.newWithdrawal(0, 0, replaytest.USD, 4), n.newWithdrawal(1, 1, replaytest.USD, 3),
		n.newWithdrawal(2, 0, replaytest.USD, 2), n.newWithdrawal(3, 0, replaytest.Coin, 1)).Sealed
	for _, owed := range sealed[0].Payouts {
		n.ids = append(n.ids, owed.ID)
	}
	return n
}

func (n *deferralNetwork) newWithdrawal(ownerIndex, recipientIndex int, coin protocol.AssetID, amount uint64) ledger.IncludedTransaction {
	return n.newConditionalOperations(newNumberedAddress(ownerIndex), protocol.Conditions{NamesWallet: true},
		protocol.Withdraw{Asset: coin, Amount: amount * unit, To: newNumberedAddress(recipientIndex)})
}

func (n *deferralNetwork) newClaim(recipientIndex int) ledger.IncludedTransaction {
	return n.NewReport(protocol.ClaimReport{Coin: "USD", Recipient: newNumberedAddress(recipientIndex)})
}

// describeBlock returns the state of each payout after block, and the indexes of those that it has paid.
func (n *deferralNetwork) describeBlock(block *event.Block) (description string) {
	for _, id := range n.ids {
		switch location, found := n.chain.State().Payouts().Find(id); {
		case !found:
			description += "paid "
		case location.Deferral == nil:
			description += "sealed "
		case location.Deferral.RefusedHeight == 0:
			description += "accepted "
		default:
			description += "refused "
		}
	}
	isPaid := make([]int, len(n.ids))
	for _, payment := range block.Payments {
		for offset, paid := range payment.Payouts {
			if index := payment.FirstIndex + offset; paid.ID == n.ids[index] {
				isPaid[index]++
			}
		}
	}
	return fmt.Sprint(description, isPaid, len(block.Deferrals), len(block.Rejections))
}

func TestPayoutOnAnEVMChainIsUnpaidUntilAReportShowsItsTransfer(t *testing.T) {
	n := newDeferralNetwork(t, 100)
	batch := n.includeOutstandingBatches()[0]
	start := protocol.TransferReport{EndIndex: 2, RefusedIndexes: []int{0}}
	resumption := protocol.TransferReport{FirstIndex: 2, EndIndex: 4, RefusedIndexes: []int{2, 3}}
	expectBlock := func(expected string, transactions ...ledger.IncludedTransaction) {
		t.Helper()
		require.Equal(t, expected, n.describeBlock(n.applyBlock(transactions...)))
	}
	expectBlock("refused paid accepted accepted [0 1 0 0] 3 0", batch, n.NewReport(start))
	n.Fork(1)
	expectBlock("sealed sealed sealed sealed [0 0 0 0] 0 0")
	expectBlock("refused paid accepted accepted [0 1 0 0] 3 0", batch, n.NewReport(start))
	// A trader's copy of a report is a malformed operation, and the report of another batch or range is ignored.
	forged := n.NewReport(resumption)
	forged.Sender = newNumberedAddress(0)
	expectBlock("refused paid accepted accepted [0 0 0 0] 0 1", forged, n.NewReport(start), n.NewReport(protocol.TransferReport{Sequence: 1, FirstIndex: 2, EndIndex: 4}))
	expectBlock("paid paid refused refused [1 0 0 0] 2 0", n.newClaim(0), n.NewReport(resumption), n.newClaim(1))
	n.Fork(1)
	expectBlock("refused paid refused refused [0 0 0 0] 2 0", n.NewReport(resumption))
	expectBlock("paid paid paid refused [1 0 1 0] 0 0", n.newClaim(0), n.newClaim(0))
}

func TestFullTableOfRefusedPayoutsAllowsOnlyAWithdrawalToAnUnrefusedOwner(t *testing.T) {
	n := newDeferralNetwork(t, 3)
	n.applyBlock(append(n.includeOutstandingBatches(), n.NewReport(protocol.TransferReport{EndIndex: 4, RefusedIndexes: []int{0, 2, 3}}))...)
	requireRejections(t, n.applyBlock(n.newWithdrawal(0, 0, replaytest.USD, 1), n.newWithdrawal(1, 2, replaytest.USD, 1)), protocol.ReasonPayoutQueueFull, 2)
	n.applyAccepted(n.newWithdrawal(1, 1, replaytest.USD, 1))
	n.applyAccepted(n.newClaim(0), n.newWithdrawal(0, 0, replaytest.USD, 1), n.newWithdrawal(1, 2, replaytest.USD, 1))
}
