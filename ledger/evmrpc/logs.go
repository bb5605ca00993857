package evmrpc

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// attemptsMax attempts span about 45 s, which outlasts a provider's rate limit and the usual lag of a backend.
	attemptsMax                      = 10
	retryDelayInitial, retryDelayMax = 250 * time.Millisecond, 10 * time.Second
)

// Retry calls read until it succeeds, with growing delays. It returns the error of the last of attemptsMax attempts.
func (c *Client) Retry(ctx context.Context, read func() error) error {
	err, delay := read(), time.Duration(0)
	for attempt := 1; err != nil && attempt < attemptsMax; attempt++ {
		if delay = backoff.ComputeNext(delay, c.retryDelayInitial, retryDelayMax); !wait.Sleep(ctx, delay) {
			break
		}
		err = read()
	}
	return err
}

// requestLogs takes one contract or a list of them as address.
func (c *Client) requestLogs(ctx context.Context, address any, topics [][]Hash, blocks map[string]any) ([]Log, error) {
	filter := map[string]any{"address": address, "topics": append([][]Hash{}, topics...)}
	maps.Copy(filter, blocks)
	logs, err := getOptional[[]Log](ctx, c, "the list of logs with filter", "eth_getLogs", filter)
	if err != nil {
		return nil, err
	}
	return *logs, nil
}

// ListBlockLogs returns the logs of contract in the canonical block with number. Each element of topics lists the accepted
// values of one topic, and nil accepts all. It names the block by its hash, so a backend that lacks the block fails (EIP-234).
func (c *Client) ListBlockLogs(ctx context.Context, contract ledger.Address, number uint64, topics ...[]Hash) ([]Log, error) {
	header, err := c.GetHeader(ctx, number)
	if err != nil {
		return nil, err
	}
	return c.requestLogs(ctx, Data(contract[:]), topics, map[string]any{"blockHash": header.Hash})
}

// CheckLogsServed checks an empty result of ListBlockLogs with the same arguments. It returns an error if the list of all the block's
// logs has one that matches, or is empty against the bloom filter. It cannot tell that of an endpoint that refuses that list.
func (c *Client) CheckLogsServed(ctx context.Context, contract ledger.Address, number uint64, topics ...[]Hash) error {
	header, err := getOptional[bloomHeader](ctx, c, "block", "eth_getBlockByNumber", Quantity(number), false)
	if err != nil || header.hasNoLogs() {
		return err
	}
	var logs []Log
	isListed := c.Call(ctx, &logs, "eth_getLogs", map[string]any{"blockHash": header.Hash}) == nil
	if isListed && (len(logs) == 0 || len(LogFilter{Contract: contract, Topics: topics}.selectLogs(logs)) > 0) {
		return fmt.Errorf("the logs in the bloom filter of block %d are %w", number, ErrNotFound)
	}
	return nil
}
