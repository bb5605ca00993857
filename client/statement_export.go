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
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	statementTimeout  = 5 * time.Minute
	statementBytesMax = 96 << 20
)

// ExportStatement returns, as CSV, every change of owner's balances in the final blocks from start up to but
// excluding end, between the opening and closing balances. A node that has pruned the period replays the ledger
// from the nearest archived snapshot, or else from the genesis; observeProgress, unless nil, is called meanwhile.
// It joins several responses if the period has more rows than one holds, or needs a long replay. While no node can answer, it retries for a minute.
func (c *Client) ExportStatement(
	ctx context.Context, owner ledger.Address, start, end time.Time, observeProgress func(api.StatementProgress),
) ([]byte, error) {
	if start.UnixMilli() < 0 || end.UnixMilli() <= start.UnixMilli() {
		return nil, fmt.Errorf("the period is %s to %s, expected a start from 1970 on and a later end", start, end)
	}
	view := *c
	view.caller.Timeout, view.caller.BodyBytesMax, view.caller.RetryBudget = statementTimeout, statementBytesMax, traderRetryBudget
	var joined []byte
	// endsMs holds the ends of the periods that remain, the earliest last. Each starts where the previous one ends.
	for startMs, endsMs := uint64(start.UnixMilli()), []uint64{uint64(end.UnixMilli())}; len(endsMs) > 0; {
		endMs := endsMs[len(endsMs)-1]
		part, err := view.fetchStatement(ctx, owner, startMs, endMs, observeProgress)
		if refusal, _ := errors.AsType[*api.Error](err); refusal != nil && startMs < refusal.SplitMs && refusal.SplitMs < endMs {
			endsMs = append(endsMs, refusal.SplitMs)
			continue
		}
		if err == nil {
			joined, err = appendStatement(joined, part)
		}
		if err != nil {
			return nil, err
		}
		startMs, endsMs = endMs, endsMs[:len(endsMs)-1]
	}
	return joined, nil
}

// fetchStatement returns one response, for the period from startMs up to but excluding endMs.
func (c *Client) fetchStatement(
	ctx context.Context, owner ledger.Address, startMs, endMs uint64, observeProgress func(api.StatementProgress),
) ([]byte, error) {
	query := url.Values{"from_ms": {fmt.Sprint(startMs)}, "to_ms": {fmt.Sprint(endMs - 1)}}
	for {
		body, err := readState[nodepool.RawBody](ctx, c, formatAccountPath(owner, "statement"), query)
		if err != nil {
			return nil, err
		}
		if body.StatusCode != http.StatusAccepted {
			return body.Content, checkStatementHeader(body.Content)
		}
		var progress api.StatementProgress
		if err := nodepool.DecodeResponse(body.StatusCode, body.Content, &progress); err != nil {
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
