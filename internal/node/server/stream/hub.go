package stream

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// progressIntervalBlocks keeps the cursor of a quiet topic inside even the shortest window.
const progressIntervalBlocks = windowBlocksMin / 2

// DepthReader returns the best levelCountMax levels of market at the node's head, if that has reached minHeight.
type DepthReader func(minHeight uint64, market protocol.MarketID, levelCountMax int) (render.Depth, api.AsOf, error)

// PartyVisitor calls visit with each account whose values a block may have changed. It may repeat an account.
type PartyVisitor func(visit func(ledger.Address))

// Hub turns blocks into messages and queues them for subscribers. It is safe for concurrent use.
type Hub struct {
	// LacksTrading says that the records have no orders and no trades. It must be set before the first subscription.
	LacksTrading bool
	// Catalog must have observed the catalog of a block before its records are published.
	Catalog *protocol.LatestCatalog
	// WaitForFeed returns once no block waits for the processor. It must be set before the first block.
	WaitForFeed func()

	readDepth   DepthReader
	replay      Replayer
	chainID     ledger.ChainID
	startHeight uint64
	// nodeHeight is the node's head, which the hub lacks while streams wait for the processor.
	nodeHeight atomic.Uint64
	memory     *httpserve.Budget
	// largeUpdateSlot has an element while a delivery renders a large update.
	largeUpdateSlot chan struct{}

	mutex    sync.Mutex
	renderer render.Renderer
	window   window
	// restored is closed when the running restoreWindow ends. It is nil if none runs.
	restored           chan struct{}
	restoreFailureTime time.Time
	// restoreFailureHeight is the parentHeight of the restoreWindow that failed then.
	restoreFailureHeight uint64
	// advanced is closed and replaced after each block.
	advanced chan struct{}
	// indexed is closed once a ValueReader sees the window's head.
	indexed <-chan struct{}
	// channels holds the topics that have subscribers, by name.
	channels map[string]*channel
	// sharedValues and accountValues index the value topics among channels.
	sharedValues  map[*channel]struct{}
	accountValues map[ledger.Address][]*channel
	// An account's value that is outdated waits in ordinaryValues, and moves to costlyValues if only costly clients follow it.
	ordinaryValues, costlyValues valueQueue
	// These wake PublishSharedValues.
	sharedValuesOutdated, sharedValueAdded wait.Signal
	// scheduled holds the subscribers whose queues wait for deliverNext, and held those that first wait for a block's shared values.
	scheduled, held []*subscriber
	// The node had block awaitedHeight at awaitedTime. delayCheckTime is when checkDelays last ran.
	awaitedHeight               uint64
	awaitedTime, delayCheckTime time.Time
	// queueChangeHeight is the last block that changed the payout queue.
	queueChangeHeight uint64
	// isPublishingBlock is set during PublishRecords.
	isPublishingBlock bool
}

// channel is a topic and its subscribers.
type channel struct {
	topic
	subscribers map[*subscriber]struct{}
	// idleBlockCount counts the blocks since the last message.
	idleBlockCount int
	// lastBroadcast is the base of the next difference of a topic that belongs to no account.
	lastBroadcast outgoingMessage
	// book is nil while the subscribers of a book topic need a snapshot.
	book *book

	// The other fields apply to a value topic. snapshot is the last one of a shared value, and has no text before the first.
	// An account's is not kept, because clients choose the accounts.
	value                      valueState
	snapshot                   outgoingMessage
	expiryHeight, expiryTimeMs uint64
	// readBlock is the block at which an account's value was last read, and followsQueue is Value.FollowsQueue.
	readBlock    ledger.BlockRef
	followsQueue bool
	// newSubscribers holds the subscribers of the status or of an account's value that wait for their first snapshot.
	newSubscribers map[*subscriber]struct{}
	// outdatedElement is nil unless the topic is in queue. While isReading, queue is that of the reader, so that no other takes the topic.
	outdatedElement *list.Element
	queue           *valueQueue
	isReading       bool
	// outdatedTime is zero while an account's value is current. isDelayed is set from api.MessageDelayed until the next snapshot.
	outdatedTime time.Time
	isDelayed    bool
}

