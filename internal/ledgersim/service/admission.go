package service

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
)

// A larger batch costs less for each signature, but leaves cores idle and keeps other requests
// waiting (journal/ledger-admission.md).
const (
	signaturesPerBatchMin = 128
	signaturesPerBatchMax = 1024
)

// candidateBytesMax bounds the decoded transactions on their way to the mempool. A body of empty
// operations grows twentyfold when it is decoded, so the bound on uploads is not enough.
const candidateBytesMax = 160 << 20

// submitEncoded offers a client's encoded signed transactions to the mempool in order. It holds the
// mutex only to screen and to admit them.
func (p *Producer) submitEncoded(ctx context.Context, clientKey string, transactions [][]byte) ([]ledger.SubmitResult, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	memory := p.candidateMemory.Reserve(clientKey, 0, func() { cancel(httpserve.ErrEvicted) })
	defer memory.Release()
	candidates, memoryBytes := make([]ledgersim.Candidate, len(transactions)), 0
	for index, encoded := range transactions {
		// Without the copy, one small pending transaction would keep its whole request in memory.
		candidates[index] = ledgersim.DecodeCandidate(p.genesis.ChainID, p.genesis.Coins, slices.Clone(encoded))
		memoryBytes += candidates[index].GetMemoryBytes()
		memory.Resize(memoryBytes)
		if ctx.Err() != nil {
			return nil, &statusError{context.Cause(ctx), http.StatusServiceUnavailable}
		}
	}
	err := p.useLedger(func() error {
		p.ledger.ScreenCandidates(candidates)
		return nil
	})
	if err != nil {
		return nil, err
	}
	ledgersim.VerifyPriorityCandidates(candidates)
	if err := p.verifier.verifyCandidates(ctx, candidates); err != nil {
		return nil, &statusError{err, http.StatusServiceUnavailable}
	}
	results, err := readLedger(p, func(current *ledgersim.Ledger) []ledger.SubmitResult {
		results := current.AdmitCandidates(candidates)
		p.stats.recordResults(candidates, results)
		return results
	})
	if ctx.Err() != nil {
		// If the leadership has ended, no block will come from this mempool.
		return nil, &statusError{context.Cause(ctx), http.StatusServiceUnavailable}
	}
	return results, err
}

// verifier spreads signature verification over the cores. Requests take turns for its slots, one
// batch at a time, so a small request waits for one batch of each large one and not for all of them.
type verifier struct {
	slots chan struct{}
}

func newVerifier() *verifier { return &verifier{slots: make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (v *verifier) verifyCandidates(ctx context.Context, candidates []ledgersim.Candidate) error {
	batchSize := min(max(len(candidates)/cap(v.slots), signaturesPerBatchMin), signaturesPerBatchMax)
	var batches sync.WaitGroup
	defer batches.Wait()
	for len(candidates) > 0 {
		length, signatureCount := 0, 0
		for ; length < len(candidates) && signatureCount < batchSize; length++ {
			signatureCount += candidates[length].CountUnverifiedSignatures()
		}
		batch := candidates[:length]
		candidates = candidates[length:]
		if signatureCount == 0 {
			break
		}
		select {
		case v.slots <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		batches.Go(func() {
			ledgersim.VerifyCandidates(batch)
			<-v.slots
		})
	}
	return nil
}
