package traderstream

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
)

const (
	// Path is the route of the WebSocket.
	Path = "/v1/trader-stream"
	// Version is the value of Greeting.Version.
	Version = 1
	// InitialCreditBytes is the credit limit before the first Update, which follows the greeting at once. More would let
	// the clients of a busy node evade its limit by connecting to another.
	InitialCreditBytes = 1 << 10
	// RequestsMax bounds the requests in one message of a client.
	RequestsMax = 4096
	// RequestMessageBytesMax bounds the size of that message.
	RequestMessageBytesMax = 1 << 20
	// NodeMessageBytesMax bounds one message of a node.
	NodeMessageBytesMax = 16 << 20
	// TagMax is the largest integer that JavaScript represents exactly.
	TagMax = 1<<53 - 1
)

// RequestKind is the first byte of a Request.
type RequestKind uint8

// The kinds of requests.
const (
	// RequestSubmit submits Transaction, and asks for its statements under Tag.
	RequestSubmit RequestKind = iota + 1
	// RequestRelease ends the statements for Tag. The node still delivers the transaction.
	RequestRelease
)

// SubmitFlags selects the statements for one transaction.
type SubmitFlags uint8

// The bits of SubmitFlags.
const (
	// FlagJSON asks for statements of kind StatementJSON only.
	FlagJSON SubmitFlags = 1 << iota
	// FlagMempool asks for an Update as soon as the ledger has admitted the transaction.
	FlagMempool
	// FlagPriceGuard has the node decline, with CodeFarPrice, a new transaction that places a limit order more than the
	// price band through the market.
	FlagPriceGuard

	flagsMax = FlagJSON | FlagMempool | FlagPriceGuard
)

// CodeFarPrice is the Decline.Code for FlagPriceGuard.
const CodeFarPrice = "far_price"

// Request is one item of a client's message.
type Request struct {
	Kind RequestKind
	// Tag is chosen by the client, and names the transaction in statements.
	Tag   uint64
	Flags SubmitFlags
	// Transaction is a result of ledger.SignedTransaction.Encode.
	Transaction []byte
}

// AppendRequests appends the message that holds requests.
func AppendRequests(buffer []byte, requests []Request) []byte {
	buffer = codec.AppendCount(buffer, len(requests))
	for _, request := range requests {
		buffer = codec.AppendUint(append(buffer, byte(request.Kind)), request.Tag)
		if request.Kind == RequestSubmit {
			buffer = codec.AppendBytes(append(buffer, byte(request.Flags)), request.Transaction)
		}
	}
	return buffer
}

// DecodeRequests decodes the result of AppendRequests. Each Transaction aliases message.
func DecodeRequests(message []byte) ([]Request, error) {
	reader := codec.NewReader(message)
	requests := make([]Request, reader.ReadCount("requests", RequestsMax))
	for index := range requests {
		request := &requests[index]
		request.Kind, request.Tag = RequestKind(reader.ReadUint8()), readTag(reader)
		switch request.Kind {
		case RequestSubmit:
			if request.Flags = SubmitFlags(reader.ReadUint8()); request.Flags > flagsMax {
				reader.Failf("submit flags are %d, the maximum is %d", request.Flags, flagsMax)
			}
			request.Transaction = reader.ReadBytes("transaction", RequestMessageBytesMax)
		case RequestRelease:
		default:
			reader.Failf("request kind is %d, expected %d or %d", request.Kind, RequestSubmit, RequestRelease)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode requests: %w", err)
	}
	return requests, nil
}

func readTag(reader *codec.Reader) uint64 {
	tag := reader.ReadUint()
	if tag > TagMax {
		reader.Failf("tag is %d, the maximum is %d", tag, uint64(TagMax))
	}
	return tag
}
