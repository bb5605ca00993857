package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/ledger"
)

// frozenBlockCount is the number of block intervals, of at least a second, for which a node may report one height before its status is checked.
const frozenBlockCount = 3

// errExchangeEnded means that a node has seen a theft, or serves the exchange after a relaunch.
var errExchangeEnded = errors.New("the exchange has ended")

// nodeState is what a Sender knows of one node.
type nodeState struct {
	// link is nil until its first use.
	link transport.Link
	// height is the last that the node has reported. checkTime is when that counts as frozen.
	height    uint64
	checkTime time.Time
	// settlement is the DescribeSettlement of its last update.
	settlement string
}

// linkHandler passes to a Sender what the link to one node sees.
type linkHandler struct {
	sender *Sender
	node   int
}

func (h linkHandler) HandleUpdate(update *api.SubmissionUpdate) {
	if nodes := h.sender.client; nodes != nil {
		if !update.Stale {
			nodes.caller.RecordUpdate(h.node)
		}
		if update.PauseOrdersMs > 0 {
			nodes.caller.RecordPause()
		}
	}
	h.sender.update(func() { h.sender.applyUpdate(h.node, update) })
}

func (h linkHandler) HandleFailure(ids []ledger.Hash, err error) {
	h.sender.update(func() {
		if errors.Is(err, transport.ErrNoPriceGuard) {
			h.sender.startPriceChecks(h.node, ids)
			return
		}
		if h.sender.applyFailure(h.node, ids, transport.Classify(err), err); errors.Is(err, transport.ErrOtherGenesis) {
			h.sender.startExchangeCheck(h.node)
		}
	})
}

func (h linkHandler) HandleCredit() { h.sender.update(h.sender.machine.RetryCredit) }

func (s *Sender) getLink(node int) transport.Link {
	switch state := &s.nodes[node]; {
	case state.link != nil:
	case s.direct != nil:
		state.link = s.direct.NewLink(linkHandler{s, node})
	default:
		state.link = s.client.connections.streams.NewLink(s.client.caller, node, s.network, s.blockInterval, linkHandler{s, node})
	}
	return s.nodes[node].link
}

// hasLiveStream reports whether the selected node has a connected stream, on which it says that it is live and current.
func (s *Sender) hasLiveStream() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isClosed && s.getLink(s.client.caller.GetSelected()).IsLive()
}

func (s *Sender) sendEntries(node int, ids []ledger.Hash) {
	transactions := make([]*transport.Transaction, 0, len(ids))
	for _, id := range ids {
		e := s.entries[id]
		if e == nil { // An earlier output has ended it.
			continue
		}
		transaction := &transport.Transaction{
			ID: id, Sign: e.getSigned, SizeBytes: e.sizeBytes, IsUrgent: e.kind != submit.KindOther, IsRepeated: e.wasSent, MayBeHeld: e.mayBeHeld,
		}
		if e.attempts != nil || (e.call != nil && e.call.awaitsMempool) {
			transaction.Flags |= traderstream.FlagMempool
		}
		if e.call != nil && e.call.checkPrice != nil {
			transaction.Flags |= traderstream.FlagPriceGuard
		}
		e.node, e.wasSent = node, true
		if e.claimed == nil && s.client != nil && hasDeposit(s.network, e.transaction.Operations) && time.Since(e.startTime) > max(s.blockInterval, time.Second) {
			s.workers.Go(func() { s.sendOldDeposit(node, e, transaction) })
		} else {
			transactions = append(transactions, transaction)
		}
	}
	s.getLink(node).Send(transactions)
}

// sendOldDeposit sends a deposit whose check before its signature is no longer recent, and only to a live and current node.
func (s *Sender) sendOldDeposit(node int, e *entry, transaction *transport.Transaction) {
	err := s.checkNode(node)
	s.update(func() {
		switch {
		case s.entries[transaction.ID] != e || e.node != node:
		case err == nil:
			s.getLink(node).Send([]*transport.Transaction{transaction})
		default:
			if s.applyFailure(node, []ledger.Hash{transaction.ID}, submit.Failure{Kind: submit.FailurePostponed}, err); errors.Is(err, errExchangeEnded) {
				s.startExchangeCheck(node)
			}
		}
	})
}

