package ledgersim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
)

// BenchmarkVerifyCandidates measures the floor of admission: the time for one signature, by batch size.
func BenchmarkVerifyCandidates(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	drawers := map[string]func() uint64{"zipf": rand.NewZipf(random, 1.01, 1, 999_999).Uint64, "uniform": random.Uint64}
	for _, distribution := range []string{"zipf", "uniform"} {
		candidates := make([]ledgersim.Candidate, 4096)
		for index := range candidates {
			signed := signOperations(ledgertest.NewKey(int(drawers[distribution]())), 0, uint64(index), newData(""))
			candidates[index] = ledgersim.DecodeCandidate(ledgertest.ChainID, nil, signed.Encode())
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
