package ledgerhttp

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ListHeaders returns the signed headers of count final blocks from firstHeight on, also of pruned ones. count is at most
// ledgerapi.HeaderPageLengthMax. The caller must verify them.
func (c *Client) ListHeaders(ctx context.Context, firstHeight uint64, count int) ([][]byte, error) {
	page, err := getJSON[ledgerapi.HeaderPage](ctx, c, fmt.Sprintf("/v1/headers?from=%d&count=%d", firstHeight, count))
	if err == nil && len(page.Headers) != count {
		return nil, fmt.Errorf("the ledger returned %d headers, expected %d", len(page.Headers), count)
	}
	return page.Headers, err
}

// GetFirstStoredHeight returns the height below which the replica that answers has pruned the blocks' bodies.
func (c *Client) GetFirstStoredHeight(ctx context.Context) (uint64, error) {
	page, err := getJSON[ledgerapi.HeaderPage](ctx, c, "/v1/headers?from=0&count=1")
	return page.FirstStoredHeight, err
}
