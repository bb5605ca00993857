package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// operatorCount gives a limit of 10,000 KAL, which is 10,000 USD at the initial price, and a threshold of 3 nodes.
const operatorCount = 4

// These are the durations of the standard profile.
const refundDeadlineBlocks, stallBlocksMax = 40, 100

var (
	alice = replaytest.TraderAddress(0)
	bob   = replaytest.TraderAddress(1)
)

// fixture audits a chain whose blocks the test composes, so that it can play a faulty ledger or faulty signers.
type fixture struct {
	*Auditor
	*replaytest.Producer
	t testing.TB
	// modifyEvents, if set, plays a bug in the state machine in the next block.
	modifyEvents func(*event.Block)
	afterBlock   func(*fixture)
	// silentNodeCount nodes send no heartbeats.
	silentNodeCount int
	// lagBlocks is the lag that the heartbeats report.
	lagBlocks uint64
}

func newFixture(t testing.TB) *fixture {
	return newFixtureAt(t, replaytest.NewGenesis(operatorCount, 2))
}

func newFixtureAt(t testing.TB, genesis *protocol.Genesis) *fixture {
	auditor, err := New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return &fixture{Auditor: auditor, Producer: replaytest.NewProducer(genesis), t: t}
}

func (f *fixture) produceBlock(transactions ...ledger.IncludedTransaction) {
	f.t.Helper()
	if f.Height()%f.genesis.Parameters[protocol.HeartbeatIntervalBlocks] == 0 ||
		f.chain.State().Signers().AwaitsConfirmation() {
		final := f.findBlock(ledger.ComputeFinalHeight(f.Height() - f.lagBlocks)).Checkpoint
		transactions = append(transactions, f.NewHeartbeats(final)[f.silentNodeCount:]...)
	}
	parent := f.getRegistry()
	events, err := f.chain.Apply(f.Produce(transactions...))
	if err != nil {
		f.t.Fatal(err)
	}
	if f.modifyEvents != nil {
		f.modifyEvents(events)
		f.modifyEvents = nil
	}
	f.auditEvents(events, parent)
	if f.afterBlock != nil {
		f.afterBlock(f)
	}
}

func (f *fixture) produceEmptyBlocks(count int) {
	for range count {
		f.produceBlock()
	}
}

// signBatches returns the outstanding batches that fit into one block.
func (f *fixture) signBatches() (transactions []ledger.IncludedTransaction) {
	transferCount := 0
	for _, batch := range f.chain.State().Payouts().Outstanding() {
		transferCount += len(batch.Payouts)
		if transferCount > ledger.TransfersPerBlockMax {
			break
		}
		transactions = append(transactions, replaytest.IncludeBatch(batch))
	}
	return transactions
}

func (f *fixture) drainBatches() {
	for len(f.signBatches()) > 0 {
		f.produceBlock(f.signBatches()...)
	}
}

// requestWithdrawal produces a block in which alice deposits 10 USD and withdraws 4.
func (f *fixture) requestWithdrawal(others ...ledger.IncludedTransaction) {
	f.produceBlock(append(others, f.NewDeposit(alice, replaytest.USD, 10_000, ""),
		f.NewOperations(alice, protocol.Withdraw{Asset: replaytest.USD, Amount: 4_000, To: alice}))...)
}

// newPriceFeeds returns every operator's report that all markets are at price.
func (f *fixture) newPriceFeeds(price uint64) (feeds []ledger.IncludedTransaction) {
	feed := protocol.PriceFeed{Prices: slices.Repeat([]uint64{price}, len(f.genesis.Markets))}
	for index := range operatorCount {
		feeds = append(feeds, f.NewOperations(replaytest.OwnerKey(index).Address(), feed))
	}
	return feeds
}

// expectViolations checks that each violation of report matches one of expected and the reverse.
// An entry of expected is a promise, a space and a part of the message.
func expectViolations(t testing.TB, report *Report, expected ...string) *Report {
	t.Helper()
	isMatched := make([]bool, len(expected))
	for _, violation := range report.Violations {
		index := slices.IndexFunc(expected, func(entry string) bool {
			promise, text, _ := strings.Cut(entry, " ")
			return violation.Promise == Promise(promise) && strings.Contains(violation.Message, text)
		})
		if index < 0 {
			t.Fatalf("unexpected violation: %s", violation)
		}
		isMatched[index] = true
	}
	if index := slices.Index(isMatched, false); index >= 0 {
		t.Fatalf("violations are %v, expected one that matches %q", report.Violations, expected[index])
	}
	return report
}

func (f *fixture) expectViolations(conditions Conditions, expected ...string) *Report {
	f.t.Helper()
	return expectViolations(f.t, f.BuildReport(conditions), expected...)
}
