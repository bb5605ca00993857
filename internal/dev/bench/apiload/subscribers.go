package apiload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// subscribersPerBookCheck is the number of subscribers of which one rebuilds and verifies the book.
	subscribersPerBookCheck = 1000
	decodedMessagesMax      = 16_384
)

// subscriberPool is the WebSocket connections of a run.
type subscriberPool struct {
	node        *target
	subscribers []*subscriber
	cancel      context.CancelFunc
	group       sync.WaitGroup
	// decoded holds messages by a hash of their bytes. Decoding each of thousands of identical copies
	// would measure this process instead of the node.
	decoded  *lru.Cache[uint64, *api.StreamMessage]
	hashSeed maphash.Seed
}

type subscriber struct {
	connection *websocket.Conn
	// height is that of the last message on the blocks topic.
	height uint64
	// deliveries is keyed by cursor, which differs between the branches of a fork.
	deliveries map[string]delivery
	// book is nil for a subscriber that does not verify it.
	book *streamedBook
}

type delivery struct{ blockTime, lastArrivalTime time.Time }

func startSubscribers(ctx context.Context, node *target, subjects subjects, count int) (*subscriberPool, error) {
	ctx, cancel := context.WithCancel(ctx)
	pool := &subscriberPool{node: node, cancel: cancel, hashSeed: maphash.MakeSeed()}
	pool.decoded, _ = lru.New[uint64, *api.StreamMessage](decodedMessagesMax) // It fails only for a size below 1.
	market, accounts := subjects[subjectMarket][0], subjects[subjectAccount]
	for index := range count {
		next := &subscriber{deliveries: make(map[string]delivery)}
		if index%subscribersPerBookCheck == 0 {
			next.book = &streamedBook{market: market}
		}
		topics := []string{
			api.TopicBlocks,
			api.TopicBookPrefix + market,
			api.TopicTradesPrefix + market,
			api.TopicAccountPrefix + accounts[index%len(accounts)],
		}
		if err := pool.connectSubscriber(ctx, next, topics); err != nil {
			pool.stop(time.Now())
			return nil, fmt.Errorf("connect subscriber %d of %d: %w", index+1, count, err)
		}
	}
	return pool, nil
}

func (p *subscriberPool) connectSubscriber(ctx context.Context, s *subscriber, topics []string) (err error) {
	options := &websocket.DialOptions{HTTPClient: p.node.client}
	//nolint:bodyclose // Dial closes the body.
	s.connection, _, err = websocket.Dial(ctx, p.node.url+api.StreamPath, options)
	if err != nil {
		return err
	}
	s.connection.SetReadLimit(responseBytesMax)
	p.subscribers = append(p.subscribers, s)
	p.group.Go(func() {
		defer s.connection.CloseNow()
		if err := p.readMessages(ctx, s); ctx.Err() == nil {
			p.node.recordFailure(fmt.Errorf("stream: %w", err))
		}
	})
	for _, topic := range topics {
		if err := wsjson.Write(ctx, s.connection, api.StreamRequest{Type: api.RequestSubscribe, Topic: topic}); err != nil {
			return err
		}
	}
	return nil
}

func (p *subscriberPool) readMessages(ctx context.Context, s *subscriber) error {
	var encoded bytes.Buffer
	for {
		_, reader, err := s.connection.Reader(ctx)
		if err != nil {
			return err
		}
		encoded.Reset()
		if _, err := encoded.ReadFrom(reader); err != nil {
			return err
		}
		arrivalTime, hash := time.Now(), maphash.Bytes(p.hashSeed, encoded.Bytes())
		message, found := p.decoded.Peek(hash)
		if !found {
			message = new(api.StreamMessage)
			if err := json.Unmarshal(encoded.Bytes(), message); err != nil {
				return err
			}
			p.decoded.Add(hash, message)
		}
		if err := s.recordMessage(message, arrivalTime); err != nil {
			return err
		}
		if s.book != nil && message.Book != nil {
			if err := s.book.applyAndVerify(ctx, p.node, message); err != nil {
				return err
			}
		}
	}
}

// recordMessage returns an error if the node reports one or skips a block.
func (s *subscriber) recordMessage(message *api.StreamMessage, arrivalTime time.Time) error {
	if message.Error != nil {
		return fmt.Errorf("topic %.80q: %.300q", message.Topic, message.Error.Detail)
	}
	if message.Type == api.MessageUpdate {
		current := delivery{blockTime: s.deliveries[message.Cursor].blockTime, lastArrivalTime: arrivalTime}
		if message.Block != nil {
			if message.Height != s.height+1 {
				return fmt.Errorf("block %d follows block %d", message.Height, s.height)
			}
			current.blockTime = time.UnixMilli(int64(message.Block.TimestampMs))
		}
		s.deliveries[message.Cursor] = current
	}
	if message.Topic == api.TopicBlocks {
		s.height = message.Height
	}
	return nil
}

// stop closes the connections and returns the latency of the blocks after startTime.
func (p *subscriberPool) stop(startTime time.Time) (latency Latency, bookCheckCount int) {
	p.cancel()
	p.group.Wait()
	var samples []time.Duration
	var heightMax uint64
	for _, s := range p.subscribers {
		heightMax = max(heightMax, s.height)
	}
	for _, s := range p.subscribers {
		for _, delivered := range s.deliveries {
			if delivered.blockTime.After(startTime) {
				samples = append(samples, delivered.lastArrivalTime.Sub(delivered.blockTime))
			}
		}
		if s.book != nil {
			bookCheckCount += s.book.checkCount
		}
		// A fork's blocks may all be in flight when the run ends.
		if s.height+ledger.FinalityDepth+1 < heightMax {
			p.node.recordFailure(fmt.Errorf("stream: a subscriber stopped at block %d of %d", s.height, heightMax))
		}
	}
	return summarizeLatency(samples), bookCheckCount
}
