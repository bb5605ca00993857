package codec_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
)

func TestReaderRejectsMalformedInput(t *testing.T) {
	readUint := func(r *codec.Reader) { r.ReadUint() }
	readName := func(r *codec.Reader) { r.ReadString("name", 3) }
	for _, test := range []struct {
		input    string
		read     func(*codec.Reader)
		expected string
	}{
		{"", readUint, "truncated"},
		{"\x80\x00", readUint, "not minimal"},
		{strings.Repeat("\xff", 10) + "\x01", readUint, "too large"},
		{"\x01\x02", readUint, "1 trailing bytes"},
		{"\x04abcd", readName, "name has length 4, the maximum is 3"},
		{"\x03ab", readName, "only 2 bytes remain"},
		{"\x01\xff", readName, "not valid UTF-8"},
		{"\x02", func(r *codec.Reader) { r.ReadBool() }, "boolean has value 2"},
		{"\x02", func(r *codec.Reader) { r.ReadVersion("block", 1) }, "block format version 2"},
		{"a", func(r *codec.Reader) { r.ReadFixed(make([]byte, 2)) }, "unexpected end"},
	} {
		reader := codec.NewReader([]byte(test.input))
		test.read(reader)
		if err := reader.Finish(); !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("input %q: error is %v, expected ErrMalformed with %q", test.input, err, test.expected)
		}
	}
}

func FuzzReaderAcceptsOnlyCanonicalEncodings(f *testing.F) {
	f.Add([]byte("\xac\x02\x01\x02hi\x02\x00\x7f"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := codec.NewReader(input)
		encoded := codec.AppendUint(nil, reader.ReadUint())
		encoded = codec.AppendBool(encoded, reader.ReadBool())
		encoded = codec.AppendBytes(encoded, reader.ReadString("text", 16))
		encoded = codec.AppendUints(encoded, reader.ReadUints("values", 4))
		if reader.Finish() == nil && !bytes.Equal(encoded, input) {
			t.Fatalf("input %x encodes again as %x", input, encoded)
		}
	})
}
