package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	statementTimeout  = 5 * time.Minute
	statementBytesMax = 96 << 20
)

// GetReserves compares custody's coins with its debts and with the signers' bonds.
func (c *Client) GetReserves(ctx context.Context) (*api.Reserves, error) {
	return readState[api.Reserves](ctx, c, "/v1/reserves", url.Values{})
}

// rawBody receives a response that need not be JSON.
type rawBody struct {
	statusCode int
	content    []byte
}

// ExportStatement returns, as CSV, every change of owner's balances in the final blocks from start up to but
// excluding end, between the opening and closing balances. A node that has pruned the period replays the ledger,
// which can take hours; observeProgress, unless nil, is called meanwhile. While no node can answer, it retries for a minute.
func (c *Client) ExportStatement(
	ctx context.Context, owner ledger.Address, start, end time.Time, observeProgress func(api.StatementProgress),
) ([]byte, error) {
	if start.UnixMilli() < 0 || end.UnixMilli() <= start.UnixMilli() {
		return nil, fmt.Errorf("the period is %s to %s, expected a start from 1970 on and a later end", start, end)
	}
	view := *c
	view.timeout, view.bodyBytesMax, view.retryBudget = statementTimeout, statementBytesMax, traderRetryBudget
	query := url.Values{"from_ms": {fmt.Sprint(start.UnixMilli())}, "to_ms": {fmt.Sprint(end.UnixMilli() - 1)}}
	for {
		body, err := readState[rawBody](ctx, &view, formatAccountPath(owner, "statement"), query)
		if err != nil {
			return nil, err
		}
		if body.statusCode != http.StatusAccepted {
			return body.content, checkStatementHeader(body.content)
		}
		var progress api.StatementProgress
		if err := decodeResponse(body.statusCode, body.content, &progress); err != nil {
			return nil, err
		}
		if observeProgress != nil {
			observeProgress(progress)
		}
	}
}

func checkStatementHeader(content []byte) error {
	if !bytes.HasPrefix(content, []byte("time,height,")) {
		return errors.New("the response is not a statement; the server may not be a Kaldera node")
	}
	return nil
}
