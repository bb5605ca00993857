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
	// ListLogs doubles its range after this many successes in a row.
	wideningCount = 8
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

func (c *Client) requestLogs(ctx context.Context, contract ledger.Address, topics [][]Hash, blocks map[string]any) ([]Log, error) {
	filter := map[string]any{"address": Data(contract[:]), "topics": append([][]Hash{}, topics...)}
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
	return c.requestLogs(ctx, contract, topics, map[string]any{"blockHash": header.Hash})
}

// ListLogs is ListBlockLogs for the finalized blocks from firstNumber to lastNumber. It narrows a range that the endpoint
// refuses, and retries a single block.
//
// An old backend ends a range at its own head without an error. So ListLogs first waits until the endpoint has the last
// block's logs. A load balancer may still pass a range to another backend: only the result for a single block is certain.
func (c *Client) ListLogs(ctx context.Context, contract ledger.Address, firstNumber, lastNumber uint64, topics ...[]Hash) (logs []Log, err error) {
	listBlock := func(number uint64) (logs []Log, err error) {
		err = c.Retry(ctx, func() (err error) {
			logs, err = c.ListBlockLogs(ctx, contract, number, topics...)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("list the logs of block %d: %w", number, err)
		}
		return logs, nil
	}
	if firstNumber > lastNumber {
		return nil, nil
	}
	lastLogs, err := listBlock(lastNumber)
	for blockCount, successCount := lastNumber-firstNumber, 0; err == nil && firstNumber < lastNumber; {
		var page []Log
		if blockCount = min(blockCount, lastNumber-firstNumber); blockCount == 1 {
			page, err = listBlock(firstNumber)
		} else if page, err = c.requestLogs(ctx, contract, topics, map[string]any{"fromBlock": Quantity(firstNumber), "toBlock": Quantity(firstNumber + blockCount - 1)}); err != nil {
			blockCount, successCount, err = blockCount/2, 0, nil
			continue
		}
		logs, firstNumber = append(logs, page...), firstNumber+blockCount
		if successCount++; successCount%wideningCount == 0 {
			blockCount *= 2
		}
	}
	if err != nil {
		return nil, err
	}
	return append(logs, lastLogs...), nil
}
