package service_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const benchmarkAccountCount = 1_000_000

// loadGenerator signs single-operation transactions of a million accounts.
type loadGenerator struct {
	*servicetest.Fixture
	drawSender func() uint64
	sequences  []uint64
}

// newLoadGenerator draws senders uniformly, or from a Zipf distribution in which the busiest sends about 7%.
func newLoadGenerator(b *testing.B, isUniform bool) *loadGenerator {
	random := rand.New(rand.NewPCG(1, 1))
	drawSender := rand.NewZipf(random, 1.01, 1, benchmarkAccountCount-1).Uint64
	if isUniform {
		drawSender = func() uint64 { return random.Uint64N(benchmarkAccountCount) }
	}
	return &loadGenerator{servicetest.NewFixture(b, 1+benchmarkAccountCount, service.Config{}),
		drawSender, make([]uint64, benchmarkAccountCount)}
}

func (g *loadGenerator) signTransactions(count int) []*ledger.SignedTransaction {
	transactions := make([]*ledger.SignedTransaction, count)
	for index := range transactions {
		sender := g.drawSender()
		transactions[index] = ledgertest.SignOperations(g.Keys[1+sender], 1, g.sequences[sender],
			ledgertest.NewData("an order of 20 bytes"))
		g.sequences[sender]++
	}
	return transactions
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// stageTimer sums the wall time of each stage and the CPU time of all.
type stageTimer map[string]time.Duration

func (s stageTimer) timeStage(name string, run func()) {
	startTime, startCPUTime := time.Now(), getProcessCPUTime()
	run()
	s[name] += time.Since(startTime)
	s["cpu"] += getProcessCPUTime() - startCPUTime
}

func (s stageTimer) reportStages(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, total := range s {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), name+"-ms")
	}
}

// BenchmarkBlock times one block from submission over HTTP to its arrival at 100 subscribers. The
// client and the subscribers run in the same process.
func BenchmarkBlock(b *testing.B) {
	for _, distribution := range []string{"zipf", "uniform"} {
		for _, transactionCount := range []int{30_000, 150_000} {
			b.Run(fmt.Sprintf("%s/%d", distribution, transactionCount), func(b *testing.B) {
				generator, timer := newLoadGenerator(b, distribution == "uniform"), stageTimer{}
				var delivered sync.WaitGroup
				for range 100 {
					go func() {
						_ = generator.Client.FollowBlocks(b.Context(), 1,
							func(ledger.BlockUpdate) error { delivered.Done(); return nil })
					}()
				}
				for b.Loop() {
					transactions := generator.signTransactions(transactionCount)
					delivered.Add(100)
					timer.timeStage("admit", func() { generator.SubmitTransactions(generator.Client, transactions...) })
					timer.timeStage("produce", func() { generator.ProduceBlocks(1) })
					timer.timeStage("deliver", delivered.Wait)
					timer.timeStage("index",
						func() { require.Value(generator.Client.GetTransactionStatus(b.Context(), ledger.Hash{})) })
				}
				timer.reportStages(b)
			})
		}
	}
}

// BenchmarkCustodyBatch times the submission of a full batch with 71 signatures while another client
// submits 30,000 transactions, and then that of a duplicate.
func BenchmarkCustodyBatch(b *testing.B) {
	generator, timer := newLoadGenerator(b, false), stageTimer{}
	custody, signers := generator.Keys[0], generator.Keys[1:101]
	handover := []ledger.Operation{{Authority: ledgertest.NewAuthority(71, signers...)}}
	generator.SubmitTransactions(generator.Client, ledgertest.SignOperations(custody, 0, 0, handover))
	transaction := ledger.Transaction{
		Sender: custody.Address(), AuthorityVersion: 1, Operations: ledgertest.NewTransfers(500, servicetest.Recipient, 1),
	}
	for b.Loop() {
		transaction.Anchor, transaction.Sequence = generator.ProduceBlocks(1), transaction.Sequence+1
		batch := ledger.SignTransaction(ledgertest.ChainID, transaction, signers[:71]...)
		load := generator.signTransactions(30_000)
		var loading sync.WaitGroup
		loading.Go(func() { require.Value(generator.Client.SubmitTransactions(b.Context(), load...)) })
		time.Sleep(20*time.Millisecond + rand.N(50*time.Millisecond))
		timer.timeStage("first", func() { generator.SubmitTransactions(generator.Client, batch) })
		loading.Wait()
		timer.timeStage("duplicate", func() { require.Value(generator.Client.SubmitTransactions(b.Context(), batch)) })
	}
	delete(timer, "cpu")
	timer.reportStages(b)
}

// BenchmarkRecovery times a fork of two blocks of 150,000 transactions, and a restart that replays them.
func BenchmarkRecovery(b *testing.B) {
	generator, timer := newLoadGenerator(b, false), stageTimer{}
	for b.Loop() {
		for range 2 {
			generator.SubmitTransactions(generator.Client, generator.signTransactions(150_000)...)
			generator.ProduceBlocks(1)
		}
		timer.timeStage("fork", func() { require.Value(generator.Fork(2, ledgerapi.ForkReorder)) })
		timer.timeStage("restart", generator.RestartServer)
	}
	timer.reportStages(b)
}
