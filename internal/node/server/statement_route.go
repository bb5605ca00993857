package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/server/statement"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// statementBytesMax bounds the statements that wait for their clients to read them.
	statementBytesMax = 96 << 20
	// statementClockSkewMsMax is how far a final block may be dated after the node's clock without affecting statements.
	statementClockSkewMsMax = 60_000
	// replayPollTimeout ends a replay that nobody asks for any more, and frees its result.
	replayPollTimeout = 30 * time.Second
	// replayQueueTimeout removes a client that has stopped retrying from the queue for a replay.
	replayQueueTimeout   = 10 * time.Second
	replayQueueLengthMax = 256
)

// statements bounds the work on statements. However many clients ask, a node reads one from its history, and another for
// a costly client, and replays one. All wait for settlement.
type statements struct {
	reading *workerPool
	// meter is not that of other reads, so that a long statement delays none of them.
	meter     *workMeter
	downloads *httpserve.Budget

	mutex sync.Mutex
	// replay is nil while none runs or awaits its client.
	replay *statementReplay
	// queue holds the clients that were refused a replay, in the order in which they get one.
	queue []queuedClient
}

type queuedClient struct {
	key         string
	requestTime time.Time
	// hasRetried is set from the second refusal on. Only then does the replay wait for the client.
	hasRetried bool
}

// admitReplay reports whether the client may start a replay, and otherwise queues it. The caller holds mutex.
func (w *statements) admitReplay(clientKey string) bool {
	w.queue = slices.DeleteFunc(w.queue, func(queued queuedClient) bool { return time.Since(queued.requestTime) > replayQueueTimeout })
	index := slices.IndexFunc(w.queue, func(queued queuedClient) bool { return queued.key == clientKey })
	nextIndex := slices.IndexFunc(w.queue, func(queued queuedClient) bool { return queued.hasRetried })
	switch {
	case w.replay == nil && (nextIndex < 0 || (0 <= index && index <= nextIndex)):
		w.queue = slices.DeleteFunc(w.queue, func(queued queuedClient) bool { return queued.key == clientKey })
		return true
	case index >= 0:
		w.queue[index].requestTime, w.queue[index].hasRetried = time.Now(), true
	case len(w.queue) < replayQueueLengthMax:
		w.queue = append(w.queue, queuedClient{key: clientKey, requestTime: time.Now()})
	}
	return false
}

type statementReplay struct {
	request   statement.Request
	pollTimer *time.Timer
	height    atomic.Uint64
	period    statementPeriod
	// isRepeat is set if the result of a replay of the same request was outdated.
	isRepeat bool
	// finished is closed once result and err are set.
	finished chan struct{}
	result   *statement.Statement
	err      error
}

// lacksBlocks reports whether period has final blocks after the last one of the replay.
func (r *statementReplay) lacksBlocks(period statementPeriod) bool {
	return !r.period.hasEnded && period.finalHeight > r.period.finalHeight
}

type statementInput struct {
	HeightInput
	AddressInput
	TimeInput
}

func (s *Server) registerStatementRoute(tag string) {
	work := &statements{
		reading: newWorkerPool(1), meter: newWorkMeter(cmp.Or(s.options.RequestsPerSecondMax, DefaultRequestsPerSecondMax), 1),
		downloads: httpserve.NewBudget(statementBytesMax),
	}
	description := describeOperation[api.StatementProgress](s, tag, operation{
		pattern: "GET /v1/accounts/{address}/statement", id: "get-statement", summary: "Every change of the balances in a period, as CSV",
	})
	description.Responses["202"] = description.Responses["200"]
	description.Responses["200"] = &huma.Response{Description: "OK", Content: map[string]*huma.MediaType{
		"text/csv": {Schema: &huma.Schema{Type: huma.TypeString}},
	}}
	huma.Register(s.api, description, func(_ context.Context, input *statementInput) (*huma.StreamResponse, error) {
		return &huma.StreamResponse{Body: func(ctx huma.Context) {
			s.metrics.requests.WithLabelValues(description.OperationID).Inc()
			_, writer := humago.Unwrap(ctx)
			if err := s.serveStatement(ctx.Context(), writer, work, input); err != nil {
				s.writeRefusal(writer, convertStatementError(err))
			}
		}}, nil
	})
}

func convertStatementError(err error) error {
	switch tooLarge, isTooLarge := errors.AsType[*statement.TooLargeError](err); {
	case isTooLarge:
		refusal := render.NewError(api.CodeTooLarge, "%v", err)
		refusal.SplitMs = tooLarge.SplitMs
		return refusal
	case errors.Is(err, statement.ErrUnavailable), errors.Is(err, context.Canceled), errors.Is(err, background.ErrPreempted):
		return render.NewError(api.CodeHistoryUnavailable, "%v; retry or use another node", err)
	default:
		return err
	}
}

