package service

import (
	"net/http"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

// newHandlers returns the HTTP API for clients and the one for the other replicas.
func (p *Producer) newHandlers() (forClients, forReplicas http.Handler) {
	blocks := newBlockRoutes(p.replica.feed, p.replica.config.Limits)
	blocks.paceWriter = p.replica.group.PaceWriter
	queries := queryRoutes{p.replica, p.indexer}
	leader := &forwarder{peers: p.replica.peers, group: p.replica.group, logger: p.replica.config.Logger}
	querySlots := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	leaderRoutes := p.newLeaderRoutes(queries, querySlots)
	chainRoutes := newChainRoutes(blocks, queries, querySlots)

	dispatcher := leader.requireLeadership(func(leadership *replication.Leadership, request *http.Request) http.Handler {
		switch _, pattern := leaderRoutes.Handler(request); {
		case pattern == "":
			return p.replica.confirmReads(chainRoutes)
		case leadership.IsLocal:
			return p.replica.confirmReads(leaderRoutes)
		}
		return leader.newProxy(leadership.LeaderIndex)
	})

	clientRoutes := http.NewServeMux()
	clientRoutes.Handle("GET /v1/replica", handleJSON(queries.getReplicaStatus))
	clientRoutes.Handle("GET /metrics", p.replica.newMetricsHandler())
	clientRoutes.Handle("/v1/admin/", requireLocalAdmin(dispatcher))
	clientRoutes.Handle("/", dispatcher)

	replicaRoutes := http.NewServeMux()
	replicaRoutes.HandleFunc(chainCopyPath, blocks.serveChainCopy)
	replicaRoutes.Handle(filesCopyPath, handleJSON(p.replica.getConstantFiles))
	replicaRoutes.Handle("/", leader.acceptForwarded(p.replica.confirmReads(leaderRoutes)))
	return guardRoutes(clientRoutes, p.replica.config.Limits, p.requests), p.requests.trackRequests(replicaRoutes)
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
	routes.Handle("GET /v1/accounts/{address}/at/{height}", handleJSON(queries.getAccountAt))
	routes.Handle("GET /v1/accounts/{address}/transfers", handleCostlyJSON(querySlots, queries.listTransfers))
	routes.Handle("GET /v1/forks", handleCostlyJSON(querySlots, queries.listForks))
	routes.Handle("GET /v1/holds", handleJSON(queries.listHolds))
	return routes
}

// newLeaderRoutes returns the routes that need the mempool. Only these are forwarded, so that no client
// reaches a route that is meant for replicas.
func (p *Producer) newLeaderRoutes(queries queryRoutes, querySlots *semaphore.Weighted) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("GET /v1/accounts/{address}", handleJSON(queries.getAccount))
	routes.Handle("GET /v1/transactions/{id}", handleJSON(queries.getTransactionStatus))
	routes.Handle("GET /v1/stats", handleCostlyJSON(querySlots, queries.getStats))
	routes.Handle("POST /v1/transactions", newAdmission(p.replica))
	routes.Handle("POST /v1/heads", handleJSON(p.replica.postHeads))
	routes.Handle("POST /v1/faucet", faucet{p.replica}.newHandler())
	routes.Handle("/v1/admin/", adminRoutes{p.blockProducer}.newHandler())
	return routes
}

// newRefusalHandler answers every request with the same error.
func newRefusalHandler(statusCode int, message string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { httpserve.WriteError(writer, statusCode, message) }
}
