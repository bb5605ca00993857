package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	testBlockIntervalMs = 1200
	testHeartbeatMs     = 2000
	testRetryAfterMs    = 2000

	// These repeat limits of package submit and of the API, which the documents promise.
	inclusionStallBlocks = 3
	paymentStallBlocks   = 33
	lingerRequestCount   = 4
	nextUpdateMsMax      = 20_000
	retryAfterMsMax      = 30_000
)

// nodeBehavior is how a memoryNode treats a submission.
type nodeBehavior int32

const (
	honest nodeBehavior = iota
	refusesConnections
	overloaded
	// pausesOrders is overloaded, and asks its clients to pause.
	pausesOrders
	// pausesEveryRequest also refuses reads and cancels, and asks for the longest delay.
	pausesEveryRequest
	// announcesPause admits every request, and asks for a pause in its updates.
	announcesPause
	limitsRate
	// lacksConnections refuses only a stream.
	lacksConnections
	syncing
	overstatesSequences
	reportsRejections
	// hasMovedPrices declines each order on its stream that asks for the price guard.
	hasMovedPrices
	// enforcesMinHeight refuses a read whose min_height is above its head.
	enforcesMinHeight
	// omitsChanges reports only its head after the first block, like a node whose outcomes lag behind its blocks.
	omitsChanges
	// The following behaviors forward the transactions first.
	diesAfterForwarding
	silentAfterForwarding
	claimsRefusal
	// The following behaviors forward nothing.
	silent
	stale
	claimsMempool
	claimsFinality
	reportsFrozenHeight
	// refusesUnpaid is a gateway on an EVM chain that has no fee allowance and no free no-op for the sender.
	refusesUnpaid
)

// memoryNode serves the submission API from a memoryLedger. It resubmits only while a request is open.
type memoryNode struct {
	behavior                      atomic.Int32
	requestCount, submissionCount atomic.Int64
	// connectionCount counts its trader streams. Each may send creditBytes, if that is not 0.
	connectionCount, creditBytes atomic.Int64
	// busyHeartbeatMs is the HeartbeatMs of its streams' status.
	busyHeartbeatMs atomic.Uint64
	// isSlow is the IsSlow of that status, and openCount counts the streams that have not ended.
	isSlow          atomic.Bool
	openCount       atomic.Int64
	lastTransaction atomic.Pointer[[]byte]
}

// memoryNodes is an http.RoundTripper whose host names are indexes of nodes.
type memoryNodes struct {
	base          *memoryLedger
	nodes         []memoryNode
	responseDelay time.Duration
	// hasStreams is set unless the nodes refuse the trader stream, like those of 5461ec3.
	hasStreams bool
	// greetedIntervalMs is the BlockIntervalMs of the nodes' greetings.
	greetedIntervalMs uint64
	// genesisHash is that of the nodes' greetings and statuses. ignoresGenesisHeader makes them behave like those of 699c950e.
	genesisHash          ledger.Hash
	ignoresGenesisHeader bool
	// rulesVersion is that of the nodes' preflights and streams.
	rulesVersion atomic.Uint64
	// headLagBlocks makes every node show an older signed head.
	headLagBlocks uint64
	// omitsBlock0 makes the nodes show no head before block 1, like real ones.
	omitsBlock0 bool
	// alterResource, if set, replaces the answer to each read.
	alterResource func(request *http.Request, resource any) any
	// reportedResources, if set, answers each read for which it does not return nil.
	reportedResources func(request *http.Request) any
}

func newMemoryNodes(base *memoryLedger, behaviors ...nodeBehavior) *memoryNodes {
	network := &memoryNodes{base: base, nodes: make([]memoryNode, len(behaviors)), genesisHash: testGenesisHash}
	network.setBehaviors(behaviors...)
	network.rulesVersion.Store(protocol.ConditionsRulesVersion)
	return network
}

func (m *memoryNodes) setBehaviors(behaviors ...nodeBehavior) {
	for index, behavior := range behaviors {
		m.nodes[index].behavior.Store(int32(behavior))
	}
}

