package server

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// downloadBytesMax bounds the blocks that wait in memory for their clients.
const downloadBytesMax = 8 * ledgerapi.EncodedBlockBytesMax

// Mempool holds the transactions that are on their way to the EVM chain.
type Mempool interface {
	SubmitTransaction(signed *ledger.SignedTransaction) (ledger.SubmitResult, error)
	// FindPendingSequence returns the first sequence number of lane that is neither executed in view nor pending.
	FindPendingSequence(view *store.View, lane derive.Lane) uint64
	IsPending(id ledger.Hash) bool
	// GetAcceptedSequence returns the value of ledger.Account.AcceptedSequence.
	GetAcceptedSequence() uint64
	GetRelayStatus() ledgerapi.RelayStatus
	// AddCertificates fails only for an invalid argument.
	AddCertificates(signatures []ledger.Signature) error
}

type server struct {
	store     *store.Store
	caller    contracts.Caller
	mempool   Mempool
	downloads *httpserve.Budget
}

// NewHandler returns the API of chain. caller supplies the wallets' balances.
func NewHandler(chain *store.Store, caller contracts.Caller, mempool Mempool) http.Handler {
	s := &server{store: chain, caller: caller, mempool: mempool, downloads: httpserve.NewBudget(downloadBytesMax)}
	routes := http.NewServeMux()
	routes.Handle("GET /v1/info", handleJSON(s.getInfo))
	routes.Handle("GET /v1/details", handleJSON(s.getDetails))
	routes.HandleFunc("GET /v1/blocks", s.serveStream)
	routes.Handle("GET /v1/blocks/{height}", s.handleBytes(s.getBlock))
	routes.Handle("GET /v1/heads", handleJSON(s.getHeads))
	routes.Handle("GET /v1/accounts", s.handleBytes(s.getAccountTable))
	routes.Handle("GET /v1/accounts/{address}", handleJSON(s.getAccount))
	routes.Handle("GET /v1/accounts/{address}/committed", handleJSON(s.getCommittedAccount))
	routes.Handle("GET /v1/accounts/{address}/at/{height}", handleJSON(s.getAccountAt))
	routes.Handle("GET /v1/sequences", handleJSON(s.listSequences))
	routes.Handle("GET /v1/transactions/{id}", handleJSON(s.getTransactionStatus))
	routes.Handle("POST /v1/transactions", s.handleBytes(s.postTransactions))
	routes.Handle("GET "+ledgerapi.RelayPath, handleJSON(func(*http.Request) (ledgerapi.RelayStatus, error) { return mempool.GetRelayStatus(), nil }))
	routes.Handle("POST "+ledgerapi.RelayPath, handleJSON(s.postCertificates))
	// A deriver never proposes to resume: the EVM chain has every block.
	routes.Handle("GET "+ledgerapi.ResumePath, handleJSON(func(*http.Request) (ledgerapi.ResumeStatus, error) { return ledgerapi.ResumeStatus{}, nil }))
	routes.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		httpserve.WriteError(writer, http.StatusNotFound, fmt.Sprintf("%s %.100s is not available on an EVM chain", request.Method, request.URL.Path))
	})
	// Otherwise any web page could make the relay of a deriver on loopback pay for its transactions.
	return http.NewCrossOriginProtection().Handler(routes)
}

// statusError is an error with the HTTP status that reports it.
type statusError struct {
	error
	statusCode int
}

func newBadRequest(err error) error { return statusError{err, http.StatusBadRequest} }

func newNotFound(format string, arguments ...any) error {
	return statusError{fmt.Errorf(format, arguments...), http.StatusNotFound}
}

func writeError(writer http.ResponseWriter, err error) {
	statusCode := http.StatusInternalServerError
	if failure, found := errors.AsType[statusError](err); found {
		statusCode = failure.statusCode
	}
	httpserve.WriteError(writer, statusCode, err.Error())
}

func handleJSON[Result any](compute func(*http.Request) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if result, err := compute(request); err != nil {
			writeError(writer, err)
		} else {
			httpserve.WriteJSON(writer, http.StatusOK, result)
		}
	}
}

func (s *server) handleBytes(compute func(*http.Request) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		content, err := compute(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_ = s.downloads.WriteDownload(writer, request.RemoteAddr, len(content), func(output io.Writer) error { // A failure closes the connection.
			_, err := output.Write(content)
			return err
		})
	}
}

func parseHeight(name, text string) (uint64, error) {
	height, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newBadRequest(fmt.Errorf("%s is %.40q, expected an unsigned integer", name, text))
	}
	return height, nil
}

func (s *server) getInfo(*http.Request) (ledger.Info, error) {
	deployed := s.store.Deployment
	info := ledger.Info{ChainID: deployed.GetChainID(), ProducerKey: s.store.GetProducerKey(), BlockIntervalMs: deployed.IntervalMs, EVM: deployed.DescribeParameters()}
	for _, coin := range deployed.Coins {
		info.Coins = append(info.Coins, ledger.Coin{Symbol: coin.Symbol, Decimals: coin.Decimals})
	}
	err := s.store.Read(func(view *store.View) {
		info.Head, info.SignedHead = view.Head.BlockRef, ledger.CutSignedHeader(view.GetBlock(view.Head.Height))
	})
	return info, err
}

func (s *server) getDetails(request *http.Request) (ledgerapi.Details, error) {
	info, err := s.getInfo(request)
	authorities := map[ledger.Address]*ledger.Authority{ledger.Address(s.store.Deployment.Custody): &s.store.Deployment.Authority}
	return ledgerapi.Details{Info: info, PriorityAccounts: []ledger.Address{}, GenesisAuthorities: authorities}, err
}
