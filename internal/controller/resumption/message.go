package resumption

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// MessageBytesMax bounds the payload of a Message.
const MessageBytesMax = 8 << 10

// The first byte of a payload.
const (
	kindQuery byte = iota + 1
	kindProposal
	kindReport
)

type message interface {
	appendTo(buffer []byte) []byte
}

// query asks a peer for its proposal.
type query struct{}

// relayedProposal answers a query.
type relayedProposal struct{ ledgerapi.Proposal }

// relayedReport asks a peer to pass a report on toward the ledger. hopCount peers have done that so far.
type relayedReport struct {
	ledgerapi.Report
	hopCount uint8
}

// decodeMessage checks sizes, not signatures. The result aliases payload.
func decodeMessage(payload []byte) (decoded message, err error) {
	reader := codec.NewReader(payload)
	switch kind := reader.ReadUint8(); kind {
	case kindQuery:
		decoded = query{}
	case kindProposal:
		decoded = readProposal(reader)
	case kindReport:
		decoded = readReport(reader)
	default:
		reader.Failf("kind %d is unknown", kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode resumption message: %w", err)
	}
	return decoded, nil
}

func (query) appendTo(buffer []byte) []byte { return append(buffer, kindQuery) }

func (p relayedProposal) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(append(buffer, kindProposal), p.Nonce[:]...), p.Head.Height)
	buffer = append(codec.AppendUint(append(buffer, p.Head.Hash[:]...), p.TimeMs), p.Signature[:]...)
	if p.Handovers != "" {
		buffer = p.Handovers.AppendTo(buffer)
	}
	return buffer
}

func readProposal(reader *codec.Reader) (p relayedProposal) {
	reader.ReadFixed(p.Nonce[:])
	p.Head.Height = reader.ReadUint()
	reader.ReadFixed(p.Head.Hash[:])
	p.TimeMs = reader.ReadUint()
	if reader.ReadFixed(p.Signature[:]); reader.Len() > 0 {
		p.Handovers = ledger.ReadHandovers(reader)
	}
	return p
}

func (r relayedReport) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(append(append(buffer, kindReport, r.hopCount), r.Nonce[:]...), len(r.Headers))
	for _, header := range r.Headers {
		buffer = codec.AppendBytes(buffer, header)
	}
	buffer = codec.AppendCount(buffer, len(r.Signatures))
	for _, signature := range r.Signatures {
		buffer = append(append(buffer, signature.Key[:]...), signature.Signature[:]...)
	}
	return buffer
}

func readReport(reader *codec.Reader) (r relayedReport) {
	r.hopCount = reader.ReadUint8()
	reader.ReadFixed(r.Nonce[:])
	for range reader.ReadCount("headers", ledgerapi.SignedHeadsMax) {
		r.Headers = append(r.Headers, reader.ReadBytes("header", ledger.SignedHeaderBytesMax))
	}
	for range reader.ReadCount("signatures", ledgerapi.ReportKeysMax) {
		var signature ledger.KeySignature
		reader.ReadFixed(signature.Key[:])
		reader.ReadFixed(signature.Signature[:])
		r.Signatures = append(r.Signatures, signature)
	}
	return r
}