func (s *Server) serveStatement(ctx context.Context, writer http.ResponseWriter, work *statements, input *statementInput) error {
	if s.options.OmitsTradingHistory {
		return render.NewError(api.CodeHistoryUnavailable, "this node has api.trading_history = false, so it serves no statements; use a gateway")
	}
	var period statementPeriod
	err := s.executeOperation(ctx, fromHistory, costStatement, func(ctx context.Context) (err error) {
		period, err = readHistory(ctx, s, input.MinHeight, input.resolvePeriod)
		return err
	})
	if err != nil {
		return err
	}
	encoded, err := s.readStatement(ctx, work, period, nil)
	timeout := time.After(s.options.waitTimeout)
	needsReplay := errors.Is(err, statement.ErrPruned) || (errors.Is(err, statement.ErrUnavailable) && s.mayReplayDuringVerification(ctx))
	if needsReplay && !work.isReplaying(input.getRequest()) {
		splitCtx, cancel := context.WithTimeout(ctx, s.options.waitTimeout)
		defer cancel()
		if err := s.splitReplay(splitCtx, period); err != nil {
			return err
		}
	}
	for isRepeat := false; needsReplay; isRepeat = true {
		replay, startErr := s.joinReplay(work, getClient(ctx).key, input.getRequest(), period, isRepeat)
		if startErr != nil {
			return startErr
		}
		select {
		case <-replay.finished:
			var isCurrent bool
			if err = replay.err; err == nil {
				// The replay stays available for the client's retry.
				if encoded, isCurrent, err = s.completeReplay(ctx, work, replay, period); err != nil && !errors.As(err, new(*statement.TooLargeError)) {
					return err
				}
			}
			work.releaseReplay(replay)
			// A replay that started before min_height, or before the end of the period, may lack blocks that are final by then.
			// So may one that started for another client. Only one repetition covers that, because retention may be shorter than any replay.
			mayPrecedeClient := replay.period.anchor.Block.Height < input.MinHeight || (!replay.isRepeat && !replay.period.hasEnded && err == nil)
			needsReplay = !isCurrent && ((mayPrecedeClient && replay.period.ToMs < period.ToMs) || (period.hasEnded && !replay.period.hasEnded))
			// Clients retry a 503, which would start the replays again without end.
			if err == nil && !needsReplay && !isCurrent && replay.lacksBlocks(period) {
				return render.NewError(api.CodeInvalidRequest, "query.to_ms is %d, which has not passed, and this node has pruned blocks "+
					"that became final during its replay; choose a period that has ended, or use a node with a longer history", input.ToMs)
			}
		case <-timeout:
			httpserve.WriteJSON(writer, http.StatusAccepted,
				api.StatementProgress{ReplayedHeight: replay.height.Load(), FinalHeight: replay.period.finalHeight})
			return nil
		}
	}
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	writer.Header().Set("Content-Disposition", `attachment; filename="statement.csv"`)
	_ = work.downloads.WriteDownload(writer, getClient(ctx).key, len(encoded), func(output io.Writer) error {
		_, err := output.Write(encoded)
		return err
	}) // A write fails only if the client is gone or too slow.
	return nil
}

// statementPeriod is a request that ends at or before the last final block, and the account's current totals.
type statementPeriod struct {
	statement.Request
	finalHeight uint64
	anchor      statement.Anchor
	// hasEnded is set if the requested end has passed.
	hasEnded bool
}

func (i *statementInput) getRequest() statement.Request {
	return statement.Request{Owner: i.Address, FromMs: i.FromMs, ToMs: i.ToMs}
}

func (i *statementInput) resolvePeriod(r *historyReader) (statementPeriod, error) {
	period := statementPeriod{Request: i.getRequest(), finalHeight: r.asOf.FinalHeight}
	final, found := r.view.FindBlock(period.finalHeight)
	if !found {
		return period, newBehindError(r.asOf.Height, r.asOf.Height+1)
	}
	nowMs, isLive := uint64(r.server.options.getTime().UnixMilli()), r.server.getNodeStatus().State == api.StateLive
	// A start in the past is valid once a later block is final, unless a theft has halted every node.
	startsAfterFinal := i.FromMs > final.TimestampMs
	if startsAfterFinal && (i.FromMs > nowMs || (!isLive && !r.asOf.Stale)) {
		return period, render.NewError(api.CodeInvalidRequest,
			"query.from_ms is %d, but the last final block has the time %d", i.FromMs, final.TimestampMs)
	}
	// Such a period includes the present, so its reader expects every final block in it.
	if i.FromMs <= nowMs && nowMs <= i.ToMs && max(i.ToMs, nowMs+statementClockSkewMsMax) < final.TimestampMs {
		return period, render.NewError(api.CodeInvalidRequest,
			"query.to_ms is %d, which has not passed, but the ledger's clock is ahead and the last final block has the time %d; "+
				"omit the end of the period or choose a later one", i.ToMs, final.TimestampMs)
	}
	// A statement has no mark of staleness, and the next one starts where an ended period ends.
	next, hasNext := r.view.FindBlock(period.finalHeight + 1)
	isClosed := final.TimestampMs > i.ToMs || (hasNext && next.TimestampMs > i.ToMs)
	awaitsFinality := hasNext && i.ToMs < nowMs && isLive
	if startsAfterFinal || (!isClosed && (r.asOf.Stale || awaitsFinality)) {
		return period, render.NewError(api.CodeBehind, "this node's final blocks end at the time %d, so it may lack some up to query.to_ms %d; "+
			"retry, use another node or choose an earlier period", final.TimestampMs, i.ToMs)
	}
	period.ToMs, period.hasEnded = min(i.ToMs, final.TimestampMs), isClosed || i.ToMs < nowMs
	period.anchor.Block = ledger.BlockRef{Height: r.asOf.Height, Hash: r.asOf.BlockHash}
	r.readState(func(state *exchange.State) { period.anchor.Totals = state.GetAccount(i.Address).SumBalances() })
	return period, nil
}

