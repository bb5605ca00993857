package ledgerhttp

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
)

type knownBlockKey struct{}

type knownBlock struct {
	ledger.BlockRef
	handleResume func()
}

// WithKnownBlock returns a context with which FollowBlocks and FollowShards start after block, if that is one of the
// ledger's last three. Otherwise, or if block is zero, they start at fromHeight. The caller must hold block and its ancestors.
//
// Such a stream may have no update until the next block. So it calls handleResume, on the goroutine of handle, for
// each keepalive from a ledger whose head has reached block.
func WithKnownBlock(ctx context.Context, block ledger.BlockRef, handleResume func()) context.Context {
	if block.Hash.IsZero() {
		return ctx
	}
	return context.WithValue(ctx, knownBlockKey{}, knownBlock{block, handleResume})
}
