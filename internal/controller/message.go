package controller

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// MessageBytesMax bounds an encoded Content.
	MessageBytesMax = 32 << 10

	messageFormatVersion      = 1
	attestationsPerMessageMax = 32

	// These only size the buffer of Encode: a typical list of shares, and an attestation below height 2^35.
	typicalSharesBytes      = 192
	typicalAttestationBytes = 165
)

// Content is what one message between controllers holds.
type Content struct {
	Shares []cosign.Share
	// Attestations is in ascending order of height.
	Attestations []protocol.Attestation
}

// Encode returns the payload of a Message.
func (c *Content) Encode() []byte {
	buffer := make([]byte, 0, typicalSharesBytes+len(c.Attestations)*typicalAttestationBytes)
	buffer = cosign.AppendShares(append(buffer, messageFormatVersion), c.Shares)
	buffer = codec.AppendCount(buffer, len(c.Attestations))
	for _, attestation := range c.Attestations {
		buffer = attestation.AppendTo(buffer)
	}
	return buffer
}

// DecodeContent decodes the result of Encode. It checks sizes, not signatures.
func DecodeContent(payload []byte) (*Content, error) {
	reader := codec.NewReader(payload)
	reader.ReadVersion("peer message", messageFormatVersion)
	content := &Content{Shares: cosign.ReadShares(reader)}
	content.Attestations = make([]protocol.Attestation, reader.ReadCount("attestations", attestationsPerMessageMax))
	for index := range content.Attestations {
		content.Attestations[index] = protocol.ReadAttestation(reader)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode peer message: %w", err)
	}
	return content, nil
}
