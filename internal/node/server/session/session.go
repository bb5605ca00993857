package session

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// unreservedBytesMax is the size up to which the limit on connections bounds a session's memory.
const unreservedBytesMax = 16 << 10

// The causes for which the node ends a session.
var (
	ErrProtocol = errors.New("protocol error")
	ErrFlood    = errors.New("the client sends too many requests that have no effect")
	ErrSyncing  = errors.New("this node is syncing")
	ErrSlow     = errors.New("the client reads too slowly, or holds too much memory")
	ErrIdle     = errors.New("this node needs the connection for another client")
	errPanic    = errors.New("the session failed; the node's log has the cause")
)

// Connection carries the messages of a Session.
type Connection interface {
	// ReadMessage returns the next message, which is valid until the next call.
	ReadMessage() ([]byte, error)
	// WriteMessage fails if the client does not read for long.
	WriteMessage(message []byte) error
	// Close ends the calls in progress, and tells the client the cause.
	Close(cause error)
}

// Session is one connection.
type Session struct {
	hub    *Hub
	client Client
	// ctx ends with the session, and end ends it.
	ctx context.Context
	end context.CancelCauseFunc
	// changed wakes the writer.
	changed wait.Signal
	// isScheduled is set from scheduleWake until the Hub sends changed.
	isScheduled atomic.Bool
	// comparisonTime, unless nil, is when Hub.RequestComparisons last selected the session.
	comparisonTime atomic.Pointer[time.Time]
	// idlePosition, unless nil, is the session's element of Hub.idle since idleTime. The Hub's mutex guards both.
	idlePosition *list.Element
	idleTime     time.Time

	changedWaits changedWaits

	mutex sync.Mutex
	// waits is in the order of submission. The writer removes those that have ended.
	waits      []*transactionWait
	waitsByTag map[uint64]*transactionWait
	// submissionCount numbers the waits, and shares is the sum of theirs.
	submissionCount uint64
	shares          waitShare
	lastFullVisit   fullVisit
	// unreported lists the waits whose stage mempool an update reports only if it is due anyway, and unstarted those that lack a jsonWait.
	unreported, unstarted []*transactionWait
	credit                credit
	// promiseTime is when the next update is due, and timer wakes the writer then.
	promiseTime time.Time
	timer       *time.Timer
	// memoryBytes is what the transactions and the JSON statements in waits take, and reservation, unless nil, covers it.
	memoryBytes int
	reservation *httpserve.Reservation
	sent        sentState
}

// sentState is what the client knows besides its transactions.
type sentState struct {
	status []byte
	// heartbeat is the time within which the client expects an update after a submission.
	heartbeat time.Duration
	isStale   bool
	// lacksFinality is set if a wait has ended at a final height that the client has yet to get.
	lacksFinality bool
	// reasons has one bit for each protocol.Reason that has been defined.
	reasons [4]uint64
}

// Serve runs a session after its greeting, until ctx ends or the connection fails. It closes connection and returns the cause.
func (h *Hub) Serve(ctx context.Context, connection Connection, client Client) error {
	s := &Session{hub: h, client: client, changed: wait.NewSignal(), waitsByTag: make(map[uint64]*transactionWait)}
	s.credit = credit{
		window:     admission.NewWindow(h.options.Profile),
		limitBytes: traderstream.InitialCreditBytes, grantedBytesMax: traderstream.InitialCreditBytes,
	}
	s.sent.heartbeat = h.heartbeat
	s.ctx, s.end = context.WithCancelCause(ctx)
	h.setWaiting(s, false)
	s.timer = time.AfterFunc(0, s.scheduleWake)
	context.AfterFunc(s.ctx, func() {
		s.changed.Send()
		connection.Close(context.Cause(s.ctx))
	})
	var writer sync.WaitGroup
	writer.Go(func() { s.runUntilError(func() error { return s.writeUpdates(connection) }) })
	s.runUntilError(func() error { return s.readRequests(connection) })
	writer.Wait()
	s.releaseResources()
	s.recordDeparture(time.Now())
	return context.Cause(s.ctx)
}

func (s *Session) runUntilError(run func() error) {
	err := errPanic
	panics.CatchAndLog(s.hub.options.Logger, "serve a trader stream", func() { err = run() })
	s.end(err)
}

// releaseResources drops the waits too, because the forwarder refers to the session until its transactions are final.
func (s *Session) releaseResources() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer.Stop()
	for _, open := range s.waits {
		s.endWait(open)
	}
	s.waits, s.unreported, s.unstarted = nil, nil, nil
	s.changedWaits.takeAll()
	s.addMemory(-s.memoryBytes)
	s.hub.setWaiting(s, false)
}

func (s *Session) readRequests(connection Connection) error {
	for {
		message, err := connection.ReadMessage()
		if err != nil {
			return err
		}
		requests, err := traderstream.DecodeRequests(message)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrProtocol, err)
		}
		if len(requests) == 0 && !s.client.ChargeUnadmitted(1) {
			return ErrFlood
		}
		for _, request := range requests {
			if err := s.handleRequest(request); err != nil {
				return err
			}
		}
	}
}

// buffers holds *updateBuffer. An idle session has none.
var buffers = sync.Pool{New: func() any { return new(updateBuffer) }}

type updateBuffer struct {
	update  traderstream.Update
	message []byte
}

func (s *Session) writeUpdates(connection Connection) error {
	// The end of ctx also sends the signal, which spares each wake a select.
	for <-s.changed; s.ctx.Err() == nil; <-s.changed {
		view := s.hub.options.GetView()
		if view.IsSyncing {
			return ErrSyncing
		}
		if err := s.writeUpdate(connection, view); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) writeUpdate(connection Connection, view *View) error {
	buffer := buffers.Get().(*updateBuffer)
	defer buffers.Put(buffer)
	if !s.buildUpdate(&buffer.update, view, time.Now()) {
		return nil
	}
	buffer.message = buffer.update.AppendTo(buffer.message[:0])
	clear(buffer.update.Statements)
	if len(buffer.message) > unreservedBytesMax {
		defer s.reserveMemory(len(buffer.message)).Release()
	}
	return connection.WriteMessage(buffer.message)
}

// reserveMemory ends the session if all together exceed memoryBytesMax and its client holds the most.
func (s *Session) reserveMemory(sizeBytes int) *httpserve.Reservation {
	return s.hub.memory.Reserve(s.client.Key, sizeBytes, func() { s.end(ErrSlow) })
}

// addMemory changes memoryBytes by differenceBytes. It needs the mutex.
func (s *Session) addMemory(differenceBytes int) {
	s.memoryBytes += differenceBytes
	switch needsReservation := s.memoryBytes > unreservedBytesMax; {
	case differenceBytes == 0:
	case needsReservation && s.reservation == nil:
		s.reservation = s.reserveMemory(s.memoryBytes)
	case needsReservation:
		s.reservation.Resize(s.memoryBytes)
	case s.reservation != nil:
		s.reservation.Release()
		s.reservation = nil
	}
}
