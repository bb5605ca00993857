package relay

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// MessageBytesMax bounds the payload of a Message.
	MessageBytesMax = 1<<20 + 1<<10

	recipientsMax      = 2 * cosign.CollectorCount
	submitCodeBytesMax = 64
)

// The first byte of a payload. 1 and 2 are retired.
const (
	kindCallRequest byte = iota + 3
	kindCallReply
	kindForwardedShares
)

type message interface {
	appendTo(buffer []byte) []byte
}

type callRequest struct {
	Request
	id       uint64
	hopCount uint8
}

type callReply struct {
	Reply
	id uint64
}

// forwardedShares are for the collectors in recipients or, if there are none, for the receiver.
type forwardedShares struct {
	recipients []ledger.PublicKey
	shares     []cosign.Share
}

// decodeMessage checks sizes, not signatures. The result aliases payload.
func decodeMessage(payload []byte) (decoded message, err error) {
	reader := codec.NewReader(payload)
	switch kind := reader.ReadUint8(); kind {
	case kindCallRequest:
		decoded = readCallRequest(reader)
	case kindCallReply:
		decoded = readCallReply(reader)
	case kindForwardedShares:
		decoded = readForwardedShares(reader)
	default:
		reader.Failf("kind %d is unknown", kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode relay message: %w", err)
	}
	return decoded, nil
}

func (q *callRequest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, kindCallRequest, q.hopCount), q.id)
	buffer = codec.AppendCount(append(buffer, q.Address[:]...), len(q.Transactions))
	for _, signed := range q.Transactions {
		buffer = codec.AppendBytes(buffer, signed.Encode())
	}
	return buffer
}

func readCallRequest(reader *codec.Reader) *callRequest {
	request := &callRequest{hopCount: reader.ReadUint8(), id: reader.ReadUint()}
	reader.ReadFixed(request.Address[:])
	for range reader.ReadCount("transactions", cosign.BatchesMax) {
		signed, err := ledger.DecodeSignedTransaction(reader.ReadBytes("transaction", MessageBytesMax))
		if err != nil {
			reader.Failf("%v", err)
			break
		}
		request.Transactions = append(request.Transactions, signed)
	}
	return request
}

func (c *callReply) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, kindCallReply), c.id)
	buffer = codec.AppendCount(buffer, len(c.Results))
	for _, result := range c.Results {
		buffer = codec.AppendBytes(buffer, result.Code[:min(len(result.Code), submitCodeBytesMax)])
	}
	buffer = codec.AppendBool(buffer, c.Account != nil)
	if c.Account == nil {
		return buffer
	}
	for lane := range ledger.LaneCount {
		buffer = codec.AppendUint(buffer, c.Account.Sequences[lane])
		buffer = codec.AppendUint(buffer, c.Account.PendingSequences[lane])
	}
	buffer = codec.AppendUint(buffer, c.Account.AuthorityVersion)
	return codec.AppendUint(buffer, c.Account.Height)
}

func readCallReply(reader *codec.Reader) *callReply {
	reply := &callReply{id: reader.ReadUint()}
	for range reader.ReadCount("results", cosign.BatchesMax) {
		code := reader.ReadString("code", submitCodeBytesMax)
		reply.Results = append(reply.Results, ledger.SubmitResult{Code: ledger.SubmitCode(code)})
	}
	hasAccount := reader.ReadBool()
	if !hasAccount {
		return reply
	}
	reply.Account = new(ledger.Account)
	for lane := range ledger.LaneCount {
		reply.Account.Sequences[lane] = reader.ReadUint()
		reply.Account.PendingSequences[lane] = reader.ReadUint()
	}
	reply.Account.AuthorityVersion = reader.ReadUint()
	reply.Account.Height = reader.ReadUint()
	return reply
}

func (f *forwardedShares) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(append(buffer, kindForwardedShares), len(f.recipients))
	for _, key := range f.recipients {
		buffer = append(buffer, key[:]...)
	}
	return cosign.AppendShares(buffer, f.shares)
}

func readForwardedShares(reader *codec.Reader) *forwardedShares {
	forwarded := &forwardedShares{recipients: make([]ledger.PublicKey, reader.ReadCount("recipients", recipientsMax))}
	for index := range forwarded.recipients {
		reader.ReadFixed(forwarded.recipients[index][:])
	}
	forwarded.shares = cosign.ReadShares(reader)
	return forwarded
}
