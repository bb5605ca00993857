package server

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/history"
	"github.com/kaldera-market/kaldera/internal/replay"
	"github.com/kaldera-market/kaldera/internal/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

// signaturesPerCost prices an attestation, which is signed on demand.
const signaturesPerCost = 10

func (s *Server) registerBlockRoutes() {
	const tag = "Blocks"
	registerOperation(s, tag, s.listBlocks,
		operation{fromHistory, "GET /v1/blocks", "list-blocks", "Blocks, newest first"})
	registerOperation(s, tag, s.getBlock,
		operation{fromHistory, "GET /v1/blocks/{height}", "get-block", "A block's hash and state hash"})
	registerOperation(s, tag, s.listAttestations,
		operation{fromHistory, "GET /v1/attestations", "list-attestations", "This node's signed state hashes, oldest first"})
}

func (s *Server) listBlocks(_ context.Context, input *PageInput) (api.Page[api.Block], error) {
	return listHistory(s, input, history.ClassBlocks, render.Renderer.RenderBlock, (*history.View).ListBlocks)
}

type blockInput struct {
	HeightInput
	Height uint64 `path:"height"`
}

func (s *Server) getBlock(_ context.Context, input *blockInput) (api.Block, error) {
	return readHistory(s, input.MinHeight, func(r *historyReader) (api.Block, error) {
		if startHeight := s.options.Genesis.Start.Height; input.Height < startHeight || input.Height > r.asOf.Height {
			return api.Block{}, render.NewError(api.CodeNotFound,
				"block %d is not in the range %d to %d", input.Height, startHeight, r.asOf.Height)
		}
		block, found := r.view.FindBlock(input.Height)
		var err error
		if !found {
			block.Checkpoint, err = s.findUnindexedCheckpoint(input.Height, r.view.GetCoverage(history.ClassBlocks))
		}
		return r.RenderBlock(block), err
	})
}

// findUnindexedCheckpoint returns the checkpoint of an existing block that history lacks.
func (s *Server) findUnindexedCheckpoint(height uint64, coverage api.Coverage) (checkpoint protocol.Checkpoint, err error) {
	var found bool
	s.options.Backend.ReadChain(func(chain *replay.Chain) { checkpoint, found = chain.GetCheckpoint(height) })
	switch {
	case found:
		return checkpoint, nil
	case height == s.options.Genesis.Start.Height:
		return s.getStartCheckpoint()
	case height < coverage.RetainedFrom:
		return checkpoint, render.NewError(api.CodeNotFound, "this node keeps blocks from %d on", coverage.RetainedFrom)
	default:
		return checkpoint, render.NewError(api.CodeHistoryUnavailable,
			"this node has yet to backfill block %d; retry or use another node", height)
	}
}

// computeStartCheckpoint hashes the genesis state, which no block's events describe.
func (s *Server) computeStartCheckpoint() (protocol.Checkpoint, error) {
	chain, err := replay.New(s.options.Genesis)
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

func (s *Server) listAttestations(_ context.Context, input *attestationsInput) (api.Page[protocol.Attestation], error) {
	var blocks []history.Block
	page, err := readHistory(s, input.MinHeight, func(r *historyReader) (api.Page[protocol.Attestation], error) {
		var next *history.Position
		if blocks = r.view.ListFinalBlocks(max(input.FromHeight, input.Cursor.key), input.Limit+1); len(blocks) > input.Limit {
			next, blocks = &history.Position{Height: blocks[input.Limit].Height}, blocks[:input.Limit]
		}
		return newHistoryPage(r, history.ClassBlocks, []protocol.Attestation{}, next), nil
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
