package ledgerhttp

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// GetResumeStatus returns the proposal for which the ledger awaits reports, if there is one. The caller verifies it.
func (c *Client) GetResumeStatus(ctx context.Context) (ledgerapi.ResumeStatus, error) {
	return getJSON[ledgerapi.ResumeStatus](ctx, c, ledgerapi.ResumePath)
}

// SendReport answers a proposal. The error has status 409 if report objects to it, and 410 if the proposal has ended.
func (c *Client) SendReport(ctx context.Context, report ledgerapi.Report) error {
	_, err := postJSON[struct{}](ctx, c, ledgerapi.ReportsPath, report)
	return err
}
