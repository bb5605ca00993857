package ledgerhttp

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// UpgradeHeaders switches the ledger to header version 2, and returns a committed block of that version. Repeating it is
// harmless.
func (c *Client) UpgradeHeaders(ctx context.Context, request ledgerapi.UpgradeRequest) (ledger.BlockRef, error) {
	return postJSON[ledger.BlockRef](ctx, c, ledgerapi.UpgradePath, request)
}
