package service

import (
	"net/http"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// newHandlers returns the HTTP API for clients and the one for the other replicas.
func (p *Producer) newHandlers() (forClients, forReplicas http.Handler) {
	blocks := blockserver.NewRoutes(p.replica.feed, p.replica.encoder, p.replica.egress)
	queries := queryRoutes{p.replica, p.indexer}
	querySlots := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	admit := newAdmission(p.replica)
	leaderRoutes := p.newLeaderRoutes(queries, querySlots, admit)
	leader := newForwarder(p.replica, p.replica.confirmReads(leaderRoutes), admit)
	clientRoutes, chainRoutes := http.NewServeMux(), newChainRoutes(blocks, queries, querySlots)
	serveFromChain := leader.serveFromChain(chainRoutes)

	dispatcher := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch _, pattern := leaderRoutes.Handler(request); {
		case httpserve.SetAllowHeader(writer, request, clientRoutes, leaderRoutes, chainRoutes):
			httpserve.WriteError(writer, http.StatusMethodNotAllowed, "this path takes "+writer.Header().Get("Allow"))
		case pattern == "":
			serveFromChain(writer, request)
		default:
			leader.serveAtLeader(writer, request)
		}
	})

	clientRoutes.Handle("GET /v1/replica", httpapi.HandleJSON(queries.getReplicaStatus))
	clientRoutes.Handle("GET "+ledgerapi.ReplicasPath, httpapi.HandleJSON(p.replica.getReplicas))
	clientRoutes.Handle("GET /v1/timings", httpapi.HandleCostlyJSON(semaphore.NewWeighted(1), p.replica.timings.ListTimings))
	clientRoutes.Handle("GET /metrics", p.replica.newMetricsHandler())
	clientRoutes.Handle("/v1/admin/", requireLocalAdmin(dispatcher))
	clientRoutes.Handle("/", dispatcher)

	serveChainCopy := func(writer http.ResponseWriter, request *http.Request) {
		p.replica.serveChainCopy(writer, request, blocks.Downloads[egress.ClassListed])
	}
	clientRoutes.Handle("GET "+ledgerapi.BackupPath, p.replica.newBackupHandler(serveChainCopy))
	clientRoutes.HandleFunc(blockserver.ArchivePattern, blocks.ServeArchiveFile)

	replicaRoutes := http.NewServeMux()
	replicaRoutes.HandleFunc(chainCopyPath, serveChainCopy)
	replicaRoutes.Handle(signerClocksPath, httpapi.HandleJSON(p.replica.listSignerClocks))
	replicaRoutes.Handle(distancesPath, httpapi.HandleJSON(p.replica.getDistances))
	replicaRoutes.Handle(mempoolPath, p.replica.acceptMempool(admit))
	replicaRoutes.Handle(membersPath, httpapi.HandleJSON(func(*http.Request) (consensus.Members, error) { return p.replica.peers.GetMembers(), nil }))
	replicaRoutes.Handle(nextKeyPath, httpapi.HandleJSON(p.replica.getNextKey))
	replicaRoutes.Handle(filesCopyPath, httpapi.HandleJSON(p.replica.getConstantFiles))
	p.replica.addResumeRoutes(clientRoutes, replicaRoutes, dispatcher)
	replicaRoutes.Handle("/", leader.acceptForwarded())
	clientGuard := httpapi.RequestLimiter{
		Limits: p.replica.config.Limits, Requests: p.requests, Egress: p.replica.egress, Ingress: leader.uploads,
		Credentials: p.replica.credentials,
	}
	return withArrivalTime(clientGuard.WrapRoutes(clientRoutes)), p.requests.TrackRequests(replicaRoutes)
}

// newChainRoutes returns the routes that every replica answers from its own chain.
func newChainRoutes(blocks blockserver.Routes, queries queryRoutes, querySlots *semaphore.Weighted) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("GET /v1/info", httpapi.HandleJSON(queries.getInfo))
	routes.Handle("GET /v1/details", httpapi.HandleJSON(queries.getDetails))
	routes.HandleFunc("GET /v1/attachment", queries.serveAttachment)
	routes.Handle("GET /v1/genesis-state", queries.newGenesisStateHandler(blocks))
	routes.HandleFunc("GET /v1/blocks", blocks.ServeStream)
	routes.HandleFunc("GET /v1/blocks/{height}", blocks.ServeBlock)
	routes.Handle("GET /v1/accounts", queries.newAccountTableHandler(blocks))
	routes.Handle("GET /v1/accounts/{address}/committed", httpapi.HandleJSON(queries.getCommittedAccount))
	routes.Handle("GET /v1/accounts/{address}/at/{height}", httpapi.HandleJSON(queries.getAccountAt))
	routes.Handle("GET /v1/accounts/{address}/transfers", queries.indexer.requireIndex(httpapi.HandleCostlyJSON(querySlots, queries.listTransfers)))
	routes.Handle("GET /v1/heads", httpapi.HandleCostlyJSON(querySlots, queries.getHeads))
	routes.Handle("GET /v1/headers", httpapi.HandleCostlyJSON(querySlots, blocks.ListHeaders))
	routes.Handle("GET /v1/forks", httpapi.HandleCostlyJSON(querySlots, queries.listForks))
	routes.Handle("GET /v1/holds", httpapi.HandleCostlyJSON(semaphore.NewWeighted(1), queries.listHolds))
	return routes
}

// newLeaderRoutes returns the routes that need the mempool. Only these are forwarded, so that no client
// reaches a route that is meant for replicas.
func (p *Producer) newLeaderRoutes(queries queryRoutes, querySlots *semaphore.Weighted, admit *admission) *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle(httpapi.AccountPattern, httpapi.HandleJSON(queries.getAccount))
	routes.Handle(httpapi.SequencesPattern, httpapi.HandleJSON(queries.listSequences))
	routes.Handle(httpapi.TransactionPattern, httpapi.HandleJSON(queries.getTransactionStatus))
	routes.Handle(httpapi.StatsPattern, httpapi.HandleCostlyJSON(querySlots, queries.getStats))
	routes.Handle(httpapi.SubmissionPattern, admit)
	routes.Handle(httpapi.HeadsPattern, httpapi.HandleJSON(p.replica.postHeads))
	routes.Handle("POST "+ledgerapi.UpgradePath, httpapi.HandleJSON(p.postUpgrade))
	routes.Handle("POST "+ledgerapi.ReplicasPath, httpapi.HandleJSON(p.replica.postReplicaChange))
	routes.Handle("POST "+ledgerapi.HandoverPath, httpapi.HandleJSON(p.postHandover))
	routes.Handle(httpapi.FaucetPattern, faucet{p.replica}.newHandler())
	routes.Handle("/v1/admin/", adminRoutes{p.blockProducer}.newHandler())
	return routes
}
