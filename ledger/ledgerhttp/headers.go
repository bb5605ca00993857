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
