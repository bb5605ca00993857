package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const unsealedViolation = "P4 is not the next sealed batch"

func TestDuplicatedPayoutIsReported(t *testing.T) {
	f := newFixture(t)
	f.requestWithdrawal()
	f.produceBlock(f.NewDeposit(bob, replaytest.USD, 1, "unreadable"))
	batches := f.signBatches()
	f.produceBlock(batches...)
	f.expectViolations(Conditions{ExpectsDrained: true})
	f.produceBlock(batches...)
	f.expectViolations(Conditions{}, unsealedViolation, "P6 paid again", "P3 paid again")
}

func TestUnauthorizedPayoutIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*ledger.IncludedTransaction, *ledger.Transfer)
		expected []string
	}{
		"two of four signers": {
			func(batch *ledger.IncludedTransaction, _ *ledger.Transfer) { batch.Signers = ledger.SignerBitmap{0b11} },
			[]string{"P4 has weight 10000000"},
		},
		"another recipient": {
			func(_ *ledger.IncludedTransaction, transfer *ledger.Transfer) { transfer.To = bob },
			[]string{unsealedViolation, "P4 expected 4.000 USD to " + alice.String()},
		},
		"another amount": {
			func(_ *ledger.IncludedTransaction, transfer *ledger.Transfer) { transfer.Amount++ },
			[]string{unsealedViolation, "P4 paid 4001 base units"},
		},
		"no cause": {
			func(_ *ledger.IncludedTransaction, transfer *ledger.Transfer) {
				transfer.Memo = protocol.PayoutMemo{}.String()
			},
			[]string{unsealedViolation, "P4 names no payout"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requestWithdrawal()
			batch := f.signBatches()[0]
			batch.Operations = []ledger.Operation{{Transfer: new(*batch.Operations[0].Transfer)}, batch.Operations[1]}
			test.modify(&batch, batch.Operations[0].Transfer)
			f.produceBlock(batch)
			// A theft freezes the exchange, and what it then ignores is no further violation.
			f.requestWithdrawal()
			f.expectViolations(Conditions{}, test.expected...)
		})
	}
}

func TestLostPayoutIsReported(t *testing.T) {
	t.Run("at the end of a run", func(t *testing.T) {
		f := newFixture(t)
		f.requestWithdrawal()
		f.expectViolations(Conditions{})
		f.expectViolations(Conditions{ExpectsDrained: true}, "P6 the run has ended")
	})
	t.Run("when it was accepted but never queued", func(t *testing.T) {
		f := newFixture(t)
		f.modifyEvents = func(events *event.Block) { events.Rejections = nil }
		f.produceBlock(f.NewDeposit(alice, replaytest.USD, 5, ""),
			f.NewOperations(alice, protocol.Withdraw{Asset: replaytest.USD, Amount: 5}))
		f.expectViolations(Conditions{}, "P6 no record of it", "P3 has 0.005 USD")
	})
	t.Run("when live signers stop paying", func(t *testing.T) {
		f := newFixture(t)
		f.requestWithdrawal()
		f.produceEmptyBlocks(stallBlocksMax - 1)
		f.expectViolations(Conditions{})
		f.produceEmptyBlocks(1)
		f.expectViolations(Conditions{}, "P6 stopped paying")
	})
	t.Run("not below the threshold", func(t *testing.T) {
		f := newFixture(t)
		f.requestWithdrawal()
		f.silentNodeCount = 2
		f.produceEmptyBlocks(2 * stallBlocksMax)
		f.expectViolations(Conditions{})
	})
}

func TestForkAffectsOnlyThePayoutsThatItSpans(t *testing.T) {
	f := newFixture(t)
	f.requestWithdrawal()
	f.drainBatches()
	f.requestWithdrawal() // Block 3, the first of the replacement branch.
	f.produceEmptyBlocks(1)
	f.requestWithdrawal() // Block 5, its tip.
	f.drainBatches()
	report := f.expectViolations(Conditions{Forks: []ledgerapi.Fork{{FirstHeight: 3, TipHeight: 5}}})
	if report.WithdrawalLatencyBlocks != (Latency{3, 1, 3, 3}) ||
		report.ForkFreeWithdrawalLatencyBlocks != (Latency{2, 1, 1, 1}) ||
		report.UnusedTransferSlots != 0 || report.ForkCount != 1 {
		t.Errorf("report is %+v", report)
	}
}

func TestStallIsStillReportedAfterThePayment(t *testing.T) {
	for _, test := range []struct {
		waitBlocks, silentNodeCount int
		expected                    []string
	}{
		{waitBlocks: stallBlocksMax - 1},
		{waitBlocks: stallBlocksMax, expected: []string{"P6 was paid only in block 102"}},
		{waitBlocks: 2 * stallBlocksMax, silentNodeCount: 2},
	} {
		f := newFixture(t)
		f.requestWithdrawal()
		f.silentNodeCount = test.silentNodeCount
		f.produceEmptyBlocks(test.waitBlocks)
		f.drainBatches()
		f.expectViolations(Conditions{}, test.expected...)
	}
}
