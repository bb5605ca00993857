package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const submitPattern = "POST /v1/transactions"

// The ledger limits each address, and the node submits custody batches from the same address as it
// relays. So all clients together get a small part of the ledger's default limits.
const (
	concurrentRelaysMax = 32
	relaysPerSecondMax  = 2000
	// submittedBytesPerRelay counts a large submission as several calls.
	submittedBytesPerRelay = 4 << 10
	// relayPause is how long nothing is relayed after a ledger with lower limits has refused a call, which
	// leaves the address's whole rate to the node's own calls.
	relayPause = time.Second
)

func (s *Server) registerRelayRoutes() {
	const tag = "Ledger"
	registerOperation(s, tag, s.submitTransactions,
		operation{fromLedger, submitPattern, "submit-transactions", "Submit signed transactions"})
	registerOperation(s, tag, s.getLedgerAccount,
		operation{fromLedger, "GET /v1/ledger/accounts/{address}", "get-ledger-account", "Wallet balances and sequence numbers"})
	registerOperation(s, tag, s.getLedgerTransaction, operation{
		fromLedger, "GET /v1/ledger/transactions/{id}", "get-ledger-transaction",
		"Whether the ledger has a transaction",
	})
	registerOperation(s, tag, s.requestFunds,
		operation{fromLedger, "POST /v1/ledger/faucet", "request-funds", "Get coins on a development ledger"})
}

func newRelayOverloadError() error {
	return render.NewError(api.CodeOverloaded, "too many requests wait for the ledger; retry or use another node")
}

// relayCall calls the ledger and converts its error, which may name the ledger's private address.
func relayCall[T any](ctx context.Context, s *Server, call func() (T, error)) (result T, err error) {
	if s.relayRate.Wait(ctx) != nil || s.relays.Acquire(ctx, 1) != nil {
		return result, newRelayOverloadError()
	}
	defer s.relays.Release(1)
	if limitedTime := s.relayLimitedTime.Load(); limitedTime != nil && time.Since(*limitedTime) < relayPause {
		return result, newRelayOverloadError()
	}
	result, err = call()
	if err == nil {
		return result, nil
	}
	if hasCode(err, api.CodeRateLimited) {
		return result, err
	}
	if refusal, isRefusal := errors.AsType[*ledgerhttp.StatusError](err); isRefusal {
		switch refusal.StatusCode {
		case http.StatusTooManyRequests:
			s.relayLimitedTime.Store(new(time.Now()))
			return result, newRelayOverloadError()
		case http.StatusBadRequest:
			return result, render.NewError(api.CodeInvalidRequest, "the ledger refused: %s", refusal.Message)
		}
	}
	s.options.Logger.Debug("ledger relay failed", "error", err)
	return result, render.NewError(api.CodeLedgerUnavailable,
		"this node got no answer from the ledger; retry or use another node")
}

func (s *Server) getLedgerDetails(ctx context.Context) (ledgerapi.Details, error) {
	details, err := relayCall(ctx, s, func() (ledgerapi.Details, error) { return s.options.Ledger.GetDetails(ctx) })
	if err == nil {
		s.ledgerDetails.Store(&details)
	}
	return details, err
}

// getLedgerSettings is getLedgerDetails for callers that do not need the current head.
func (s *Server) getLedgerSettings(ctx context.Context) (ledgerapi.Details, error) {
	if cached := s.ledgerDetails.Load(); cached != nil {
		return *cached, nil
	}
	return s.getLedgerDetails(ctx)
}

type submitInput struct{ Body submitRequest }

// submitRequest refuses unknown fields itself, because huma does not validate this body.
type submitRequest api.SubmitRequest

// UnmarshalJSON implements json.Unmarshaler.
func (r *submitRequest) UnmarshalJSON(encoded []byte) error {
	return json.Unmarshal(encoded, (*api.SubmitRequest)(r), json.RejectUnknownMembers(true))
}

func (i *submitInput) getExtraCost() int { return max(0, len(i.Body.Transactions)-1) }