// completeReplay encodes the result of replay, and adds from the history the blocks of period that have become final since its
// start. isCurrent is false if it has added none, as when retention is shorter than the replay.
func (s *Server) completeReplay(
	ctx context.Context, work *statements, replay *statementReplay, period statementPeriod,
) (encoded []byte, isCurrent bool, err error) {
	if replay.lacksBlocks(period) {
		period.FromMs = replay.period.ToMs
		if encoded, err = s.readStatement(ctx, work, period, replay.result); !errors.Is(err, statement.ErrPruned) {
			return encoded, true, err
		}
	}
	return replay.result.EncodeCSV(s.options.Genesis.ChainID, s.getCatalog()), false, nil
}

// readStatement reads period from the history. Unless earlier is nil, the result is earlier extended by period.
func (s *Server) readStatement(ctx context.Context, work *statements, period statementPeriod, earlier *statement.Statement) ([]byte, error) {
	var acquired *workerPool
	acquireWorker := func() (err error) {
		waitCtx, cancel := context.WithTimeout(ctx, s.options.waitTimeout)
		defer cancel()
		if acquired, err = work.meter.acquireWorker(waitCtx, work.reading); hasCode(err, api.CodeOverloaded) {
			return render.NewError(api.CodeOverloaded, "this node is busy with other statements; retry or use another node")
		}
		return err
	}
	defer func() {
		if acquired != nil {
			acquired.releaseWorker()
		}
	}()
	if err := acquireWorker(); err != nil {
		return nil, err
	}
	result, err := statement.ReadHistory(ctx, s.history, s.options.Gate, s.options.Genesis, s.getCatalog(), period.Request, period.anchor, func(recordCount int) error {
		work.meter.chargeWork(getClient(ctx), recordCount)
		if _, isCostly := work.meter.getDelay(getClient(ctx)); !isCostly || acquired != work.reading {
			return nil
		}
		// The statement has turned out to be long. It holds few rows yet, so it can wait for the other worker.
		acquired.releaseWorker()
		return acquireWorker()
	})
	if err == nil && earlier != nil {
		result, err = earlier.Extend(result)
	}
	if err != nil {
		return nil, err
	}
	return result.EncodeCSV(s.options.Genesis.ChainID, s.getCatalog()), nil
}

// joinReplay returns the replay for request, and starts it if none runs and the client is next. A repetition keeps its turn.
func (s *Server) joinReplay(
	work *statements, clientKey string, request statement.Request, period statementPeriod, isRepeat bool,
) (*statementReplay, error) {
	work.mutex.Lock()
	defer work.mutex.Unlock()
	isJoining := work.replay != nil && work.replay.request == request
	if !isJoining && (!isRepeat || work.replay != nil) && !work.admitReplay(clientKey) {
		return nil, render.NewError(api.CodeOverloaded,
			"this period needs a replay of the ledger, and this node is running another; retry or use another node")
	}
	if work.replay == nil {
		ctx, cancel := context.WithCancel(s.lifetime)
		replay := &statementReplay{
			request: request, period: period, isRepeat: isRepeat, finished: make(chan struct{}),
			pollTimer: time.AfterFunc(replayPollTimeout, cancel),
		}
		work.replay = replay
		go func() {
			replay.result, replay.err = s.runStatementReplay(ctx, period, replay.height.Store)
			close(replay.finished)
			<-ctx.Done()
			work.releaseReplay(replay)
		}()
	}
	work.replay.pollTimer.Reset(replayPollTimeout + s.options.waitTimeout)
	return work.replay, nil
}

func (w *statements) isReplaying(request statement.Request) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.replay != nil && w.replay.request == request
}

func (w *statements) releaseReplay(finished *statementReplay) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.replay == finished {
		w.replay = nil
		finished.pollTimer.Reset(0)
	}
}
