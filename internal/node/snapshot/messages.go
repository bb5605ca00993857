package snapshot

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/protocol"
)

// A stream carries one request frame and then the answer: a frame of offers for listRequestHeight,
// and the bare encoded state for the height of a snapshot.
const (
	listRequestHeight = 0
	requestBytesMax   = 16
	offersBytesMax    = 256 << 10
)

// offer is a snapshot that a node can serve, with the attestations of it that the node has received.
// Nothing in it is verified.
type offer struct {
	checkpoint   protocol.Checkpoint
	stateBytes   uint64
	attestations []protocol.Attestation
}

func encodeRequest(height uint64) []byte { return codec.AppendUint([]byte{formatVersion}, height) }

func decodeRequest(encoded []byte) (height uint64, err error) {
	reader := codec.NewReader(encoded)
	reader.ReadVersion("snapshot request", formatVersion)
	height = reader.ReadUint()
	return height, reader.Finish()
}

func encodeOffers(offers []offer) []byte {
	buffer := codec.AppendCount([]byte{formatVersion}, len(offers))
	for _, offer := range offers {
		buffer = codec.AppendUint(protocol.AppendCheckpoint(buffer, offer.checkpoint), offer.stateBytes)
		buffer = appendAttestations(buffer, offer.attestations)
	}
	return buffer
}

func decodeOffers(encoded []byte) ([]offer, error) {
	reader := codec.NewReader(encoded)
	reader.ReadVersion("snapshot offers", formatVersion)
	offers := make([]offer, reader.ReadCount("offers", retainedCount))
	for index := range offers {
		offers[index] = offer{protocol.ReadCheckpoint(reader), reader.ReadUint(), readAttestations(reader, signerKeysMax)}
		if size := offers[index].stateBytes; size > stateBytesMax {
			reader.Failf("state has %d bytes, the maximum is %d", size, uint64(stateBytesMax))
		}
	}
	return offers, reader.Finish()
}

func encodeAttestations(attestations []protocol.Attestation) []byte {
	return appendAttestations([]byte{formatVersion}, attestations)
}

func decodeAttestations(encoded []byte, countMax int) ([]protocol.Attestation, error) {
	reader := codec.NewReader(encoded)
	reader.ReadVersion("snapshot attestations", formatVersion)
	attestations := readAttestations(reader, countMax)
	return attestations, reader.Finish()
}

func appendAttestations(buffer []byte, attestations []protocol.Attestation) []byte {
	buffer = codec.AppendCount(buffer, len(attestations))
	for _, attestation := range attestations {
		buffer = attestation.AppendTo(buffer)
	}
	return buffer
}

func readAttestations(reader *codec.Reader, countMax int) []protocol.Attestation {
	attestations := make([]protocol.Attestation, reader.ReadCount("attestations", countMax))
	for index := range attestations {
		attestations[index] = protocol.ReadAttestation(reader)
	}
	return attestations
}
