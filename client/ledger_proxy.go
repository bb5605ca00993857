package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// ledgerProxy reaches the base ledger through the nodes of a Client. The API does not carry the ledger's
// producer key, coins, head hash or authorities, so those fields stay empty.
type ledgerProxy struct {
	client  *Client
	network *api.Network
	// isFresh reads accounts from the ledger instead of the node's own view.
	isFresh bool
}

// NewLedgerProxy returns the base ledger of network, the result of GetNetwork, through the nodes of c.
func (c *Client) NewLedgerProxy(network *api.Network) Ledger {
	return ledgerProxy{client: c, network: network}
}

func (r ledgerProxy) GetInfo(ctx context.Context) (ledger.Info, error) {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return ledger.Info{}, err
	}
	head := ledger.BlockRef{Height: status.LedgerHeight}
	return ledger.Info{ChainID: r.network.ChainID, BlockIntervalMs: r.network.BlockIntervalMs, Head: head}, nil
}

func (r ledgerProxy) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	account, err := r.client.readLedgerAccount(ctx, address, r.isFresh)
	if err != nil {
		return ledger.Account{}, err
	}
	balances := map[string]uint64{}
	for _, asset := range r.network.Catalog.Assets {
		if text, found := account.Balances[asset.Symbol]; found {
			balances[asset.Symbol], err = protocol.ParseAmount(text, asset.Decimals)
			if err != nil {
				return ledger.Account{}, fmt.Errorf("ledger balance of %s: %w", asset.Symbol, err)
			}
		}
	}
	return ledger.Account{
		Address: address, Height: account.Height, Exists: account.Exists, AuthorityVersion: account.AuthorityVersion,
		Balances: balances, Sequences: account.Sequences, PendingSequences: account.PendingSequences,
	}, nil
}

func (r ledgerProxy) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	transaction, err := r.client.GetLedgerTransaction(ctx, id)
	if err != nil {
		return ledgerapi.TransactionStatus{}, err
	}
	status := ledgerapi.TransactionStatus{ID: id, State: ledgerapi.StatePending, Height: transaction.IncludedHeight}
	switch {
	case transaction.Status == api.TransactionUnknown:
		status.State, status.SearchedFrom = ledgerapi.StateUnknown, transaction.SearchedFrom
	case transaction.Status == api.TransactionIncluded && transaction.Final:
		status.State = ledgerapi.StateFinal
	case transaction.Status == api.TransactionIncluded:
		status.State = ledgerapi.StateIncluded
	}
	return status, nil
}

func (r ledgerProxy) SubmitTransactions(
	ctx context.Context, transactions ...*ledger.SignedTransaction,
) ([]ledger.SubmitResult, error) {
	return r.submitInBatches(ctx, transactions, api.SubmitTransactionsMax)
}

func (r ledgerProxy) submitInBatches(
	ctx context.Context, transactions []*ledger.SignedTransaction, batchSize int,
) ([]ledger.SubmitResult, error) {
	var results []ledger.SubmitResult
	for batch := range slices.Chunk(transactions, batchSize) {
		batchResults, err := r.submitBatch(ctx, batch)
		results = append(results, batchResults...)
		if err != nil {
			return results, err
		}
	}
	return results, nil
}

// submitBatch halves a batch that exceeds the node's request size, which holds any one valid transaction.
func (r ledgerProxy) submitBatch(ctx context.Context, batch []*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	var request api.SubmitRequest
	for _, transaction := range batch {
		request.Transactions = append(request.Transactions, transaction.Encode())
	}
	var response api.SubmitResponse
	switch err := r.client.post(ctx, transactionsPath, request, &response); {
	case nodepool.HasCode(err, api.CodeTooLarge) && len(batch) == 1:
		return []ledger.SubmitResult{{ID: batch[0].ComputeID(), Code: ledger.SubmitMalformed, Message: err.Error()}}, nil
	case nodepool.HasCode(err, api.CodeTooLarge):
		return r.submitInBatches(ctx, batch, len(batch)/2)
	case err != nil:
		return nil, err
	case len(response.Results) != len(batch):
		return nil, fmt.Errorf("node returned %d results for %d transactions", len(response.Results), len(batch))
	}
	return response.Results, nil
}

// GetLedgerTransaction returns the base ledger's view of a transaction.
func (c *Client) GetLedgerTransaction(ctx context.Context, id ledger.Hash) (*api.LedgerTransaction, error) {
	return readTarget[api.LedgerTransaction](ctx, c, "/v1/ledger/transactions/"+id.String())
}