// NewHub returns a hub at the start block of genesis.
func NewHub(genesis *protocol.Genesis, readDepth DepthReader, replay Replayer) *Hub {
	indexed := make(chan struct{})
	close(indexed)
	return &Hub{
		memory:        httpserve.NewBudget(memoryBytesMax),
		replay:        replay,
		readDepth:     readDepth,
		Catalog:       protocol.NewLatestCatalog(&genesis.Catalog),
		startHeight:   genesis.Start.Height,
		chainID:       genesis.ChainID,
		renderer:      render.Renderer{ChainID: genesis.ChainID, FinalHeight: genesis.Start.Height},
		window:        window{base: genesis.Start},
		advanced:      make(chan struct{}),
		indexed:       indexed,
		channels:      make(map[string]*channel),
		sharedValues:  make(map[*channel]struct{}),
		accountValues: make(map[ledger.Address][]*channel),

		largeUpdateSlot:      make(chan struct{}, 1),
		sharedValuesOutdated: wait.NewSignal(),
		sharedValueAdded:     wait.NewSignal(),
		ordinaryValues:       valueQueue{outdated: wait.NewSignal()},
		costlyValues:         valueQueue{outdated: wait.NewSignal()},
		WaitForFeed:          func() {},
	}
}

// getRenderer requires the mutex.
func (h *Hub) getRenderer() render.Renderer {
	renderer := h.renderer
	renderer.Catalog = h.Catalog.Get()
	return renderer
}

// PublishRecords queues the messages of the node's new head block. indexed closes once a ValueReader sees that block.
func (h *Hub) PublishRecords(records *history.Records, visitParties PartyVisitor, indexed <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.indexed, h.isPublishingBlock = indexed, true
	defer func() { h.isPublishingBlock = false }()
	h.rewindTo(ledger.BlockRef{Height: records.Block.Height - 1, Hash: records.Parent})
	h.renderer.FinalHeight = max(h.renderer.FinalHeight, ledger.ComputeFinalHeight(records.Block.Height))
	head := &block{Records: records, renderer: h.getRenderer(), updates: make(map[string]*update), visitParties: visitParties, waitForFeed: h.WaitForFeed}
	h.window.addBlock(head)
	if records.ChangesQueue {
		h.queueChangeHeight = records.Block.Height
	}
	for _, channels := range h.accountValues {
		for _, c := range channels {
			h.checkAccountValue(c)
		}
	}
	h.outdateParties(head)
	h.prioritizePayments(head)
	if index := len(h.window.blocks) - 1 - ledger.FinalityDepth; index >= 0 {
		final := h.window.blocks[index]
		h.outdateParties(final)
		final.visitParties = nil // It keeps the ledger block alive.
	}
	for _, channel := range h.channels {
		if channel.isValue() {
			continue
		}
		channel.idleBlockCount++
		if channel.Prefix == api.TopicBookPrefix {
			h.refreshBook(channel)
		} else {
			h.broadcastUpdate(channel, head.getUpdate(channel.topic))
		}
		if channel.idleBlockCount >= progressIntervalBlocks && !h.isAheadOfWindow(channel) {
			h.broadcastProgress(channel, head.getRef())
		}
	}
	h.deferLargeDeliveries()
	h.sharedValuesOutdated.Send()
	close(h.advanced)
	h.advanced = make(chan struct{})
}

// broadcastProgress treats the progress of a book as its state, so that it never follows an update that was dropped.
func (h *Hub) broadcastProgress(c *channel, head ledger.BlockRef) {
	if text := h.encodePosition(c.topic, api.MessageProgress, head); c.book != nil {
		h.broadcastBook(c, text)
	} else {
		h.broadcastMessage(c, text)
	}
}

func (h *Hub) broadcastBook(c *channel, text []byte) {
	h.broadcastState(c, text, func(outgoingMessage) outgoingMessage { return c.book.getSnapshot(h.getRenderer(), c.topic) })
}

