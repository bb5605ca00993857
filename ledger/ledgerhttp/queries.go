package ledgerhttp

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// GetInfo implements ledger.Client.
func (c *Client) GetInfo(ctx context.Context) (ledger.Info, error) {
	return getJSON[ledger.Info](ctx, c, "/v1/info")
}

// Ping implements ledgerapi.Client.
func (c *Client) Ping(ctx context.Context) error {
	_, err := c.fetchBytes(ctx, http.MethodGet, ledgerapi.PingPath, nil, 0)
	return err
}

// GetDetails returns the ledger's identity, head, special accounts and optional features.
func (c *Client) GetDetails(ctx context.Context) (ledgerapi.Details, error) {
	return getJSON[ledgerapi.Details](ctx, c, "/v1/details")
}

// GetAttachment returns the opaque document that was stored with the ledger's genesis, or ErrNotFound.
func (c *Client) GetAttachment(ctx context.Context) ([]byte, error) {
	return c.fetchBytes(ctx, http.MethodGet, "/v1/attachment", nil, ledgerapi.AttachmentBytesMax)
}

// GetGenesisState returns the encoded accounts at block 0, whose parent hash is their digest.
func (c *Client) GetGenesisState(ctx context.Context) ([]byte, error) {
	return c.fetchBytes(ctx, http.MethodGet, "/v1/genesis-state", nil, ledgerapi.TableBytesMax)
}

// GetAccount implements ledger.Client.
func (c *Client) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return getJSON[ledger.Account](ctx, c, "/v1/accounts/"+address.String())
}

// GetCommittedAccount returns an account at the head of the replica that answers, which does not ask the leader.
// Its PendingSequences equal its Sequences.
func (c *Client) GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return getJSON[ledger.Account](ctx, c, "/v1/accounts/"+address.String()+"/committed")
}

// ListSequences returns the sequence numbers of each of addresses, of which there are 1 to ledgerapi.SequenceAddressesMax.
func (c *Client) ListSequences(ctx context.Context, addresses []ledger.Address) ([]ledgerapi.AccountSequences, error) {
	query := url.Values{}
	for _, address := range addresses {
		query.Add("address", address.String())
	}
	sequences, err := getJSON[[]ledgerapi.AccountSequences](ctx, c, "/v1/sequences?"+query.Encode())
	if err == nil && len(sequences) != len(addresses) {
		return nil, fmt.Errorf("the ledger returned %d results for %d addresses", len(sequences), len(addresses))
	}
	return sequences, err
}

// GetAccountAt implements ledger.Client. It returns ErrNotFound if height is above the head or the
// account had no explicit authority then.
func (c *Client) GetAccountAt(ctx context.Context, address ledger.Address, height uint64) (ledger.Account, error) {
	return getJSON[ledger.Account](ctx, c, fmt.Sprintf("/v1/accounts/%s/at/%d", address, height))
}

// ListTransfers returns up to limit transfers from or to address, newest first. cursor is empty or
// the NextCursor of the previous page. A limit of 0 selects the server's default.
func (c *Client) ListTransfers(
	ctx context.Context, address ledger.Address, cursor string, limit int,
) (ledgerapi.TransferPage, error) {
	path := fmt.Sprintf("/v1/accounts/%s/transfers?limit=%d&cursor=%s", address, limit, url.QueryEscape(cursor))
	return getJSON[ledgerapi.TransferPage](ctx, c, path)
}

// GetTransactionStatus locates a transaction. One that the ledger does not have is in StateUnknown.
func (c *Client) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	path := "/v1/transactions/" + id.String()
	if used, found := ledgerapi.FindSequence(ctx); found {
		path += fmt.Sprintf("?sender=%s&lane=%d&sequence=%d", used.Sender, used.Lane, used.Sequence)
	}
	return getJSON[ledgerapi.TransactionStatus](ctx, c, path)
}

// ListForks returns every fork of the chain, oldest first.
func (c *Client) ListForks(ctx context.Context) ([]ledgerapi.Fork, error) {
	var forks []ledgerapi.Fork
	for fromHeight := uint64(0); ; {
		page, err := getJSON[[]ledgerapi.Fork](ctx, c, fmt.Sprintf("/v1/forks?from=%d", fromHeight))
		if err != nil {
			return nil, err
		}
		forks = append(forks, page...)
		if len(page) < ledgerapi.PageLengthMax {
			return forks, nil
		}
		lastHeight := page[len(page)-1].TipHeight
		if lastHeight < fromHeight {
			return nil, fmt.Errorf("the ledger's forks from height %d end at height %d", fromHeight, lastHeight)
		}
		fromHeight = lastHeight + 1
	}
}

// ListHolds returns every past and active hold, oldest first.
func (c *Client) ListHolds(ctx context.Context) ([]ledgerapi.Hold, error) {
	return getJSON[[]ledgerapi.Hold](ctx, c, "/v1/holds")
}

// ListTimings returns when this server saw its recent blocks reach each stage.
func (c *Client) ListTimings(ctx context.Context) ([]ledgerapi.BlockTiming, error) {
	return getJSON[[]ledgerapi.BlockTiming](ctx, c, "/v1/timings")
}

// GetStats returns the load on the ledger.
func (c *Client) GetStats(ctx context.Context) (ledgerapi.Stats, error) {
	return getJSON[ledgerapi.Stats](ctx, c, "/v1/stats")
}

// GetReplicaStatus describes the replica at this endpoint, even while it refuses other requests.
func (c *Client) GetReplicaStatus(ctx context.Context) (ledgerapi.ReplicaStatus, error) {
	return getJSON[ledgerapi.ReplicaStatus](ctx, c, "/v1/replica")
}
