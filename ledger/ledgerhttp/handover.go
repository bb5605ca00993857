package ledgerhttp

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// HandOverKey returns a committed block of request.NextKey. Repeating it is harmless. The error has status 409 while an approval or a replica is missing.
func (c *Client) HandOverKey(ctx context.Context, request ledgerapi.HandoverRequest) (ledger.BlockRef, error) {
	return postJSON[ledger.BlockRef](ctx, c, ledgerapi.HandoverPath, request)
}
