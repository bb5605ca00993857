package ledgerclient

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// IsBlockAbandoned reports whether the ledger has lost block, which was final: an endpoint shows a lower head of the leader,
// or another block at that height, and none confirms block. address is any account that existed then.
// The answers are unsigned, so the result must not halt a node.
func (c *Client) IsBlockAbandoned(ctx context.Context, address ledger.Address, block ledger.BlockRef) (isAbandoned bool, err error) {
	confirmBlock := func(ctx context.Context, endpoint ledgerapi.Client) (bool, error) {
		// A mirror passes this query to the leader, so its own lag does not matter.
		if current, err := endpoint.GetAccount(ctx, address); err != nil || current.Height < block.Height {
			return false, err
		}
		past, err := endpoint.GetAccountAt(ctx, address, block.Height)
		return past.BlockHash == block.Hash || past.BlockHash.IsZero(), err // An earlier release names no block.
	}
	err = callAll(ctx, c, callTimeout, confirmBlock, func(isConfirmed bool) bool {
		isAbandoned = !isConfirmed
		return isConfirmed
	})
	return isAbandoned, err
}
