package service

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// downloadBytesMax bounds the blocks that were loaded from disk and wait for their clients. An evicted
// subscriber loses nothing, because it resumes from a height.
const downloadBytesMax = 8 * ledgerapi.EncodedBlockBytesMax

// blockRoutes serves the blocks of a feed.
type blockRoutes struct {
	feed      *feed
	limits    Limits
	downloads *httpserve.Budget
	// paceWriter is nil on a mirror, which sends no heartbeats.
	paceWriter func(context.Context, io.Writer) io.Writer
}

func newBlockRoutes(blocks *feed, limits Limits) blockRoutes {
	return blockRoutes{feed: blocks, limits: limits, downloads: httpserve.NewBudget(downloadBytesMax)}
}

func (r blockRoutes) serveBlock(writer http.ResponseWriter, request *http.Request) {
	var encoded []byte
	height, err := parseUintParameter("height", request.PathValue("height"), 0)
	if err == nil {
		encoded, err = r.feed.loadBlock(r.feed.getTip(), height)
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	setBinaryContentType(writer)
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded))) // A paced write can end early.

	_ = r.writeBlock(writer, request, encoded, func(output io.Writer) error { // A failure closes the connection.
		_, err := output.Write(encoded)
		return err
	})
}

func (r blockRoutes) serveStream(writer http.ResponseWriter, request *http.Request) {
	fromHeight, err := parseUintParameter("from", request.URL.Query().Get("from"), 0)
	if err != nil {
		writeError(writer, err)
		return
	}
	setBinaryContentType(writer)
	// By default nginx holds a response back until its buffer is full, which takes many blocks.
	writer.Header().Set("X-Accel-Buffering", "no")
	if request.Method == http.MethodHead {
		return
	}
	// A stream has no normal end, so the subscriber treats any end as an error and reconnects.
	_ = r.feed.followBlocks(request.Context(), r.feed.assignView(), fromHeight, func(update ledger.BlockUpdate) error {
		return r.writeBlock(writer, request, update.Encoded, func(output io.Writer) error {
			return ledgerapi.WriteFrame(output, update)
		})
	})
}

func (r blockRoutes) writeBlock(
	writer http.ResponseWriter, request *http.Request, encoded []byte, write func(io.Writer) error,
) error {
	privateBytes := len(encoded)
	if r.feed.getTip().sharesMemory(encoded) {
		privateBytes = 0
	}
	return r.downloads.WriteDownload(writer, r.limits.getClientKey(request), privateBytes, func(output io.Writer) error {
		if r.paceWriter != nil && len(encoded) > 0 {
			output = r.paceWriter(request.Context(), output)
		}
		return write(output)
	})
}
