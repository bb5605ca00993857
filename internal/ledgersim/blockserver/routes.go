package blockserver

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
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// downloadBytesMax bounds the blocks that were loaded from disk and wait for the clients of one class.
const downloadBytesMax = 8 * ledgerapi.EncodedBlockBytesMax

// Routes serves the blocks of a feed, whole or as shards.
type Routes struct {
	feed      *feed.Feed
	encoder   *Encoder
	egress    *egress.Scheduler
	Downloads httpapi.ClassBudgets
	// Public clients have their own slots, so that they cannot delay a signer or a mirror that catches up.
	publicSlots, privilegedSlots loaderSlots
	// archiveRequests is held from a request to an archive until its first byte.
	archiveRequests *semaphore.Weighted
}

// NewRoutes returns the routes for the blocks of a feed.
func NewRoutes(blocks *feed.Feed, encoder *Encoder, scheduler *egress.Scheduler) Routes {
	return Routes{
		feed: blocks, encoder: encoder, egress: scheduler, Downloads: httpapi.NewClassBudgets(downloadBytesMax),
		publicSlots: newLoaderSlots(), privilegedSlots: newLoaderSlots(), archiveRequests: semaphore.NewWeighted(archiveRequestsMax),
	}
}

// ServeBlock answers GET /v1/blocks/{height}.
func (r Routes) ServeBlock(writer http.ResponseWriter, request *http.Request) {
	var block *ledgersim.Block
	height, heightErr := httpapi.ParseUintParameter("height", request.PathValue("height"), 0)
	query, err := parseBlockQuery(request)
	response := r.newResponse(writer, request, query)
	defer response.Close()
	if err = cmp.Or(heightErr, err); err == nil {
		block, err = response.loadBlock(ledger.BlockRef{Height: height, Hash: query.hash})
	}
	if err != nil {
		httpapi.WriteError(writer, err)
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
		err = response.writeFrames(block, r.feed.GetStreamTips()[0].GetHead().Height)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // The response must not look complete.
	}
}

// LoadBlock returns the block of either branch that ref names. A zero hash selects the stored branch.
func (r blockResponse) loadBlock(ref ledger.BlockRef) (*ledgersim.Block, error) {
	for _, block := range r.feed.ListRecentBlocks(ref.Height) {
		if block.Hash == ref.Hash {
			return block, nil
		}
	}
	encoded, err := r.loader.loadBlock(r.feed.GetStreamTips()[0], ref.Height)
	if errors.Is(err, feed.ErrArchiveUnavailable) {
		err = httpapi.WithStatus(err, http.StatusServiceUnavailable)
	}
	if err != nil {
		return nil, err
	}
	block, err := ledgersim.WrapBlock(r.feed.ChainID, encoded)
	if err == nil && !ref.Hash.IsZero() && block.Hash != ref.Hash {
		return nil, fmt.Errorf("block %d with hash %s: %w", ref.Height, ref.Hash, store.ErrNotFound)
	}
	return block, err
}

// ServeStream answers GET /v1/blocks, until the request's context ends.
func (r Routes) ServeStream(writer http.ResponseWriter, request *http.Request) {
	fromHeight, heightErr := httpapi.ParseUintParameter("from", request.URL.Query().Get("from"), 0)
	query, queryErr := parseBlockQuery(request)
	if err := cmp.Or(heightErr, queryErr); err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	response := r.newResponse(writer, request, query)
	defer response.Close()
	// By default nginx holds a response back until its buffer is full, which takes many blocks.
	writer.Header().Set("X-Accel-Buffering", "no")
	if request.Method == http.MethodHead {
		return
	}
	if query.format == ledgerapi.FormatShards && request.URL.Query().Has(ledgerapi.RegionalShardsParameter) {
		response.regional = r.encoder.addRegionalStream(request)
		defer r.encoder.region.removeStream(response.regional)
	}
	// A stream has no normal end, so the subscriber treats any end as an error and reconnects.
	var writeErr error
	writeUpdate := response.writeUpdate
	forks := &forkStream{
		blockResponse:          response,
		allowsShardDifferences: query.format == ledgerapi.FormatShards && request.URL.Query().Has(ledgerapi.DifferencesParameter),
		allowsWholeDifferences: query.format != "" && request.URL.Query().Has(ledgerapi.WholeDifferencesParameter),
	}
	if forks.allowsShardDifferences || forks.allowsWholeDifferences {
		writeUpdate = forks.writeUpdate
	}
	hasStarted := false
	sendUpdate := func(update ledger.BlockUpdate) error {
		hasStarted, writeErr = true, writeUpdate(update)
		return writeErr
	}
	err := r.feed.FollowBlocks(request.Context(), r.feed.AssignView(), response.loader.loadBlock, fromHeight, query.afterHash, sendUpdate)
	if response.loader.releaseSlot(); !hasStarted && errors.Is(err, feed.ErrArchiveUnavailable) {
		httpapi.WriteError(writer, httpapi.WithStatus(err, http.StatusServiceUnavailable))
		return
	}
	if errors.Is(context.Cause(request.Context()), httpapi.ErrLeaderLost) {
		writer.Header().Set(http.TrailerPrefix+ledgerapi.LeaderChangedTrailer, "true")
		// After a failed write, the frame would become part of an incomplete one.
		if writeErr == nil && request.URL.Query().Has(ledgerapi.LeaderChangedParameter) {
			_ = response.writeUpdate(ledger.BlockUpdate{HeadHeight: ledgerapi.LeaderChangedHeight}) // It fails only if the client is gone.
		}
	}
}

