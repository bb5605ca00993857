package ledgerhttp

import (
	"context"
	"net/http"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// GetAccountTable returns the accounts at the head of the replica that answers.
func (c *Client) GetAccountTable(ctx context.Context) (*ledgerapi.AccountTable, error) {
	body, err := c.fetchBytes(ctx, http.MethodGet, "/v1/accounts", nil, ledgerapi.TableBytesMax)
	if err != nil {
		return nil, err
	}
	return ledgerapi.DecodeAccountTable(body)
}
