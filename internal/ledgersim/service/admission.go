package service

import (
	"runtime"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
)

// A larger batch costs less for each signature, but leaves cores idle and keeps other requests
// waiting (journal/ledger-admission.md).
const (
	signaturesPerBatchMin = 128
	signaturesPerBatchMax = 1024
)

// submitEncoded offers encoded signed transactions to the mempool in order. It holds the mutex only
// to screen and to admit them.
func (p *Producer) submitEncoded(transactions [][]byte) ([]ledger.SubmitResult, error) {
	candidates := make([]ledgersim.Candidate, len(transactions))
	for index, encoded := range transactions {
		// Without the copy, one small pending transaction would keep its whole request in memory.
		candidates[index] = ledgersim.DecodeCandidate(p.genesis.ChainID, p.genesis.Coins, slices.Clone(encoded))
	}
	err := p.useLedger(func() error {
		p.ledger.ScreenCandidates(candidates)
		return nil
	})
	if err != nil {
		return nil, err
	}
	p.verifier.verifyCandidates(candidates)
	return readLedger(p, func(current *ledgersim.Ledger) []ledger.SubmitResult {
		results := current.AdmitCandidates(candidates)
		p.stats.recordResults(candidates, results)
		return results
	})
}

// verifier spreads signature verification over the cores. Requests take turns for its slots, one
// batch at a time, so a small request waits for one batch of each large one and not for all of them.
type verifier struct {
	slots chan struct{}
}

func newVerifier() *verifier { return &verifier{slots: make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (v *verifier) verifyCandidates(candidates []ledgersim.Candidate) {
	batchSize := min(max(len(candidates)/cap(v.slots), signaturesPerBatchMin), signaturesPerBatchMax)
	var batches sync.WaitGroup
	for len(candidates) > 0 {
		length, signatureCount := 0, 0
		for ; length < len(candidates) && signatureCount < batchSize; length++ {
			signatureCount += candidates[length].CountUnverifiedSignatures()
		}
		batch := candidates[:length]
		if candidates = candidates[length:]; signatureCount == 0 {
			break
		}
		v.slots <- struct{}{}
		batches.Go(func() {
			ledgersim.VerifyCandidates(batch)
			<-v.slots
		})
	}
	batches.Wait()
}
