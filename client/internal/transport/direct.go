package transport

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	submitBatchSizeMax    = 4096
	concurrentRequestsMax = 16
	ledgerRequestTimeout  = 30 * time.Second
)

// Ledger is what Direct needs of the base ledger.
type Ledger interface {
	GetInfo(ctx context.Context) (ledger.Info, error)
	GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error)
	GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error)
	SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error)
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
}

// Direct is the way to the ledger itself, which it trusts. It derives from the ledger's blocks the updates that a node would send.
type Direct struct {
	ledger  Ledger
	chainID ledger.ChainID
	// changed is stored after each change of chain.
	changed           wait.Value[struct{}]
	resubmissionCount atomic.Int64

	mutex sync.RWMutex
	chain followedChain
}

// NewDirect returns the Direct of base, which info describes. FollowBlocks must run while it is used.
func NewDirect(base Ledger, info ledger.Info) *Direct {
	direct := &Direct{ledger: base, chainID: info.ChainID, chain: followedChain{
		headHeight: info.Head.Height, heights: map[ledger.Hash]uint64{}, causes: map[ledger.Hash]*refusalCause{},
		watchCounts: map[ledger.Hash]int{},
	}}
	direct.changed.Store(struct{}{})
	return direct
}

// CountResubmissions returns the number of transactions that the mempool has admitted on a later attempt.
func (d *Direct) CountResubmissions() int { return int(d.resubmissionCount.Load()) }

// directWait is what a request has reported of one transaction.
type directWait struct {
	signed  *ledger.SignedTransaction
	id      ledger.Hash
	stage   api.Stage
	height  uint64
	wasSent bool
}

// NewLink returns a Link whose requests have no limits, because submit divides them in order.
func (d *Direct) NewLink(handler Handler) Link {
	return newRequestLink(d.follow, requestLimits{lengthMax: math.MaxInt, bytesMax: math.MaxInt, openCountMax: math.MaxInt32, creditCount: math.MaxInt}, handler)
}

// follow is a requestFunc. Like a node, it submits again whenever the mempool may have lost transactions.
func (d *Direct) follow(ctx context.Context, transactions []*Transaction, handle func(*api.SubmissionUpdate)) error {
	d.addWatches(transactions, 1)
	defer d.addWatches(transactions, -1)
	waits := make([]*directWait, len(transactions))
	for index, transaction := range transactions {
		waits[index] = &directWait{signed: transaction.Sign(), id: transaction.ID, wasSent: transaction.IsRepeated}
	}
	for submittedResetCount := -1; ; {
		_, changed := d.changed.Load()
		update, resetCount := d.reportInclusions(waits)
		if resetCount != submittedResetCount {
			answers, err := d.submit(ctx, slices.DeleteFunc(slices.Clone(waits), func(w *directWait) bool { return w.height != 0 }))
			if err != nil {
				return err
			}
			submittedResetCount, update.Transactions = resetCount, append(update.Transactions, answers...)
		}
		handle(update)
		waits = slices.DeleteFunc(waits, func(w *directWait) bool { return w.stage == api.StageFinal || w.stage == api.StageRefused })
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *Direct) addWatches(transactions []*Transaction, change int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.chain.addWatches(transactions, change)
}

// reportInclusions returns the update that lists the waits whose block or finality has changed.
func (d *Direct) reportInclusions(waits []*directWait) (update *api.SubmissionUpdate, resetCount int) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	update = &api.SubmissionUpdate{AsOf: api.AsOf{Height: d.chain.headHeight}}
	for _, w := range waits {
		height, stage := d.chain.heights[w.id], api.StageIncluded
		if height <= d.chain.getFinalHeight() {
			stage = api.StageFinal
		}
		if height != 0 && (height != w.height || stage != w.stage) {
			update.Transactions = append(update.Transactions, w.reportInclusion(stage, height))
		}
		w.height = height
	}
	return update, d.chain.resetCount
}

func (w *directWait) reportInclusion(stage api.Stage, height uint64) api.TransactionProgress {
	w.stage = stage
	outcome := &api.TransactionLookup{ID: w.id, Inclusion: &api.Inclusion{Height: height, Final: stage == api.StageFinal}}
	return api.TransactionProgress{ID: w.id, Stage: stage, Outcome: outcome}
}

