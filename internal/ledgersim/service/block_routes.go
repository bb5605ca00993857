package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// downloadBytesMax bounds the blocks that were loaded from disk and wait for the clients of one class.
const downloadBytesMax = 8 * ledgerapi.EncodedBlockBytesMax

// blockRoutes serves the blocks of a feed, whole or as shards.
type blockRoutes struct {
	feed      *feed
	encoder   *blockEncoder
	egress    *egress.Scheduler
	downloads classBudgets
	// Public clients have their own blockLoader slot, so that they cannot delay a signer or a mirror that catches up.
	publicSlot, privilegedSlot *semaphore.Weighted
	// checkPublished is replica.confirmChainPublished, or nil on a mirror.
	checkPublished func(context.Context) error
}

func newBlockRoutes(blocks *feed, encoder *blockEncoder, scheduler *egress.Scheduler) blockRoutes {
	return blockRoutes{
		feed: blocks, encoder: encoder, egress: scheduler, downloads: newClassBudgets(downloadBytesMax),
		publicSlot: semaphore.NewWeighted(1), privilegedSlot: semaphore.NewWeighted(1),
	}
}

func (r blockRoutes) serveBlock(writer http.ResponseWriter, request *http.Request) {
	var block *ledgersim.Block
	height, heightErr := parseUintParameter("height", request.PathValue("height"), 0)
	query, err := parseBlockQuery(request)
	response := r.newResponse(writer, request, query)
	defer response.Close()
	if err = cmp.Or(heightErr, err); err == nil {
		block, err = response.loadBlock(ledger.BlockRef{Height: height, Hash: query.hash})
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	if query.format == "" {
		writer.Header().Set("Content-Length", strconv.Itoa(len(block.Encoded)))
		if request.Method == http.MethodHead {
			return
		}
		err = response.writeScheduled(block, func(output io.Writer) error {
			_, err := output.Write(block.Encoded)
			return err
		})
	} else {
		writer.Header().Set("Content-Type", ledgerapi.FramesContentType)
		err = response.writeFrames(block, r.feed.getStreamTips()[0].getHead().Height)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // The response must not look complete.
	}
}

// loadBlock returns the block of either branch that ref names. A zero hash selects the stored branch.
func (r blockResponse) loadBlock(ref ledger.BlockRef) (*ledgersim.Block, error) {
	for _, block := range r.feed.listRecentBlocks(ref.Height) {
		if block.Hash == ref.Hash {
			return block, nil
		}
	}
	encoded, err := r.loader.loadBlock(r.feed.getStreamTips()[0], ref.Height)
	if err != nil {
		return nil, err
	}
	block, err := ledgersim.WrapBlock(r.feed.chainID, encoded)
	if err == nil && !ref.Hash.IsZero() && block.Hash != ref.Hash {
		return nil, fmt.Errorf("block %d with hash %s: %w", ref.Height, ref.Hash, store.ErrNotFound)
	}
	return block, err
}

func (r blockRoutes) serveStream(writer http.ResponseWriter, request *http.Request) {
	fromHeight, heightErr := parseUintParameter("from", request.URL.Query().Get("from"), 0)
	query, queryErr := parseBlockQuery(request)
	if err := cmp.Or(heightErr, queryErr); err != nil {
		writeError(writer, err)
		return
	}
	response := r.newResponse(writer, request, query)
	defer response.Close()
	// By default nginx holds a response back until its buffer is full, which takes many blocks.
	writer.Header().Set("X-Accel-Buffering", "no")
	if request.Method == http.MethodHead {
		return
	}
	// A stream has no normal end, so the subscriber treats any end as an error and reconnects.
	var writeErr error
	writeUpdate := response.writeUpdate
	if query.format == ledgerapi.FormatShards && request.URL.Query().Has(ledgerapi.DifferencesParameter) {
		writeUpdate = (&forkStream{blockResponse: response}).writeUpdate
	}
	sendUpdate := func(update ledger.BlockUpdate) error {
		writeErr = writeUpdate(update)
		return writeErr
	}
	if r.waitUntilPublished(request.Context(), query.afterHash, sendUpdate) == nil {
		_ = r.feed.followBlocks(request.Context(), r.feed.assignView(), response.loader.loadBlock, fromHeight, query.afterHash, sendUpdate)
	}
	if errors.Is(context.Cause(request.Context()), errLeaderLost) {
		writer.Header().Set(http.TrailerPrefix+ledgerapi.LeaderChangedTrailer, "true")
		// After a failed write, the frame would become part of an incomplete one.
		if writeErr == nil && request.URL.Query().Has(ledgerapi.LeaderChangedParameter) {
			_ = response.writeUpdate(ledger.BlockUpdate{HeadHeight: ledgerapi.LeaderChangedHeight}) // It fails only if the client is gone.
		}
	}
}

// blockResponse writes blocks to one client, in its format and its class.
type blockResponse struct {
	blockRoutes
	writer    http.ResponseWriter
	scheduled *egress.Writer
	loader    *blockLoader
	client    clientIdentity
	query     blockQuery
}

func (r blockRoutes) newResponse(writer http.ResponseWriter, request *http.Request, query blockQuery) blockResponse {
	setBinaryContentType(writer)
	httpserve.LimitUnsentBytes(request)
	// Each block has its own class, which replaces that of the whole response.
	writer = writer.(scheduledResponse).ResponseWriter
	client, loader := getClient(request), &blockLoader{ctx: request.Context(), feed: r.feed, slot: r.privilegedSlot}
	if client.class == egress.ClassPublic {
		loader.slot = r.publicSlot
	}
	return blockResponse{
		blockRoutes: r, writer: writer, scheduled: newScheduledWriter(r.egress, writer, request), loader: loader, client: client, query: query,
	}
}

// Close releases what the response holds.
func (r blockResponse) Close() {
	r.loader.releaseSlot()
	r.scheduled.Close()
}

func (r blockResponse) writeUpdate(update ledger.BlockUpdate) error {
	if update.Encoded == nil {
		return r.downloads[r.client.class].WriteDownload(r.writer, r.client.key, 0, func(output io.Writer) error {
			return ledgerapi.WriteFrame(output, update)
		})
	}
	block, err := ledgersim.WrapBlock(r.feed.chainID, update.Encoded)
	if err != nil {
		return err
	}
	switch lagBlocks := r.countLagBlocks(block); {
	case lagBlocks == 0 && r.client.class == egress.ClassSigner:
		defer r.encoder.timings.recordStage(block.Hash, ledgerapi.StageSentToSigners)
	case lagBlocks == 0:
		defer r.encoder.timings.recordStage(block.Hash, ledgerapi.StageSentToOthers)
	case lagBlocks >= ledger.FinalityDepth && r.query.format == ledgerapi.FormatShards && r.isSmallWhenCompressed(block):
		// The peers no longer forward its shards, and asking for them would cost more time than it saves.
		r.query.format = ledgerapi.FormatCompressed
	}
	if err := r.writeFrames(block, update.HeadHeight); err != nil || r.query.format != ledgerapi.FormatShards {
		return err
	}
	// The subscribers that follow the other branch of a split need the shards of all owners too.
	for _, other := range r.feed.listRecentBlocks(block.Height) {
		if other.Hash != block.Hash && r.encoder.getEncodings(other, false).getShards() != nil {
			return r.writeFrames(other, update.HeadHeight)
		}
	}
	return nil
}

func (r blockResponse) isSmallWhenCompressed(block *ledgersim.Block) bool {
	return len(block.Encoded) < shard.FinalBlockBytesMin ||
		len(r.encoder.getEncodings(block, r.countLagBlocks(block) > ledger.FinalityDepth).getCompressed().Payload) < shard.FinalBlockBytesMin
}

// writeFrames sends block in the most compact form that the client accepts.
func (r blockResponse) writeFrames(block *ledgersim.Block, headHeight uint64) error {
	return r.writeScheduled(block, r.encodeFrames(block, headHeight))
}

// encodeFrames does the costly part of writeFrames, and returns the part that waits for the client.
func (r blockResponse) encodeFrames(block *ledgersim.Block, headHeight uint64) (write func(io.Writer) error) {
	if r.query.format == "" || len(block.Encoded) < compressionBytesMin {
		return ledgerapi.Frame{Kind: ledgerapi.FrameBlock, HeadHeight: headHeight, Payload: block.Encoded}.Encode
	}
	encodings := r.encoder.getEncodings(block, r.countLagBlocks(block) > ledger.FinalityDepth)
	if r.query.format == ledgerapi.FormatCompressed || encodings.getShards() == nil {
		frame := encodings.getCompressed()
		frame.HeadHeight = headHeight
		return frame.Encode
	}
	return func(output io.Writer) error {
		frame := ledgerapi.Frame{Kind: ledgerapi.FrameShard, HeadHeight: headHeight}
		for _, update := range r.query.listShardUpdates(encodings.getShards(), r.client.claimedKeys) {
			frame.Payload = update.AppendTo(frame.Payload[:0])
			// The owner forwards each shard while it receives the next.
			if err := cmp.Or(frame.Encode(output), http.NewResponseController(r.writer).Flush()); err != nil {
				return err
			}
		}
		return nil
	}
}

// writeScheduled calls write with an output in the class of block, and counts an old block toward downloadBytesMax.
func (r blockResponse) writeScheduled(block *ledgersim.Block, write func(io.Writer) error) error {
	r.loader.releaseSlot()
	lagBlocks, privateBytes := r.countLagBlocks(block), 0
	if lagBlocks > ledger.FinalityDepth {
		privateBytes = len(block.Encoded)
	}
	return r.writeDownload(r.client.selectBlockClass(lagBlocks), privateBytes, write)
}

func (r blockResponse) writeDownload(class egress.Class, privateBytes int, write func(io.Writer) error) error {
	return r.downloads[r.client.class].WriteDownload(r.writer, r.client.key, privateBytes, func(output io.Writer) error {
		return write(r.scheduled.WrapOutput(class, output))
	})
}

func (r blockResponse) countLagBlocks(block *ledgersim.Block) uint64 {
	return max(r.feed.getStreamTips()[0].getHead().Height, block.Height) - block.Height
}
