package service

import (
	"fmt"
	"io"
	"net/http"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Handler returns the ledger's HTTP API.
func (p *Producer) Handler() http.Handler { return p.handler }

// newHandlers returns the HTTP API for clients and the one for the other replicas.
func (p *Producer) newHandlers() (forClients, forReplicas http.Handler) {
	blocks := newBlockRoutes(p.feed, p.config.Limits)
	blocks.paceWriter = p.group.PaceWriter
	querySlots := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	leaderRoutes := p.newLeaderRoutes(querySlots)
	chainRoutes := p.newChainRoutes(blocks, querySlots)

	dispatcher := p.requireLeadership(func(leadership *replication.Leadership, request *http.Request) http.Handler {
		switch _, pattern := leaderRoutes.Handler(request); {
		case pattern == "":
			return chainRoutes
		case leadership.IsLocal:
			return leaderRoutes
		}
		return p.newForwarder(leadership.LeaderIndex)
	})

	clientRoutes := http.NewServeMux()
	clientRoutes.Handle("GET /v1/replica", handleJSON(p.getReplicaStatus))
	clientRoutes.Handle("/v1/admin/", requireLocalAdmin(dispatcher))
	clientRoutes.Handle("/", dispatcher)

	replicaRoutes := http.NewServeMux()
	replicaRoutes.HandleFunc(chainCopyPath, blocks.serveChainCopy)
	replicaRoutes.Handle(filesCopyPath, handleJSON(p.getConstantFiles))
	replicaRoutes.Handle("/", p.acceptForwarded(leaderRoutes))
	return guardRoutes(clientRoutes, p.config.Limits, p.requests), p.requests.trackRequests(replicaRoutes)
}

// newChainRoutes returns the routes that every replica answers from its own chain.
func (p *Producer) newChainRoutes(blocks blockRoutes, querySlots *semaphore.Weighted) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("GET /v1/info", handleJSON(p.getInfo))
	routes.Handle("GET /v1/details", handleJSON(p.getDetails))
	routes.HandleFunc("GET /v1/attachment", p.serveAttachment)
	routes.HandleFunc("GET /v1/blocks", blocks.serveStream)
	routes.HandleFunc("GET /v1/blocks/{height}", blocks.serveBlock)
	routes.Handle("GET /v1/accounts/{address}/at/{height}", handleJSON(p.getAccountAt))
	routes.Handle("GET /v1/accounts/{address}/transfers", handleCostlyJSON(querySlots, p.listTransfers))
	routes.Handle("GET /v1/forks", handleCostlyJSON(querySlots, p.listForks))
	routes.Handle("GET /v1/holds", handleJSON(p.listHolds))
	return routes
}

// newLeaderRoutes returns the routes that need the mempool. Only these are forwarded, so that no client
// reaches a route that is meant for replicas.
func (p *Producer) newLeaderRoutes(querySlots *semaphore.Weighted) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("GET /v1/accounts/{address}", handleJSON(p.getAccount))
	routes.Handle("GET /v1/transactions/{id}", handleJSON(p.getTransactionStatus))
	routes.Handle("GET /v1/stats", handleCostlyJSON(querySlots, p.getStats))
	routes.Handle("POST /v1/transactions", p.newSubmissionHandler())
	routes.Handle("POST /v1/faucet", p.newFaucetHandler())
	routes.Handle("/v1/admin/", p.newAdminHandler())
	return routes
}

// newRefusalHandler answers every request with the same error.
func newRefusalHandler(statusCode int, message string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { httpserve.WriteError(writer, statusCode, message) }
}

func (p *Producer) newSubmissionHandler() http.HandlerFunc {
	limiter := p.config.Limits.newSubmissionLimiter()
	return func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			writeError(writer, newBadRequest(fmt.Errorf("read the request body: %w", err)))
			return
		}
		if !limiter.ChargeRequest(writer, request, len(body)) {
			return
		}
		transactions, err := ledgerapi.SplitSubmission(body)
		if err != nil {
			writeError(writer, newBadRequest(err))
			return
		}
		results, err := p.submitEncoded(request.Context(), p.config.Limits.getClientKey(request), transactions)
		writeBytes(writer, ledgerapi.EncodeResults(results), err)
	}
}

func (p *Producer) serveAttachment(writer http.ResponseWriter, request *http.Request) {
	if !p.genesis.HasAttachment {
		httpserve.WriteError(writer, http.StatusNotFound, "this ledger has no attachment")
		return
	}
	setBinaryContentType(writer)
	http.ServeFile(writer, request, p.directory.joinPath(attachmentFileName))
}