// submit returns the state of each of waits, in order.
func (d *Direct) submit(ctx context.Context, waits []*directWait) ([]api.TransactionProgress, error) {
	answers := make([]api.TransactionProgress, 0, len(waits))
	var refusedIndexes []int
	for batch := range slices.Chunk(waits, submitBatchSizeMax) {
		transactions := make([]*ledger.SignedTransaction, len(batch))
		for index, w := range batch {
			transactions[index] = w.signed
		}
		requestCtx, cancel := context.WithTimeout(ctx, ledgerRequestTimeout)
		results, err := d.ledger.SubmitTransactions(requestCtx, transactions...)
		cancel()
		if err == nil && len(results) != len(batch) {
			err = fmt.Errorf("the ledger returned %d results for %d transactions", len(results), len(batch))
		}
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			if result.Code == ledger.SubmitAccepted && batch[index].wasSent {
				d.resubmissionCount.Add(1)
			}
			batch[index].stage, batch[index].wasSent = api.StageMempool, true
			answer := api.TransactionProgress{ID: batch[index].id, Stage: api.StageMempool}
			if !result.IsPending() {
				answer.Refusal, refusedIndexes = &api.Refusal{Code: result.Code, Message: result.Message}, append(refusedIndexes, len(answers))
			}
			answers = append(answers, answer)
		}
	}
	return answers, RequestEach(ctx, refusedIndexes, func(ctx context.Context, index int) error {
		return d.checkRefusal(ctx, waits[index], &answers[index])
	})
}

// checkRefusal completes answer, which has a refusal. The ledger also refuses a transaction that it has already included, so only
// the status tells a failure from a success.
func (d *Direct) checkRefusal(ctx context.Context, w *directWait, answer *api.TransactionProgress) error {
	code := answer.Refusal.Code
	if code != ledger.SubmitSequenceConsumed && code != ledger.SubmitWrongAuthority {
		w.stage, answer.Stage = api.StageRefused, api.StageRefused
		return nil
	}
	// The cause is checked before the status is read, so that the status covers every final block.
	d.mutex.Lock()
	hasCause, isCauseFinal := d.chain.checkCause(w.id)
	d.mutex.Unlock()
	switch status, err := d.ledger.GetTransactionStatus(ledgerapi.WithTransaction(ctx, &w.signed.Transaction), w.id); {
	case err != nil:
		return err
	case status.SearchedFrom > 0:
		return fmt.Errorf("this or another transaction has used the sequence number below block %d, where the ledger's index has expired", status.SearchedFrom)
	case status.State == ledgerapi.StateFinal:
		*answer = w.reportInclusion(api.StageFinal, status.Height)
	case status.State != ledgerapi.StateUnknown:
		answer.Refusal = nil
	default:
		w.stage, answer.Stage, answer.Refusal.Final = api.StageRefused, api.StageRefused, isCauseFinal
		if !hasCause {
			return d.findCause(ctx, w)
		}
	}
	return nil
}

// findCause records the ledger's head if no descendant of it can include the transaction of w.
func (d *Direct) findCause(ctx context.Context, w *directWait) error {
	info, err := d.ledger.GetInfo(ctx)
	if err != nil {
		return err
	}
	transaction := &w.signed.Transaction
	account, err := d.ledger.GetAccount(ctx, transaction.Sender)
	isExcluded := account.Sequences[transaction.Lane] > transaction.Sequence || account.AuthorityVersion > transaction.AuthorityVersion
	head := ledger.BlockRef{Height: account.Height, Hash: account.BlockHash}
	if account.Height == info.Head.Height { // A fork raises the height, so both are the same block.
		head = info.Head
	}
	if err == nil && isExcluded && !head.Hash.IsZero() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.chain.causes[w.id] = &refusalCause{BlockRef: head, readTime: time.Now()}
	}
	return err
}

// RequestEach calls request for each item, a few at a time and each with a timeout, until one fails.
func RequestEach[T any](ctx context.Context, items []T, request func(context.Context, T) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequestsMax)
	for _, item := range items {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			requestCtx, cancel := context.WithTimeout(groupCtx, ledgerRequestTimeout)
			defer cancel()
			return request(requestCtx, item)
		})
	}
	err := group.Wait()
	return cmp.Or(nodepool.GetContextError(ctx), err)
}
