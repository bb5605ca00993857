package ledgerhttp

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Step produces one block and returns it once it is durable. Like Fork and SetHold, it needs a
// ledger that runs with its admin API enabled.
func (c *Client) Step(ctx context.Context) (ledger.BlockRef, error) {
	return postJSON[ledger.BlockRef](ctx, c, "/v1/admin/step", struct{}{})
}

// Fork replaces the top depth blocks by a branch of depth+1 blocks, so it advances the head as Step does.
func (c *Client) Fork(ctx context.Context, depth int, mode ledgerapi.ForkMode) (ledgerapi.Fork, error) {
	return postJSON[ledgerapi.Fork](ctx, c, "/v1/admin/fork", ledgerapi.ForkRequest{Depth: depth, Mode: mode})
}

// StartSplit begins a fork of mode ledgerapi.ForkSplit. It produces no block: the next depth blocks each
// have a competing branch, and the block after them completes the fork.
func (c *Client) StartSplit(ctx context.Context, depth int) error {
	_, err := postJSON[struct{}](ctx, c, "/v1/admin/split", ledgerapi.SplitRequest{Depth: depth})
	return err
}

// SetHold starts or ends keeping address's transactions out of blocks.
func (c *Client) SetHold(ctx context.Context, address ledger.Address, isHeld bool) error {
	_, err := postJSON[struct{}](ctx, c, "/v1/admin/hold", ledgerapi.HoldRequest{Address: address, IsHeld: isHeld})
	return err
}
