package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// broadcastInterval is how often a link without statements hears of a head that has not changed.
const broadcastInterval = 100 * time.Millisecond

var errDropped = errors.New("the node has dropped the transaction")

// updateReader passes the updates of a connection to the handlers of its links. Only one goroutine uses it.
type updateReader struct {
	*connection
	reasons traderstream.Reasons
	// outcomes holds the compact outcomes that are not final. A follow may have been released since.
	outcomes map[*follow]includedOutcome
	// broadcast is what every active link has last received, at broadcastTime.
	broadcast     api.SubmissionUpdate
	broadcastTime time.Time
	// progress and failures collect the results of one update.
	progress map[*streamLink][]api.TransactionProgress
	failures []linkFailure
}

type linkFailure struct {
	link *streamLink
	ids  []ledger.Hash
	err  error
}

func newUpdateReader(c *connection) *updateReader {
	return &updateReader{
		connection: c, reasons: traderstream.Reasons{}, outcomes: map[*follow]includedOutcome{}, progress: map[*streamLink][]api.TransactionProgress{},
	}
}

// readUpdates returns once socket is closed or the node has sent something invalid.
func (r *updateReader) readUpdates(socket *websocket.Conn) error {
	socket.SetReadLimit(traderstream.NodeMessageBytesMax)
	for message := new(bytes.Buffer); ; message.Reset() {
		_, content, err := socket.Reader(context.Background())
		if err == nil {
			_, err = message.ReadFrom(content)
		}
		if err != nil {
			return err
		}
		update, err := traderstream.DecodeUpdate(message.Bytes())
		if err != nil {
			return err
		}
		// The handlers get what precedes an error, because the follows that it has ended do not fail with the connection.
		err = r.applyUpdate(update)
		if r.callHandlers(update); err != nil {
			return err
		}
		r.reportSlowNode()
	}
}

