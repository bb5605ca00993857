package transport

import (
	"context"
	"errors"
	"net"
	"net/http"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/ledger"
)

// Transport is a way to the ledger.
type Transport interface {
	// Send offers the transactions of request, and passes each change of their states to handle until ctx ends or an error occurs.
	Send(ctx context.Context, request Request, handle func(*api.SubmissionUpdate)) error
}

// Request is a submit.OutputSend with the signed transactions.
type Request struct {
	Node         int
	Transactions []*ledger.SignedTransaction
	// WasSent says for each of Transactions whether an earlier request had it.
	WasSent []bool
	// ConcernsExchange is set if a halted exchange would never report the outcome of some transaction.
	ConcernsExchange bool
	// NeedsCurrentNode is set for a deposit whose check before its signature is no longer recent.
	NeedsCurrentNode bool
}

// unsentError is a failure before the transactions were sent.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// Classify converts an error of Transport.Send.
func Classify(err error) submit.Failure {
	failure := submit.Failure{RetryAfter: nodepool.GetRetryAfter(err), PausesOrders: nodepool.RequestsPause(err)}
	answer, isAnswer := errors.AsType[*api.Error](err)
	if isAnswer {
		failure.Code = answer.Code
	}
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case errors.As(err, new(unsentError)), isNetworkError && networkError.Op == "dial",
		isAnswer && (answer.Status == http.StatusTooManyRequests || answer.Status == http.StatusServiceUnavailable):
		failure.Kind = submit.FailureDeclined
	case isAnswer && answer.Status == http.StatusRequestEntityTooLarge:
		failure.Kind, failure.Code = submit.FailureInvalid, string(ledger.SubmitMalformed)
	}
	// A Sender validates each transaction, so status 400 means an interrupted upload.
	return failure
}
