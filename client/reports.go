package client

import (
	"context"
	"net/url"

	"github.com/kaldera-market/kaldera/api"
)

// GetReserves compares custody's coins with its debts and with the signers' bonds.
func (c *Client) GetReserves(ctx context.Context) (*api.Reserves, error) {
	return readState[api.Reserves](ctx, c, "/v1/reserves", url.Values{})
}
