package stream

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Subject is the parts of a topic's name.
type Subject struct {
	// Prefix is the api constant that the name starts with.
	Prefix string
	Market protocol.MarketID
	Owner  ledger.Address
	// Selector is the interval of a candles topic, or the list of a history topic.
	Selector string
}

// topic identifies a sequence of messages.
type topic struct {
	Subject
	// name is the canonical text.
	name          string
	transactionID ledger.Hash
	chainID       ledger.ChainID
}

var selectorsByPrefix = map[string][]string{
	api.TopicCandlesPrefix: slices.Sorted(maps.Keys(history.Intervals)),
	api.TopicHistoryPrefix: {api.ListOrders, api.ListFills, api.ListDeposits, api.ListTokenTransfers, api.ListPayouts, api.ListRejections},
}

func parseTopic(chainID ledger.ChainID, catalog *protocol.Catalog, text string) (parsed topic, err error) {
	parsed.chainID = chainID
	split := strings.IndexByte(text, ':') + 1
	parsed.Prefix = cmp.Or(text[:split], text)
	argument, suffix := text[split:], ""
	if selectors := selectorsByPrefix[parsed.Prefix]; selectors != nil {
		argument, parsed.Selector, _ = strings.Cut(argument, ":")
		if !slices.Contains(selectors, parsed.Selector) {
			return parsed, fmt.Errorf("topic %.80q is invalid, expected it to end with a colon and one of %s", text, strings.Join(selectors, ", "))
		}
		suffix = ":" + parsed.Selector
	}
	parsed.name = strings.ToLower(text)
	switch parsed.Prefix {
	case api.TopicBlocks, api.TopicStatus, api.TopicRules:
	case api.TopicBookPrefix, api.TopicTradesPrefix, api.TopicOverviewPrefix, api.TopicCandlesPrefix:
		parsed.Market, err = render.ParseMarket(catalog, argument)
		parsed.name = parsed.Prefix + catalog.FormatMarket(parsed.Market) + suffix
	case api.TopicAccountPrefix, api.TopicPortfolioPrefix, api.TopicHistoryPrefix:
		parsed.Owner, err = ledger.ParseAnyAddress(argument)
	case api.TopicTransactionPrefix:
		err = ledger.DecodeHex("transaction id", parsed.transactionID[:], []byte(argument))
	default:
		err = fmt.Errorf("topic %.80q is unknown, expected blocks, book:MARKET, trades:MARKET, overview:MARKET, candles:MARKET:INTERVAL, "+
			"account:ADDRESS, portfolio:ADDRESS, history:ADDRESS:LIST, transaction:ID, status or rules", text)
	}
	return parsed, err
}

// IsAccountValue reports whether the topic is a value topic of one account.
func (s Subject) IsAccountValue() bool {
	return s.Prefix == api.TopicPortfolioPrefix || s.Prefix == api.TopicHistoryPrefix
}

// isScreenValue reports whether the topic is a shared value that screens follow. Programs follow the status too.
func (s Subject) isScreenValue() bool {
	return s.Prefix == api.TopicRules || s.Prefix == api.TopicOverviewPrefix || s.Prefix == api.TopicCandlesPrefix
}

func (s Subject) isSharedValue() bool { return s.Prefix == api.TopicStatus || s.isScreenValue() }

func (s Subject) isValue() bool { return s.IsAccountValue() || s.isSharedValue() }

// newMessage returns a message of t whose cursor resumes after block.
func (t topic) newMessage(messageType string, block ledger.BlockRef, finalHeight uint64) api.StreamMessage {
	position := cursor{BlockRef: block, FinalHeight: min(finalHeight, block.Height)}
	return api.StreamMessage{
		Type: messageType, Topic: t.name, Cursor: position.String(), Height: block.Height, FinalHeight: finalHeight,
	}
}

// formatAccounts modifies and returns a message of t.
func (t topic) formatAccounts(encoded []byte) []byte {
	return api.FormatAccountsInResponse(t.chainID, encoded, t.name)
}

func encodeMessage(message api.StreamMessage) []byte {
	encoded, _ := json.Marshal(message) // No field of a StreamMessage can fail to encode.
	return encoded
}
