package transport

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// From lingerRequestCount open requests on, a pause separates requests: requestLimits.linger for each open one. A busy
	// trader then needs few connections, and a sequential caller never waits.
	lingerRequestCount = 4
	// lineMargin is by how much the line of a response may be later than a stream's heartbeat, because nodes write it less precisely.
	lineMargin = 750 * time.Millisecond
)

// requestFunc makes one request, and passes each change of its transactions to handle until ctx ends or an error occurs.
type requestFunc func(ctx context.Context, transactions []*Transaction, handle func(*api.SubmissionUpdate)) error

type requestLimits struct {
	// lengthMax and bytesMax bound the transactions of one request.
	lengthMax, bytesMax int
	// openCountMax is the number of requests from which small ones are merged.
	openCountMax int
	// creditCount is the number of transactions that may wait for a first answer. It stands in for a stream's credit.
	creditCount int
	linger      time.Duration
	// hasPriorities is set if an overloaded node takes a request that ends with an urgent transaction, or with one that it holds.
	hasPriorities bool
}

// requestLink is the Link that groups transactions into requests, each of which stays open until all of them have ended.
type requestLink struct {
	lifetime context.Context
	stop     context.CancelFunc
	run      requestFunc
	limits   requestLimits
	handler  Handler

	mutex    sync.Mutex
	queue    []*Transaction
	requests map[*request]bool
	// owners holds each followed transaction with its request, which is nil while it is in queue.
	owners       map[ledger.Hash]*request
	requestCount uint64
	lastSendTime time.Time
	timer        *time.Timer
	lacksCredit  bool
	// isFailing is set if a request has ended without an answer, and none has had one since. One transaction then tests the node.
	isFailing bool
	// unreportedCount is the number of failed transactions of which the handler has not yet heard. They still use credit.
	unreportedCount int
}

type request struct {
	ordinal      uint64
	transactions []*Transaction
	// followedCount is the number of transactions that it still owns.
	followedCount int
	cancel        context.CancelFunc
	isAnswered    bool
	// dueTime is when its next line is due.
	dueTime time.Time
}

func newRequestLink(run requestFunc, limits requestLimits, handler Handler) *requestLink {
	link := &requestLink{run: run, limits: limits, handler: handler, requests: map[*request]bool{}, owners: map[ledger.Hash]*request{}}
	link.lifetime, link.stop = context.WithCancel(context.Background())
	return link
}

func (l *requestLink) IsLive() bool { return false }

func (l *requestLink) Close() { l.stop() }

func (l *requestLink) GetResponseTime() time.Duration {
	return api.FirstUpdateMsMax*time.Millisecond + lineMargin
}

func (l *requestLink) HasCredit() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	unansweredCount := len(l.queue) + l.unreportedCount
	for open := range l.requests {
		if !open.isAnswered {
			unansweredCount += open.followedCount
		}
	}
	l.lacksCredit = unansweredCount >= l.limits.creditCount || (l.isFailing && unansweredCount > 0)
	return !l.lacksCredit
}

func (l *requestLink) Send(transactions []*Transaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, transaction := range transactions {
		l.release(transaction.ID)
		l.queue, l.owners[transaction.ID] = append(l.queue, transaction), nil
	}
	l.flush()
}

func (l *requestLink) Release(ids []ledger.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		l.release(id)
	}
	if l.lacksCredit {
		l.lacksCredit = false
		go l.handler.HandleCredit()
	}
}

func (l *requestLink) release(id ledger.Hash) {
	switch owner, isFollowed := l.owners[id]; {
	case !isFollowed:
	case owner == nil:
		l.queue = slices.DeleteFunc(l.queue, func(queued *Transaction) bool { return queued.ID == id })
	default:
		if owner.followedCount--; owner.followedCount == 0 {
			l.isFailing = l.isFailing || !owner.isAnswered
			l.closeRequest(owner)
		}
	}
	delete(l.owners, id)
}

func (l *requestLink) closeRequest(open *request) {
	open.cancel()
	delete(l.requests, open)
}

// listFollowed returns the transactions that open still owns.
func (l *requestLink) listFollowed(open *request) []*Transaction {
	return slices.DeleteFunc(slices.Clone(open.transactions), func(transaction *Transaction) bool { return l.owners[transaction.ID] != open })
}

// flush opens requests for the queue, now or after the pause.
func (l *requestLink) flush() {
	delay := time.Until(l.lastSendTime.Add(l.limits.linger * time.Duration(min(len(l.requests), l.limits.openCountMax*2/3))))
	switch {
	case len(l.queue) == 0 || l.lifetime.Err() != nil:
	case delay <= 0 || len(l.requests) < lingerRequestCount || len(l.queue) >= l.limits.lengthMax:
		members := l.mergeRequests(l.queue)
		l.queue, l.lastSendTime = nil, time.Now()
		for len(members) > 0 {
			count := l.measureBatch(members)
			l.openRequest(members[:count])
			members = members[count:]
		}
	case l.timer == nil:
		l.timer = time.AfterFunc(delay, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.timer = nil
			l.flush()
		})
	}
}

