package service

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// A larger batch costs less for each signature, but leaves cores idle and keeps other requests
// waiting (journal/ledger-admission.md).
const (
	signaturesPerBatchMin = 128
	signaturesPerBatchMax = 1024
)

// duplicateTimeout is all that a forged copy of a batch can delay the real one.
const duplicateTimeout = 10 * time.Millisecond

// signatureBytes is less than any valid transaction takes.
const signatureBytes = len(ledger.PublicKey{}) + len(ledger.Signature{})

// candidateBytesMax bounds each class's decoded transactions on their way to the mempool. A body of empty
// operations grows twentyfold when it is decoded, so the bound on uploads is not enough.
const candidateBytesMax = 160 << 20

// admission takes submitted transactions into the leader's mempool. It is safe for concurrent use.
type admission struct {
	replica         *replica
	candidateMemory httpapi.ClassBudgets
	verifier        *verifier
	// priorityAdmissions holds a channel that closes at its end for each priority transaction that is being admitted, by its id.
	priorityAdmissions sync.Map
}

func newAdmission(local *replica) *admission {
	return &admission{
		replica: local, candidateMemory: httpapi.NewClassBudgets(candidateBytesMax), verifier: newVerifier(local.isBlockLate),
	}
}

func (a *admission) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		httpapi.WriteError(writer, httpapi.NewBadRequest(fmt.Errorf("read the request body: %w", err)))
		return
	}
	transactions, err := splitSubmission(body)
	if err != nil {
		httpapi.WriteError(writer, httpapi.NewBadRequest(err))
		return
	}
	var results []ledger.SubmitResult
	err = a.useCandidates(request.Context(), httpapi.GetClient(request), transactions, func(ctx context.Context, candidates []ledgersim.Candidate) (err error) {
		results, err = a.admitCandidates(ctx, candidates)
		return err
	})
	encodeResults := ledgerapi.EncodeResults
	if request.URL.Query().Get("results") == ledgerapi.CompactResults {
		encodeResults = ledgerapi.EncodeCompactResults
	}
	httpapi.WriteBytes(writer, encodeResults(results), err)
}

func splitSubmission(body []byte) ([][]byte, error) {
	transactions, err := ledgerapi.SplitSubmission(body)
	// A result for each of them would take a hundred times the memory and the bandwidth that the body was charged for.
	if len(transactions) > 1+len(body)/signatureBytes {
		err = fmt.Errorf("submission has %d transactions in %d bytes, but a signature alone takes %d", len(transactions), len(body), signatureBytes)
	}
	return transactions, err
}

// useCandidates decodes transactions and calls use, within the memory budget of client.
func (a *admission) useCandidates(
	ctx context.Context, client httpapi.ClientIdentity, transactions [][]byte, use func(context.Context, []ledgersim.Candidate) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	memory := a.candidateMemory[client.Class].Reserve(client.Key, 0, func() { cancel(httpserve.ErrEvicted) })
	defer memory.Release()
	candidates, memoryBytes := make([]ledgersim.Candidate, len(transactions)), 0
	for index, encoded := range transactions {
		// Without the copy, one small pending transaction would keep its whole request in memory.
		candidates[index] = ledgersim.DecodeCandidate(a.replica.genesis.ChainID, a.replica.genesis.Coins, a.replica.genesis.Profile, slices.Clone(encoded))
		memoryBytes += candidates[index].GetMemoryBytes()
		memory.Resize(memoryBytes)
		if ctx.Err() != nil {
			return httpapi.WithStatus(context.Cause(ctx), http.StatusServiceUnavailable)
		}
	}
	return use(ctx, candidates)
}

// verifySubmission reports whether every signature in the body of a submission is valid. A follower calls it to spare its leader
// over half of a transaction's cost. It leaves a priority account's transactions to the leader, which skips their duplicates and their queue.
func (a *admission) verifySubmission(ctx context.Context, client httpapi.ClientIdentity, body []byte) (isVerified bool) {
	transactions, err := splitSubmission(body)
	if err != nil || client.Class == egress.ClassSigner {
		return false
	}
	_ = a.useCandidates(ctx, client, transactions, func(ctx context.Context, candidates []ledgersim.Candidate) error { // The leader reports any error.
		hasPriority := slices.ContainsFunc(candidates, func(candidate ledgersim.Candidate) bool {
			return slices.Contains(a.replica.listCustodyCandidates(), candidate.Sender())
		})
		isVerified = !hasPriority && a.verifier.verifyCandidates(ctx, candidates) == nil &&
			!slices.ContainsFunc(candidates, func(candidate ledgersim.Candidate) bool { return candidate.IsRefused() })
		return nil
	})
	return isVerified
}