// startPriceChecks stands in for the price guard of node, which the entries with ids can reach only over HTTP.
func (s *Sender) startPriceChecks(node int, ids []ledger.Hash) {
	for _, id := range ids {
		if e := s.entries[id]; e != nil && e.node == node && e.call != nil && e.call.checkPrice != nil {
			checkPrice := e.call.checkPrice
			s.workers.Go(func() { s.sendAfterPriceCheck(node, e, checkPrice) })
		}
	}
}

func (s *Sender) sendAfterPriceCheck(node int, e *entry, checkPrice func(context.Context) error) {
	ids, err := []ledger.Hash{e.submission.id}, checkPrice(s.lifetime)
	if errors.Is(err, ErrFarPrice) { // Another node may have taken the order before the market moved, and its outcome is then due.
		if known, lookupErr := s.client.GetLedgerTransaction(s.lifetime, ids[0]); lookupErr == nil && known.Status != api.TransactionUnknown {
			err = nil
		}
	}
	s.update(func() {
		switch {
		case s.entries[ids[0]] != e || e.call.checkPrice == nil:
		case err == nil:
			if e.call.checkPrice = nil; e.node == node {
				s.sendEntries(node, ids)
			}
		case errors.Is(err, ErrFarPrice):
			s.abandonEntry(e, node, traderstream.CodeFarPrice, err)
		case errors.Is(err, ErrOverloaded): // A cancel behind it must not wait for the read.
			s.abandonEntry(e, node, api.CodeOverloaded, err)
		default:
			if s.applyFailure(node, ids, submit.Failure{Kind: submit.FailurePostponed}, err); errors.Is(err, ErrOtherExchange) {
				s.startExchangeCheck(node)
			}
		}
	})
}

// abandonEntry replaces e, which cause has kept from node, with a no-op. code is a key of declineErrors.
func (s *Sender) abandonEntry(e *entry, node int, code ledger.SubmitCode, cause error) {
	s.recordRefusal(e, &api.Refusal{Code: code, Message: cause.Error()})
	s.machine.Abandon(e.submission.id, node, code)
}

func (s *Sender) applyUpdate(node int, update *api.SubmissionUpdate) {
	if s.isClosed {
		return
	}
	s.failureCount, s.stats.SubmitError = 0, nil
	for index := range update.Transactions {
		switch statement, e := &update.Transactions[index], s.entries[update.Transactions[index].ID]; {
		case e == nil:
		case statement.Refusal != nil:
			s.recordRefusal(e, statement.Refusal)
			if e.markAttempted(); statement.Refusal.Code == ledger.SubmitSequenceConsumed && !statement.Refusal.Final && !update.Stale {
				s.endIfUndecidable(e, update.Height)
			}
		case e.call == nil && statement.Stage != api.StageFinal && statement.Outcome != nil && statement.Outcome.Inclusion.Final:
			statement.Stage = api.StageFinal // Only a Trader waits for payouts.
			s.getLink(node).Release([]ledger.Hash{statement.ID})
		}
	}
	s.machine.ApplyUpdate(node, update)
	s.applyOutputs()
	if s.client == nil {
		return
	}
	state, settlement := &s.nodes[node], DescribeSettlement(update.Settlement)
	if settlement != state.settlement || (settlement != "" && len(update.Transactions) > 0) {
		for _, e := range s.entries {
			if e.call != nil && e.node == node {
				e.publishSettlement(update.Settlement)
			}
		}
	}
	if now := time.Now(); update.Height != state.height || state.checkTime.IsZero() {
		state.checkTime = now.Add(frozenBlockCount * max(s.blockInterval, time.Second))
	} else if now.After(state.checkTime) {
		state.checkTime = now.Add(time.Second)
		s.startExchangeCheck(node)
	}
	state.height, state.settlement = update.Height, settlement
}

// endIfUndecidable follows a refusal at height which says that the sequence number of e is consumed, but not that this is final.
// No no-op can decide that, and a node of 699c950e may never call it final. Blocks are counted too, so that an outage ends no call.
func (s *Sender) endIfUndecidable(e *entry, height uint64) {
	const waitFactor = 4
	e.consumedHeight = cmp.Or(e.consumedHeight, height)
	if !e.isNoOp && height >= e.consumedHeight+waitFactor*s.droppedBlockCount && time.Since(e.startTime) >= submit.UnconfirmedTimeout {
		s.endEntry(e, nil, s.explainUnconfirmed(e, e.describeUnconfirmed(submit.ReasonUnresolved)))
	}
}

