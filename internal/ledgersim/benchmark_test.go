package ledgersim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// BenchmarkVerifyCandidates measures the floor of admission: the time for one signature, by batch size.
func BenchmarkVerifyCandidates(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	drawers := map[string]func() uint64{"zipf": rand.NewZipf(random, 1.01, 1, 999_999).Uint64, "uniform": random.Uint64}
	for _, distribution := range []string{"zipf", "uniform"} {
		candidates := make([]ledgersim.Candidate, 4096)
		for index := range candidates {
			signed := signOperations(ledgertest.NewKey(int(drawers[distribution]())), 0, uint64(index), newData(""))
			candidates[index] = ledgersim.DecodeCandidate(ledgertest.ChainID, nil, ledger.ProfileStandard, signed.Encode())
		}
		for _, batchSize := range []int{1, 71, 256, 1024} {
			b.Run(fmt.Sprintf("%s/%d", distribution, batchSize), func(b *testing.B) {
				for b.Loop() {
					for batch := range slices.Chunk(slices.Clone(candidates), batchSize) {
						ledgersim.VerifyCandidates(batch)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(candidates)), "us/signature")
			})
		}
	}
}

// BenchmarkMempool measures admission without signatures, and block production, with 100,000 senders of uneven
// balances. Between two blocks they offer one block of single-operation transactions, or twice that to a full mempool.
func BenchmarkMempool(b *testing.B) {
	const senderCount, blockTransactionCount = 100_000, 65_000
	for _, load := range []struct {
		name                       string
		backlogCount, offeredCount int
	}{{"full_block", 0, blockTransactionCount}, {"full_mempool", 4 * blockTransactionCount, 2 * blockTransactionCount}} {
		b.Run(load.name, func(b *testing.B) {
			random, balances := rand.New(rand.NewPCG(1, 1)), make([]uint64, 1+senderCount)
			for index := range balances {
				balances[index] = 1 << random.IntN(24)
			}
			f := newUnsignedFixture(balances, ledgersim.Options{})
			var admission, slowestAdmission, production, sweep time.Duration
			offerTransactions := func(count int) {
				for senders := range slices.Chunk(slices.Concat(random.Perm(senderCount), random.Perm(senderCount),
					random.Perm(senderCount))[:count], 1_000) {
					var candidates []ledgersim.Candidate
					for _, index := range senders {
						sequence := f.GetAccount(f.addresses[1+index]).PendingSequences[0]
						encoded := f.newTransaction(1+index, sequence, newFiller(18)).Encode()
						candidates = append(candidates, ledgersim.DecodeCandidate(ledgertest.ChainID, nil, ledger.ProfileStandard, encoded))
					}
					start := time.Now()
					ledgersim.AdmitTrusted(f.Ledger, candidates)
					admission, slowestAdmission = admission+time.Since(start), max(slowestAdmission, time.Since(start))
				}
			}
			offerTransactions(load.backlogCount)
			admission, slowestAdmission = 0, 0
			includedCount := 0
			for b.Loop() {
				offerTransactions(load.offeredCount)
				pendingCount, start := f.CountPending(), time.Now()
				f.ProduceBlock(0)
				production += time.Since(start)
				start = time.Now()
				includedCount += pendingCount - f.CountPending()
				sweep += time.Since(start)
			}
			b.ReportMetric(float64(admission.Nanoseconds())/float64(b.N*load.offeredCount), "ns/admission")
			b.ReportMetric(float64(slowestAdmission.Microseconds())/1e3, "ms/slowest-1000-admissions")
			b.ReportMetric(float64(production.Microseconds())/1e3/float64(b.N), "ms/block")
			b.ReportMetric(float64(sweep.Microseconds())/1e3/float64(b.N), "ms/sweep")
			b.ReportMetric(float64(includedCount)/float64(b.N), "transactions/block")
		})
	}
}

// BenchmarkFork measures a fork of two blocks, each with 5,000 transactions of 100,000 senders, beside an ordinary block.
func BenchmarkFork(b *testing.B) {
	const senderCount, blockTransactionCount = 100_000, 5_000
	random := rand.New(rand.NewPCG(1, 1))
	f := newUnsignedFixture(slices.Repeat([]uint64{1000}, 1+senderCount), ledgersim.Options{})
	f.UpgradeHeaders()
	offerTransactions := func() {
		var candidates []ledgersim.Candidate
		for _, index := range random.Perm(senderCount)[:blockTransactionCount] {
			encoded := f.newTransaction(1+index, f.GetAccount(f.addresses[1+index]).PendingSequences[0], newFiller(18)).Encode()
			candidates = append(candidates, ledgersim.DecodeCandidate(ledgertest.ChainID, nil, ledger.ProfileStandard, encoded))
		}
		ledgersim.AdmitTrusted(f.Ledger, candidates)
	}
	var production, forking time.Duration
	for b.Loop() {
		for range ledger.FinalityDepth {
			offerTransactions()
			start := time.Now()
			f.ProduceBlock(0)
			production += time.Since(start)
		}
		offerTransactions()
		start := time.Now()
		if _, _, err := f.Fork(ledger.FinalityDepth, ledgerapi.ForkReorder, 0); err != nil {
			b.Fatal(err)
		}
		forking += time.Since(start)
	}
	b.ReportMetric(production.Seconds()*1000/float64(b.N*ledger.FinalityDepth), "ms/block")
	b.ReportMetric(forking.Seconds()*1000/float64(b.N), "ms/fork")
}
