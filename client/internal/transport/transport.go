package transport

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/ledger"
)

var (
	// ErrNoPriceGuard is the failure of a transaction with traderstream.FlagPriceGuard on a Link that uses HTTP. It was not sent.
	ErrNoPriceGuard = errors.New("an HTTP request cannot ask for the price guard")
	// ErrOtherGenesis is the failure of a transaction whose node serves another exchange. That node has not taken it.
	ErrOtherGenesis = errors.New("the node serves another exchange")
)

// Link is one sender's way to one node, or to the ledger. Its methods neither block nor call its Handler.
type Link interface {
	// Send offers transactions in order, and reports on each until it is final, refused, failed or released.
	Send(transactions []*Transaction)
	// Release stops following the transactions with ids.
	Release(ids []ledger.Hash)
	// HasCredit reports whether the node would take a new transaction at once. After false, HandleCredit follows.
	HasCredit() bool
	// GetResponseTime returns the time within which an update follows a Send.
	GetResponseTime() time.Duration
	// IsLive reports whether its stream says that the node is live and current. Until that has connected, another node's stream counts.
	IsLive() bool
	// Close releases everything. The Handler may still get calls that had begun.
	Close()
}

// Handler receives what a Link sees.
type Handler interface {
	// HandleUpdate may modify the transactions of update, and must not keep update.
	HandleUpdate(update *api.SubmissionUpdate)
	// HandleFailure says that the Link no longer follows ids.
	HandleFailure(ids []ledger.Hash, err error)
	HandleCredit()
	// HandleSlowNode says that nodepool.Pool.ReserveComparison has succeeded for the node.
	HandleSlowNode()
}

// Transaction is what a Link needs of a transaction. It is constant.
type Transaction struct {
	ID ledger.Hash
	// Sign returns the same result at each call. The first is slow.
	Sign func() *ledger.SignedTransaction
	// SizeBytes is at least its encoded size.
	SizeBytes int
	// IsUrgent is set if it needs no credit.
	IsUrgent bool
	// Flags apply on a stream. See ErrNoPriceGuard.
	Flags traderstream.SubmitFlags
	// IsRepeated is set if it was sent before, and MayBeHeld if a node may then have taken it.
	IsRepeated, MayBeHeld bool
}

// Classify converts an error of Handler.HandleFailure.
func Classify(err error) submit.Failure {
	failure := submit.Failure{RetryAfter: nodepool.GetRetryAfter(err), PausesOrders: nodepool.RequestsPause(err)}
	answer, isAnswer := errors.AsType[*api.Error](err)
	if isAnswer {
		failure.Code = answer.Code
	}
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, errDropped):
		failure.Code = submit.CodeDropped
	case isAnswer && answer.Code == api.CodeLedgerUnavailable && strings.HasPrefix(answer.Detail, api.HistoryUnavailablePrefix):
		failure.Code = api.CodeHistoryUnavailable
	case errors.Is(err, ErrOtherGenesis):
		failure.Kind = submit.FailurePostponed
	case isNetworkError && networkError.Op == "dial",
		isAnswer && (answer.Status == http.StatusTooManyRequests || answer.Status == http.StatusServiceUnavailable):
		failure.Kind = submit.FailureDeclined
	case isAnswer && answer.Status == http.StatusRequestEntityTooLarge:
		failure.Kind, failure.Code = submit.FailureInvalid, string(ledger.SubmitMalformed)
	}
	// A Sender validates each transaction, so status 400 means an interrupted upload.
	return failure
}
