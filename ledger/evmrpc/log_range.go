package evmrpc

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// ListFilteredLogs doubles its range after this many successes in a row.
const wideningCount = 8

// LogFilter selects logs of Contract. Each element of Topics lists the accepted values of one topic, and nil accepts all.
type LogFilter struct {
	Contract ledger.Address
	Topics   [][]Hash
}

func (f LogFilter) selectLogs(logs []Log) []Log {
	return slices.DeleteFunc(slices.Clone(logs), func(entry Log) bool {
		if entry.Address != f.Contract || len(entry.Topics) < len(f.Topics) {
			return true
		}
		for index, accepted := range f.Topics {
			if len(accepted) > 0 && !slices.Contains(accepted, entry.Topics[index]) {
				return true
			}
		}
		return false
	})
}

// ListLogs is ListFilteredLogs with one filter.
func (c *Client) ListLogs(ctx context.Context, contract ledger.Address, firstNumber, lastNumber uint64, topics ...[]Hash) ([]Log, error) {
	lists, err := c.ListFilteredLogs(ctx, firstNumber, lastNumber, LogFilter{contract, topics})
	if err != nil {
		return nil, err
	}
	return lists[0], nil
}

// ListFilteredLogs returns the logs of each filter in the finalized blocks from firstNumber to lastNumber, in the chain's order. It narrows
// a range that the endpoint refuses, and retries a single block.
//
// An old backend ends a range at its own head without an error, and a load balancer can pass any request to one. So each range ends
// with a sentinel: a log of any contract, known from its block's receipts, that the reply must contain. Blocks without a usable log are read singly.
func (c *Client) ListFilteredLogs(ctx context.Context, firstNumber, lastNumber uint64, filters ...LogFilter) ([][]Log, error) {
	topicCount := 0
	for _, filter := range filters {
		topicCount = max(topicCount, len(filter.Topics))
	}
	reversed := make([][]Log, len(filters))
	prependLogs := func(index int, logs []Log) {
		selected := filters[index].selectLogs(logs)
		slices.Reverse(selected)
		reversed[index] = append(reversed[index], selected...)
	}
	blockCount, successCount := lastNumber-firstNumber+1, 0
	for endNumber := lastNumber + 1; endNumber > firstNumber; {
		lists, blockLogs, err := c.readBlock(ctx, endNumber-1, filters)
		if err != nil {
			return nil, err
		}
		readCount := uint64(1)
		if sentinelIndex := slices.IndexFunc(blockLogs, func(entry Log) bool { return len(entry.Topics) >= topicCount }); sentinelIndex >= 0 {
			for blockCount = min(blockCount, endNumber-firstNumber); blockCount > 1; blockCount, successCount = blockCount/2, 0 {
				if rangeLists, isComplete := c.requestRange(ctx, endNumber-blockCount, blockLogs[sentinelIndex], filters); isComplete {
					lists, readCount = rangeLists, blockCount
					break
				}
			}
			if successCount++; successCount%wideningCount == 0 {
				blockCount *= 2
			}
		}
		for index, logs := range lists {
			prependLogs(index, logs)
		}
		endNumber -= readCount
	}
	for _, logs := range reversed {
		slices.Reverse(logs)
	}
	return reversed, nil
}

type bloomHeader struct {
	Hash      Hash `json:"hash"`
	LogsBloom Data `json:"logsBloom"`
}

func (h *bloomHeader) hasNoLogs() bool {
	return len(h.LogsBloom) > 0 && !slices.ContainsFunc(h.LogsBloom, func(bits byte) bool { return bits != 0 })
}

// readBlock returns a superset of the logs of each filter in the canonical block with number, and all its logs if the endpoint has
// served them. It names the block by its hash, so a backend that lacks it fails.
func (c *Client) readBlock(ctx context.Context, number uint64, filters []LogFilter) (lists [][]Log, blockLogs []Log, err error) {
	err = c.Retry(ctx, func() error {
		lists = make([][]Log, len(filters))
		header, err := getOptional[bloomHeader](ctx, c, "block", "eth_getBlockByNumber", Quantity(number), false)
		if err != nil || header.hasNoLogs() {
			return err
		}
		if blockLogs, err = c.requestAllLogs(ctx, header.Hash); err != nil || len(blockLogs) > 0 {
			lists = slices.Repeat([][]Log{blockLogs}, len(filters))
			return err
		}
		// Any contract's logs can raise both replies above responseBytesMax or the endpoint's own limit.
		for index, filter := range filters {
			if lists[index], err = c.requestLogs(ctx, []Data{filter.Contract[:]}, filter.Topics, map[string]any{"blockHash": header.Hash}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("list the logs of block %d: %w", number, err)
	}
	return lists, blockLogs, nil
}

// requestAllLogs returns every log of the block with hash, whose bloom filter is not empty, or nil if the endpoint refuses both
// requests for them. An empty reply contradicts that filter, so it is an error unless the other reply has logs.
func (c *Client) requestAllLogs(ctx context.Context, hash Hash) (logs []Log, err error) {
	var receipts []Receipt
	receiptsErr := c.Call(ctx, &receipts, "eth_getBlockReceipts", hash)
	for _, receipt := range receipts {
		logs = append(logs, receipt.Logs...)
	}
	if receiptsErr == nil && len(logs) > 0 {
		return logs, nil
	}
	var unfiltered []Log
	logsErr := c.Call(ctx, &unfiltered, "eth_getLogs", map[string]any{"blockHash": hash})
	switch {
	case logsErr == nil && len(unfiltered) > 0:
		return unfiltered, nil
	case receiptsErr == nil || logsErr == nil:
		return nil, fmt.Errorf("the logs in its bloom filter are %w", ErrNotFound)
	default:
		return nil, nil
	}
}

// requestRange returns a superset of the logs of each filter, from block firstNumber to that of sentinel. isComplete is false if the
// endpoint refuses a request, or if a reply lacks sentinel.
func (c *Client) requestRange(ctx context.Context, firstNumber uint64, sentinel Log, filters []LogFilter) (lists [][]Log, isComplete bool) {
	for _, filter := range filters {
		topics := slices.Clone(filter.Topics)
		for index, accepted := range topics {
			if len(accepted) > 0 && !slices.Contains(accepted, sentinel.Topics[index]) {
				topics[index] = append(slices.Clip(accepted), sentinel.Topics[index])
			}
		}
		contracts := []Data{filter.Contract[:]}
		if sentinel.Address != filter.Contract {
			contracts = append(contracts, sentinel.Address[:])
		}
		logs, err := c.requestLogs(ctx, contracts, topics, map[string]any{"fromBlock": Quantity(firstNumber), "toBlock": sentinel.BlockNumber})
		if err != nil || !slices.ContainsFunc(logs, func(entry Log) bool { return entry.BlockHash == sentinel.BlockHash }) {
			return nil, false
		}
		lists = append(lists, logs)
	}
	return lists, true
}
