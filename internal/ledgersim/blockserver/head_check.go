package blockserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// ErrHeadCheck is the error of a query before a resumed ledger publishes its chain.
var ErrHeadCheck = errors.New("the ledger has resumed, and answers no query for up to 60 s, in which nodes can show newer blocks; retry")

// waitUntilPublished sends only keepalives during a headCheck. A refusal would move the subscriber to other replicas,
// and a silent one would hold it beyond the first block.
func (r Routes) waitUntilPublished(ctx context.Context, afterHash ledger.Hash, sendUpdate func(ledger.BlockUpdate) error) error {
	const pollInterval, pollsPerKeepalive = 50 * time.Millisecond, 10
	for pollCount := 0; r.CheckPublished != nil; pollCount++ {
		if err := r.CheckPublished(ctx); !errors.Is(err, ErrHeadCheck) {
			return err
		}
		if pollCount%pollsPerKeepalive == 0 {
			// A keepalive with the subscriber's height would tell it that its block afterHash is on this chain.
			var keepalive ledger.BlockUpdate
			if tip := r.feed.GetTip(); slices.ContainsFunc(tip, func(block *ledgersim.Block) bool { return block.Hash == afterHash }) {
				keepalive.HeadHeight = tip.GetHead().Height
			}
			if err := sendUpdate(keepalive); err != nil {
				return err
			}
		}
		if !wait.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}