func (s *Server) submitTransactions(ctx context.Context, input *submitInput) (api.SubmitResponse, error) {
	if count := len(input.Body.Transactions); count == 0 || count > api.SubmitTransactionsMax {
		return api.SubmitResponse{}, render.NewError(api.CodeInvalidRequest,
			"body.transactions has %d entries, expected 1 to %d", count, api.SubmitTransactionsMax)
	}
	transactions := make([]*ledger.SignedTransaction, len(input.Body.Transactions))
	for index, encoded := range input.Body.Transactions {
		var err error
		transactions[index], err = ledger.DecodeSignedTransaction(encoded)
		if err != nil {
			return api.SubmitResponse{}, render.NewError(api.CodeInvalidRequest,
				"transactions[%d]: %v; nothing was submitted", index, err)
		}
		if s.relayRate.WaitN(ctx, len(encoded)/submittedBytesPerRelay) != nil {
			return api.SubmitResponse{}, newRelayOverloadError()
		}
	}
	results, err := relayCall(ctx, s, func() ([]ledger.SubmitResult, error) {
		return s.options.Ledger.SubmitTransactions(ctx, transactions...)
	})
	return api.SubmitResponse{Results: results}, err
}

func (s *Server) getLedgerAccount(ctx context.Context, input *AddressInput) (api.LedgerAccount, error) {
	account, err := relayCall(ctx, s, func() (ledger.Account, error) { return s.options.Ledger.GetAccount(ctx, input.Address) })
	rendered := api.LedgerAccount{
		Address: input.Address, Height: account.Height, Exists: account.Exists, Balances: make(map[string]string),
		Sequences: account.Sequences, PendingSequences: account.PendingSequences, AuthorityVersion: account.AuthorityVersion,
	}
	for _, asset := range s.options.Genesis.Assets {
		if asset.IsCoin {
			rendered.Balances[asset.Symbol] = protocol.FormatAmount(account.Balances[asset.Symbol], asset.Decimals)
		}
	}
	return rendered, err
}

type ledgerTransactionInput struct {
	ID ledger.Hash `path:"id"`
}

func (s *Server) getLedgerTransaction(ctx context.Context, input *ledgerTransactionInput) (api.LedgerTransaction, error) {
	// The head is read first, so that the status is at least as new as the height that the response names.
	details, err := s.getLedgerDetails(ctx)
	if err != nil {
		return api.LedgerTransaction{}, err
	}
	status, err := relayCall(ctx, s, func() (ledgerapi.TransactionStatus, error) {
		return s.options.Ledger.GetTransactionStatus(ctx, input.ID)
	})
	transaction := api.LedgerTransaction{
		ID:             input.ID,
		Status:         string(status.State),
		IncludedHeight: status.Height,
		Height:         max(details.Head.Height, status.Height),
	}
	if status.State == ledgerapi.StateFinal {
		transaction.Status, transaction.Final = api.TransactionIncluded, true
	}
	return transaction, err
}

func (s *Server) requestFunds(ctx context.Context, input *struct{ Body api.FaucetRequest }) (ledger.SubmitResult, error) {
	details, err := s.getLedgerSettings(ctx)
	if err != nil {
		return ledger.SubmitResult{}, err
	}
	if !details.HasFaucet {
		return ledger.SubmitResult{}, render.NewError(api.CodeNotFound,
			"this ledger has no faucet; only development networks do")
	}
	return relayCall(ctx, s, func() (ledger.SubmitResult, error) {
		result, err := s.options.Ledger.RequestFunds(ctx, input.Body.Address)
		if refusal, isRefusal := errors.AsType[*ledgerhttp.StatusError](err); isRefusal &&
			refusal.StatusCode == http.StatusTooManyRequests {
			// The faucet's limit for one recipient must not pause the calls of other clients.
			err = render.NewError(api.CodeRateLimited, "the ledger refused: %s", refusal.Message)
		}
		return result, err
	})
}
