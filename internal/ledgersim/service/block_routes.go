package service

import (
	"net/http"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// A subscriber that accepts less than streamChunkBytes in streamWriteTimeout is disconnected. It
// loses nothing, because it resumes from a height.
const (
	streamChunkBytes   = 1 << 20
	streamWriteTimeout = 30 * time.Second
)

func (f *feed) serveBlock(writer http.ResponseWriter, request *http.Request) {
	var encoded []byte
	height, err := parseUintParameter("height", request.PathValue("height"), 0)
	if err == nil {
		encoded, err = f.loadBlock(f.getTip(), height)
	}
	writeBytes(writer, encoded, err)
}

func (f *feed) serveStream(writer http.ResponseWriter, request *http.Request) {
	fromHeight, err := parseUintParameter("from", request.URL.Query().Get("from"), 0)
	if err != nil {
		writeError(writer, err)
		return
	}
	setBinaryContentType(writer)
	if request.Method == http.MethodHead {
		return
	}
	output := deadlineWriter{writer, http.NewResponseController(writer)}
	// A stream has no normal end, so the subscriber treats any end as an error and reconnects.
	_ = f.followBlocks(request.Context(), fromHeight, func(update ledger.BlockUpdate) error {
		if err := ledgerapi.WriteFrame(output, update); err != nil {
			return err
		}
		return output.controller.Flush()
	})
}

// deadlineWriter renews the connection's write deadline for each chunk.
type deadlineWriter struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
}

func (w deadlineWriter) Write(content []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(content, streamChunkBytes) {
		if err := w.controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout)); err != nil {
			return writtenBytes, err
		}
		count, err := w.writer.Write(chunk)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
