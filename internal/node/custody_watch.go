package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const watchRetryInterval = time.Second

// watchCustody adds what leaves custody to halt, which is a halt for an upgrade, until ctx ends. Without it, a vote
// for an unknown rules version would hide a theft.
func (h *haltHandler) watchCustody(ctx context.Context, chain *replay.Chain, halt api.Halt) {
	watch := chain.State().WatchCustody()
	blocks := finalityWindow{chainID: h.genesis.ChainID, finalHeight: chain.Head().Height, finalHash: chain.Head().BlockHash}
	observeBlock := func(update ledger.BlockUpdate) error {
		verified, err := chain.Verifier().VerifyBlock(update.Encoded)
		if err != nil {
			return err
		}
		final, err := blocks.addBlock(verified.Source())
		if final == nil {
			return err
		}
		previousCount := watch.UnsealedCount
		watch.ObserveFinalBlock(final)
		if watch.UnsealedCount > previousCount {
			updated := addOutflow(halt, watch, new(h.genesis.SelectPrimary()))
			h.status.haltWithOutflow.Store(updated)
			h.Logger.Error("custody sent a transaction after the halt", "height", final.Height, "detail", updated.Detail)
		}
		return nil
	}
	for ctx.Err() == nil {
		err := h.ledger.FollowBlocks(ctx, blocks.finalHeight+1, observeBlock)
		h.Logger.Debug("watching custody was interrupted", "error", err)
		wait.Sleep(ctx, watchRetryInterval)
	}
}

func addOutflow(halt api.Halt, watch *exchange.CustodyWatch, catalog *protocol.Catalog) *api.Halt {
	first := watch.FirstUnsealed
	halt.Outflow = &api.Outflow{
		TransactionCount: watch.UnsealedCount, Amounts: map[string]string{},
		FirstHeight: first.Height, FirstTransactionID: first.TransactionID, FirstSigners: first.Signers,
	}
	var amounts []string
	for index, asset := range catalog.Assets {
		if asset.IsCoin {
			amount := protocol.FormatAmount(watch.UnsealedAmounts[index], asset.Decimals)
			halt.Outflow.Amounts[asset.Symbol] = amount
			amounts = append(amounts, amount+" "+asset.Symbol)
		}
	}
	halt.Detail += fmt.Sprintf("; since block %d, %s left custody in %d transactions that this software cannot verify",
		first.Height, strings.Join(amounts, " and "), watch.UnsealedCount)
	return &halt
}

// finalityWindow delays the blocks of a stream until they are final.
type finalityWindow struct {
	chainID     ledger.ChainID
	finalHeight uint64
	finalHash   ledger.Hash
	nonFinal    []*ledger.Block
}

// addBlock returns the block that head makes final, or nil.
func (w *finalityWindow) addBlock(head *ledger.Block) (*ledger.Block, error) {
	parentIndex := slices.IndexFunc(w.nonFinal, func(block *ledger.Block) bool { return block.ComputeHash(w.chainID) == head.Parent })
	if parentIndex < 0 && head.Parent != w.finalHash {
		return nil, fmt.Errorf("%w: block %d names %s", replay.ErrUnknownParent, head.Height, head.Parent)
	}
	w.nonFinal = append(w.nonFinal[:parentIndex+1], head)
	if len(w.nonFinal) <= ledger.FinalityDepth {
		return nil, nil
	}
	final := w.nonFinal[0]
	w.nonFinal = slices.Delete(w.nonFinal, 0, 1)
	w.finalHeight, w.finalHash = final.Height, final.ComputeHash(w.chainID)
	return final, nil
}
