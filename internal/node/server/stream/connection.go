package stream

import (
	"bufio"
	"context"
	"encoding/binary"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"
)

const (
	writeBufferBytes = 64 << 10
	// controlBufferBytes holds a control frame, which is all that the WebSocket library writes, or a few requests.
	controlBufferBytes = 512
	// These are the first byte of a frame that holds a whole message (RFC 6455, section 5.2, and RFC 7692).
	textFrame, compressedTextFrame, binaryFrame = 0b1000_0001, 0b1100_0001, 0b1000_0010
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// Connection is an accepted WebSocket. The library reads it and writes its control frames. Its messages bypass the
// library, which would make a system call for each and compress it again for each connection (journal/streams.md).
type Connection struct {
	// ChargeRecords charges the client for the records that a cursor has missed, or returns an error. It must not block.
	ChargeRecords func(recordCount int) error
	// ChargeBytes returns once the client may get byteCount more bytes, or with an error once ctx has ended. firstCopyBytes of
	// them are in account updates that no other connection of the client has got.
	ChargeBytes func(ctx context.Context, byteCount, firstCopyBytes int) error
	Account     WorkAccount

	library            *websocket.Conn
	socket             *lockedSocket
	clientKey          string
	acceptsCompression bool
	allowRequest       RequestLimiter
	allowRead          func() bool
	acceptsDifferences atomic.Bool
	// lastIDsByTopic has the id of each topic's last binary message.
	lastIDsByTopic map[string]uint64
}

// Accept upgrades request to a WebSocket, or answers it and returns an error. The result does not refer to the request.
// allowRead charges the client for reading an account's value again, and must not block.
func Accept(
	writer http.ResponseWriter, request *http.Request, clientKey string, allowRequest RequestLimiter, allowRead func() bool,
) (*Connection, error) {
	socket := new(lockedSocket)
	library, err := websocket.Accept(hijacker{writer, socket}, request, &websocket.AcceptOptions{
		// Any origin may connect: every topic is public, and no request carries ambient credentials.
		InsecureSkipVerify: true,
		CompressionMode:    websocket.CompressionNoContextTakeover,
		OnPingReceived:     func(context.Context, []byte) bool { return allowRequest(false) == nil },
	})
	if err != nil {
		return nil, err
	}
	acceptsCompression := strings.HasPrefix(writer.Header().Get("Sec-WebSocket-Extensions"), "permessage-deflate")
	return &Connection{
		library: library, socket: socket, clientKey: clientKey, acceptsCompression: acceptsCompression,
		allowRequest: allowRequest, allowRead: allowRead, lastIDsByTopic: map[string]uint64{}, ChargeRecords: func(int) error { return nil },
		ChargeBytes: func(context.Context, int, int) error { return nil }, Account: freeAccount{},
	}, nil
}

// selectForm returns the shortest form of message that the client can decode.
func (c *Connection) selectForm(message outgoingMessage) (firstByte byte, payload []byte) {
	switch shared := message.shared; {
	case shared != nil && c.acceptsDifferences.Load():
		hasBase := shared.baseID != 0 && shared.baseID == c.lastIDsByTopic[shared.topicName]
		if c.lastIDsByTopic[shared.topicName] = shared.id; hasBase {
			return binaryFrame, shared.getDifference()
		}
		return binaryFrame, shared.getWhole()
	case shared != nil && c.acceptsCompression && len(message.text) >= compressedBytesMin:
		return compressedTextFrame, shared.getCompressed()
	default:
		return textFrame, message.text
	}
}

// writeMessages makes one system call for each writeBufferBytes.
func (c *Connection) writeMessages(messages []outgoingMessage) error {
	buffer := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(buffer)
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	buffer.Reset(c.socket.Conn)
	for _, message := range messages {
		firstByte, payload := c.selectForm(message)
		// Flush returns the first error of these writes.
		_, _ = buffer.Write(appendFrameHeader(buffer.AvailableBuffer(), firstByte, len(payload)))
		_, _ = buffer.Write(payload)
	}
	return buffer.Flush()
}

func appendFrameHeader(buffer []byte, firstByte byte, payloadLength int) []byte {
	const has16BitLength, has64BitLength = 126, 127
	switch {
	case payloadLength < has16BitLength:
		return append(buffer, firstByte, byte(payloadLength))
	case payloadLength <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, firstByte, has16BitLength), uint16(payloadLength))
	default:
		return binary.BigEndian.AppendUint64(append(buffer, firstByte, has64BitLength), uint64(payloadLength))
	}
}

// lockedSocket keeps the library's control frames, each of which is one Write, out of the frames of writeMessages.
type lockedSocket struct {
	net.Conn
	mutex sync.Mutex
}

func (s *lockedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Conn.Write(data)
}

// hijacker gives the WebSocket library a lockedSocket, and smaller buffers than those of net/http.
type hijacker struct {
	http.ResponseWriter
	socket *lockedSocket
}

// Hijack implements http.Hijacker.
func (h hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	socket, buffered, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	h.socket.Conn = socket
	reader := buffered.Reader
	if reader.Buffered() == 0 {
		reader = bufio.NewReaderSize(socket, controlBufferBytes)
	}
	return h.socket, bufio.NewReadWriter(reader, bufio.NewWriterSize(h.socket, controlBufferBytes)), nil
}
