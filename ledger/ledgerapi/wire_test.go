package ledgerapi

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
)

func FuzzSplitSubmission(f *testing.F) {
	f.Add(AppendToSubmission(AppendToSubmission(nil, []byte("first")), nil))
	f.Add([]byte{submissionFormatVersion, 9, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		transactions, err := SplitSubmission(body)
		if err != nil {
			return
		}
		encoded := []byte{submissionFormatVersion}
		for _, transaction := range transactions {
			encoded = AppendToSubmission(encoded, transaction)
		}
		if !bytes.Equal(encoded, body) {
			t.Errorf("body %x encodes as %x", body, encoded)
		}
	})
}

func FuzzDecodeResults(f *testing.F) {
	f.Add(EncodeResults([]ledger.SubmitResult{
		{Code: ledger.SubmitAccepted}, {ID: ledger.Hash{1}, Code: ledger.SubmitExpired, Message: "late"},
	}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if results, err := DecodeResults(body); err == nil && !bytes.Equal(EncodeResults(results), body) {
			t.Errorf("body %x encodes as %x", body, EncodeResults(results))
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x05block"))
	f.Add([]byte("\x01\x00\x00\x00\x00\x00\x00\x00\x07\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		update, err := ReadFrame(bytes.NewReader(stream))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		if err := WriteFrame(&encoded, update); err != nil || !bytes.HasPrefix(stream, encoded.Bytes()) {
			t.Errorf("stream %x encodes as %x (error: %v)", stream, encoded.Bytes(), err)
		}
	})
}
