package evmnet

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/ledger"
)

// Run creates or resumes a devnet, and produces its blocks until ctx ends.
func Run(ctx context.Context, options Options) error {
	n, err := Start(ctx, options)
	if err == nil {
		group, groupCtx := errgroup.WithContext(ctx)
		group.Go(func() error { return n.produceBlocks(groupCtx) })
		group.Go(func() error { return n.serveUsers(groupCtx) })
		if err = group.Wait(); ctx.Err() != nil {
			err = nil
		}
		return errors.Join(err, n.Close())
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (n *Network) produceBlocks(ctx context.Context) error {
	ticks := time.Tick(n.getBlockInterval())
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		var depth uint64
		if rand.Float64() < n.options.ForkProbability {
			depth = min(1+rand.Uint64N(ledger.FinalityDepth), n.Chain.CountUnfinalized())
			if err := n.Chain.RemoveBlocks(ctx, depth); err != nil {
				return err
			}
		}
		for range depth + 1 {
			if err := n.Chain.ProduceBlock(ctx); err != nil {
				return err
			}
		}
	}
}

func (n *Network) serveUsers(ctx context.Context) error {
	manifest := n.BuildManifest()
	if err := n.SaveManifest(ctx, manifest); err != nil {
		return err
	}
	if err := n.options.OnReady(manifest, ""); err != nil || !n.options.HasTraffic {
		return err
	}
	return n.sendDemoTraffic(ctx)
}
