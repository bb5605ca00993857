package audit

import (
	"maps"
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const lateViolation = "P2 past the deadline"

// evictTraders produces two blocks. The second evicts the bids of traderCount traders.
func (f *fixture) evictTraders(traderCount int) {
	// At a price of 0.001 the limit is 10 USD, which 40 bids of 0.25 USD fill.
	const survivorCount = 40
	var transactions []ledger.IncludedTransaction
	for index := range traderCount + survivorCount {
		trader := ledger.Address{1, byte(index), byte(index >> 8)}
		bid := protocol.PlaceOrder{Market: replaytest.KALUSD, Price: 1_000, Quantity: 250}
		transactions = append(transactions, f.NewDeposit(trader, replaytest.USD, 250, ""), f.NewOperations(trader, bid))
	}
	f.produceBlock(transactions...)
	f.produceBlock(f.newPriceFeeds(1)...)
}

func (f *fixture) expectLateBlocks(conditions Conditions, latencyBlocks uint64, expected map[DelayCause]int) {
	f.t.Helper()
	report := f.expectViolations(conditions)
	actual := report.Evidence.P2.LateBlocksByCause
	if report.RefundLatencyBlocks.Max != latencyBlocks || !maps.Equal(actual, expected) {
		f.t.Errorf("latency is %+v with causes %v, expected %d with %v",
			report.RefundLatencyBlocks, actual, latencyBlocks, expected)
	}
}

func TestTwentyThousandRefundsHaveNoSlack(t *testing.T) {
	t.Run("on time", func(t *testing.T) {
		f := newFixture(t)
		f.evictTraders(20_000)
		f.drainBatches()
		f.expectLateBlocks(Conditions{}, 40, nil)
	})
	t.Run("one unused block", func(t *testing.T) {
		f := newFixture(t)
		f.evictTraders(20_000)
		f.produceEmptyBlocks(1)
		f.drainBatches()
		f.expectViolations(Conditions{}, "P2 explain 0 of the 1 blocks past the deadline; blocks [3] are")
	})
	t.Run("more transfers than slots", func(t *testing.T) {
		f := newFixture(t)
		f.requestWithdrawal()
		f.evictTraders(20_500)
		f.drainBatches()
		f.expectLateBlocks(Conditions{}, 42, map[DelayCause]int{CauseVolume: 1, CauseEarlierTransfers: 1})
	})
}

func TestUnpaidRefundIsLateOnceItsLastBlockIsFinal(t *testing.T) {
	f := newFixture(t)
	f.evictTraders(1)
	f.produceEmptyBlocks(refundDeadlineBlocks - 1)
	f.expectViolations(Conditions{})
	f.produceEmptyBlocks(1)
	f.expectViolations(Conditions{}, lateViolation)
}

func TestTheftStopsTheDeadlineButHidesNoEarlierViolation(t *testing.T) {
	for blocksBeforeTheft, expected := range map[int][]string{
		39: {unsealedViolation}, 40: {unsealedViolation, lateViolation},
	} {
		f := newFixture(t)
		f.evictTraders(1)
		f.produceEmptyBlocks(blocksBeforeTheft)
		theft := f.signBatches()[0]
		theft.Operations = make([]ledger.Operation, 1)
		f.produceBlock(theft)
		f.produceEmptyBlocks(5)
		f.expectViolations(Conditions{}, expected...)
	}
}

func TestEachLateBlockNeedsItsOwnCause(t *testing.T) {
	f := newFixture(t)
	custody := f.genesis.Custody.Address
	f.evictTraders(ledger.TransfersPerBlockMax - 1)
	for range 2 {
		f.produceBlock(f.NewDeposit(alice, replaytest.USD, 1, ""), f.NewDeposit(bob, replaytest.USD, 1, ""))
	}
	f.produceEmptyBlocks(refundDeadlineBlocks - 1)
	f.drainBatches()
	for cause, conditions := range map[DelayCause]Conditions{
		CauseFork:       {Forks: []ledgerapi.Fork{{FirstHeight: 2, TipHeight: 4}}},
		CauseHold:       {Holds: []ledgerapi.Hold{{Address: custody, FirstHeight: 9, LastHeight: 10}}},
		CauseOutage:     {Outages: []HeightRange{{First: 42, Last: 43}}},
		CauseFinality:   {WaitsForFinality: true},
		CauseNoPriority: {LacksCustodyPriority: true},
	} {
		f.expectLateBlocks(conditions, 42, map[DelayCause]int{cause: 2})
	}
	for _, conditions := range []Conditions{
		{},
		{Forks: []ledgerapi.Fork{{FirstHeight: 1, TipHeight: 3}}},
		{Holds: []ledgerapi.Hold{{Address: alice, IsActive: true}}},
		{Outages: []HeightRange{{First: 43, Last: 99}}},
		{Outages: []HeightRange{{First: 9, Last: 9}},
			Holds: []ledgerapi.Hold{{Address: custody, FirstHeight: 9, LastHeight: 9}}},
	} {
		f.expectViolations(conditions, lateViolation)
	}
}

func TestMissingHeartbeatsExplainADelayOnlyBelowTheThreshold(t *testing.T) {
	runOutage := func(silentNodeCount int) *fixture {
		f := newFixture(t)
		f.evictTraders(1)
		f.silentNodeCount = silentNodeCount
		f.produceEmptyBlocks(50)
		f.drainBatches()
		return f
	}
	runOutage(1).expectViolations(Conditions{}, lateViolation)
	runOutage(2).expectLateBlocks(Conditions{}, 51, map[DelayCause]int{CauseOutage: 11})
}

func TestExcusedDelayIsReportedAsAMissedDeadline(t *testing.T) {
	f := newFixture(t)
	f.evictTraders(1)
	f.silentNodeCount = 2
	f.produceEmptyBlocks(50)
	f.drainBatches()
	report := f.expectViolations(Conditions{})
	var excused []ExcusedBlock
	for offset := range uint64(11) {
		excused = append(excused, ExcusedBlock{3 + offset, CauseOutage})
	}
	require.Equal(t, []MissedDeadline{
		{Height: 2, RefundCount: 1, LatencyBlocks: 51, DeadlineBlocks: 40, LateBlocksByCause: map[DelayCause]int{CauseOutage: 11}, ExcusedBlocks: excused},
	}, report.MissedDeadlines)
	var text strings.Builder
	report.WriteText(&text)
	if matched := regexp.MustCompile(`(?s)P2 refund deadline +MISSED.*51 blocks instead of 40.*outage`).MatchString(text.String()); !matched ||
		strings.Contains(text.String(), "No violations") {
		t.Errorf("the report does not call the deadline missed:\n%s", &text)
	}
}

// RULES-1: version 5 leaves 100 slots of each paced block empty.
func TestEmptySlotsOfAnEarlierEvictionExcuseNoLaterOne(t *testing.T) {
	for rulesVersion, expected := range map[uint64][]string{5: {lateViolation}, protocol.SupportedRulesVersion: nil} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.RulesVersion] = rulesVersion
		f := newFixtureAt(t, genesis)
		var transactions []ledger.IncludedTransaction
		for index := range 25_000 {
			trader, bid := ledger.Address{1, byte(index), byte(index >> 8)}, protocol.PlaceOrder{Market: replaytest.KALUSD, Price: 1_000, Quantity: 250}
			transactions = append(transactions, f.NewDeposit(trader, replaytest.USD, 250, ""), f.NewOperations(trader, bid))
		}
		f.produceBlock(transactions...)
		f.produceBlock(f.newPriceFeeds(500)...)
		for range 9 {
			f.produceBlock(f.signBatches()...)
		}
		f.produceBlock(append(f.signBatches(), f.newPriceFeeds(1)...)...)
		f.drainBatches()
		require.Equal(t, 19_960, f.expectViolations(Conditions{}, expected...).Evidence.P2.RefundsPerEvictionMax)
	}
}
