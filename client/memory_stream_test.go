package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const testStreamHeartbeatMs = 400

// pipeResponse is a response whose connection is in memory.
type pipeResponse struct {
	*httptest.ResponseRecorder
	connection net.Conn
}

func (r pipeResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return r.connection, bufio.NewReadWriter(bufio.NewReader(r.connection), bufio.NewWriter(r.connection)), nil
}

// memoryStream serves one trader stream of a memoryNode, with the node's current behavior.
type memoryStream struct {
	*memoryNodes
	node   *memoryNode
	socket *websocket.Conn

	mutex sync.Mutex
	waits map[uint64]*memoryWait
}

type memoryWait struct {
	signed *ledger.SignedTransaction
	flags  traderstream.SubmitFlags
	// stage and height are those of its last statement.
	stage  api.Stage
	height uint64
}

func (m *memoryNodes) serveStream(request *http.Request, node *memoryNode) (*http.Response, error) {
	switch behavior := nodeBehavior(node.behavior.Load()); {
	case !m.hasStreams:
		return newJSONResponse(http.StatusNotFound, api.Error{Code: api.CodeNotFound})
	case behavior == refusesConnections:
		return nil, errDial
	case behavior == lacksConnections:
		return newJSONResponse(http.StatusServiceUnavailable, api.Error{Code: api.CodeOverloaded})
	}
	node.connectionCount.Add(1)
	clientEnd, serverEnd := net.Pipe()
	response := pipeResponse{httptest.NewRecorder(), serverEnd}
	stream := &memoryStream{memoryNodes: m, node: node, socket: require.Value(websocket.Accept(response, request, nil)), waits: map[uint64]*memoryWait{}}
	stream.socket.SetReadLimit(traderstream.RequestMessageBytesMax)
	go stream.run()
	return &http.Response{StatusCode: response.Code, Header: response.Header(), Body: clientEnd}, nil
}

func (s *memoryStream) run() {
	defer s.socket.CloseNow()
	s.node.openCount.Add(1)
	defer s.node.openCount.Add(-1)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	hasRequests := make(chan struct{}, 1)
	go func() {
		defer cancel()
		for s.readRequests(ctx) {
			select {
			case hasRequests <- struct{}{}:
			default:
			}
		}
	}()
	greeting := traderstream.Greeting{Version: traderstream.Version, GenesisHash: s.genesisHash, HeartbeatMs: testStreamHeartbeatMs, BlockIntervalMs: s.greetedIntervalMs}
	message := require.Value(greeting.Encode())
	for err := s.socket.Write(ctx, websocket.MessageBinary, message); err == nil; err = cmp.Or(err, ctx.Err()) {
		s.base.mutex.Lock()
		changed, height := s.base.changed, s.base.simulator.Head().Height
		s.base.mutex.Unlock()
		switch behavior := nodeBehavior(s.node.behavior.Load()); behavior {
		case refusesConnections:
			return
		case silent:
		default:
			err = s.socket.Write(ctx, websocket.MessageBinary, s.buildUpdate(ctx, behavior, height).AppendTo(nil))
		}
		select {
		case <-changed:
		case <-hasRequests:
		case <-time.After(testStreamHeartbeatMs * time.Millisecond):
		case <-ctx.Done():
		}
	}
}

func (s *memoryStream) readRequests(ctx context.Context) bool {
	_, message, err := s.socket.Read(ctx)
	if err != nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range require.Value(traderstream.DecodeRequests(message)) {
		if delete(s.waits, request.Tag); request.Kind == traderstream.RequestSubmit {
			s.node.submissionCount.Add(1)
			s.waits[request.Tag] = &memoryWait{signed: require.Value(ledger.DecodeSignedTransaction(bytes.Clone(request.Transaction))), flags: request.Flags}
		}
	}
	return true
}

func (s *memoryStream) buildUpdate(ctx context.Context, behavior nodeBehavior, height uint64) *traderstream.Update {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update := &traderstream.Update{
		IsStale: behavior == stale, Height: height, FinalHeight: ledger.ComputeFinalHeight(height), NextUpdateMs: 15_000, SignedHead: s.getSignedHead(),
		CreditLimitBytes: uint64(cmp.Or(s.node.creditBytes.Load(), 1<<30)),
		Status: require.Value(json.Marshal(traderstream.Status{
			State: api.StateLive, RulesVersion: s.rulesVersion.Load(), HeartbeatMs: s.node.busyHeartbeatMs.Load(), IsSlow: s.node.isSlow.Load(),
		})),
	}
	for tag, w := range s.waits {
		if behavior == hasMovedPrices && w.flags&traderstream.FlagPriceGuard != 0 {
			decline := traderstream.Decline{Code: traderstream.CodeFarPrice, Detail: "the market is at 8"}
			update.Statements = append(update.Statements, traderstream.Statement{Tag: tag, Kind: traderstream.StatementDeclined, Decline: decline})
			delete(s.waits, tag)
			continue
		}
		progress, err := s.getProgress(ctx, behavior, w.signed)
		if err != nil {
			continue
		}
		statement := traderstream.Statement{Tag: tag, Kind: traderstream.StatementMempool}
		operation, _ := protocol.DecodeOperation(w.signed.Transaction.Operations[0].Data)
		stage, height := progress.Stage, uint64(0)
		switch {
		case behavior == overloaded && !api.IsUrgent(w.signed.Transaction.Operations):
			statement.Kind, statement.Decline = traderstream.StatementDeclined, traderstream.Decline{Code: api.CodeOverloaded}
			progress.Stage = api.StageRefused
		case progress.Refusal != nil || !protocol.IsDelegable(operation):
			line := api.SubmissionUpdate{AsOf: update.GetAsOf(), Transactions: []api.TransactionProgress{progress}}
			statement.Kind, statement.JSON = traderstream.StatementJSON, require.Value(json.Marshal(line))
		case progress.Outcome != nil:
			stage, height = api.StageIncluded, progress.Outcome.Inclusion.Height // The update's final height makes it final.
			statement.Kind, statement.Outcome = traderstream.StatementIncluded, traderstream.Outcome{
				Height: height, Operations: make([]traderstream.OperationOutcome, len(w.signed.Transaction.Operations)),
			}
		case w.stage == "" && w.flags&traderstream.FlagMempool == 0:
			continue
		}
		if stage != w.stage || height != w.height {
			w.stage, w.height, update.Statements = stage, height, append(update.Statements, statement)
		}
		if progress.Stage == api.StageRefused || (progress.Stage == api.StageFinal && height <= update.FinalHeight) {
			delete(s.waits, tag)
		}
	}
	return update
}