func (s *Sender) recordRefusal(e *entry, refusal *api.Refusal) {
	if e.refusals == nil {
		e.refusals = map[ledger.SubmitCode]string{}
	}
	const refusalCodesMax = 16
	isRepeated := e.hasRefusal(refusal.Code)
	if len(e.refusals) < refusalCodesMax {
		e.refusals[refusal.Code] = refusal.Message
	}
	isKeyShared := slices.Contains(sharedKeyCodes, refusal.Code)
	if sender := s.accounts[e.transaction.Sender]; sender != nil && isKeyShared && !isRepeated {
		sender.isStale = true
	}
}

func (s *Sender) applyFailure(node int, ids []ledger.Hash, failure submit.Failure, err error) {
	if s.isClosed {
		return
	}
	if failure.Code == traderstream.CodeFarPrice {
		ids = slices.DeleteFunc(ids, func(id ledger.Hash) bool {
			e := s.entries[id]
			if e == nil || e.call == nil || e.call.checkPrice == nil {
				return false
			}
			s.abandonEntry(e, node, traderstream.CodeFarPrice, err)
			return true
		})
		if len(ids) == 0 {
			return
		}
	}
	problem := err
	if s.client != nil {
		problem = fmt.Errorf("%w: %s: %v", ErrUnavailable, s.client.caller.GetRedactedURL(node), err) //nolint:errorlint // As in a read.
	}
	if failure.PausesOrders {
		s.client.caller.RecordPause()
	}
	if s.failureCount++; s.failureCount >= len(s.nodes) {
		s.stats.SubmitError = problem
	}
	s.machine.ApplyFailure(node, ids, failure)
	s.applyOutputs()
	for _, id := range ids {
		e := s.entries[id]
		if e == nil {
			continue
		}
		if e.markAttempted(); failure.Kind == submit.FailureDeclined {
			s.recordRefusal(e, &api.Refusal{Code: api.CodeOverloaded, Message: err.Error()})
		}
		if e.call != nil && s.stats.SubmitError != nil {
			e.publishProgress(Progress{Err: problem, Settlement: e.call.progress.Settlement})
		}
	}
}

// startExchangeCheck ends the calls that wait for an exchange which has ended, according to node and to every other that answers.
func (s *Sender) startExchangeCheck(node int) {
	if s.isClosed || s.isCheckingExchange || len(s.entries) == 0 {
		return
	}
	s.isCheckingExchange = true
	s.workers.Go(func() {
		err := s.checkNode(node)
		for offset := 1; offset < len(s.nodes) && errors.Is(err, errExchangeEnded); offset++ {
			if otherErr := s.checkNode((node + offset) % len(s.nodes)); otherErr == nil || errors.Is(otherErr, nodepool.ErrStale) {
				err = nil
			}
		}
		s.update(func() {
			if s.isCheckingExchange = false; !errors.Is(err, errExchangeEnded) {
				return
			}
			for _, e := range s.entries {
				// A halted node still forwards the others. One of another exchange gets nothing.
				if errors.Is(err, transport.ErrOtherGenesis) || (!e.isNoOp && concernsExchange(s.network, e.transaction.Operations)) {
					s.endEntry(e, nil, s.explainUnconfirmed(e, err))
				}
			}
		})
	})
}

// checkNode returns an error unless node is live and current.
func (s *Sender) checkNode(node int) error {
	ctx, cancel := context.WithTimeout(s.lifetime, nodepool.RequestTimeout)
	defer cancel()
	switch status, err := s.client.caller.FetchStatus(ctx, node); {
	case err != nil:
		return err
	case !status.GenesisHash.IsZero() && status.GenesisHash != s.network.GenesisHash:
		return fmt.Errorf("%w: %w: it has genesis %s, expected %s", errExchangeEnded, transport.ErrOtherGenesis, status.GenesisHash, s.network.GenesisHash)
	case nodepool.HasSeenTheft(status):
		return fmt.Errorf("%w: it is frozen since a theft in block %d", errExchangeEnded, status.Halt.Height)
	case !nodepool.IsCurrent(status):
		return nodepool.ErrStale
	default:
		return nil
	}
}