// verifiedKey marks the context of a submission for which another replica's verifySubmission was true. No client can set it.
type verifiedKey struct{}

func markVerified(ctx context.Context) context.Context {
	return context.WithValue(ctx, verifiedKey{}, true)
}

// admitCandidates offers candidates to the mempool in order. It holds the mutex only to screen and to admit them.
func (a *admission) admitCandidates(ctx context.Context, candidates []ledgersim.Candidate) ([]ledger.SubmitResult, error) {
	if ctx.Value(verifiedKey{}) != nil {
		ledgersim.TrustCandidates(candidates)
	}
	screenCandidates := func(current *ledgersim.Ledger) struct{} {
		current.SetRestricted(a.replica.isRestricted())
		current.ScreenCandidates(candidates)
		return struct{}{}
	}
	_, uncommittedAtScreening, err := readLedger(&a.replica.state, screenCandidates)
	if err == nil && len(candidates) == 1 && candidates[0].IsPriority() {
		endAdmission, hasWaited := a.waitForDuplicate(candidates[0].ID())
		defer endAdmission()
		if hasWaited {
			_, uncommittedAtScreening, err = readLedger(&a.replica.state, screenCandidates)
		}
	}
	if err != nil {
		return nil, err
	}
	ledgersim.VerifyPriorityCandidates(candidates)
	if err := a.verifier.verifyCandidates(ctx, candidates); err != nil {
		return nil, httpapi.WithStatus(err, http.StatusServiceUnavailable)
	}
	ledgersim.ResolveAnchors(candidates, a.replica.feed.GetTip()[0].Height, a.replica.findFinalHash)
	results, uncommitted, err := readLedger(&a.replica.state, func(current *ledgersim.Ledger) []ledger.SubmitResult {
		return current.AdmitCandidates(candidates)
	})
	a.replica.stats.recordResults(candidates, results, a.replica.timings)
	if slices.ContainsFunc(results, mayDependOnHead) {
		err = cmp.Or(uncommittedAtScreening.waitForCommit(ctx), uncommitted.waitForCommit(ctx))
	}
	return results, err
}

// waitForDuplicate waits for another admission of the priority transaction with id, if one is in progress. Collectors send many
// copies of a batch at once, and each would cost the verification of a threshold of signatures.
func (a *admission) waitForDuplicate(id ledger.Hash) (endAdmission func(), hasWaited bool) {
	ended := make(chan struct{})
	other, isDuplicate := a.priorityAdmissions.LoadOrStore(id, ended)
	if !isDuplicate {
		return func() {
			a.priorityAdmissions.Delete(id)
			close(ended)
		}, false
	}
	select {
	case <-other.(chan struct{}):
	case <-time.After(duplicateTimeout):
	}
	return func() {}, true
}

// mayDependOnHead reports whether result is a refusal that could be false if the head is not committed. An
// acceptance never is: it describes only the mempool, which is lost with an uncommitted block.
func mayDependOnHead(result ledger.SubmitResult) bool {
	return !result.IsPending() && result.Code != ledger.SubmitMempoolFull && result.Code != ledger.SubmitMalformed &&
		result.Code != ledger.SubmitWrongChain
}

// verifier spreads signature verification over the cores. Requests take turns for its slots, one
// batch at a time, so a small request waits for one batch of each large one and not for all of them.
type verifier struct {
	slots     *semaphore.Weighted
	slotCount int
	// While isBlockLate holds, each batch takes every slot. A replica that lacks processor time then keeps it for blocks and heartbeats.
	isBlockLate func() bool
}

func newVerifier(isBlockLate func() bool) *verifier {
	slotCount := runtime.GOMAXPROCS(0)
	return &verifier{slots: semaphore.NewWeighted(int64(slotCount)), slotCount: slotCount, isBlockLate: isBlockLate}
}

// isBlockLate reports whether the next block should have been published an interval ago.
func (r *replica) isBlockLate() bool {
	headTime := time.UnixMilli(int64(r.feed.GetStreamTips()[0].GetHead().TimestampMs))
	return !r.config.IsManual && r.group.GetAgreedTime().Sub(headTime) > 2*r.config.BlockInterval
}

func (v *verifier) verifyCandidates(ctx context.Context, candidates []ledgersim.Candidate) error {
	batchSize := min(max(len(candidates)/v.slotCount, signaturesPerBatchMin), signaturesPerBatchMax)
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
		weight := int64(1)
		if v.isBlockLate() {
			weight = int64(v.slotCount)
		}
		if v.slots.Acquire(ctx, weight) != nil {
			return context.Cause(ctx)
		}
		batches.Go(func() {
			ledgersim.VerifyCandidates(batch)
			v.slots.Release(weight)
		})
	}
	return nil
}
