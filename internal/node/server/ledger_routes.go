package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const ledgerTag = "Ledger"

func (s *Server) registerLedgerRoutes() {
	registerOperation(s, ledgerTag, s.getLedgerAccount,
		operation{fromState, "GET /v1/ledger/accounts/{address}", "get-ledger-account", "Wallet balances and sequence numbers"})
	registerOperation(s, ledgerTag, s.getLedgerTransaction,
		operation{fromLedger, "GET /v1/ledger/transactions/{id}", "get-ledger-transaction", "Whether the ledger has a transaction"})
	registerOperation(s, ledgerTag, s.requestFunds,
		operation{fromLedger, "POST /v1/ledger/faucet", "request-funds", "Get coins on a development ledger"})
}

// getLedgerSettings is getLedgerDetails for callers that do not need the current head.
func (s *Server) getLedgerSettings(ctx context.Context) (ledgerapi.Details, error) {
	if cached := s.ledgerDetails.Load(); cached != nil {
		return *cached, nil
	}
	// Thousands of clients may ask a node that has just started.
	details, err, _ := s.ledgerDetailsCall.Do("", func() (any, error) { return s.getLedgerDetails(context.WithoutCancel(ctx)) })
	return details.(ledgerapi.Details), err
}

const ledgerSettingsRefreshInterval = 3 * time.Second

// refreshLedgerSettings runs until ctx ends. The ledger may restart with another block interval, from which clients compute deadlines.
func (s *Server) refreshLedgerSettings(ctx context.Context) {
	for wait.Sleep(ctx, ledgerSettingsRefreshInterval) {
		if s.ledgerDetails.Load() == nil {
			continue
		}
		requestCtx, cancel := context.WithTimeout(ctx, ledgerSettingsRefreshInterval)
		if details, err := s.options.Ledger.GetDetails(requestCtx); err == nil {
			s.ledgerDetails.Store(&details)
		}
		cancel()
	}
}

func (s *Server) getLedgerDetails(ctx context.Context) (ledgerapi.Details, error) {
	details, err := callLedger(ctx, s.ledgerProxy, func() (ledgerapi.Details, error) { return s.options.Ledger.GetDetails(ctx) })
	if err == nil {
		s.ledgerDetails.Store(&details)
	}
	return details, err
}

type ledgerAccountInput struct {
	HeightInput
	AddressInput
	Fresh bool `query:"fresh" doc:"Ask the ledger, which also knows the transactions that other nodes forwarded."`
}

func (i *ledgerAccountInput) getExtraCost() int {
	if i.Fresh {
		return costLedger - costState
	}
	return 0
}

func (s *Server) getLedgerAccount(ctx context.Context, input *ledgerAccountInput) (api.LedgerAccount, error) {
	account, err := s.readLedgerAccount(ctx, input)
	if err != nil {
		return api.LedgerAccount{}, err
	}
	if account.Height < input.MinHeight {
		return api.LedgerAccount{}, newBehindError(account.Height, input.MinHeight)
	}
	// A halted node sees no fork, so it still holds as admitted a transaction that the ledger has dropped.
	if s.getNodeStatus().State == api.StateLive {
		s.gateway.Forwarder.AdvancePendingSequences(&account)
	}
	var keys []ledger.PublicKey
	if input.Fresh && account.Authority != nil { // The node's own table has no keys.
		keys = render.MapList(account.Authority.Keys, func(seat ledger.WeightedKey) ledger.PublicKey { return seat.Key })
	}
	return api.LedgerAccount{
		Keys:    keys,
		Address: input.Address, Height: account.Height, Exists: account.Exists, Balances: s.renderWalletBalances(account),
		Sequences: account.Sequences, PendingSequences: account.PendingSequences, AuthorityVersion: account.AuthorityVersion,
	}, nil
}

func (s *Server) renderWalletBalances(account ledger.Account) map[string]string {
	balances := make(map[string]string)
	for _, asset := range s.options.Genesis.Assets {
		if asset.IsCoin {
			balances[asset.Symbol] = protocol.FormatAmount(account.Balances[asset.Symbol], asset.Decimals)
		}
	}
	return balances
}

