package snapshot

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

// FuzzDecodeMessages checks that whatever a decoder accepts is the only encoding of its result.
func FuzzDecodeMessages(f *testing.F) {
	attestations := make([]protocol.Attestation, 2)
	f.Add(encodeRequest(1_000))
	f.Add(encodeAttestations(attestations))
	f.Add(encodeOffers([]offer{{stateBytes: 1, attestations: attestations}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if height, err := decodeRequest(input); err == nil && !bytes.Equal(encodeRequest(height), input) {
			t.Error("request does not round-trip")
		}
		if decoded, err := decodeAttestations(input, retainedCount); err == nil && !bytes.Equal(encodeAttestations(decoded), input) {
			t.Error("attestations do not round-trip")
		}
		if offers, err := decodeOffers(input); err == nil && !bytes.Equal(encodeOffers(offers), input) {
			t.Error("offers do not round-trip")
		}
	})
}

func FuzzReadFileHeader(f *testing.F) {
	valid, err := binary.Append(nil, binary.BigEndian, fileHeader{Magic: fileMagic, Version: formatVersion})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Fuzz(func(t *testing.T, input []byte) {
		header, err := readFileHeader(bytes.NewReader(input), int64(len(input)))
		if err == nil && header.StateBytes != uint64(len(input)-len(valid)) {
			t.Errorf("a file of %d bytes has a state of %d", len(input), header.StateBytes)
		}
	})
}
