package httpclient

import (
	"io"
	"time"
)

// readBytesMax keeps one read short on a slow link. A chunked HTTP body returns from Read only when it has filled
// the buffer or ended a chunk, and both can be as large as a block.
const readBytesMax = 16 << 10

type timedReader struct {
	input     io.Reader
	idleTimer *time.Timer
	timeout   time.Duration
}

// NewTimedReader returns a reader of input that lets idleTimer fire if 16 KiB take longer than timeout.
// The time between reads does not count.
func NewTimedReader(input io.Reader, idleTimer *time.Timer, timeout time.Duration) io.Reader {
	return timedReader{input, idleTimer, timeout}
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(r.timeout)
	defer r.idleTimer.Stop()
	return r.input.Read(buffer[:min(len(buffer), readBytesMax)])
}
