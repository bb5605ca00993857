package stream

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"math"
	"sync"
)

// compressedBytesMin is the size below which compression saves less than a packet.
const compressedBytesMin = 1024

// outgoingMessage is a message in a subscriber's queue.
type outgoingMessage struct {
	text []byte
	// getCompressedFrame is nil unless the message is large and has many recipients, which share the result.
	getCompressedFrame func() []byte
}

func newSharedMessage(text []byte) outgoingMessage {
	message := outgoingMessage{text: text}
	if len(text) >= compressedBytesMin {
		message.getCompressedFrame = sync.OnceValue(func() []byte { return encodeCompressedFrame(text) })
	}
	return message
}

// encodeCompressedFrame returns text as one WebSocket frame for permessage-deflate without context takeover (RFC 7692).
// The WebSocket library would compress it again for each connection.
func encodeCompressedFrame(text []byte) []byte {
	var compressed bytes.Buffer
	// The level is valid and a buffer accepts every write, so none of these calls fails.
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
	_, _ = writer.Write(text)
	_ = writer.Flush()
	payload := bytes.TrimSuffix(compressed.Bytes(), []byte{0x00, 0x00, 0xff, 0xff})

	// The header is that of RFC 6455, section 5.2.
	const finalCompressedText, has16BitLength, has64BitLength = 0b1100_0001, 126, 127
	var header []byte
	switch length := len(payload); {
	case length < has16BitLength:
		header = []byte{finalCompressedText, byte(length)}
	case length <= math.MaxUint16:
		header = binary.BigEndian.AppendUint16([]byte{finalCompressedText, has16BitLength}, uint16(length))
	default:
		header = binary.BigEndian.AppendUint64([]byte{finalCompressedText, has64BitLength}, uint64(length))
	}
	return append(header, payload...)
}
