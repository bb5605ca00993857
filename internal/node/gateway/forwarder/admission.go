package forwarder

import (
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// memoryBytesMax bounds the held transactions: about 200,000 orders.
	memoryBytesMax = 256 << 20
	// A client, and a signing key, may hold up to the unused memory divided by one of these. So n clients take at most
	// n/(n+4) of the memory with orders, and a client that holds little always has room.
	deferrableShareDivisor = 4
	urgentShareDivisor     = 2
)

// The causes for which Submit refuses a request. The same request may succeed later or on another node.
var (
	ErrClientShare = errors.New("the client or the signing key has too many transactions that are not final")
	ErrLaneOverdue = errors.New("an earlier transaction of the lane waits for block space or for a missing sequence number")
)

// checkCapacity returns an error unless the pool has room for the transactions that request adds, whose signatures are valid.
func (p *pool) checkCapacity(request *Request, added []*Transaction) error {
	if len(added) == 0 {
		return nil
	}
	heldBytes, addedBytes, shareDivisor := p.clientBytes[request.ClientKey], 0, deferrableShareDivisor
	for _, transaction := range added {
		heldBytes, addedBytes = max(heldBytes, p.signerBytes[transaction.getLaneKey().signer]), addedBytes+transaction.GetMemoryBytes()
	}
	if request.IsUrgent() {
		shareDivisor = urgentShareDivisor
	}
	if heldBytes+addedBytes > (memoryBytesMax-p.memoryBytes)/shareDivisor {
		return ErrClientShare
	}
	if request.IsUrgent() || request.HasWindow || p.lastAnswerTime.Before(p.catchUpEndTime) {
		return nil
	}
	// Only the first is checked, because a request may start with the transaction that unblocks its lane.
	if head := p.laneHeads[added[0].getLaneKey()]; head != nil && p.isOverdue(head) && added[0].getSlot().sequence > head.getSlot().sequence {
		return ErrLaneOverdue
	}
	return nil
}

// getDelays returns for how long the oldest lane, and the oldest urgent one, have waited because the ledger is too slow.
func (p *pool) getDelays() (delay, urgentDelay time.Duration) {
	// Without a backlog the ledger's answers were slow for a moment, and one round trip sends the whole queue.
	if !p.hasBacklog() || p.lastAnswerTime.Before(p.catchUpEndTime) {
		return 0, 0
	}
	// The delay does not grow while the ledger is silent, so an election is a wait and not an overload.
	urgentDelay = getListDelay(&p.queue.urgentLanes, p.lastAnswerTime)
	if p.pacer.isLimiting() { // Its limit on orders drains the queue, and a second controller would make both oscillate.
		return 0, urgentDelay
	}
	return p.queue.getDelay(p.lastAnswerTime), urgentDelay
}

func (p *pool) hasBacklog() bool { return p.queue.encodedBytes > p.inFlightBytesMax/4 }

// startCatchUp does nothing if the backlog is older than the outage. Otherwise a ledger that is always slow would renew catchUpEndTime.
func (p *pool) startCatchUp(now time.Time) {
	if !p.hadBacklog {
		p.catchUpEndTime = now.Add(p.catchUpDuration)
	}
}

// recordAnswer ends the ledger's silence.
func (p *pool) recordAnswer(now time.Time) {
	if startTime := p.silenceStartTime.Swap(nil); startTime != nil && now.Sub(*startTime) >= p.outageThreshold {
		p.startCatchUp(now)
	}
	p.lastAnswerTime, p.hadBacklog = now, p.hasBacklog()
}

// isOverdue reports whether the ledger has no room for e, or keeps omitting it although it has not lost it.
// A transfer may rightly wait long for the transfer cap.
func (p *pool) isOverdue(e *entry) bool {
	isOmitted := e.Result.Code == ledger.SubmitAlreadyPending && e.waitedBlocks > p.omissionBlocks
	return e.isUnresolved() && (isOmitted || e.Result.Code == ledger.SubmitMempoolFull) && e.Signed.Transaction.CountTransfers() == 0
}
