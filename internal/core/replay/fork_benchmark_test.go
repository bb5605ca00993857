package replay_test

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/hugepage"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// BenchmarkFork times a fork of two blocks at the peak load of the fast profile, in its largest state. The replacements have
// the orphans' transactions in another order.
func BenchmarkFork(b *testing.B) {
	const quoteCount, callCount = 71_000 / 4, 15_000 / 4
	hugepage.AdviseHeap()
	c := newSustainedChain(b)
	drawLadder := c.newMakerSource()
	drawCall := c.newCallSource(orderShape{traderCount: 100_000, marketCount: primaryMarketCount, offset: marketPrice / 200, width: 200, quantity: 50})
	drawTransactions := func() (transactions []ledger.IncludedTransaction) {
		for index := range quoteCount/100 + callCount {
			draw := drawCall
			if index >= callCount {
				draw = drawLadder
			}
			trader, operations := draw()
			transactions = append(transactions, c.producer.NewOperations(computeTraderAddress(trader), operations...))
		}
		return transactions
	}
	produceShuffled := func(transactions []ledger.IncludedTransaction) *replay.VerifiedBlock {
		c.random.Shuffle(len(transactions), func(i, j int) { transactions[i], transactions[j] = transactions[j], transactions[i] })
		c.producer.ClockOffsetMs += int64(c.producer.IntervalMs) - ledger.DefaultIntervalMs
		return require.Value(c.Verifier().VerifyBlock(c.producer.Produce(transactions...)))
	}
	durations := map[string]time.Duration{}
	timeStep := func(name string, step func()) {
		startTime := time.Now()
		step()
		durations[name] += time.Since(startTime)
	}
	for range warmUpBlockCount {
		require.Value(c.ApplyVerified(produceShuffled(drawTransactions())))
	}
	for b.Loop() {
		first, second := drawTransactions(), drawTransactions()
		require.Value(c.ApplyVerified(produceShuffled(first)))
		ordinary := produceShuffled(second)
		timeStep("block-ms", func() { require.Value(c.ApplyVerified(ordinary)) })
		c.producer.Fork(ledger.FinalityDepth)
		branch := []*replay.VerifiedBlock{produceShuffled(first), produceShuffled(second), produceShuffled(drawTransactions())}
		timeStep("undo-ms", func() {
			c.State().Rollback()
			c.State().Rollback()
		})
		for index, name := range []string{"first-ms", "second-ms", "head-ms"} {
			timeStep(name, func() { require.Value(c.ApplyVerified(branch[index])) })
		}
	}
	for name, duration := range durations {
		b.ReportMetric(duration.Seconds()*1e3/float64(b.N), name)
	}
}
