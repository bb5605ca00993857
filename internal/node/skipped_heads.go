package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// A snapshot can skip the node's highest final block, which the snapshot's branch may lack. The node keeps those heads on disk
// until the ledger's headers have decided that.

// skipToSnapshot first saves the heads, which the block after chain replaces.
func (r *recovery) skipToSnapshot(chain *replay.Chain) {
	skipped := r.steps.getHeads()
	if _, found := skipped.FindFinal(); found && !r.genesis.ChainID.IsEVM() {
		r.saveSkippedHeads(skipped)
		defer r.startTask(func(ctx context.Context) { r.verifySkippedHeads(ctx, skipped) })
	}
	r.skipToChain(chain, "a fetched snapshot")
}

func (r *recovery) saveSkippedHeads(skipped resumption.Heads) {
	if err := r.getHeadsFile().SaveSkipped(skipped); err != nil {
		r.Logger.Warn("saving the heads that a snapshot skips failed; a restart ends their comparison with the ledger", "error", err)
	}
}

// loadSkippedHeads resumes the comparisons that an earlier run has left open.
func (r *recovery) loadSkippedHeads() {
	loaded, err := r.getHeadsFile().LoadSkipped()
	if err != nil {
		r.Logger.Error("reading the heads that a snapshot has skipped failed; the node cannot compare them with the ledger", "error", err)
	}
	for _, skipped := range loaded {
		r.startTask(func(ctx context.Context) { r.verifySkippedHeads(ctx, skipped) })
	}
}

// verifySkippedHeads halts the node unless its chain descends from the final block of skipped. Only hash links from the node's own
// final block can halt it, so neither an abandoned mirror nor a retired key can.
func (r *recovery) verifySkippedHeads(ctx context.Context, skipped resumption.Heads) {
	final, _ := skipped.FindFinal() // Only heads with a final block are saved.
	// ancestor is the lowest known block of the node's chain, and keeps the progress of failed attempts.
	var ancestor ledger.BlockRef
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = backoff.ComputeNext(delay, fetchBackoffInitial, fetchBackoffMax) {
		if ancestor.Height <= final.Height {
			r.steps.chain.ReadChain(func(chain *replay.Chain) {
				ancestor = ledger.BlockRef{Height: chain.Final().Height, Hash: chain.Final().BlockHash}
			})
		}
		if ancestor.Height < final.Height {
			continue
		}
		if !r.isKeptInSameEpoch(ctx, skipped, final) {
			signed, err := r.fetchAncestorHeader(ctx, &ancestor, final.Height, func(*ledger.Header) {})
			if err != nil {
				continue
			}
			if header, _ := ledger.DecodeHeader(signed); header.ComputeHash(r.genesis.ChainID) != final.Hash { // fetchAncestorHeader has decoded it.
				r.steps.runStep(func() { r.steps.controller.HaltForSkippedHeads(skipped, &header, signed) })
				return
			}
		}
		if err := r.getHeadsFile().DeleteSkipped(skipped); err != nil {
			r.Logger.Warn("deleting the heads that a snapshot has skipped failed", "error", err)
		}
		return
	}
}

// isKeptInSameEpoch spares a node the headers of all skipped blocks in the usual case, in which the ledger has not resumed meanwhile.
func (r *recovery) isKeptInSameEpoch(ctx context.Context, skipped resumption.Heads, final ledger.BlockRef) bool {
	signed, err := r.fetchSignedHeader(ctx, final.Height)
	header, _ := ledger.DecodeHeader(signed) // It fails only after err.
	return err == nil && header.ComputeHash(r.genesis.ChainID) == final.Hash &&
		max(r.steps.follower.GetHeights().Epoch, r.steps.getHeads().GetLast().GetEpoch()) <= skipped.GetLast().GetEpoch()
}

// fetchAncestorHeader follows the parents of ancestor down to height, and returns that verified header. It lowers ancestor on its way,
// and passes each header to visit.
func (r *recovery) fetchAncestorHeader(ctx context.Context, ancestor *ledger.BlockRef, height uint64, visit func(*ledger.Header)) ([]byte, error) {
	for {
		count := min(ancestor.Height-height+1, ledgerapi.HeaderPageLengthMax)
		firstHeight := ancestor.Height + 1 - count
		headers, err := ledgerclient.CallFirst(ctx, r.ledger, func(ctx context.Context, endpoint ledgerapi.Client) ([][]byte, error) {
			return endpoint.ListHeaders(ctx, firstHeight, int(count))
		})
		if err != nil {
			return nil, err
		}
		for _, signed := range slices.Backward(headers) {
			header, err := ledger.DecodeHeader(signed)
			if err != nil || header.ComputeHash(r.genesis.ChainID) != ancestor.Hash {
				return nil, fmt.Errorf("the endpoint's block %d is not the node's, with hash %s", ancestor.Height, ancestor.Hash)
			}
			if visit(&header); header.Height == height {
				_, err := ledger.VerifyHeader(signed, r.genesis.ChainID, r.genesis.ProducerKey) // The hash does not cover the signature.
				return signed, err
			}
			*ancestor = ledger.BlockRef{Height: header.Height - 1, Hash: header.Parent}
		}
	}
}
