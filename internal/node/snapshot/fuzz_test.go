package snapshot

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/kaldera-market/kaldera/api"
)

func FuzzDecodeMessages(f *testing.F) {
	f.Add(Resource{PartState, 1_000}.encodeRequest())
	f.Add([]byte(`{"items":[{"height":1,"certificate_bytes":2,"state_bytes":3}]}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		if resource, err := decodeRequest(input); err == nil && !bytes.Equal(resource.encodeRequest(), input) {
			t.Error("request does not round-trip")
		}
		offer, _ := decodeNewestOffer(bytes.NewReader(input))
		if offer.StateBytes > stateBytesMax || offer.CertificateBytes > api.CertificateBytesMax {
			t.Errorf("accepted the offer %+v", offer)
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
