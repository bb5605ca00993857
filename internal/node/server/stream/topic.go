package stream

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// topic identifies a sequence of messages.
type topic struct {
	// name is the canonical text, and prefix the api constant that it starts with.
	name, prefix  string
	market        protocol.MarketID
	owner         ledger.Address
	transactionID ledger.Hash
}

func parseTopic(catalog *protocol.Catalog, text string) (topic, error) {
	split := strings.IndexByte(text, ':') + 1
	switch prefix, subject := text[:split], text[split:]; {
	case text == api.TopicBlocks || text == api.TopicStatus || text == api.TopicRules:
		return topic{name: text, prefix: text}, nil
	case prefix == api.TopicBookPrefix || prefix == api.TopicTradesPrefix || prefix == api.TopicOverviewPrefix:
		market, err := render.ParseMarket(catalog, subject)
		return topic{name: prefix + catalog.FormatMarket(market), prefix: prefix, market: market}, err
	case prefix == api.TopicAccountPrefix:
		owner, err := ledger.ParseAddress(subject)
		return topic{name: strings.ToLower(text), prefix: prefix, owner: owner}, err
	case prefix == api.TopicTransactionPrefix:
		parsed := topic{name: strings.ToLower(text), prefix: prefix}
		err := ledger.DecodeHex("transaction id", parsed.transactionID[:], []byte(subject))
		return parsed, err
	default:
		return topic{}, fmt.Errorf(
			"topic %.80q is unknown, expected blocks, book:MARKET, trades:MARKET, overview:MARKET, account:ADDRESS, "+
				"transaction:ID, status or rules", text)
	}
}

func (t topic) isValue() bool {
	return t.prefix == api.TopicStatus || t.prefix == api.TopicRules || t.prefix == api.TopicOverviewPrefix
}

// newMessage returns a message of t whose cursor resumes after block.
func (t topic) newMessage(messageType string, block ledger.BlockRef, finalHeight uint64) api.StreamMessage {
	return api.StreamMessage{
		Type: messageType, Topic: t.name, Cursor: api.FormatStreamCursor(block), Height: block.Height, FinalHeight: finalHeight,
	}
}

func encodeMessage(message api.StreamMessage) []byte {
	encoded, _ := json.Marshal(message) // No field of a StreamMessage can fail to encode.
	return encoded
}
