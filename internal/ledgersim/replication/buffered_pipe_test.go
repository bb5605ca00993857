package replication

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// segment is the data of one write to a pipe.
type segment struct {
	data     []byte
	sendTime time.Time
}

// bufferSegments is the send buffer of the other end of source. The result is closed after source has ended.
func bufferSegments(source io.Reader, countBytes func(length int)) <-chan segment {
	segments := make(chan segment, 1<<12)
	go func() {
		defer close(segments)
		for buffer := make([]byte, chunkBytes); ; {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			countBytes(length)
			segments <- segment{bytes.Clone(buffer[:length]), time.Now()}
		}
	}()
	return segments
}

// dialBuffered returns a connection whose writes do not wait for the reader, as in TCP. Closing a WebSocket writes a TLS alert
// under a mutex. If that write blocked, a goroutine that waits for the mutex would stop synctest's clock before the write's deadline.
func (n *pipeNetwork) dialBuffered(ctx context.Context, network, address string) (net.Conn, error) {
	server, err := n.dialListener(ctx, network, address)
	if err != nil {
		return nil, err
	}
	copySegments := func(source, destination net.Conn) {
		defer destination.Close()
		for next := range bufferSegments(source, func(int) {}) {
			_, _ = destination.Write(next.data) // It fails only for a closed connection.
		}
	}
	client, proxy := net.Pipe()
	go copySegments(proxy, server)
	go copySegments(server, proxy)
	return client, nil
}

func TestBothEndsOfAPipeWriteBeforeEitherReads(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn, 1)}
		network := &pipeNetwork{listeners: map[string]*pipeListener{"replica": listener}}
		ends := []net.Conn{require.Value(network.dialBuffered(t.Context(), "tcp", "replica")), require.Value(listener.Accept())}
		for _, end := range ends {
			defer end.Close()
			require.NoError(t, end.SetDeadline(time.Now().Add(time.Second)))
			_, err := io.WriteString(end, "alert")
			require.NoError(t, err)
		}
		for _, end := range ends {
			require.Equal(t, "alert", string(require.Value(io.ReadAll(io.LimitReader(end, 5)))))
		}
	})
}
