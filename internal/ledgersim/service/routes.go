package service

import (
	"net/http"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

const (
	submissionPath = "/v1/transactions"
	headsPath      = "/v1/heads"
)

// The patterns of the public routes that only the leader answers.
const (
	accountPattern     = "GET /v1/accounts/{address}"
	sequencesPattern   = "GET /v1/sequences"
	transactionPattern = "GET /v1/transactions/{id}"
	statsPattern       = "GET /v1/stats"
	submissionPattern  = "POST " + submissionPath
	headsPattern       = "POST " + headsPath
	faucetPattern      = "POST /v1/faucet"
)

// newHandlers returns the HTTP API for clients and the one for the other replicas.
func (p *Producer) newHandlers() (forClients, forReplicas http.Handler) {
	blocks := newBlockRoutes(p.replica.feed, p.replica.encoder, p.replica.egress)
	blocks.checkPublished = p.replica.confirmChainPublished
	queries := queryRoutes{p.replica, p.indexer}
	querySlots := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	leaderRoutes := p.newLeaderRoutes(queries, querySlots)
	leader := newForwarder(p.replica, p.replica.confirmReads(leaderRoutes))
	chainRoutes := leader.requireLeadership(p.replica.confirmReads(newChainRoutes(blocks, queries, querySlots)))

	dispatcher := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, pattern := leaderRoutes.Handler(request); pattern == "" {
			chainRoutes(writer, request)
		} else {
			leader.serveAtLeader(writer, request)
		}
	})

	clientRoutes := http.NewServeMux()
	clientRoutes.Handle("GET /v1/replica", handleJSON(queries.getReplicaStatus))
	clientRoutes.Handle("GET /v1/timings", handleCostlyJSON(semaphore.NewWeighted(1), p.replica.timings.listTimings))
	clientRoutes.Handle("GET /metrics", p.replica.newMetricsHandler())
	clientRoutes.Handle("/v1/admin/", requireLocalAdmin(dispatcher))
	clientRoutes.Handle("/", dispatcher)

	replicaRoutes := http.NewServeMux()
	replicaRoutes.HandleFunc(chainCopyPath, func(writer http.ResponseWriter, request *http.Request) {
		blocks.serveChainCopy(writer, request, p.replica.group)
	})
	replicaRoutes.Handle(filesCopyPath, handleJSON(p.replica.getConstantFiles))
	replicaRoutes.Handle(acceptedLossesPath, handleJSON(p.replica.listAcceptedLosses))
	replicaRoutes.Handle(lostHeadsPath, handleJSON(p.replica.postLostHeads))
	replicaRoutes.Handle("/", leader.acceptForwarded())
	clientGuard := guard{
		limits: p.replica.config.Limits, requests: p.requests, egress: p.replica.egress, ingress: leader.uploads,
		credentials: p.replica.credentials,
	}
	return clientGuard.wrapRoutes(clientRoutes), p.requests.trackRequests(replicaRoutes)
}

// newChainRoutes returns the routes that every replica answers from its own chain.
func newChainRoutes(blocks blockRoutes, queries queryRoutes, querySlots *semaphore.Weighted) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("GET /v1/info", handleJSON(queries.getInfo))
	routes.Handle("GET /v1/details", handleJSON(queries.getDetails))
	routes.HandleFunc("GET /v1/attachment", queries.serveAttachment)
	routes.HandleFunc("GET /v1/blocks", blocks.serveStream)
	routes.HandleFunc("GET /v1/blocks/{height}", blocks.serveBlock)
	routes.Handle("GET /v1/accounts", queries.newAccountTableHandler(blocks))
	routes.Handle("GET /v1/accounts/{address}/committed", handleJSON(queries.getCommittedAccount))
	routes.Handle("GET /v1/accounts/{address}/at/{height}", handleJSON(queries.getAccountAt))
	routes.Handle("GET /v1/accounts/{address}/transfers", queries.indexer.requireIndex(handleCostlyJSON(querySlots, queries.listTransfers)))
	routes.Handle("GET /v1/heads", handleCostlyJSON(querySlots, queries.getHeads))
	routes.Handle("GET /v1/forks", handleCostlyJSON(querySlots, queries.listForks))
	routes.Handle("GET /v1/holds", handleCostlyJSON(semaphore.NewWeighted(1), queries.listHolds))
	return routes
}

// newLeaderRoutes returns the routes that need the mempool. Only these are forwarded, so that no client
// reaches a route that is meant for replicas.
func (p *Producer) newLeaderRoutes(queries queryRoutes, querySlots *semaphore.Weighted) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle(accountPattern, handleJSON(queries.getAccount))
	routes.Handle(sequencesPattern, handleJSON(queries.listSequences))
	routes.Handle(transactionPattern, handleJSON(queries.getTransactionStatus))
	routes.Handle(statsPattern, handleCostlyJSON(querySlots, queries.getStats))
	routes.Handle(submissionPattern, newAdmission(p.replica))
	routes.Handle(headsPattern, handleJSON(p.replica.postHeads))
	routes.Handle(faucetPattern, faucet{p.replica}.newHandler())
	routes.Handle("/v1/admin/", adminRoutes{p.blockProducer}.newHandler())
	return routes
}

// newRefusalHandler answers every request with the same error.
func newRefusalHandler(statusCode int, message string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { httpserve.WriteError(writer, statusCode, message) }
}