// rewindTo tells the subscribers that the next block follows parent, unless parent is the head.
func (h *Hub) rewindTo(parent ledger.BlockRef) {
	if parent == h.window.getHead() {
		return
	}
	if known, _ := h.window.findRef(parent.Height); known == parent && parent.Height >= h.renderer.FinalHeight {
		for _, replaced := range h.window.getBlocksAbove(parent.Height) {
			h.outdateParties(replaced)
		}
		for _, channel := range h.channels {
			if channel.isValue() || h.isAheadOfWindow(channel) {
				continue
			}
			h.broadcastMessage(channel, h.encodePosition(channel.topic, api.MessageRollback, parent))
			channel.book = nil
		}
		return
	}
	// The node skipped blocks or replays old ones. Going on would lose or repeat updates silently.
	// A new subscription restores the skipped blocks, and a value needs none of them.
	gap := render.NewError(api.CodeBehind,
		"this node has skipped blocks after block %d; subscribe again with the last cursor", h.window.getHead().Height)
	for _, channel := range h.channels {
		if channel.isValue() {
			if channel.IsAccountValue() {
				h.outdateAccountValue(channel)
			}
			continue
		}
		message := encodeMessage(api.StreamMessage{Type: api.MessageError, Topic: channel.name, Error: gap})
		for subscriber := range channel.subscribers {
			h.queueMessage(subscriber, message)
			h.removeSubscription(subscriber, channel.name)
		}
	}
	h.window = window{base: parent, followsGap: true}
	h.renderer.FinalHeight = 0
}

// isAheadOfWindow reports whether c has sent the book of a block that the window has yet to reach.
// The window's forks and progress are then in that book's past.
func (h *Hub) isAheadOfWindow(c *channel) bool {
	return c.book != nil && c.book.asOf.Height > h.window.getHead().Height
}

// refreshBook sends the changes of a book topic. The state may be ahead of the window's head.
func (h *Hub) refreshBook(channel *channel) {
	depth, asOf, err := h.readDepth(0, channel.Market, api.StreamBookDepth)
	if err != nil {
		return // The node is syncing. The first block after that sends the difference.
	}
	if channel.book != nil && asOf.Height <= channel.book.asOf.Height {
		return // Updates ascend. A fork ends above the branch that it replaces, and its tip sends the difference.
	}
	current := &book{asOf: asOf, depth: depth}
	change := current.encodeChange(h.getRenderer(), channel.topic, channel.book)
	if channel.book = current; change != nil {
		h.broadcastBook(channel, change)
	}
}

// prepareBroadcast returns text as the next message of c.
func (c *channel) prepareBroadcast(text []byte) outgoingMessage {
	c.idleBlockCount = 0
	if c.Prefix == api.TopicAccountPrefix || c.IsAccountValue() {
		return outgoingMessage{text: text}
	}
	c.lastBroadcast = newSharedMessage(c.name, text, c.lastBroadcast)
	return c.lastBroadcast
}

// broadcastMessage queues text, unless it is nil, for every subscriber of c.
func (h *Hub) broadcastMessage(c *channel, text []byte) {
	if text == nil {
		return
	}
	message := c.prepareBroadcast(text)
	for subscriber := range c.subscribers {
		h.queueOutgoing(subscriber, message)
	}
}

// broadcastState queues text, which brings a book or a shared value up to date, and returns it. A subscriber with a backlog
// instead gets the result of getSnapshot, in place of the topic's messages that it has not received.
func (h *Hub) broadcastState(c *channel, text []byte, getSnapshot func(broadcast outgoingMessage) outgoingMessage) outgoingMessage {
	message := c.prepareBroadcast(text)
	message.shared.isState = true
	for subscriber := range c.subscribers {
		if subscriber.dropStates(c.name) {
			h.queueOutgoing(subscriber, getSnapshot(message))
		} else {
			h.queueOutgoing(subscriber, message)
		}
	}
	return message
}
