package ledgerclient

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// GetAccountAt is ledger.Client.GetAccountAt on the first endpoint that answers.
func (c *Client) GetAccountAt(ctx context.Context, address ledger.Address, height uint64) (ledger.Account, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledger.Account, error) {
		return endpoint.GetAccountAt(ctx, address, height)
	})
}

// GetBlock is ledger.Client.GetBlock on the first endpoint that answers.
func (c *Client) GetBlock(ctx context.Context, height uint64) ([]byte, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) ([]byte, error) {
		return endpoint.GetBlock(ctx, height)
	})
}
