package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/server/session"
	"github.com/kaldera-market/kaldera/internal/util/batchpoll"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/panics"
)

const (
	// viewLifetime bounds how late a session learns of a change other than a block.
	viewLifetime = 25 * time.Millisecond
	// streamLagMsMax is the lag up to which a stream is not stale, even if that exceeds lagBlocksMax.
	streamLagMsMax = 3000
	// A node is busy for busyMemory after work has waited for over a busyDelayDivisor-th of a heartbeat. Its heartbeat is then busyHeartbeatFactor
	// times as long, up to busyHeartbeatMax. Late heartbeats would move its clients, whose handshakes and repetitions overload every node.
	busyMemory          = 5 * time.Second
	busyDelayDivisor    = 3
	busyHeartbeatFactor = 8
	busyHeartbeatMax    = 4 * time.Second
)

// traderStreams is the state of the route traderstream.Path.
type traderStreams struct {
	hub    *session.Hub
	poller batchpoll.Poller
	// openCount counts the open sessions, and totalCount all so far.
	openCount, totalCount atomic.Int64
	// busyTime, unless nil, is when computeBusyHeartbeat last found the node overloaded.
	busyTime atomic.Pointer[time.Time]
	headLoad atomic.Pointer[blockLoad]

	viewMutex sync.Mutex
	view      atomic.Pointer[timedView]
}

// blockLoad is the result of admission.MeasureFill.
type blockLoad struct {
	fill   float64
	weight int
}

func (t *traderStreams) getHeadLoad() blockLoad { return *cmp.Or(t.headLoad.Load(), new(blockLoad)) }

type timedView struct {
	session.View
	expiryTime time.Time
}

func (s *Server) newSessionHub() *session.Hub {
	return session.NewHub(session.Options{
		ChainID: s.options.Genesis.ChainID, Profile: s.options.Genesis.Profile(), Forwarder: s.gateway.Forwarder, Policy: s.policy, Logger: s.options.Logger,
		GetView: s.getSessionView, CheckPrices: s.checkPrices,
		IsKnown: func(transaction *forwarder.Transaction) bool {
			signed := &transaction.Signed.Transaction
			nextSequence, _ := s.gateway.Accounts.GetFinalCounters(signed.Sender, signed.Lane)
			return signed.Sequence < nextSequence || s.gateway.Forwarder.IsHeld(transaction) || s.gateway.Outcomes.FindHeight(transaction.ID) != 0
		},
	})
}

func (s *Server) registerTraderStreamRoute() {
	description := describeOperation[api.Error](s, "Streams", operation{
		pattern: "GET " + traderstream.Path, id: "open-trader-stream", summary: "Binary WebSocket: send signed transactions, receive their outcomes",
	})
	description.Responses = map[string]*huma.Response{"101": {Description: "The WebSocket"}, "default": description.Responses["default"]}
	s.api.OpenAPI().AddOperation(&description)
	s.registerHandler("GET "+traderstream.Path, costState, s.serveTraderStream)
}

func (s *Server) serveTraderStream(writer http.ResponseWriter, request *http.Request) error {
	if err := s.checkUpgrade(request); err != nil {
		return err
	}
	if err := s.shedRequest(request.Context(), false); err != nil {
		return err
	}
	if err := s.makeConnectionRoom(); err != nil {
		return err
	}
	s.gateway.Activate()
	greeting, err := s.encodeGreeting()
	if err != nil {
		return err
	}
	sender := getClient(request.Context())
	connection, err := session.Accept(writer, request, func() bool { return s.limits.chargeClient(sender, costState) == nil })
	if err != nil {
		return nil //nolint:nilerr // Accept has answered.
	}
	_ = httpserve.ReplaceSocket(request, s.traders.poller.Adopt) // A failure leaves the socket as it was, or closed.
	// Returning frees the stack, the buffers and the headers of the request.
	go panics.CatchAndLog(s.options.Logger, "serve a trader stream", func() {
		defer s.limits.holdConnection()()
		s.traders.openCount.Add(1)
		defer s.traders.openCount.Add(-1)
		_ = connection.WriteMessage(greeting) // After a failure, the session's first read fails too.
		cause := s.traders.hub.Serve(context.WithValue(s.lifetime, clientContextKey{}, sender), connection, s.newSessionClient(sender))
		if errors.Is(cause, session.ErrSlow) {
			s.metrics.slowSubscribers.Inc()
		}
	})
	return nil
}

func (s *Server) encodeGreeting() ([]byte, error) {
	markets, err := s.getMarketQuotes()
	if err != nil {
		return nil, err
	}
	genesis := s.options.Genesis
	greeting := traderstream.Greeting{
		Version: traderstream.Version, GenesisHash: s.genesisHash, NetworkID: s.networkID, ChainID: genesis.ChainID,
		CustodyAddress: genesis.Custody.Address, RulesVersion: markets.rulesVersion,
		BlockIntervalMs: uint64(s.getBlockInterval().Milliseconds()), HeartbeatMs: uint64(s.traders.hub.GetHeartbeat().Milliseconds()),
	}
	encoded, err := greeting.Encode()
	return api.FormatAccounts(genesis.ChainID, encoded), err
}