// mergeRequests adds to members, at the limit of open requests, as many small ones as fit in one. The newest would stay open longest.
func (l *requestLink) mergeRequests(members []*Transaction) []*Transaction {
	if len(l.requests) < l.limits.openCountMax {
		return members
	}
	for _, open := range slices.SortedFunc(maps.Keys(l.requests), func(a, b *request) int {
		return cmp.Or(a.followedCount-b.followedCount, cmp.Compare(b.ordinal, a.ordinal))
	}) {
		if len(members)+open.followedCount <= l.limits.lengthMax {
			members = append(l.listFollowed(open), members...)
			l.closeRequest(open)
		}
	}
	return members
}

// measureBatch returns how many of members form the next request.
func (l *requestLink) measureBatch(members []*Transaction) int {
	count, byteCount, urgentCount, heldCount := 0, 0, 0, 0
	for ; count < min(len(members), l.limits.lengthMax) && (count == 0 || byteCount+members[count].SizeBytes <= l.limits.bytesMax); count++ {
		if byteCount += members[count].SizeBytes; members[count].IsUrgent {
			urgentCount = count + 1
		} else if members[count].MayBeHeld && l.isFailing {
			heldCount = count + 1
		}
	}
	if !l.limits.hasPriorities {
		return count
	}
	return cmp.Or(urgentCount, heldCount, count)
}

func (l *requestLink) openRequest(batch []*Transaction) {
	ctx, cancel := context.WithCancel(l.lifetime)
	l.requestCount++
	opened := &request{
		ordinal: l.requestCount, transactions: batch, followedCount: len(batch), cancel: cancel, dueTime: time.Now().Add(api.FirstUpdateMsMax * time.Millisecond),
	}
	l.requests[opened] = true
	for _, transaction := range batch {
		l.owners[transaction.ID] = opened
	}
	go func() {
		signTransactions(batch, func(transaction *Transaction) { transaction.Sign() })
		err := l.run(ctx, batch, func(update *api.SubmissionUpdate) { l.reportUpdate(opened, update) })
		l.reportFailure(opened, err)
	}()
}

// reportUpdate makes update announce the next line of any request.
func (l *requestLink) reportUpdate(open *request, update *api.SubmissionUpdate) {
	l.mutex.Lock()
	isOpen, gainsCredit := l.requests[open], l.lacksCredit && !open.isAnswered
	l.isFailing = l.isFailing && open.isAnswered
	open.isAnswered, l.lacksCredit = true, l.lacksCredit && !gainsCredit
	nextDelay := time.Hour
	open.dueTime = time.Now().Add(time.Duration(min(update.NextUpdateMs, uint64(nextDelay.Milliseconds()))) * time.Millisecond)
	update.Transactions = slices.DeleteFunc(update.Transactions, func(progress api.TransactionProgress) bool { return l.owners[progress.ID] != open })
	for _, progress := range update.Transactions {
		if progress.Stage == api.StageFinal || progress.Stage == api.StageRefused {
			l.release(progress.ID)
		}
	}
	for other := range l.requests {
		nextDelay = min(nextDelay, max(time.Until(other.dueTime), 0))
	}
	l.mutex.Unlock()
	if update.NextUpdateMs = uint64((nextDelay + lineMargin).Milliseconds()); isOpen {
		l.handler.HandleUpdate(update)
	}
	if gainsCredit {
		l.handler.HandleCredit()
	}
}

func (l *requestLink) reportFailure(ended *request, err error) {
	l.mutex.Lock()
	var ids []ledger.Hash
	if l.requests[ended] {
		for _, transaction := range l.listFollowed(ended) {
			ids = append(ids, transaction.ID)
			l.release(transaction.ID)
		}
	}
	l.unreportedCount += len(ids)
	l.mutex.Unlock()
	if len(ids) > 0 && l.lifetime.Err() == nil {
		l.handler.HandleFailure(ids, err)
		l.mutex.Lock()
		l.unreportedCount -= len(ids)
		l.mutex.Unlock()
		l.handler.HandleCredit()
	}
}

// signTransactions calls sign on every processor for a long list. A short one is signed when it is encoded.
func signTransactions[T any](transactions []T, sign func(T)) {
	const chunkSizeMin = 32
	if len(transactions) <= chunkSizeMin {
		return
	}
	var signers sync.WaitGroup
	for chunk := range slices.Chunk(transactions, max(chunkSizeMin, 1+len(transactions)/runtime.GOMAXPROCS(0))) {
		signers.Go(func() {
			for _, transaction := range chunk {
				sign(transaction)
			}
		})
	}
	signers.Wait()
}
