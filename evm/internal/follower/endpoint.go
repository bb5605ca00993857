package follower

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
)

// callTimeout ends a call that an endpoint never answers.
const callTimeout = 30 * time.Second

// Endpoint is the part of an ethclient.Client that a Follower uses. It has no log filter, whose result nothing could check.
type Endpoint interface {
	HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error)
	HeaderByHash(ctx context.Context, hash common.Hash) (*types.Header, error)
	BlockReceipts(ctx context.Context, block rpc.BlockNumberOrHash) ([]*types.Receipt, error)
}

// fetchHeader returns the header with a number, or with a tag such as rpc.FinalizedBlockNumber.
func (f *Follower) fetchHeader(ctx context.Context, number rpc.BlockNumber) (*types.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	header, err := f.endpoint.HeaderByNumber(ctx, big.NewInt(number.Int64()))
	if err != nil {
		return nil, fmt.Errorf("fetch header %s: %w", number, err)
	}
	if !header.Number.IsInt64() || (number >= 0 && header.Number.Int64() != number.Int64()) {
		return nil, fmt.Errorf("header %s has the number %d", number, header.Number)
	}
	return header, nil
}

func (f *Follower) fetchParent(ctx context.Context, child *types.Header) (*types.Header, error) {
	parent, isCached := f.headers.Get(child.ParentHash)
	if !isCached {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var err error
		if parent, err = f.endpoint.HeaderByHash(ctx, child.ParentHash); err != nil {
			return nil, fmt.Errorf("fetch the parent of header %d: %w", child.Number, err)
		}
	}
	if parent.Hash() != child.ParentHash || !parent.Number.IsInt64() || parent.Number.Int64() != child.Number.Int64()-1 {
		return nil, fmt.Errorf("the parent of header %d has number %d and hash %s, expected hash %s", child.Number, parent.Number, parent.Hash(), child.ParentHash)
	}
	f.headers.Add(child.ParentHash, parent)
	return parent, nil
}

// fetchLogs returns the relevant logs of each of the block's transactions that has any.
func (f *Follower) fetchLogs(ctx context.Context, header *types.Header) (logs [][]*types.Log, err error) {
	if header.ReceiptHash == types.EmptyReceiptsHash {
		return nil, nil
	}
	receipts, err := FetchReceipts(ctx, f.endpoint, header)
	if err != nil {
		return nil, err
	}
	var logIndex uint
	for _, receipt := range receipts {
		var relevant []*types.Log
		for _, entry := range receipt.Logs {
			if derive.IsRelevant(f.store.Deployment, entry) { // The root does not cover the position that the endpoint states.
				relevant = append(relevant, &types.Log{Address: entry.Address, Topics: entry.Topics, Data: entry.Data, BlockNumber: header.Number.Uint64(), Index: logIndex})
			}
			logIndex++
		}
		if len(relevant) > 0 {
			logs = append(logs, relevant)
		}
	}
	return logs, nil
}