func (s *Server) readLedgerAccount(ctx context.Context, input *ledgerAccountInput) (ledger.Account, error) {
	s.gateway.Activate()
	status, historyHeight := s.getNodeStatus(), s.getHistoryHeight()
	queryLeader := func() (ledger.Account, error) { return s.options.Ledger.GetAccount(ctx, input.Address) }
	if input.Fresh || !status.isCurrent() {
		return callLedger(ctx, s.ledgerProxy, queryLeader)
	}
	if account, isKnown := s.gateway.Accounts.GetAccount(input.Address); isKnown {
		if account.Height >= status.Head.Height {
			return account, nil
		}
		// The table gets each block just before the history does. If it is behind that, it came from a lagging replica.
		if account.Height >= historyHeight {
			return account, newBehindError(account.Height, status.Head.Height)
		}
	}
	account, err := callLedgerWithSlot(ctx, s.ledgerProxy, s.ledgerProxy.replicaSlots, func() (ledger.Account, error) {
		return s.options.Ledger.GetCommittedAccount(ctx, input.Address)
	})
	// A replica may fail, or lag behind the node.
	if hasCode(err, api.CodeLedgerUnavailable) || (err == nil && account.Height < status.Head.Height) {
		return callLedger(ctx, s.ledgerProxy, queryLeader)
	}
	return account, err
}

type ledgerTransactionInput struct {
	ID     ledger.Hash `path:"id"`
	Height uint64      `query:"height" doc:"The block that includes the transaction. With it, the node also finds one whose records are pruned."`
}

// pendingKey names a transaction that the ledger reported as pending while the node's head was headHash.
type pendingKey struct{ transactionID, headHash ledger.Hash }

const pendingTransactionsMax = 1 << 14

// getLedgerTransaction asks the ledger only about a transaction that the node neither delivers nor has in a recent block.
// While that transaction is pending, it asks once for each block.
func (s *Server) getLedgerTransaction(ctx context.Context, input *ledgerTransactionInput) (api.LedgerTransaction, error) {
	s.gateway.Activate()
	node, finalHeight := s.getNodeStatus(), s.gateway.Outcomes.GetFinalHeight()
	if !node.isCurrent() {
		// The head is read first, so that the status is at least as new as the height that the response names.
		details, err := s.getLedgerDetails(ctx)
		if err != nil {
			return api.LedgerTransaction{}, err
		}
		return s.locateOnLedger(ctx, input, details.Head.Height)
	}
	pending := api.LedgerTransaction{ID: input.ID, Status: api.TransactionPending, Height: max(node.LedgerHeight, node.Head.Height)}
	isQueued := s.gateway.Forwarder.FindState(input.ID).Stage == api.StageQueued
	if s.gateway.Forwarder.IsPending(input.ID) {
		return pending, nil
	}
	height := s.gateway.Outcomes.FindHeight(input.ID)
	if height == 0 && isQueued {
		// If the history cannot answer, the ledger does.
		if lookup, err := s.readTransaction(ctx, &transactionInput{ID: input.ID}); err == nil && lookup.Inclusion != nil {
			height, finalHeight = lookup.Inclusion.Height, lookup.FinalHeight
		}
	}
	if height != 0 {
		return api.LedgerTransaction{
			ID: input.ID, Status: api.TransactionIncluded, IncludedHeight: height, Final: height <= finalHeight, Height: max(pending.Height, height),
		}, nil
	}
	key := pendingKey{transactionID: input.ID, headHash: node.Head.BlockHash}
	if s.pendingTransactions.Contains(key) {
		return pending, nil
	}
	transaction, err := s.locateOnLedger(ctx, input, pending.Height)
	if isQueued && transaction.Status == api.TransactionUnknown {
		return pending, nil
	}
	// A client that is told of an inclusion must find its effect in the wallet that this node reports.
	if transaction.Status == api.TransactionPending || transaction.IncludedHeight > node.Head.Height {
		s.pendingTransactions.Add(key, struct{}{})
		return pending, nil
	}
	return transaction, err
}

func (s *Server) queryLedgerTransaction(ctx context.Context, id ledger.Hash, headHeight uint64) (api.LedgerTransaction, error) {
	status, err := callLedger(ctx, s.ledgerProxy, func() (ledgerapi.TransactionStatus, error) {
		return s.options.Ledger.GetTransactionStatus(ctx, id)
	})
	transaction := api.LedgerTransaction{ID: id, Status: string(status.State), IncludedHeight: status.Height, Height: max(headHeight, status.Height)}
	if status.State == ledgerapi.StateFinal {
		transaction.Status, transaction.Final = api.TransactionIncluded, true
	}
	transaction.SearchedFrom = status.SearchedFrom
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
	return callLedger(ctx, s.ledgerProxy, func() (ledger.SubmitResult, error) {
		result, err := s.options.Ledger.RequestFunds(ctx, input.Body.Address)
		if refusal, isRefusal := errors.AsType[*ledgerhttp.StatusError](err); isRefusal &&
			refusal.StatusCode == http.StatusTooManyRequests {
			// The faucet's limit for one recipient must not pause the calls of other clients.
			err = render.NewError(api.CodeRateLimited, "the ledger refused: %s", refusal.Message)
		}
		return result, err
	})
}
