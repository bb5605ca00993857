package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// StreamPath is the route of the WebSocket endpoint. Each text frame holds one JSON object.
	StreamPath = "/v1/stream"
	// StreamBookDepth is the number of levels on each side that a book topic maintains.
	StreamBookDepth = 50
	// StreamUpdateBytesMax caps a message of an account or trades topic. It is the default read limit of common
	// WebSocket libraries. A larger update arrives in parts.
	StreamUpdateBytesMax = 1 << 20
	// StreamUpdatePartsMax caps the parts that a client joins. They hold over four million records.
	StreamUpdatePartsMax = 8192
	// OverviewTradeCount caps Overview.Trades.
	OverviewTradeCount = 20
	// StreamCandleCount caps the snapshot of a candles topic.
	StreamCandleCount = 200
	// StatusIntervalMax is the time after which the status topic repeats a snapshot that has not changed.
	StatusIntervalMax = 5 * time.Second
)

// The topics. A market symbol or an address follows a prefix, as in "book:KAL/COIN".
const (
	TopicBlocks        = "blocks"
	TopicBookPrefix    = "book:"
	TopicTradesPrefix  = "trades:"
	TopicAccountPrefix = "account:"
	// TopicTransactionPrefix precedes a transaction id. Each update is the whole state, so the topic has neither
	// cursors nor rollbacks. The first update follows the subscription at once.
	TopicTransactionPrefix = "transaction:"
)

// The value topics. Each sends a MessageSnapshot after subscribing and whenever its content changes, and ignores a cursor.
const (
	TopicStatus         = "status"
	TopicRules          = "rules"
	TopicOverviewPrefix = "overview:"
	// TopicCandlesPrefix precedes a market, a colon and an interval. The topic omits the newest candle, which the overview has.
	TopicCandlesPrefix   = "candles:"
	TopicPortfolioPrefix = "portfolio:"
	// TopicHistoryPrefix precedes an address, a colon and a list such as ListFills.
	TopicHistoryPrefix = "history:"
)

// The values of StreamRequest.Type.
const (
	RequestSubscribe   = "subscribe"
	RequestUnsubscribe = "unsubscribe"
)

// StreamRequest is a message from the client.
type StreamRequest struct {
	Type  string `json:"type" enum:"subscribe,unsubscribe,differences"`
	Topic string `json:"topic,omitempty"`
	// Cursor resumes after the topic's last message, which any node may have sent.
	Cursor string `json:"cursor,omitempty"`
}

// RequestDifferences is a StreamRequest without a topic or an answer. The node may then send the topics that belong to no account as binary messages:
//
//	form (1), size of the JSON text (4, big-endian), size of the topic (1), topic, the JSON text in raw DEFLATE (RFC 1951)
//
// With StreamFormDifference, the preset dictionary is the text of that topic's previous binary message on the connection.
const RequestDifferences = "differences"

// The forms of a binary message.
const (
	StreamFormWhole      = 0
	StreamFormDifference = 1
)

// The values of StreamMessage.Type.
const (
	// MessageSubscribed confirms a subscription. Updates of the blocks above Height follow.
	MessageSubscribed   = "subscribed"
	MessageUnsubscribed = "unsubscribed"
	// MessageSnapshot replaces the client's book. One precedes the first update of a book topic,
	// also after a rollback, and one replaces the updates that a slow subscriber has not received. In a value topic, it replaces the previous value.
	MessageSnapshot = "snapshot"
	// MessageUpdate holds all that block Height changed in the topic.
	MessageUpdate = "update"
	// MessageRollback revokes the topic's updates above Height, which a fork replaced.
	MessageRollback = "rollback"
	// MessageProgress advances the cursor of a topic that has no updates.
	MessageProgress = "progress"
	// MessageDelayed says that the last snapshot of an account's value may be outdated, until the next snapshot.
	MessageDelayed = "delayed"
	// MessageError refuses a request or ends a subscription.
	MessageError = "error"
)

