package main

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The frames are the examples of RFC 6455, section 5.7.
func TestFrameParserJoinsFragmentsUnmasksAndSkipsControlFrames(t *testing.T) {
	longPayload := bytes.Repeat([]byte{7}, 65536)
	frames := slices.Concat([]byte("\x01\x03Hel"), []byte("\x89\x05Hello"), []byte("\x80\x02lo"), []byte("\x81\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58"),
		[]byte("\x82\x7e\x01\x00"), longPayload[:256], []byte("\x82\x7f\x00\x00\x00\x00\x00\x01\x00\x00"), longPayload)
	for _, chunkSize := range []int{1, 7, len(frames)} {
		var parser frameParser
		var messages [][]byte
		for chunk := range slices.Chunk(frames, chunkSize) {
			messages = append(messages, parser.parseMessages(chunk)...)
		}
		require.Equal(t, [][]byte{[]byte("Hello"), []byte("Hello"), longPayload[:256], longPayload}, messages)
	}
}

func FuzzParseMessages(f *testing.F) {
	f.Add([]byte("\x81\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58"))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if messages := new(frameParser).parseMessages(chunk); len(slices.Concat(messages...)) > len(chunk) {
			t.Errorf("%d bytes yield longer messages", len(chunk))
		}
	})
}
