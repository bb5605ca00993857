package archiver

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// copyBlocks appends the ledger's final blocks to the archive until an error occurs.
func (a *Archiver) copyBlocks(ctx context.Context, status *taskStatus) error {
	writer, err := archive.OpenSegmentWriter(ctx, a.Store, a.details.ChainID, a.SegmentDuration)
	if err != nil {
		return err
	}
	if writer.Head != nil {
		if err := a.checkHead(ctx, writer.Head); err != nil {
			return err
		}
	}
	if status.endHeight == 0 {
		if err := a.saveConstantFiles(ctx); err != nil {
			return err
		}
	}
	reportProgress := func(nextHeight uint64) {
		status.reportProgress(nextHeight, writer.GetLatest())
		if endHeight, _ := a.archivedEnd.Load(); writer.GetLatest() != nil && endHeight != status.savedHeight+1 {
			a.archivedEnd.Store(status.savedHeight + 1)
		}
	}
	reportProgress(0)
	for {
		startHeight := writer.GetNextHeight()
		err := a.followFinalBlocks(ctx, startHeight, func(encoded []byte) error {
			if err := writer.AddBlock(ctx, encoded); err != nil {
				return err
			}
			reportProgress(writer.GetNextHeight())
			return nil
		})
		// An election is no failure, and the unsaved blocks are still valid.
		if !errors.Is(err, ledgerhttp.ErrLeaderChanged) || writer.GetNextHeight() == startHeight {
			return err
		}
	}
}

// checkHead refuses an archive whose last block is not the ledger's.
func (a *Archiver) checkHead(ctx context.Context, head *ledger.Header) error {
	signed, err := a.Ledger.ListHeaders(ctx, head.Height, 1)
	if err != nil {
		return fmt.Errorf("compare the archive's last block %d with the ledger: %w", head.Height, err)
	}
	actual, err := ledger.VerifyHeader(signed[0], a.details.ChainID, a.producer)
	if err != nil || actual.ComputeHash(a.details.ChainID) != head.ComputeHash(a.details.ChainID) {
		return fmt.Errorf("block %d of archive %s is not the ledger's; it is of another ledger or of an abandoned branch", head.Height, a.Store)
	}
	return nil
}

func (a *Archiver) saveConstantFiles(ctx context.Context) error {
	genesisState, err := a.Ledger.GetGenesisState(ctx)
	if err != nil {
		return err
	}
	encoded, err := a.Ledger.GetBlock(ctx, 0)
	if err != nil {
		return err
	}
	first, err := ledger.VerifyHeader(encoded, a.details.ChainID, a.details.ProducerKey)
	if err == nil {
		_, err = ledgersim.DecodeGenesisState(genesisState, a.details.ChainID, a.details.ProducerKey, first)
	}
	var attachment []byte
	if err == nil && a.details.HasAttachment {
		attachment, err = a.Ledger.GetAttachment(ctx)
	}
	if err != nil {
		return err
	}
	return archive.SaveConstantFiles(ctx, a.Store, a.details.Info, genesisState, attachment)
}

// followFinalBlocks calls handle with each verified block from firstHeight on, once that has two signed descendants.
func (a *Archiver) followFinalBlocks(ctx context.Context, firstHeight uint64, handle func(encoded []byte) error) error {
	var pending []*ledgersim.Block
	return a.Ledger.FollowBlocks(ctx, firstHeight, func(update ledger.BlockUpdate) error {
		block, _, err := ledgersim.VerifyBlock(a.details.ChainID, a.producer, update.Encoded)
		if err != nil {
			return fmt.Errorf("%w: %w", ledgerhttp.ErrInvalidBlock, err)
		}
		index := block.Height - firstHeight
		if block.Height < firstHeight || index > uint64(len(pending)) || (index > 0 && block.Parent != pending[index-1].Hash) {
			return fmt.Errorf("%w: block %d does not continue the blocks from %d on", ledgerhttp.ErrInvalidBlock, block.Height, firstHeight)
		}
		if pending = append(pending[:index], block); len(pending) <= ledger.FinalityDepth {
			return nil
		}
		final := pending[0]
		pending, firstHeight = pending[1:], firstHeight+1
		return handle(final.Encoded)
	})
}
