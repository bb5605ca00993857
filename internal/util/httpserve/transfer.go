package httpserve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"
)

const (
	uploadChunkBytes     = 16 << 10
	downloadChunkBytes   = 1 << 20
	downloadChunkTimeout = 30 * time.Second
)

// ErrEvicted is the cause with which the context of a request ends when a Budget evicts it.
var ErrEvicted = errors.New("the server ended this request because its client has too much data in transit; " +
	"retry with fewer requests at once")

// ServeUpload reads request's body and calls serve with a copy of request that has the body in memory.
// The body's size is reserved in b until serve returns, and an eviction ends the copy's context.
//
// If it returns an error, it has not called serve. The error wraps an *http.MaxBytesError for a body above
// bytesMax, ErrEvicted, or a failure to read.
func (b *Budget) ServeUpload(
	writer http.ResponseWriter, request *http.Request, clientKey string, bytesMax int64, serve func(*http.Request),
) error {
	size := request.ContentLength
	switch {
	case size == 0:
		serve(request)
		return nil
	case size > bytesMax:
		writer.Header().Set("Connection", "close") // Otherwise net/http waits for the body before it answers.
		return &http.MaxBytesError{Limit: bytesMax}
	case size < 0:
		size = bytesMax
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	reservation := b.Reserve(clientKey, int(size), func() { cancel(ErrEvicted) })
	defer reservation.Release()
	var body []byte
	err := runInterruptibly(ctx, http.NewResponseController(writer).SetReadDeadline, func() (err error) {
		defer reservation.setWaiting(false)
		body, err = io.ReadAll(&chunkReader{body: http.MaxBytesReader(writer, request.Body, bytesMax), reservation: reservation})
		return err
	})
	if err != nil {
		writer.Header().Set("Connection", "close")
		return fmt.Errorf("read the request body: %w", err)
	}
	buffered := request.WithContext(ctx)
	buffered.Body = io.NopCloser(bytes.NewReader(body))
	// A proxy needs GetBody to repeat a request that its upstream has not processed.
	buffered.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	serve(buffered)
	return nil
}

// chunkReader reports the start of each chunk of body to reservation.
type chunkReader struct {
	body        io.Reader
	reservation *Reservation
	// missingBytes is what the current chunk lacks.
	missingBytes int
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if r.missingBytes <= 0 {
		r.missingBytes = uploadChunkBytes
		r.reservation.setWaiting(true)
	}
	count, err := r.body.Read(buffer)
	r.missingBytes -= count
	return count, err
}

// WriteDownload calls write, which sends sizeBytes that only this response keeps in memory. They are
// reserved in b meanwhile, and an eviction makes the writes fail. A client that accepts less than
// downloadChunkBytes in downloadChunkTimeout is disconnected.
func (b *Budget) WriteDownload(
	writer http.ResponseWriter, clientKey string, sizeBytes int, write func(io.Writer) error,
) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	setWaiting := func(bool) {}
	if sizeBytes > 0 {
		reservation := b.Reserve(clientKey, sizeBytes, func() { cancel(ErrEvicted) })
		defer reservation.Release()
		setWaiting = reservation.setWaiting
	}
	if err := write(chunkWriter{ctx, writer, setWaiting}); err != nil {
		return err
	}
	return http.NewResponseController(writer).Flush()
}

// chunkWriter renews the connection's write deadline for each chunk, until ctx ends.
type chunkWriter struct {
	ctx        context.Context
	writer     http.ResponseWriter
	setWaiting func(isWaiting bool)
}

func (w chunkWriter) Write(content []byte) (writtenBytes int, err error) {
	setDeadline := http.NewResponseController(w.writer).SetWriteDeadline
	defer w.setWaiting(false)
	for chunk := range slices.Chunk(content, downloadChunkBytes) {
		w.setWaiting(true)
		_ = setDeadline(time.Now().Add(downloadChunkTimeout)) // It fails only if no write can block.
		err = runInterruptibly(w.ctx, setDeadline, func() error {
			count, err := w.writer.Write(chunk)
			writtenBytes += count
			return err
		})
		if err != nil {
			break
		}
	}
	return writtenBytes, err
}

// runInterruptibly calls transfer. If ctx ends meanwhile, it unblocks transfer through setDeadline and
// returns the cause; the connection is then unusable.
func runInterruptibly(ctx context.Context, setDeadline func(time.Time) error, transfer func() error) error {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = setDeadline(time.Now()) // It fails only if no transfer can block.
	})
	if err := transfer(); stop() {
		return err
	}
	<-interrupted // setDeadline must not outlive the handler.
	return context.Cause(ctx)
}