func (m *memoryNodes) newClient() *Client {
	var urls []string
	for index := range m.nodes {
		urls = append(urls, fmt.Sprint("http://", index))
	}
	return require.Value(New(urls...)).WithHTTPClient(&http.Client{Transport: m}).WithNetworkID(newTestNetwork().NetworkID)
}

var (
	testCustody     = ledger.Address{0xc}
	testGenesisHash = ledger.Hash{0x9}
)

func newTestNetwork() *api.Network {
	described := protocol.Network{
		ChainID: testChainID, ProducerKey: newTestKey(producerIndex).PublicKey(), CustodyAddress: testCustody, Catalog: protocol.NewDefaultCatalog(),
		GenesisHash: testGenesisHash,
	}
	return &api.Network{
		NetworkID: described.ComputeID(), Descriptor: described.Encode(), ChainID: testChainID, BlockIntervalMs: testBlockIntervalMs,
		GenesisHash: testGenesisHash, Parameters: map[string]string{protocol.RulesVersion.String(): "5"},
	}
}

func newJSONResponse(statusCode int, body any) (*http.Response, error) {
	return &http.Response{StatusCode: statusCode, Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(require.Value(json.Marshal(body))))}, nil
}

func (m *memoryNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := m.serve(request)
	if err == nil {
		response.Header.Set(api.HeadHeader, base64.StdEncoding.EncodeToString(m.getSignedHead()))
	}
	return response, err
}

func (m *memoryNodes) getSignedHead() []byte {
	m.base.mutex.Lock()
	defer m.base.mutex.Unlock()
	if m.omitsBlock0 && m.base.simulator.Head().Height == 0 {
		return nil
	}
	return m.base.getSignedHeader(m.base.simulator.Head().Height - min(m.headLagBlocks, m.base.simulator.Head().Height))
}