func (r *updateReader) applyUpdate(update *traderstream.Update) error {
	if len(update.Status) > 0 {
		status := new(traderstream.Status)
		if err := json.Unmarshal(update.Status, status); err != nil {
			return fmt.Errorf("decode status: %w", err)
		}
		r.stream.rulesVersion.Observe(status.RulesVersion, update.IsStale)
		r.stream.mutex.Lock()
		if r.status, r.broadcastTime = status, (time.Time{}); status.IsSlow {
			r.detector.cause = nodepool.CauseRequest
		}
		r.responseTime = r.roundTripTime + max(r.heartbeat, convertAnnouncedTime(status.HeartbeatMs))
		r.stream.mutex.Unlock()
		r.endHandshake()
	}
	r.stream.caller.ObserveHead(update.SignedHead)
	r.reasons.AddDefinitions(update)
	mayFinalize := update.FinalHeight != r.broadcast.FinalHeight
	for index := range update.Statements {
		statement := &update.Statements[index]
		if err := r.applyStatement(statement, update); err != nil {
			return err
		}
		mayFinalize = mayFinalize || (statement.Kind == traderstream.StatementIncluded && statement.Outcome.Height <= update.FinalHeight)
	}
	if r.reportQueued(); !mayFinalize {
		return nil
	}
	for f, outcome := range r.outcomes {
		if outcome.Height <= update.FinalHeight {
			if err := r.reportOutcome(f, &outcome, update); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *updateReader) applyStatement(statement *traderstream.Statement, update *traderstream.Update) error {
	r.stream.mutex.Lock()
	f := r.follows[statement.Tag]
	isFollowed := f != nil && f.isWritten
	r.stream.mutex.Unlock()
	if !isFollowed {
		return nil
	}
	switch delete(r.outcomes, f); statement.Kind {
	case traderstream.StatementQueued:
		r.report(f, api.TransactionProgress{ID: f.ID, Stage: api.StageQueued})
	case traderstream.StatementMempool:
		r.report(f, api.TransactionProgress{ID: f.ID, Stage: api.StageMempool})
	case traderstream.StatementIncluded:
		outcome := includedOutcome{Outcome: statement.Outcome}
		if outcome.Height == update.Height {
			outcome.blockHash = update.BlockHash
		}
		if r.outcomes[f] = outcome; outcome.Height > update.FinalHeight {
			return r.reportOutcome(f, &outcome, update)
		}
	case traderstream.StatementDeclined:
		r.reportFailure(f, convertDecline(statement.Decline))
	case traderstream.StatementJSON:
		line, err := decodeUpdate(statement.JSON)
		switch {
		case err != nil:
			return err
		case len(line.Transactions) != 1 || line.Transactions[0].ID != f.ID:
			return fmt.Errorf("the statement about transaction %s describes another", f.ID)
		case line.Transactions[0].Stage == api.StageUnknown:
			r.reportFailure(f, errDropped)
		default:
			r.stream.caller.ObserveHead(line.Head)
			r.report(f, line.Transactions[0])
		}
	}
	return nil
}

// reportQueued answers those who wait for the mempool while the ledger is slow or down. A node does not acknowledge a request,
// but it would have declined it by now.
func (r *updateReader) reportQueued() {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	for ; len(r.unanswered) > 0 && time.Since(r.unanswered[0].writeTime) >= r.responseTime/2; r.unanswered[0], r.unanswered = nil, r.unanswered[1:] {
		if f := r.unanswered[0]; !f.writeTime.IsZero() && r.follows[f.tag] != nil {
			r.progress[f.link] = append(r.progress[f.link], api.TransactionProgress{ID: f.ID, Stage: api.StageQueued})
		}
	}
}

// convertDecline returns the error of the same answer over HTTP.
func convertDecline(decline traderstream.Decline) *api.Error {
	answer := &api.Error{Status: http.StatusServiceUnavailable, Code: decline.Code, Detail: decline.Detail, RetryAfterMs: decline.RetryAfterMs}
	switch decline.Code {
	case api.CodeTooLarge, api.CodeInvalidRequest:
		answer.Status = http.StatusRequestEntityTooLarge // A message has no interrupted uploads.
	case api.CodeLedgerUnavailable:
		answer.Status = http.StatusBadGateway
	}
	return answer
}

// includedOutcome is an outcome with the hash of its block, which is zero if no update has named that block.
type includedOutcome struct {
	traderstream.Outcome
	blockHash ledger.Hash
}

func (r *updateReader) reportOutcome(f *follow, outcome *includedOutcome, update *traderstream.Update) (err error) {
	progress := api.TransactionProgress{ID: f.ID, Stage: api.StageIncluded}
	if outcome.Height <= update.FinalHeight {
		progress.Stage = api.StageFinal
		delete(r.outcomes, f)
	}
	known := traderstream.LookupContext{
		ChainID: f.Sign().ChainID, Catalog: r.stream.catalog.Get(), Reasons: r.reasons, AsOf: update.GetAsOf(), ID: f.ID, Transaction: &f.Sign().Transaction,
		IncludingHash: outcome.blockHash,
	}
	if progress.Outcome, err = traderstream.BuildLookup(&outcome.Outcome, known); errors.Is(err, traderstream.ErrUnknownMarket) {
		if known.Catalog, err = r.refreshCatalog(); err == nil {
			progress.Outcome, err = traderstream.BuildLookup(&outcome.Outcome, known)
		}
	}
	if err == nil {
		r.report(f, progress)
	}
	return err
}

// refreshCatalog delays the stream by one request to its node, once for each listing. The caller's timeout bounds that.
func (r *updateReader) refreshCatalog() (*protocol.Catalog, error) {
	var network api.Network
	if err := r.stream.caller.CallNode(context.Background(), r.stream.node, nodepool.Call{Target: "/v1/network", Response: &network}); err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	r.stream.catalog.ObserveClaim(&network.Catalog)
	return r.stream.catalog.Get(), nil
}

func (r *updateReader) report(f *follow, progress api.TransactionProgress) {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	if r.follows[f.tag] == nil {
		return
	}
	r.progress[f.link], f.writeTime = append(r.progress[f.link], progress), time.Time{}
	if progress.Outcome != nil && !f.addTime.IsZero() {
		r.detector.recordInclusion(time.Since(f.addTime))
		f.addTime = time.Time{}
	}
	if r.setIncluded(f, progress.Outcome != nil); progress.Stage == api.StageFinal || progress.Stage == api.StageRefused {
		r.removeFollow(f)
	}
}

func (r *updateReader) reportFailure(f *follow, err error) {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	if r.follows[f.tag] == nil {
		return
	}
	r.removeFollow(f)
	if last := len(r.failures) - 1; last >= 0 && r.failures[last].link == f.link && r.failures[last].err.Error() == err.Error() {
		r.failures[last].ids = append(r.failures[last].ids, f.ID)
	} else {
		r.failures = append(r.failures, linkFailure{f.link, []ledger.Hash{f.ID}, err})
	}
}

func (r *updateReader) callHandlers(update *traderstream.Update) {
	shared := r.selectRecipients(update)
	for link, progress := range r.progress {
		shared.Transactions = progress
		link.handler.HandleUpdate(&shared)
	}
	clear(r.progress)
	for _, failure := range r.failures {
		failure.link.handler.HandleFailure(failure.ids, failure.err)
	}
	r.failures = nil
	for link := r.takeCreditWaiter(); link != nil; link = r.takeCreditWaiter() {
		link.handler.HandleCredit()
	}
}

// selectRecipients adds to r.progress the links that need update although it names none of their transactions, and returns what all get.
func (r *updateReader) selectRecipients(update *traderstream.Update) api.SubmissionUpdate {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	if r.creditLimitBytes, r.isStale = update.CreditLimitBytes, update.IsStale; len(r.queue) > 0 {
		r.hasRequests.Send()
	}
	if r.isLive() {
		r.stream.liveTime.Store(new(time.Now()))
	} else if r.status != nil && r.status.State == api.StateHalted {
		r.stream.liveTime.Store(nil)
	}
	nextTime := convertAnnouncedTime(update.NextUpdateMs)
	if r.unincludedCount > 0 && (len(r.queue) > 0 || time.Since(r.lastWriteTime) < r.responseTime) { // The node may have written update before a request arrived.
		nextTime = min(nextTime, r.responseTime)
	}
	r.watchdog.Reset(nextTime + deadConnectionMargin)
	shared := api.SubmissionUpdate{AsOf: update.GetAsOf(), NextUpdateMs: uint64(nextTime.Milliseconds())}
	if r.status != nil {
		shared.Settlement = r.status.Settlement
	}
	if shared.AsOf != r.broadcast.AsOf || shared.NextUpdateMs != r.broadcast.NextUpdateMs || time.Since(r.broadcastTime) >= broadcastInterval {
		r.broadcast, r.broadcastTime = shared, time.Now()
		for link := range r.activeLinks {
			if _, isListed := r.progress[link]; !isListed {
				r.progress[link] = nil
			}
		}
	}
	return shared
}

// takeCreditWaiter returns the link that has waited longest, if there is credit. One that uses it up waits again at the end.
func (r *updateReader) takeCreditWaiter() *streamLink {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	if len(r.creditQueue) == 0 || !r.hasCredit() {
		return nil
	}
	link := r.creditQueue[0]
	r.creditQueue, link.awaitsCredit = r.creditQueue[1:], false
	return link
}
