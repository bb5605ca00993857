package session

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

// waitsMax bounds the waits of a session, so that one update can revoke them all.
const waitsMax = traderstream.StatementsMax

// transactionWait is the wait of one tag. The session's mutex guards it.
type transactionWait struct {
	tag uint64
	// transaction is nil if the request had none that is valid.
	transaction *forwarder.Transaction
	// receipt is set, with hasReceipt, once the forwarder has the transaction.
	receipt    forwarder.Receipt
	hasReceipt bool
	// orderBytes is the WorkBytes of transaction, or 0 if that needs no credit. memoryBytes is what it takes in the forwarder.
	orderBytes, memoryBytes int
	// decline, unless nil, is the last statement.
	decline *api.Error
	// reportsMempool is traderstream.FlagMempool. needsJSON stays set once it is.
	reportsMempool, needsJSON, hasEnded bool

	// sentKind is 0 before the first statement. includedIn is set while it is StatementIncluded.
	sentKind   traderstream.StatementKind
	includedIn ledger.BlockRef
	// mempoolHeight is the first head at which the transaction was in the mempool, or 0.
	mempoolHeight uint64
	json          *jsonWait

	// number is the position in the order of submission.
	number uint64
	share  waitShare
	// isUnreported is set while the client lacks its stage mempool. isInUnreported is set while it is in Session.unreported,
	// and isInUnstarted from its addition to Session.unstarted on.
	isUnreported, isInUnreported, isInUnstarted bool
	// isChanged is set while it is in Session.changedWaits, whose mutex guards it.
	isChanged bool
}

func (s *Session) handleRequest(request traderstream.Request) error {
	if request.Kind == traderstream.RequestRelease {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.waitsByTag[request.Tag] == nil && !s.client.ChargeUnadmitted(1) {
			return ErrFlood
		}
		s.endWait(s.waitsByTag[request.Tag])
		return nil
	}
	added := &transactionWait{tag: request.Tag, reportsMempool: request.Flags&traderstream.FlagMempool != 0}
	if err := s.admitTransaction(added, request); errors.Is(err, ErrFlood) {
		return err
	} else if err != nil {
		added.decline = convertError(err)
	}
	if err := s.addWait(added); err != nil || added.decline != nil {
		s.changed.Send()
		return err
	}
	return s.hub.options.Forwarder.Enqueue(s.ctx, forwarder.Request{
		ClientKey: s.client.Key, Transactions: []*forwarder.Transaction{added.transaction}, WaitsForMempool: true, HasWindow: true,
		ReplacesHeld: s.hub.options.GetView().ReplacesHeld,
		HandleChange: func(state forwarder.State) {
			if isNewsBetweenBlocks(state, added.reportsMempool) {
				s.reportChange(added)
			} else if s.ctx.Err() == nil {
				s.changedWaits.add(added)
			}
		},
	}, func(receipts []forwarder.Receipt, err error) { s.recordReceipt(added, receipts, err) })
}

// admitTransaction sets added.transaction, and returns why the node declines it.
func (s *Session) admitTransaction(added *transactionWait, request traderstream.Request) error {
	// The copy keeps one small transaction from retaining a large message.
	transaction, err := forwarder.DecodeTransaction(bytes.Clone(request.Transaction))
	overdraftBytes := s.recordSubmission(len(request.Transaction), transaction)
	if err != nil {
		return cmp.Or(s.chargeUnadmitted(request), error(render.NewError(api.CodeInvalidRequest, "%v", err)))
	}
	added.transaction, added.needsJSON = transaction, request.Flags&traderstream.FlagJSON != 0 || !hasCompactOutcome(transaction)
	if added.memoryBytes = transaction.GetMemoryBytes(); !transaction.IsUrgent {
		added.orderBytes = transaction.WorkBytes
	}
	if err := s.client.Admit(transaction, overdraftBytes); err != nil {
		if floodErr := s.chargeUnadmitted(request); floodErr != nil || !s.client.IsFreeRepetition(transaction) {
			return cmp.Or(floodErr, err)
		}
	}
	if request.Flags&traderstream.FlagPriceGuard != 0 {
		if err := s.hub.options.CheckPrices(transaction); err != nil && !s.hub.options.IsKnown(transaction) {
			return err
		}
	}
	return nil
}

func (s *Session) chargeUnadmitted(request traderstream.Request) error {
	const bytesPerCost = 256
	if !s.client.ChargeUnadmitted(1 + len(request.Transaction)/bytesPerCost) {
		return ErrFlood
	}
	return nil
}

func (s *Session) addWait(added *transactionWait) error {
	busyHeartbeat := s.hub.options.GetView().BusyHeartbeat
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waits) >= waitsMax {
		return fmt.Errorf("%w: the connection has %d transactions that are not final, which is the maximum", ErrProtocol, waitsMax)
	}
	s.endWait(s.waitsByTag[added.tag])
	if len(s.waits) == 0 {
		s.hub.setWaiting(s, true)
	}
	s.waits, s.waitsByTag[added.tag] = append(s.waits, added), added
	added.number = s.submissionCount
	s.submissionCount++
	s.changedWaits.add(added)
	s.addMemory(added.memoryBytes)
	if now := time.Now(); s.promiseTime.Sub(now) > s.sent.heartbeat {
		s.promiseUpdate(now, s.sent.heartbeat)
	}
	if busyHeartbeat > s.sent.heartbeat || s.credit.isRunningLow() || (s.credit.isRevocable() && s.hub.options.Policy.GetCredit(s.client.Key) == 0) {
		s.changed.Send()
	}
	return nil
}

// endWait accepts nil, and a wait that has ended.
func (s *Session) endWait(ended *transactionWait) {
	if ended == nil || ended.hasEnded {
		return
	}
	ended.hasEnded = true
	delete(s.waitsByTag, ended.tag)
	s.setShare(ended, waitShare{})
	if ended.json != nil {
		ended.json.cancel()
		s.setJSON(ended.json, nil)
	}
}

func (s *Session) recordReceipt(submitted *transactionWait, receipts []forwarder.Receipt, err error) {
	s.client.ChargeForgeries(receipts)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		submitted.decline = render.NewError(api.CodeOverloaded, "%v", err)
	} else {
		submitted.receipt, submitted.hasReceipt = receipts[0], true
	}
	// A repeated transaction may be in any stage already.
	if err != nil || submitted.needsJSON || submitted.receipt.GetState().Stage != api.StageQueued {
		s.reportChange(submitted)
	}
}

// isNewsBetweenBlocks reports whether state needs an update that no block would cause.
func isNewsBetweenBlocks(state forwarder.State, reportsMempool bool) bool {
	switch state.Stage {
	case api.StageQueued:
		return false
	case api.StageMempool:
		return reportsMempool
	case api.StageIncluded:
		return state.Result.Code == ledger.SubmitSequenceConsumed // The ledger has named an old block.
	default:
		return true
	}
}

func convertError(err error) *api.Error {
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return refusal
	}
	return render.NewError(api.CodeInternal, "%v", err)
}