func (s *Server) newSessionClient(sender client) session.Client {
	flow := client{key: sender.key, proxyWarning: sender.proxyWarning}
	if number := s.traders.totalCount.Add(1); sender.isShared {
		flow.key = fmt.Sprint(sender.key, "#", number) // Each connection stands for one of the address's clients.
	}
	return session.Client{
		Key: flow.key,
		Admit: func(transaction *forwarder.Transaction, overdraftBytes float64) error {
			if err := s.checkForgeries(flow); err != nil {
				return err
			}
			if transaction.IsUrgent {
				return s.admitUrgent(flow, transaction.CountSignatures(), transaction.WorkBytes, overdraftBytes, transaction)
			}
			return s.admitOrders(flow, transaction.WorkBytes, overdraftBytes)
		},
		ChargeForgeries: func(receipts []forwarder.Receipt) { s.chargeForgeries(flow, receipts) },
		IsFreeRepetition: func(transaction *forwarder.Transaction) bool {
			// Only a held transaction has signatures that need no verification.
			return s.gateway.Forwarder.IsHeld(transaction) || (s.gateway.Outcomes.FindHeight(transaction.ID) != 0 && s.checkForgeries(flow) == nil)
		},
		ChargeUnadmitted: func(cost int) bool { return s.limits.waitOutcomeRate.tryCharge(sender, cost) },
		ReserveWait:      func() (func(), error) { return s.limits.admitWait(sender) },
		FindOutcome:      s.findOutcomeLine,
		Wait: func(ctx context.Context, receipt forwarder.Receipt, send func(*api.SubmissionUpdate) error) error {
			w := waiter{server: s, waits: newReceiptWaits([]forwarder.Receipt{receipt}), until: api.StageFinal}
			return w.run(ctx, send)
		},
	}
}

// getSessionView implements session.Options.GetView.
func (s *Server) getSessionView() *session.View {
	isCurrent := func(view *timedView) bool {
		return view != nil && view.Branch == s.gateway.GetBranch() && time.Now().Before(view.expiryTime)
	}
	if view := s.traders.view.Load(); isCurrent(view) {
		return &view.View
	}
	s.traders.viewMutex.Lock()
	defer s.traders.viewMutex.Unlock()
	view := s.traders.view.Load()
	if !isCurrent(view) {
		view = &timedView{s.buildSessionView(), time.Now().Add(viewLifetime)}
		s.traders.view.Store(view)
	}
	return &view.View
}

// computeBusyHeartbeat returns 0 unless the node is busy.
func (s *Server) computeBusyHeartbeat() time.Duration {
	heartbeat, delays := s.traders.hub.GetHeartbeat(), s.policy.GetDelays()
	if max(delays.Processor, delays.Queue) > heartbeat/busyDelayDivisor || s.policy.HasCrowd() {
		s.traders.busyTime.Store(new(time.Now()))
	}
	if busyTime := s.traders.busyTime.Load(); busyTime == nil || time.Since(*busyTime) >= busyMemory {
		return 0
	}
	return min(busyHeartbeatFactor*heartbeat, busyHeartbeatMax)
}

func (s *Server) buildSessionView() session.View {
	node, branch := s.getNodeStatus(), s.gateway.GetBranch()
	view := session.View{Branch: branch, SignedHead: s.getSignedHead(), IsSyncing: node.State == api.StateSyncing, ReplacesHeld: node.State != api.StateLive}
	if view.AsOf = node.newAsOf(node.Head, node.Final.Height); !branch.Head.IsZero() {
		view.AsOf = node.newAsOf(branch.Head, branch.FinalHeight)
	}
	// A fork in progress is no reason to leave the node.
	// Neither is a brief lag. Its usual cause is a load that every node replays, to which the clients' moves would add.
	if node.LedgerHeight <= node.Head.Height+s.options.Genesis.Profile().CountBlocks(streamLagMsMax) {
		node.LedgerHeight, node.isCatchingUp = node.Head.Height, false
	}
	view.AsOf.Stale = !node.isCurrent() || s.isLedgerSilent() || s.gateway.GetBlockSilence() > s.getSilenceMax()
	view.BusyHeartbeat = s.computeBusyHeartbeat()
	view.Fill, view.HasLagged = s.traders.getHeadLoad().fill, s.replayLag.HasLagged(time.Now())
	status := traderstream.Status{State: node.State, Halt: node.Halt, Settlement: node.Settlement, HeartbeatMs: uint64(view.BusyHeartbeat.Milliseconds())}
	if markets := s.marketQuotes.Load(); markets != nil {
		view.RulesDigest, status.RulesVersion = markets.rulesDigest, markets.rulesVersion
	}
	if node.State != api.StateLive {
		status.Detail = node.Detail
	}
	if status.Settlement.State == api.SettlementPaying { // The other fields change with most blocks.
		status.Settlement = api.Settlement{State: api.SettlementPaying, PriceStale: node.Settlement.PriceStale, Closing: node.Settlement.Closing}
	}
	view.Status, _ = s.encodeOutput(status) // No field can fail.
	status.IsSlow = true
	view.SlowStatus, _ = s.encodeOutput(status)
	return view
}
