package stream

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/flate"

	"github.com/kaldera-market/kaldera/api"
)

const (
	// compressedBytesMin is the size below which permessage-deflate saves less than a packet.
	compressedBytesMin = 1024
	// compressionLevel is the lowest that searches the whole dictionary for the longest match.
	compressionLevel = 7
)

var (
	lastMessageID atomic.Uint64
	compressors   = sync.Pool{New: func() any {
		writer, _ := flate.NewWriter(nil, compressionLevel) // The level is valid.
		return writer
	}}
)

// outgoingMessage is a message in a subscriber's queue.
type outgoingMessage struct {
	text []byte
	// shared is nil unless the message is of a topic that belongs to no account.
	shared *sharedMessage
	// update, unless nil, stands for its parts, with a final height of at least finalHeight. The message then has no text.
	update      *update
	finalHeight uint64
	// isFirstCopy marks a part of an account's update that no other connection of the same client has got.
	isFirstCopy bool
}

// getSize returns the size of the text in bytes, or an estimate for an update.
func (m outgoingMessage) getSize() int {
	if m.update != nil {
		return m.update.recordCount * renderedRecordBytes
	}
	return len(m.text)
}

// sharedMessage encodes each form of a message at most once, for all its recipients.
type sharedMessage struct {
	topicName string
	// baseID is the id of the message that getDifference refers to, or 0.
	id, baseID uint64
	// isState is set if a later snapshot of the topic makes the message unnecessary.
	isState bool
	// getCompressed returns the payload for permessage-deflate. The others return binary messages of api.RequestDifferences.
	getCompressed, getWhole, getDifference func() []byte
}

// newSharedMessage returns a message of topicName. base, which may be the zero value, is the one that most recipients have had last.
func newSharedMessage(topicName string, text []byte, base outgoingMessage) outgoingMessage {
	baseText := base.text // The closures must not keep the base's own base alive.
	shared := &sharedMessage{
		topicName: topicName, id: lastMessageID.Add(1),
		// RFC 7692 omits the end of the empty block that a flush appends.
		getCompressed: sync.OnceValue(func() []byte {
			return bytes.TrimSuffix(appendDeflated(nil, text, nil, (*flate.Writer).Flush), []byte{0x00, 0x00, 0xff, 0xff})
		}),
		getWhole:      sync.OnceValue(func() []byte { return encodeBinaryMessage(topicName, text, nil) }),
		getDifference: sync.OnceValue(func() []byte { return encodeBinaryMessage(topicName, text, baseText) }),
	}
	if base.shared != nil {
		shared.baseID = base.shared.id
	}
	return outgoingMessage{text: text, shared: shared}
}

func encodeBinaryMessage(topicName string, text, baseText []byte) []byte {
	form := byte(api.StreamFormWhole)
	if baseText != nil {
		form = api.StreamFormDifference
	}
	header := append(binary.BigEndian.AppendUint32([]byte{form}, uint32(len(text))), byte(len(topicName)))
	return appendDeflated(append(header, topicName...), text, baseText, (*flate.Writer).Close)
}

func appendDeflated(buffer, text, dictionary []byte, finish func(*flate.Writer) error) []byte {
	writer, output := compressors.Get().(*flate.Writer), bytes.NewBuffer(buffer)
	defer compressors.Put(writer)
	writer.ResetDict(output, dictionary)
	// A buffer accepts every write, so neither call fails.
	_, _ = writer.Write(text)
	_ = finish(writer)
	return output.Bytes()
}
