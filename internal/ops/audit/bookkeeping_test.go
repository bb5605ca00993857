package audit

import (
	"maps"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestHonestChainWithEveryKindOfMovementHasNoViolation(t *testing.T) {
	f, owner := newFixture(t), replaytest.OwnerKey(0).Address()
	f.produceBlock(
		f.NewOperations(bob, protocol.PlaceOrder{
			ID: 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1_000, Quantity: 600_000,
		}),
		f.NewDeposit(alice, replaytest.USD, 2_000_000, "buy 1100 KAL @ 1"),
		f.NewDeposit(alice, replaytest.Coin, 5_000, "deposit "+bob.String()),
		f.NewDeposit(bob, replaytest.Coin, 1, "withdraw 2 COIN"),
		f.NewDeposit(bob, replaytest.Coin, 7, "unreadable"),
		f.NewOperations(alice, protocol.TransferToken{Asset: replaytest.KAL, Amount: 900, To: owner}),
		f.NewOperations(owner, protocol.Bond{Amount: 800}),
		f.NewOperations(bob, protocol.Withdraw{Asset: replaytest.Coin, Amount: 9_000, To: bob}),
		f.NewOperations(replaytest.OwnerKey(3).Address(), protocol.Unbond{}))
	f.produceBlock()
	f.drainBatches()
	f.produceBlock(f.NewOperations(owner, protocol.ClaimFees{}))

	report := f.expectViolations(Conditions{ExpectsDrained: true})
	if report.PayoutCount != 2 || report.RotationCount != 1 || report.SignerCount != 3 ||
		report.UnusedTransferSlots != 500 ||
		report.WithdrawalLatencyBlocks != (Latency{1, 2, 2, 2}) || report.DepositRefundLatencyBlocks.Count != 1 ||
		!maps.Equal(report.Rejections, map[string]int{"unreadable_memo": 1, "insufficient_balance": 1}) {
		t.Errorf("report is %+v", report)
	}
	// The rotation halves the limit to 5,000 USD, and 500 USD rest in a bid.
	evidence := report.Evidence
	if evidence.P1.HeldToLimitRatioMax != 0.1 || evidence.P3.CreditedCount != 3 ||
		evidence.P3.RefundedCount != 1 || evidence.P5.HeartbeatCount != 2*operatorCount ||
		evidence.P6.TransfersInFlightAtRotationMax != 2 {
		t.Errorf("evidence is %+v", evidence)
	}
}

// fillLimit rests four bids that together hold exactly the limit.
func (f *fixture) fillLimit() {
	var transactions []ledger.IncludedTransaction
	for index := range 4 {
		transactions = append(transactions,
			f.NewDeposit(replaytest.TraderAddress(index), replaytest.USD, 2_500_000, "buy 2500 KAL @ 1"))
	}
	f.produceBlock(transactions...)
}

func TestExceededLimitIsReported(t *testing.T) {
	t.Run("not at the limit", func(t *testing.T) {
		f := newFixture(t)
		f.fillLimit()
		if ratio := f.expectViolations(Conditions{}).Evidence.P1.HeldToLimitRatioMax; ratio != 1 {
			t.Errorf("ratio is %g, expected 1", ratio)
		}
	})
	t.Run("by one base unit", func(t *testing.T) {
		f := newFixture(t)
		f.modifyEvents = func(events *event.Block) { events.Orders[0].Remaining++ }
		f.fillLimit()
		f.expectViolations(Conditions{}, "P1 worth 10000001.000 base units", "P1 order events sum to")
	})
	for name, newCause := range map[string]func(*fixture) []ledger.IncludedTransaction{
		"after a price drop": func(f *fixture) []ledger.IncludedTransaction { return f.newPriceFeeds(999) },
		"while a rotation is outstanding": func(f *fixture) []ledger.IncludedTransaction {
			f.produceBlock(f.NewOperations(replaytest.OwnerKey(0).Address(), protocol.Unbond{}))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.fillLimit()
			cause := newCause(f)
			f.modifyEvents = func(events *event.Block) { events.Orders = nil }
			f.produceBlock(cause...)
			f.expectViolations(Conditions{}, "P1 the limit is", "P1 order events sum to", "P3 expected 2500.000 USD",
				"P4 not owed")
		})
	}
}

func TestWrongBookkeepingIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*event.Block)
		expected []string
	}{
		"ignored deposit": {func(events *event.Block) { events.Deposits = nil },
			[]string{"P3 0 times", "P3 overdrawn by 5.000 USD"}},
		"repeated deposit": {
			func(events *event.Block) { events.Deposits = slices.Repeat(events.Deposits, 2) },
			[]string{"P3 2 times", "P3 overdrawn"},
		},
		"wrong trade value": {func(events *event.Block) { events.Trades[0].Value++ }, []string{"P3 USD, expected"}},
		"lost fee": {func(events *event.Block) { events.Trades[0].Taker.Fee++ },
			[]string{"P3 unclaimed fees", "P3 paid a fee of 11", "P3 KAL, expected"}},
		"created coin": {func(events *event.Block) { events.Exposure.Idle[replaytest.USD]++ },
			[]string{"P3 custody holds 9.000 USD"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.modifyEvents = test.modify
			f.produceBlock(
				f.NewOperations(bob,
					protocol.PlaceOrder{Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1_000, Quantity: 5_000}),
				f.NewDeposit(alice, replaytest.USD, 9_000, "buy 5 KAL @ 1"))
			f.expectViolations(Conditions{}, test.expected...)
		})
	}
}

func TestViolationListIsBounded(t *testing.T) {
	f := newFixture(t)
	deposit := ledger.Operation{Transfer: &ledger.Transfer{To: f.genesis.Custody.Address, Coin: "OTHER", Amount: 1}}
	f.produceBlock(f.NewTransaction(alice, slices.Repeat([]ledger.Operation{deposit}, 300)...))
	report := f.expectViolations(Conditions{}, "P3 0 times")
	if len(report.Violations) != violationsPerPromiseMax || report.ViolationCount != 300 {
		t.Errorf("the report lists %d of %d violations, expected 100 of 300", len(report.Violations), report.ViolationCount)
	}
}

func TestReplacementBlockIsRefused(t *testing.T) {
	f := newFixture(t)
	if err := f.ApplyBlock(f.Produce()); err != nil {
		t.Fatal(err)
	}
	f.Fork(1)
	if f.ApplyBlock(f.Produce()) == nil {
		t.Error("the audit accepted a second block 1")
	}
}

func TestFeesOfAnotherOperatorAreReported(t *testing.T) {
	f := newFixture(t)
	f.produceBlock(
		f.NewOperations(bob, protocol.PlaceOrder{Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1_000, Quantity: 500_000}),
		f.NewDeposit(alice, replaytest.USD, 900_000, "buy 500 KAL @ 1"))
	f.produceEmptyBlocks(18)
	f.modifyEvents = func(*event.Block) { // Block 20 distributes the fees.
		operators := f.getRegistry().Operators()
		operators[0].Fees[replaytest.KAL]++
		operators[1].Fees[replaytest.KAL]--
	}
	f.produceBlock()
	f.expectViolations(Conditions{}, "P3 received fees of 0.251 KAL, expected a share of at most 0.250 KAL")
}

func TestFeesOfASilentSignerAreReported(t *testing.T) {
	f := newFixture(t)
	f.silentNodeCount = operatorCount
	f.produceEmptyBlocks(30)
	f.produceBlock(
		f.NewOperations(bob, protocol.PlaceOrder{Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1_000, Quantity: 500_000}),
		f.NewDeposit(alice, replaytest.USD, 900_000, "buy 500 KAL @ 1"))
	f.modifyEvents = func(*event.Block) {
		f.getRegistry().Operators()[0].Fees = []uint64{replaytest.KAL: 1}
		f.getRegistry().PooledFees()[replaytest.KAL]--
	}
	// The operation gives the block its own copy of the operator.
	f.produceBlock(f.NewOperations(f.getRegistry().Operators()[0].Owner, protocol.SetEndpoint{Endpoint: "host:1"}))
	f.expectViolations(Conditions{}, "P3 received fees of 0.001 KAL, expected a share of at most 0.000 KAL")
}

func TestWithdrawalThatIsRepeatedAfterACompactionIsReported(t *testing.T) {
	f := newFixture(t)
	request := protocol.Withdraw{Asset: replaytest.USD, Amount: 2_000, To: alice}
	withdrawals := f.NewOperations(alice, request, request)
	f.produceBlock(f.NewDeposit(alice, replaytest.USD, 10_000, ""), withdrawals)
	f.drainBatches()
	f.expectViolations(Conditions{})
	f.Payouts.deleteRecordsUpTo(f.Height())
	f.produceBlock(withdrawals)
	f.expectViolations(Conditions{}, "P6 already used")
}
