package ledger

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
)

// The versions of a header, and of a signed transaction. Each is the first byte of the encoding.
const (
	Version1 uint8 = 1
	Version2 uint8 = 2
)

// These flags mark the first byte of a version 2 header that has an Origin, or Handovers.
const (
	originFlag   = 0x80
	handoverFlag = 0x40
)

// SignedHeaderBytesMax covers the header and the signature at the start of an encoded block.
const SignedHeaderBytesMax = 192 + 1 + HandoversMax*handoverBytes

// Header is the part of a block that its hash covers directly.
type Header struct {
	Height uint64
	Parent Hash
	// TimestampMs is the producer's clock in Unix milliseconds. It never decreases along a chain.
	TimestampMs uint64
	// Branch makes a replacement differ from the block that it replaces even when both hold the same
	// transactions. Its upper 32 bits are the epoch, and its lower bits count forks.
	Branch uint64
	// IntervalMs is the time between blocks for which the producer is configured. It is 0 exactly in version 1.
	IntervalMs uint64
	// BodyHash is the Merkle root of the body's leaves. In version 1 it is the SHA-256 of the whole body.
	BodyHash Hash
	// Origin is the hash of the last EVM block from which the block derives. It is set exactly on a chain whose
	// id IsEVM, and Branch is then 0.
	Origin Hash
	// Handovers leads from the ledger's first key to the one that signs the block. It needs version 2 and no Origin.
	Handovers Handovers
}

// Version returns the version of h's encoding and of its block's body. It never decreases along a chain.
func (h *Header) Version() uint8 {
	if h.IntervalMs == 0 {
		return Version1
	}
	return Version2
}

// ComputeHash returns the block hash. That of a derived block is its Origin, so that the custody contract can check an anchor.
func (h *Header) ComputeHash(chainID ChainID) Hash {
	if !h.Origin.IsZero() && chainID.IsEVM() {
		return h.Origin
	}
	return h.computeSignedDigest(chainID)
}

// computeSignedDigest returns what the producer signs. It covers every field of h.
func (h *Header) computeSignedDigest(chainID ChainID) Hash {
	return ComputeDigest("ledger/block", chainID, h.appendTo(make([]byte, 0, 128)))
}

func (h *Header) appendTo(buffer []byte) []byte {
	switch {
	case !h.Origin.IsZero():
		buffer = append(append(buffer, h.Version()|originFlag), h.Origin[:]...)
	case h.Handovers != "":
		buffer = h.Handovers.AppendTo(append(buffer, h.Version()|handoverFlag))
	default:
		buffer = append(buffer, h.Version())
	}
	buffer = append(codec.AppendUint(buffer, h.Height), h.Parent[:]...)
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.TimestampMs), h.Branch)
	if h.Version() == Version2 {
		buffer = codec.AppendUint(buffer, h.IntervalMs)
	}
	return append(buffer, h.BodyHash[:]...)
}

func (h *Header) readFrom(reader *codec.Reader) {
	version := reader.ReadUint8()
	switch version {
	case Version2 | originFlag:
		version = Version2
		if reader.ReadFixed(h.Origin[:]); h.Origin.IsZero() {
			reader.Failf("origin is zero")
		}
	case Version2 | handoverFlag:
		version, h.Handovers = Version2, ReadHandovers(reader)
	}
	checkVersion(reader, "block", version)
	h.Height = reader.ReadUint()
	if last := h.Handovers.GetLast(); h.Height < last.Height {
		reader.Failf("block %d precedes the handover to its key, in block %d", h.Height, last.Height)
	}
	reader.ReadFixed(h.Parent[:])
	h.TimestampMs = reader.ReadUint()
	h.Branch = reader.ReadUint()
	if version == Version2 {
		if h.IntervalMs = reader.ReadUint(); h.IntervalMs == 0 {
			reader.Failf("interval_ms is 0")
		}
	}
	reader.ReadFixed(h.BodyHash[:])
}

func checkVersion(reader *codec.Reader, format string, version uint8) {
	if version != Version1 && version != Version2 {
		reader.Failf("%s format version %d is not supported, expected %d or %d", format, version, Version1, Version2)
	}
}

// DecodeHeader decodes the header at the start of an encoded block and ignores the rest.
func DecodeHeader(encoded []byte) (Header, error) {
	var header Header
	reader := codec.NewReader(encoded)
	header.readFrom(reader)
	if reader.Err() != nil {
		return Header{}, fmt.Errorf("decode block header: %w", reader.Err())
	}
	return header, nil
}

// EncodeHeader returns the start of b's wire form that VerifyHeader reads: the header and its signature.
func (b *Block) EncodeHeader() []byte { return append(b.appendTo(nil), b.Signature[:]...) }

// CutSignedHeader is TrimSignedHeader, and bounds the result for a malformed block too.
func CutSignedHeader(encoded []byte) []byte {
	return TrimSignedHeader(encoded[:min(len(encoded), SignedHeaderBytesMax)])
}

// TrimSignedHeader returns exactly the header and the signature at the start of encoded. If they are malformed or
// incomplete, it returns encoded, which VerifyHeader rejects.
func TrimSignedHeader(encoded []byte) []byte {
	var block Block
	reader := codec.NewReader(encoded)
	block.readSignedHeader(reader)
	return encoded[:len(encoded)-reader.Len()]
}

func (b *Block) readSignedHeader(reader *codec.Reader) {
	b.readFrom(reader)
	reader.ReadFixed(b.Signature[:])
}

// VerifyHeader is DecodeHeader, and also checks that producer signed the header.
func VerifyHeader(encoded []byte, chainID ChainID, producer Producer) (Header, error) {
	var block Block
	reader := codec.NewReader(encoded)
	block.readSignedHeader(reader)
	if reader.Err() != nil {
		return Header{}, fmt.Errorf("decode block header: %w", reader.Err())
	}
	key, err := producer.SelectHeaderKey(chainID, &block.Header)
	if err != nil {
		return Header{}, fmt.Errorf("block %d: %w", block.Height, err)
	}
	if block.Origin.IsZero() == chainID.IsEVM() || !key.Verify(block.computeSignedDigest(chainID), block.Signature) {
		return Header{}, fmt.Errorf("block %d is not signed by producer %s of chain %q", block.Height, key, chainID)
	}
	producer.recordHeader(&block.Header, encoded)
	return block.Header, nil
}
