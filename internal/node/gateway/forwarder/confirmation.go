package forwarder

import (
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// confirmationQueue holds the entries whose sequence number is consumed, perhaps by themselves. Clients take turns,
// because the ledger gives that answer to a forgery too, and each entry costs a round trip.
type confirmationQueue struct {
	entriesByClient map[string][]*entry
	// clientKeys holds the keys of entriesByClient, in the order of their turns.
	clientKeys []string
}

func (q *confirmationQueue) pushEntry(added *entry) {
	if len(q.entriesByClient[added.clientKey]) == 0 {
		q.clientKeys = append(q.clientKeys, added.clientKey)
	}
	q.entriesByClient[added.clientKey] = append(q.entriesByClient[added.clientKey], added)
}

func (q *confirmationQueue) isEmpty() bool { return len(q.clientKeys) == 0 }

// popEntry requires that q is not empty.
func (q *confirmationQueue) popEntry() (first *entry) {
	clientKey := q.clientKeys[0]
	entries := q.entriesByClient[clientKey]
	first, entries[0], q.clientKeys = entries[0], nil, q.clientKeys[1:]
	if len(entries) == 1 {
		delete(q.entriesByClient, clientKey)
	} else {
		q.entriesByClient[clientKey], q.clientKeys = entries[1:], append(q.clientKeys, clientKey)
	}
	return first
}

// takeUnconfirmed returns the next entry whose status only the ledger can tell, or nil.
func (p *pool) takeUnconfirmed() *entry {
	for !p.unconfirmed.isEmpty() {
		first := p.unconfirmed.popEntry()
		if first.confirmationEndHeight = 0; first.isUnresolved() {
			return first
		}
		first.isBusy, first.isAnswerOutdated = false, false
	}
	return nil
}

// recordStatus ends the query about an entry from takeUnconfirmed. status is zero if the ledger did not answer.
func (p *pool) recordStatus(queried *entry, status ledgerapi.TransactionStatus, now time.Time) {
	isOutdated := queried.isAnswerOutdated
	queried.isBusy, queried.isAnswerOutdated = false, false
	if !queried.isUnresolved() {
		return
	}
	wasUnknown := queried.wasStatusUnknown
	queried.wasStatusUnknown = status.State == ledgerapi.StateUnknown
	if queried.wasStatusUnknown && status.SearchedFrom == 0 {
		p.absentIDs[0][queried.ID] = true
	}
	// A fork between the two answers may have dropped the transaction itself, so a refusal needs both of them twice.
	if isOutdated || (queried.wasStatusUnknown && !wasUnknown) {
		p.queueEntry(queried, now)
		return
	}
	p.setState(queried, State{Stage: queried.Stage, Result: queried.unconfirmedResult})
	switch {
	case status.SearchedFrom > 0: // A pruned block may include this very transaction, so a refusal could make its sender pay twice.
		p.abandonEntry(queried)
	case queried.wasStatusUnknown:
		p.recordRefusal(queried, queried.Result)
	case status.State == ledgerapi.StateIncluded || status.State == ledgerapi.StateFinal:
		queried.isFinal = status.State == ledgerapi.StateFinal
		p.markIncluded(queried, status.Height)
	default:
		queried.retryWaitedBlocks = 0
	}
}

// absentIDCountMax is the size at which a block ends a generation of absentIDs early. It bounds the work of updateAbsentIDs.
const absentIDCountMax = 4096

// updateAbsentIDs removes the ids that a new block may include. The others stay, because a request fails until all of its
// transactions have an answer at once, and the queries for them can take many blocks.
func (p *pool) updateAbsentIDs(hasSkippedBlocks bool) {
	if len(p.absentIDs[0]) >= absentIDCountMax {
		p.rotateAbsentIDs()
	}
	for _, ids := range p.absentIDs {
		for id := range ids {
			if hasSkippedBlocks || p.findHeight(id, 0) != 0 {
				delete(ids, id)
			}
		}
	}
}

func (p *pool) rotateAbsentIDs() { p.absentIDs = [2]map[ledger.Hash]bool{{}, p.absentIDs[0]} }
