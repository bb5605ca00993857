package ledgerhttp

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// GetHeads returns the signed headers that end at height, or at the ledger's head if that is lower. The caller verifies them.
func (c *Client) GetHeads(ctx context.Context, height uint64) (ledgerapi.SignedHeads, error) {
	return getJSON[ledgerapi.SignedHeads](ctx, c, fmt.Sprint("/v1/heads?height=", height))
}

// ShowHeads has the ledger compare heads with its chain. If they prove that it lacks a published block, the error
// has status 409, and they block the proposal in progress.
func (c *Client) ShowHeads(ctx context.Context, heads ledgerapi.SignedHeads) error {
	_, err := postJSON[struct{}](ctx, c, "/v1/heads", heads)
	return err
}