// StreamMessage is a message from the node.
type StreamMessage struct {
	Type        string `json:"type" enum:"subscribed,unsubscribed,snapshot,update,rollback,progress,delayed,error"`
	Topic       string `json:"topic"`
	Cursor      string `json:"cursor,omitempty"`
	Height      uint64 `json:"height"`
	FinalHeight uint64 `json:"final_height"`
	// Continues is never set in a result of client.Subscribe, which joins the parts.
	Continues bool `json:"continues,omitempty" doc:"The next message continues this update's lists, and only the last part has the cursor."`
	// Stale is set by client.Subscribe while the last status of the sending node is not current.
	Stale bool `json:"-"`

	Block *Block `json:"block,omitempty"`
	// Book holds, in an update, only the changed levels. A quantity of zero removes a level.
	Book        *Levels              `json:"book,omitempty"`
	Trades      []Trade              `json:"trades,omitempty"`
	Account     *AccountEvents       `json:"account,omitempty"`
	Transaction *TransactionProgress `json:"transaction,omitempty"`
	Error       *Error               `json:"error,omitempty"`

	Status    *Status         `json:"status,omitempty"`
	Rules     *Rules          `json:"rules,omitempty"`
	Overview  *Overview       `json:"overview,omitempty"`
	Candles   []Candle        `json:"candles,omitempty"`
	Portfolio *Portfolio      `json:"portfolio,omitempty"`
	History   *AccountHistory `json:"history,omitempty"`
	Coverage  *Coverage       `json:"coverage,omitempty" doc:"Present while the node backfills its history: candles may lack the missing blocks."`
}

// Rules holds what votes and price feeds change.
type Rules struct {
	Parameters map[string]string `json:"parameters" doc:"The current integer value of each parameter, by name."`
	Markets    []Market          `json:"markets"`
	AssetCount int               `json:"asset_count" doc:"The number of assets in the catalog, which a listing raises."`
}

// Overview is what a trading screen shows beside a market's book. Its size does not depend on the traffic.
type Overview struct {
	Tickers []Ticker          `json:"tickers" doc:"One for every primary market, and for this one."`
	Trades  []Trade           `json:"trades" doc:"The market's last 20 trades, newest first."`
	Candles map[string]Candle `json:"candles" doc:"The market's newest candle of each interval."`
	History *Coverage         `json:"history,omitempty" doc:"Present while the node backfills its history: tickers, trades and candles may lack the missing blocks."`
}

// AccountEvents is what one block did to one account. Each list is in execution order, except that rejected orders come first.
type AccountEvents struct {
	Orders         []Order         `json:"orders,omitempty"`
	Fills          []Fill          `json:"fills,omitempty"`
	Deposits       []Deposit       `json:"deposits,omitempty"`
	TokenTransfers []TokenTransfer `json:"token_transfers,omitempty"`
	// Payouts has an entry when a payout is queued and another when it is paid.
	Payouts    []Payout    `json:"payouts,omitempty"`
	Rejections []Rejection `json:"rejections,omitempty"`
}

// StreamCursor is the position of a subscription: "HEIGHT:BLOCK_HASH:FINAL_HEIGHT". The stream resumes after the block,
// and no rollback goes below FinalHeight.
type StreamCursor struct {
	ledger.BlockRef
	FinalHeight uint64
	// LacksFinalHeight marks the form "HEIGHT:BLOCK_HASH", which expires if a fork has replaced the block.
	LacksFinalHeight bool
}

// NewStreamCursor returns the cursor from which a stream continues the response that asOf describes.
func NewStreamCursor(asOf AsOf) StreamCursor {
	return StreamCursor{BlockRef: ledger.BlockRef{Height: asOf.Height, Hash: asOf.BlockHash}, FinalHeight: asOf.FinalHeight}
}

// String returns the text form.
func (c StreamCursor) String() string {
	if c.LacksFinalHeight {
		return fmt.Sprintf("%d:%s", c.Height, c.Hash)
	}
	return fmt.Sprintf("%d:%s:%d", c.Height, c.Hash, c.FinalHeight)
}

// DecodeStreamCursor parses the result of StreamCursor.String.
func DecodeStreamCursor(text string) (cursor StreamCursor, err error) {
	heightText, rest, _ := strings.Cut(text, ":")
	hashText, finalText, hasFinalHeight := strings.Cut(rest, ":")
	cursor.Height, err = strconv.ParseUint(heightText, 10, 64)
	if cursor.LacksFinalHeight = !hasFinalHeight; err == nil && hasFinalHeight {
		cursor.FinalHeight, err = strconv.ParseUint(finalText, 10, 64)
	}
	if err != nil || cursor.Hash.UnmarshalText([]byte(hashText)) != nil || cursor.FinalHeight > cursor.Height {
		return StreamCursor{}, fmt.Errorf("cursor %.100q does not have the form HEIGHT:BLOCK_HASH:FINAL_HEIGHT, with FINAL_HEIGHT at most HEIGHT", text)
	}
	return cursor, nil
}

// FormatStreamCursor returns a cursor without a final height. Prefer NewStreamCursor, whose result survives a fork.
func FormatStreamCursor(block ledger.BlockRef) string {
	return StreamCursor{BlockRef: block, LacksFinalHeight: true}.String()
}

// ParseStreamCursor returns the block of a cursor.
func ParseStreamCursor(text string) (ledger.BlockRef, error) {
	cursor, err := DecodeStreamCursor(text)
	return cursor.BlockRef, err
}
