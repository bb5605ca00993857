package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newClaimantFixture returns a ledger whose account 0 is custody, and whose account 1 is a claimant. flooder is one of them, and rival the other.
func newClaimantFixture(t *testing.T, flooderIndex int, options ledgersim.Options) (f *fixture, flooder, rival *ledger.PrivateKey) {
	f = newSpareFixture(t, options)
	f.SetCustody(f.keys[0].Address(), f.keys[1].Address())
	return f, f.keys[flooderIndex], f.keys[1-flooderIndex]
}

func (f *fixture) countExecuted(key *ledger.PrivateKey) uint64 {
	return f.GetAccount(key.Address()).Sequences[0]
}

func TestCustodyAndAClaimantAlternateInTheTransferSlots(t *testing.T) {
	const blockCount = 6
	for flooderIndex := range 2 {
		f, flooder, rival := newClaimantFixture(t, flooderIndex, ledgersim.Options{})
		for _, key := range []*ledger.PrivateKey{flooder, rival} {
			for sequence := range uint64(blockCount) {
				f.expectAccepted(signFullBatch(key, sequence))
			}
		}
		for range blockCount {
			f.ProduceBlock(0)
		}
		require.Equal(t, []uint64{blockCount / 2, blockCount / 2}, []uint64{f.countExecuted(flooder), f.countExecuted(rival)})
	}
}

func TestDepositsGetTheBlocksOfARivalUntilItIsIdle(t *testing.T) {
	const idleBlockCountMax, blockCount = 40, 60
	for flooderIndex := range 2 {
		f, flooder, rival := newClaimantFixture(t, flooderIndex, ledgersim.Options{})
		f.expectAccepted(signOperations(rival, 0, 0, newData("checkpoint")))
		f.ProduceBlock(0)
		var depositBlockCount int
		for sequence := range uint64(blockCount) {
			deposit := signOperations(f.keys[2], 0, sequence, newTransfers(1, rival.Address(), 1))
			f.expectAccepted(signFullBatch(flooder, sequence), deposit)
			f.ProduceBlock(0)
			if !f.IsPending(deposit.ComputeID()) {
				require.Equal(t, true, sequence <= idleBlockCountMax)
				depositBlockCount++
			}
		}
		require.Equal(t, true, depositBlockCount >= idleBlockCountMax/2)
		require.Equal(t, blockCount, f.countExecuted(flooder)+uint64(depositBlockCount))
	}
}

func TestContestedPriorityLeavesHalfOfEachBlockToOthers(t *testing.T) {
	for flooderIndex := range 2 {
		f, flooder, _ := newClaimantFixture(t, flooderIndex, ledgersim.Options{BlockBytesMax: 2 * ledger.TransactionBytesMax})
		for sequence := range uint64(4000) {
			f.expectAccepted(signOperations(flooder, 0, sequence, []ledger.Operation{{Data: make([]byte, 200)}}))
		}
		for sequence := range uint64(500) {
			f.expectAccepted(signOperations(f.keys[2], 0, sequence, []ledger.Operation{{Data: make([]byte, 200)}}))
		}
		f.ProduceBlock(0)
		require.Equal(t, 500, f.countExecuted(f.keys[2]))
		require.Equal(t, true, f.countExecuted(flooder) > 500)
	}
}

func TestRestrictedLedgerAdmitsAClaimantAndItsSigners(t *testing.T) {
	f, _, claimant := newClaimantFixture(t, 0, ledgersim.Options{})
	f.expectAccepted(signOperations(claimant, 0, 0, newAuthorityChange(1, claimant, f.keys[2])))
	f.ProduceBlock(0)
	f.SetRestricted(true)
	f.expectCode(ledger.SubmitLedgerFull, signOperations(f.keys[3], 0, 0, newData("order")))
	f.expectAccepted(signOperations(f.keys[2], 0, 0, newData("heartbeat")), ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
		Sender: claimant.Address(), Sequence: 1, AuthorityVersion: 1, Operations: newTransfers(1, recipient, 1),
	}, claimant))
}

func TestClosedCustodyCannotTakeTheBlocksOfAClaimantWithBatches(t *testing.T) {
	const blockCount = 6
	f, flooder, claimant := newClaimantFixture(t, 0, ledgersim.Options{})
	authority := ledgertest.NewAuthority(1, flooder)
	authority.RefusesTransfers, authority.Keys[0].Owner = true, f.keys[3].Address()
	f.expectAccepted(signOperations(flooder, 0, 0, []ledger.Operation{{Authority: authority}}), signOperations(claimant, 0, 0, newData("checkpoint")))
	f.ProduceBlock(0)
	for index := range uint64(blockCount) {
		f.expectAccepted(ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
			Sender: flooder.Address(), Sequence: index + 1, AuthorityVersion: 1, Anchor: f.Head(),
			Operations: newTransfers(ledger.TransfersPerBlockMax, recipient, 1),
		}, flooder))
	}
	for sequence := range uint64(blockCount) {
		f.expectAccepted(signOperations(f.keys[2], 0, sequence, newTransfers(1, claimant.Address(), 1)))
		f.ProduceBlock(0)
	}
	require.Equal(t, 1+blockCount/2, f.countExecuted(flooder))
}
