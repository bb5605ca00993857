package traderload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// These are the values of the TypeScript client.
const (
	pageReconnectDelayInitial = 100 * time.Millisecond
	pageReconnectDelayMax     = 3 * time.Second
	pageIdleTimeout           = time.Minute
)

const pageMessageBytesMax = 32 << 20

// pageStream is one connection of a page. It decodes only the account's values, because decoding every message would
// cost the generator what browsers spend on their own machines.
type pageStream struct {
	*page
	connection *websocket.Conn
	// loadTime is when the page was opened or lost its last complete stream.
	loadTime time.Time
	// awaitedTopics holds the topics that lack their first snapshot.
	awaitedTopics []string
	// paymentHeight is the last block whose payments the page has listed.
	paymentHeight uint64
	// stopOrderReads is nil while the portfolio has all open orders.
	stopOrderReads context.CancelFunc
}

// followStream reconnects after each failure, until ctx ends.
func (p *page) followStream(ctx context.Context, loadTime time.Time) {
	for delay := time.Duration(0); ; p.urlIndex.Add(1) {
		current := &pageStream{page: p, loadTime: loadTime, awaitedTopics: []string{api.TopicRules}}
		err := current.readMessages(ctx)
		if ctx.Err() != nil {
			return
		}
		p.recorder.addError("stream", err)
		if len(current.awaitedTopics) == 0 {
			loadTime, delay = time.Now(), 0
		}
		delay = backoff.ComputeNext(delay, pageReconnectDelayInitial, pageReconnectDelayMax)
		wait.Sleep(ctx, delay/2+rand.N(delay/2))
	}
}

func (p *page) dialStream(ctx context.Context) (*websocket.Conn, error) {
	options := &websocket.DialOptions{HTTPClient: p.streamClient, CompressionMode: websocket.CompressionNoContextTakeover}
	connection, response, err := websocket.Dial(ctx, p.getURL()+api.StreamPath, options) //nolint:bodyclose // Dial closes it.
	if err != nil && response != nil && response.StatusCode != http.StatusSwitchingProtocols {
		return nil, decodeRefusal(response)
	}
	return connection, err
}

func (s *pageStream) readMessages(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(pageIdleTimeout, cancel)
	defer idleTimer.Stop()
	s.isConnecting.Store(true)
	defer s.isConnecting.Store(false)
	defer time.AfterFunc(pageConnectTimeout, func() { s.isConnecting.Store(false) }).Stop()
	if s.connection, err = s.dialStream(ctx); err != nil {
		return err
	}
	defer s.connection.CloseNow()
	s.connection.SetReadLimit(pageMessageBytesMax)
	s.sendRequests(ctx, api.RequestDifferences, "")
	s.sendRequests(ctx, api.RequestSubscribe, api.TopicStatus, api.TopicBlocks)
	select {
	case <-s.networkLoaded:
	case <-ctx.Done():
		return ctx.Err()
	}
	s.awaitedTopics = append(s.awaitedTopics,
		api.TopicOverviewPrefix+s.market, api.TopicBookPrefix+s.market, api.TopicCandlesPrefix+s.market+":1m",
		api.TopicPortfolioPrefix+s.address, api.TopicHistoryPrefix+s.address+":"+api.ListPayouts)
	s.sendRequests(ctx, api.RequestSubscribe, s.awaitedTopics...)
	for err == nil {
		var message []byte
		var messageType websocket.MessageType
		if messageType, message, err = s.connection.Read(ctx); err == nil {
			idleTimer.Reset(pageIdleTimeout)
			s.recorder.messageCount.Add(1)
			if messageType == websocket.MessageBinary {
				err = s.handleBinaryMessage(message)
			} else {
				err = s.handleMessage(ctx, message)
			}
			s.isConnecting.Store(false)
		}
	}
	return err
}

func (s *pageStream) sendRequests(ctx context.Context, requestType string, topics ...string) {
	for _, topic := range topics {
		_ = wsjson.Write(ctx, s.connection, api.StreamRequest{Type: requestType, Topic: topic}) // The next read fails too.
	}
}

// handleBinaryMessage reads only the topic. The first binary message of an awaited topic is its snapshot.
func (s *pageStream) handleBinaryMessage(encoded []byte) error {
	const topicOffset = 6
	if len(encoded) < topicOffset || len(encoded) < topicOffset+int(encoded[topicOffset-1]) {
		return fmt.Errorf("the gateway sent a binary message of only %d bytes", len(encoded))
	}
	s.recordSnapshot(encoded[topicOffset:][:encoded[topicOffset-1]])
	return nil
}

func (s *pageStream) recordSnapshot(topic []byte) {
	if string(topic) == api.TopicStatus {
		s.statusPushed.Send()
	}
	if index := slices.Index(s.awaitedTopics, string(topic)); index >= 0 {
		if s.awaitedTopics = slices.Delete(s.awaitedTopics, index, index+1); len(s.awaitedTopics) == 0 {
			s.recorder.updateReport(func(report *Pages) { report.LoadMs.addDuration(time.Since(s.loadTime)) })
		}
	}
}

func (s *pageStream) handleMessage(ctx context.Context, encoded []byte) error {
	// Each message starts with {"type":"TYPE","topic":"TOPIC".
	const typeIndex, topicIndex = 3, 7
	parts := bytes.SplitN(encoded, []byte{'"'}, topicIndex+2)
	if len(parts) <= topicIndex || string(parts[typeIndex]) == api.MessageError {
		return fmt.Errorf("the gateway sent %s", encoded[max(0, bytes.Index(encoded, []byte(`"code"`))):])
	}
	messageType, topic := string(parts[typeIndex]), parts[topicIndex]
	if messageType == api.MessageSnapshot {
		s.recordSnapshot(topic)
	}
	switch isOwn := bytes.Contains(topic, []byte(s.address)); {
	case messageType == api.MessageUpdate && isOwn:
		s.ordersChanged.Send()
	case messageType == api.MessageSnapshot && isOwn:
		return s.handleAccountValue(ctx, encoded)
	}
	return nil
}

func (s *pageStream) handleAccountValue(ctx context.Context, encoded []byte) error {
	var message api.StreamMessage
	err := json.Unmarshal(encoded, &message)
	switch {
	case message.History != nil:
		s.recordPayments(&message)
	case message.Portfolio == nil:
	case message.Portfolio.NextCursor != "" && s.stopOrderReads == nil:
		s.sendRequests(ctx, api.RequestSubscribe, api.TopicAccountPrefix+s.address)
		ctx, s.stopOrderReads = context.WithCancel(ctx)
		go s.readOpenOrders(ctx)
	case message.Portfolio.NextCursor == "" && s.stopOrderReads != nil:
		s.sendRequests(ctx, api.RequestUnsubscribe, api.TopicAccountPrefix+s.address)
		s.stopOrderReads()
		s.stopOrderReads = nil
	}
	return err
}

// recordPayments times the payments that are new since the connection's first snapshot.
func (s *pageStream) recordPayments(snapshot *api.StreamMessage) {
	for _, payout := range snapshot.History.Payouts {
		if payment := payout.Payment; payment != nil && s.paymentHeight > 0 && payment.Height > s.paymentHeight {
			delay := time.Since(time.UnixMilli(int64(payment.TimestampMs)))
			s.recorder.updateReport(func(report *Pages) { report.PaymentNoticeMs.addDuration(delay) })
		}
	}
	s.paymentHeight = snapshot.Height
}