// blockResponse writes blocks to one client, in its format and its class.
type blockResponse struct {
	Routes
	writer    http.ResponseWriter
	scheduled *egress.Writer
	loader    *blockLoader
	client    httpapi.ClientIdentity
	query     blockQuery
	// regional is nil unless the response is a stream that may carry regional shards.
	regional *regionalStream
}

func (r Routes) newResponse(writer http.ResponseWriter, request *http.Request, query blockQuery) blockResponse {
	httpapi.SetBinaryContentType(writer)
	httpserve.LimitUnsentBytes(request)
	// Each block has its own class, which replaces that of the whole response.
	writer = writer.(httpapi.ScheduledResponse).ResponseWriter
	client, loader := httpapi.GetClient(request), &blockLoader{ctx: request.Context(), feed: r.feed, slots: r.privilegedSlots}
	if client.Class == egress.ClassPublic {
		loader.slots = r.publicSlots
	}
	return blockResponse{
		Routes: r, writer: writer, scheduled: httpapi.NewScheduledWriter(r.egress, writer, request), loader: loader, client: client, query: query,
	}
}

// Close releases what the response holds.
func (r blockResponse) Close() {
	r.loader.releaseSlot()
	r.scheduled.Close()
}

func (r blockResponse) writeUpdate(update ledger.BlockUpdate) error {
	if update.Encoded == nil {
		return r.Downloads[r.client.Class].WriteDownload(r.writer, r.client.Key, 0, func(output io.Writer) error {
			return ledgerapi.WriteFrame(output, update)
		})
	}
	block, err := ledgersim.WrapBlock(r.feed.ChainID, update.Encoded)
	if err != nil {
		return err
	}
	switch lagBlocks := r.countLagBlocks(block); {
	case lagBlocks == 0 && r.client.Class == egress.ClassSigner:
		defer r.encoder.timings.RecordStage(block.Hash, ledgerapi.StageSentToSigners)
	case lagBlocks == 0:
		defer r.encoder.timings.RecordStage(block.Hash, ledgerapi.StageSentToOthers)
	case lagBlocks >= ledger.FinalityDepth && r.query.format == ledgerapi.FormatShards && r.isSmallWhenCompressed(block):
		// The peers no longer forward its shards, and asking for them would cost more time than it saves.
		r.query.format = ledgerapi.FormatCompressed
	}
	if isComplete, err := r.writeRegionalShards(block, update.HeadHeight); err != nil || isComplete {
		return err
	}
	if err := r.writeFrames(block, update.HeadHeight); err != nil || r.query.format != ledgerapi.FormatShards {
		return err
	}
	// The subscribers that follow the other branch of a split need the shards of all owners too.
	for _, other := range r.feed.ListRecentBlocks(block.Height) {
		if other.Hash != block.Hash && r.encoder.GetEncodings(other, false).GetShards() != nil {
			return r.writeFrames(other, update.HeadHeight)
		}
	}
	return nil
}

func (r blockResponse) isSmallWhenCompressed(block *ledgersim.Block) bool {
	return len(block.Encoded) < shard.FinalBlockBytesMin ||
		len(r.encoder.GetEncodings(block, r.countLagBlocks(block) > ledger.FinalityDepth).getCompressed().Payload) < shard.FinalBlockBytesMin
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
	encodings := r.encoder.GetEncodings(block, r.countLagBlocks(block) > ledger.FinalityDepth)
	if r.query.format == ledgerapi.FormatCompressed || encodings.GetShards() == nil {
		frame := encodings.getCompressed()
		frame.HeadHeight = headHeight
		return frame.Encode
	}
	return r.encodeShardFrames(r.query.listShardUpdates(encodings.GetShards(), r.client.ClaimedKeys), headHeight)
}

func (r blockResponse) encodeShardFrames(updates []shard.Update, headHeight uint64) (write func(io.Writer) error) {
	return func(output io.Writer) error {
		frame := ledgerapi.Frame{Kind: ledgerapi.FrameShard, HeadHeight: headHeight}
		for _, update := range updates {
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
	return r.writeDownload(r.client.SelectBlockClass(lagBlocks, r.encoder.getProfile()), privateBytes, write)
}

func (r blockResponse) writeDownload(class egress.Class, privateBytes int, write func(io.Writer) error) error {
	return r.Downloads[r.client.Class].WriteDownload(r.writer, r.client.Key, privateBytes, func(output io.Writer) error {
		return write(r.scheduled.WrapOutput(class, output))
	})
}

func (r blockResponse) countLagBlocks(block *ledgersim.Block) uint64 {
	return max(r.feed.GetStreamTips()[0].GetHead().Height, block.Height) - block.Height
}

// ServeDownload sends content with the priority of an older block, so that unlisted clients download a few at a time.
func (r Routes) ServeDownload(writer http.ResponseWriter, request *http.Request, content []byte) {
	response := r.newResponse(writer, request, blockQuery{})
	defer response.Close()
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	class := response.client.SelectBlockClass(ledger.FinalityDepth+1, r.encoder.getProfile())
	_ = response.writeDownload(class, len(content), func(output io.Writer) error { // A failure closes the connection.
		_, err := output.Write(content)
		return err
	})
}
