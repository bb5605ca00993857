package httpclient

import (
	"io"
	"time"
)

type timedReader struct {
	input     io.Reader
	idleTimer *time.Timer
	timeout   time.Duration
}

// NewTimedReader returns a reader of input that lets idleTimer fire if one read takes longer than timeout.
// The time between reads does not count.
func NewTimedReader(input io.Reader, idleTimer *time.Timer, timeout time.Duration) io.Reader {
	return timedReader{input, idleTimer, timeout}
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(r.timeout)
	defer r.idleTimer.Stop()
	return r.input.Read(buffer)
}
