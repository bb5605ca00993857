package service

import (
	"fmt"
	"io"
	"net/http"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Handler returns the ledger's HTTP API. Each call has its own rate limits.
func (p *Producer) Handler() http.Handler {
	routes, blocks := http.NewServeMux(), newBlockRoutes(p.feed, p.config.Limits)
	querySlots := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	routes.Handle("GET /v1/info", handleJSON(p.getInfo))
	routes.Handle("GET /v1/details", handleJSON(p.getDetails))
	routes.HandleFunc("GET /v1/attachment", p.serveAttachment)
	routes.HandleFunc("GET /v1/blocks", blocks.serveStream)
	routes.HandleFunc("GET /v1/blocks/{height}", blocks.serveBlock)
	routes.Handle("GET /v1/accounts/{address}", handleJSON(p.getAccount))
	routes.Handle("GET /v1/accounts/{address}/at/{height}", handleJSON(p.getAccountAt))
	routes.Handle("GET /v1/accounts/{address}/transfers", handleCostlyJSON(querySlots, p.listTransfers))
	routes.Handle("GET /v1/transactions/{id}", handleJSON(p.getTransactionStatus))
	routes.Handle("GET /v1/forks", handleCostlyJSON(querySlots, p.listForks))
	routes.Handle("GET /v1/holds", handleJSON(p.listHolds))
	routes.Handle("GET /v1/stats", handleCostlyJSON(querySlots, p.getStats))
	routes.Handle("POST /v1/transactions", p.newSubmissionHandler())
	routes.Handle("POST /v1/faucet", p.newFaucetHandler())
	routes.Handle("/v1/admin/", p.newAdminHandler())
	return guardRoutes(routes, p.config.Limits, p.requests)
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
