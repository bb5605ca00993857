package ledgerhttp

import (
	"context"
	"net/http"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// UpgradeHeaders switches the ledger to header version 2, and returns a committed block of that version. Repeating it is
// harmless. The error has status 409 while a replica or a follower could not decode such a block.
func (c *Client) UpgradeHeaders(ctx context.Context, request ledgerapi.UpgradeRequest) (ledger.BlockRef, error) {
	return postJSON[ledger.BlockRef](ctx, c, ledgerapi.UpgradePath, request)
}

// ReportOldFollower makes the ledger count the caller as a follower that cannot decode header version 2. A mirror calls it
// on behalf of such followers. It asks for a stream as they would, but without a body.
func (c *Client) ReportOldFollower(ctx context.Context) error {
	_, err := c.fetchBytes(ctx, http.MethodHead, "/v1/blocks", nil, 0)
	return err
}
