package stream

import (
	"bufio"
	"net"
	"net/http"
	"sync"
)

const corkBufferBytes = 64 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkBufferBytes) }}

// corkedConnection can combine several frames into one system call. The WebSocket library makes one
// for each frame, and system calls are most of the cost of a block (journal/streams.md).
type corkedConnection struct {
	net.Conn
	// mutex is needed because the library writes control frames from other goroutines.
	mutex sync.Mutex
	// buffer is nil except between cork and uncork.
	buffer *bufio.Writer
}

func (c *corkedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *corkedConnection) cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = corkBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

func (c *corkedConnection) uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.buffer.Flush()
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}

// corkingHijacker gives the WebSocket library a corkedConnection in place of the socket.
type corkingHijacker struct {
	http.ResponseWriter
	socket *corkedConnection
}

// Hijack implements http.Hijacker.
func (h corkingHijacker) Hijack() (_ net.Conn, buffered *bufio.ReadWriter, err error) {
	h.socket.Conn, buffered, err = http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	buffered.Writer.Reset(h.socket) // Hijack has flushed it.
	return h.socket, buffered, nil
}
