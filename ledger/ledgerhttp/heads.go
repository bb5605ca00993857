package ledgerhttp

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ShowHeads has the leader compare heads with its chain. If they prove that the ledger has lost a published
// block, the error has status 409 or the connection ends. The leader then stops, unless an operator has accepted the loss.
func (c *Client) ShowHeads(ctx context.Context, heads ledgerapi.SignedHeads) error {
	_, err := postJSON[struct{}](ctx, c, "/v1/heads", heads)
	return err
}