func (m *memoryNodes) serve(request *http.Request) (*http.Response, error) {
	node := &m.nodes[require.Value(strconv.Atoi(request.URL.Host))]
	if request.URL.Path == traderstream.Path {
		return m.serveStream(request, node)
	}
	node.requestCount.Add(1)
	if m.responseDelay > 0 && !wait.Sleep(request.Context(), m.responseDelay) {
		return nil, request.Context().Err()
	}
	behavior := nodeBehavior(node.behavior.Load())
	switch {
	case behavior == refusesConnections:
		return nil, &net.OpError{Op: "dial", Err: errConnection}
	case behavior == syncing:
		return newJSONResponse(http.StatusServiceUnavailable, api.Error{Code: api.CodeSyncing})
	case behavior == enforcesMinHeight && m.isBehind(request):
		return newJSONResponse(http.StatusServiceUnavailable, api.Error{Code: api.CodeBehind})
	case behavior == pausesEveryRequest:
		return newJSONResponse(http.StatusServiceUnavailable, api.Error{Code: api.CodeOverloaded, RetryAfterMs: retryAfterMsMax, PauseOrders: true})
	case request.Method == http.MethodGet && m.reportedResources != nil && m.reportedResources(request) != nil:
		if failure, isFailure := m.reportedResources(request).(api.Error); isFailure {
			return newJSONResponse(failure.Status, failure)
		}
		return newJSONResponse(http.StatusOK, m.reportedResources(request))
	case path.Base(request.URL.Path) == "receipt" && request.URL.Query().Get("until") != string(api.PartFinal):
		return newJSONResponse(http.StatusConflict, api.Error{Code: api.CodeNoReceipt}) // There is no exchange.
	case request.Method == http.MethodGet && m.alterResource != nil:
		return newJSONResponse(http.StatusOK, m.alterResource(request, m.readResource(request, behavior)))
	case request.Method == http.MethodGet:
		return newJSONResponse(http.StatusOK, m.readResource(request, behavior))
	}
	if expected := request.Header.Get(api.GenesisHeader); expected != "" && expected != m.genesisHash.String() && !m.ignoresGenesisHeader {
		return newJSONResponse(http.StatusConflict, api.Error{Code: api.CodeOtherExchange})
	}
	var body api.SubmissionRequest
	require.NoError(m.base.t, json.NewDecoder(request.Body).Decode(&body))
	var transactions []*ledger.SignedTransaction
	for _, encoded := range body.Transactions {
		transactions = append(transactions, require.Value(ledger.DecodeSignedTransaction(encoded)))
	}
	if request.URL.Path != api.SubmissionsPath {
		results, _ := m.base.SubmitTransactions(request.Context(), transactions...)
		return newJSONResponse(http.StatusOK, api.SubmitResponse{Results: results})
	}
	node.submissionCount.Add(1)
	node.lastTransaction.Store(&body.Transactions[len(body.Transactions)-1])
	last, _ := protocol.DecodeOperation(transactions[len(transactions)-1].Transaction.Operations[0].Data)
	_, isCancel := last.(protocol.CancelOrder)
	if behavior == limitsRate {
		return newJSONResponse(http.StatusTooManyRequests, api.Error{Code: api.CodeRateLimited, RetryAfterMs: testRetryAfterMs})
	}
	if (behavior == overloaded || behavior == pausesOrders) && !isCancel && last != (protocol.NoOp{}) {
		refusal := api.Error{Code: api.CodeOverloaded, RetryAfterMs: testRetryAfterMs, PauseOrders: behavior == pausesOrders}
		return newJSONResponse(http.StatusServiceUnavailable, refusal)
	}
	if behavior >= diesAfterForwarding && behavior <= claimsRefusal {
		_, _ = m.base.SubmitTransactions(request.Context(), transactions...)
	}
	if behavior == diesAfterForwarding {
		return nil, errConnection
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	if behavior != silent && behavior != silentAfterForwarding {
		go func() {
			writer.CloseWithError(m.writeUpdates(request.Context(), writer, behavior, transactions, body.Until))
		}()
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: reader}, nil
}

func (m *memoryNodes) isBehind(request *http.Request) bool {
	heightMin, _ := strconv.ParseUint(request.URL.Query().Get("min_height"), 10, 64) // An absent one is 0.
	return heightMin > require.Value(m.base.GetInfo(request.Context())).Head.Height
}

// lostTransactionID names a transaction that no node has received.
var lostTransactionID = ledger.Hash{2}

func (m *memoryNodes) readResource(request *http.Request, behavior nodeBehavior) any {
	readAccount := func(addressPath string) *api.LedgerAccount {
		account, _ := m.base.GetAccount(request.Context(), require.Value(ledger.ParseAddress(path.Base(addressPath))))
		if behavior == overstatesSequences {
			for lane := range account.PendingSequences {
				account.PendingSequences[lane] += 2
			}
		}
		return &api.LedgerAccount{Exists: account.Exists, Height: account.Height, Sequences: account.Sequences, PendingSequences: account.PendingSequences,
			AuthorityVersion: account.AuthorityVersion,
			Balances:         map[string]string{testCoin: protocol.FormatAmount(account.Balances[testCoin], 3)}}
	}
	var id ledger.Hash
	if id.UnmarshalText([]byte(path.Base(request.URL.Path))) == nil {
		status := require.Value(m.base.GetTransactionStatus(request.Context(), id))
		if path.Dir(request.URL.Path) == transactionsPath {
			return api.TransactionLookup{ID: id, Inclusion: &api.Inclusion{Height: status.Height, Final: status.State == ledgerapi.StateFinal},
				Operations: []api.OperationOutcome{{Kind: "claim_fees", Status: api.OperationApplied}}}
		}
		state := strings.Replace(string(status.State), string(ledgerapi.StateFinal), api.TransactionIncluded, 1)
		return api.LedgerTransaction{Status: state, IncludedHeight: status.Height, Final: status.State == ledgerapi.StateFinal}
	}
	switch path.Base(request.URL.Path) {
	case "receipt":
		require.NoError(m.base.t, id.UnmarshalText([]byte(path.Base(path.Dir(request.URL.Path)))))
		return m.base.buildReceipt(id, request.URL.Query())
	case "network":
		return newTestNetwork()
	case "status":
		return api.Status{State: api.StateLive, GenesisHash: m.genesisHash, AsOf: api.AsOf{Height: require.Value(m.base.GetInfo(request.Context())).Head.Height}}
	case "preflight":
		market := api.Market{TickSize: "0.001", LotSize: "0.001", OrderValueMin: "1", ReferencePrice: "4"}
		return api.Preflight{
			AsOf:  api.AsOf{Height: require.Value(m.base.GetInfo(request.Context())).Head.Height},
			State: api.StateLive, Available: map[string]string{"KAL": "1000"}, Market: &api.MarketQuote{Market: market},
			LedgerAccount: readAccount(path.Dir(request.URL.Path)), RulesVersion: m.rulesVersion.Load(),
		}
	default:
		if path.Base(path.Dir(request.URL.Path)) == "orders" {
			return api.OrderLookup{Order: api.Order{Market: "KAL/COIN"}}
		}
		return readAccount(request.URL.Path)
	}
}

func (m *memoryNodes) writeUpdates(
	ctx context.Context, output io.Writer, behavior nodeBehavior, transactions []*ledger.SignedTransaction, until api.Stage,
) error {
	for {
		m.base.mutex.Lock()
		changed, height := m.base.changed, m.base.simulator.Head().Height
		m.base.mutex.Unlock()
		if behavior == reportsFrozenHeight {
			height = 0
		}
		update := api.SubmissionUpdate{AsOf: api.AsOf{Height: height, FinalHeight: ledger.ComputeFinalHeight(height), Stale: behavior == stale}}
		if update.Head = m.getSignedHead(); behavior == announcesPause {
			update.PauseOrdersMs = testRetryAfterMs
		}
		var waiting []*ledger.SignedTransaction
		for _, signed := range transactions {
			if behavior == omitsChanges && height > 1 {
				waiting, update.NextUpdateMs = append(waiting, signed), testHeartbeatMs
				continue
			}
			progress, err := m.getProgress(ctx, behavior, signed)
			if err != nil {
				return err
			}
			progress.Done = progress.Stage == api.StageRefused || progress.Stage == api.StageFinal || progress.Stage == until ||
				(progress.Stage == api.StageIncluded && until != api.StageFinal)
			if !progress.Done {
				waiting, update.NextUpdateMs = append(waiting, signed), testHeartbeatMs
			}
			update.Transactions = append(update.Transactions, progress)
		}
		if err := json.NewEncoder(output).Encode(update); err != nil || len(waiting) == 0 {
			return err
		}
		transactions = waiting
		select {
		case <-changed:
		case <-time.After(testHeartbeatMs * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *memoryNodes) getProgress(
	ctx context.Context, behavior nodeBehavior, signed *ledger.SignedTransaction,
) (api.TransactionProgress, error) {
	progress := api.TransactionProgress{ID: signed.ComputeID(), Stage: api.StageMempool}
	status, _ := m.base.GetTransactionStatus(ctx, progress.ID)
	result := ledger.SubmitResult{Code: ledger.SubmitAccepted}
	switch {
	case behavior == claimsRefusal:
		status, result.Code = ledgerapi.TransactionStatus{}, ledger.SubmitInsufficientFunds
	case behavior == refusesUnpaid:
		progress.Stage, progress.Refusal = api.StageRefused, &api.Refusal{Code: ledger.SubmitInsufficientFunds, Message: "grant the key again"}
		return progress, nil
	case behavior == claimsFinality:
		status.State, status.Height = ledgerapi.StateFinal, 1
	case behavior >= silent:
		return progress, nil
	case status.State == ledgerapi.StateUnknown:
		results, err := m.base.SubmitTransactions(ctx, signed)
		if err != nil {
			return progress, err
		}
		result = results[0]
		status, _ = m.base.GetTransactionStatus(ctx, progress.ID)
	}
	if status.Height > 0 {
		progress.Stage = api.Stage(status.State)
		progress.Outcome = &api.TransactionLookup{
			ID: progress.ID, Operations: []api.OperationOutcome{{Status: api.OperationApplied}},
			Inclusion: &api.Inclusion{Height: status.Height, Final: status.State == ledgerapi.StateFinal},
		}
		progress.Outcome.Height = status.Height
		if behavior == reportsRejections {
			progress.Outcome.Operations[0].Status = api.OperationRejected
		}
	} else if !result.IsPending() {
		progress.Stage, progress.Refusal = api.StageRefused, &api.Refusal{Code: result.Code, Final: m.base.isRefusalFinal(&signed.Transaction)}
	}
	return progress, nil
}
