package server

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

// signaturesPerCost prices an attestation, which is signed on demand.
const signaturesPerCost = 10

func (s *Server) registerBlockRoutes() {
	const tag = "Blocks"
	registerOperation(s, tag, s.listBlocks,
		operation{fromHistory, "GET /v1/blocks", "list-blocks", "Blocks, newest first"})
	registerOperation(s, tag, s.getBlock,
		operation{fromState, "GET /v1/blocks/{height}", "get-block", "A block's hash and state hash"})
	registerOperation(s, tag, s.listAttestations,
		operation{fromHistory, "GET /v1/attestations", "list-attestations", "This node's signed state hashes, oldest first"})
}

func (s *Server) listBlocks(ctx context.Context, input *ListInput) (api.Page[api.Block], error) {
	return listHistory(ctx, s, input, history.ClassBlocks, render.Renderer.RenderBlock, (*history.View).ListBlocks)
}

type blockInput struct {
	HeightInput
	Height uint64 `path:"height"`
}

func (*blockInput) getExtraCost() int { return costHistory - costState }

func (s *Server) getBlock(ctx context.Context, input *blockInput) (block api.Block, err error) {
	if input.Height == s.options.Genesis.Start.Height {
		return s.getStartBlock()
	}
	err = s.runOnWorker(ctx, s.workers, func(context.Context) error {
		block, err = readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.Block, error) { return r.findBlock(input.Height) })
		return err
	})
	return block, err
}

// findBlock also finds the hashes of a recent block that history lacks, such as that of a loaded snapshot.
func (r *historyReader) findBlock(height uint64) (api.Block, error) {
	if startHeight := r.server.options.Genesis.Start.Height; height < startHeight || height > r.asOf.Height {
		return api.Block{}, render.NewError(api.CodeNotFound,
			"block %d is not in the range %d to %d", height, startHeight, r.asOf.Height)
	}
	block, found := r.view.FindBlock(height)
	if !found {
		block.Checkpoint, found = r.server.findRecentCheckpoint(height)
	}
	switch retainedFrom := r.view.GetCoverage(history.ClassBlocks).RetainedFrom; {
	case found:
		return r.RenderBlock(block), nil
	case height < retainedFrom:
		return api.Block{}, render.NewError(api.CodeNotFound, "this node keeps blocks from %d on", retainedFrom)
	default:
		return api.Block{}, render.NewError(api.CodeHistoryUnavailable,
			"this node has yet to backfill block %d; retry or use another node", height)
	}
}

func (s *Server) findRecentCheckpoint(height uint64) (checkpoint protocol.Checkpoint, found bool) {
	s.options.Backend.ReadChain(func(chain *replay.Chain) { checkpoint, found = chain.GetCheckpoint(height) })
	return checkpoint, found
}

// getStartBlock returns the block of the genesis state, which no events describe. Once the chain has
// forgotten its hash, the first request computes it again. That takes seconds for a large
// genesis, so it holds neither a worker nor the history.
func (s *Server) getStartBlock() (api.Block, error) {
	if _, err := s.getServingStatus(); err != nil {
		return api.Block{}, err
	}
	if checkpoint, found := s.findRecentCheckpoint(s.options.Genesis.Start.Height); found {
		return api.Block{Checkpoint: checkpoint, Final: true}, nil
	}
	checkpoint, err := s.getStartCheckpoint()
	return api.Block{Checkpoint: checkpoint, Final: true}, err
}

func (s *Server) computeStartCheckpoint() (protocol.Checkpoint, error) {
	chain, err := s.options.Backend.LoadChain(s.options.Genesis.Start.Height)
	if err != nil {
		return protocol.Checkpoint{}, err
	}
	return chain.Head(), nil
}

type attestationsInput struct {
	PageInput
	FromHeight uint64 `query:"from_height" doc:"The first height of the first page."`
}

func (a *attestationsInput) getExtraCost() int { return a.Limit / signaturesPerCost }

func (s *Server) listAttestations(ctx context.Context, input *attestationsInput) (api.Page[protocol.Attestation], error) {
	var blocks []history.Block
	page, err := readHistoryPage(ctx, s, &input.PageInput, func(r *historyReader) (api.Page[protocol.Attestation], error) {
		found := r.view.ListBlocks(history.PageQuery{
			From:   history.Position{Height: max(input.FromHeight, input.Cursor.key)},
			Before: history.Position{Height: r.asOf.FinalHeight + 1}, IsAscending: true, CountMax: input.Limit,
		})
		blocks = found.Records
		return newHistoryPage(r, history.ClassBlocks, []protocol.Attestation{}, found.Next), nil
	})
	if err != nil {
		return page, err
	}
	// Ed25519 is deterministic, so these are the signatures that the node sent to its peers.
	for _, block := range blocks {
		if attestation, isSigned := s.options.Backend.SignCheckpoint(block.Checkpoint); isSigned {
			page.Items = append(page.Items, attestation)
		}
	}
	return page, nil
}
