package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	streamProbeInterval = time.Second
	// The blocks of cursorMarginMs exceed the lag of a current node.
	cursorMarginMs        = 60_000
	healthCheckInterval   = 10 * time.Second
	reconnectDelayInitial = 50 * time.Millisecond
	topicRetryDelay       = time.Second
	reconnectDelayMax     = 3 * time.Second
	// streamTopicCountMax is a node's limit for one connection.
	streamTopicCountMax = 32
)

var errConsumerStopped = errors.New("consumer stopped the iteration")

// Subscription names a topic, such as api.TopicBookPrefix + "KAL/COIN". With a Cursor it resumes
// after the message or block that the cursor names; without one it starts at the node's head.
type Subscription struct {
	Topic  string
	Cursor string
}

// Subscribe streams the messages of subscriptions. When a connection fails it resumes each topic
// after its last message, on the next node, so no update is lost or repeated. The messages of a node that is not
// known to be current have Stale set.
//
// The iteration ends with an error: the cause of ctx's end, ErrUpdateTooLarge, ErrOtherExchange if no node serves the network of
// WithNetworkID, or an *api.Error for a topic that a node refuses. A node that has just loaded a snapshot cannot resume older cursors, so the error is
// api.CodeCursorExpired only once the others were tried. Then read the state again and subscribe without a cursor.
func (c *Client) Subscribe(ctx context.Context, subscriptions ...Subscription) iter.Seq2[*api.StreamMessage, error] {
	return func(yield func(*api.StreamMessage, error) bool) {
		cursors := make(map[string]string, len(subscriptions))
		for _, subscription := range subscriptions {
			cursors[normalizeTopic(subscription.Topic)] = subscription.Cursor
		}
		rotation, yieldedHeight := streamRotation{isTried: make([]bool, c.caller.Len())}, uint64(0)
		isOtherExchange := make([]bool, c.caller.Len())
		for delay := reconnectDelayInitial; ; delay = backoff.ComputeNext(delay, reconnectDelayInitial, reconnectDelayMax) {
			index := rotation.selectNode(c.caller.GetSelected())
			subscribedCount := 0
			err := c.streamFromNode(ctx, index, cursors, yieldedHeight, func(message *api.StreamMessage) bool {
				yieldedHeight = max(yieldedHeight, message.Height)
				if message.Type == api.MessageSubscribed {
					subscribedCount++
				}
				return yield(message, nil)
			})
			if errors.Is(err, errConsumerStopped) {
				return
			}
			if isOtherExchange[index] = errors.Is(err, ErrOtherExchange); !slices.Contains(isOtherExchange, false) {
				yield(nil, err)
				return
			}
			if subscribedCount == len(cursors) && !errors.Is(err, ErrUpdateTooLarge) {
				rotation.resetAttempts()
				delay = reconnectDelayInitial
			}
			if nodepool.HasCode(err, api.CodeBehind) && c.caller.Len() > 1 {
				err = cmp.Or(c.checkCursorHeights(ctx, index, cursors), err)
			}
			isNodeSpecific := nodepool.HasCode(err, api.CodeCursorExpired) || nodepool.HasCode(err, api.CodeUpgradeRequired) ||
				errors.Is(err, ErrUpdateTooLarge)
			if isNodeSpecific && rotation.recordRefusal(index) {
				err = nil
			} else if !isNodeSpecific && nodepool.IsNodeFailure(err) {
				wait.Sleep(ctx, max(delay, nodepool.GetRetryAfter(err)))
				err = context.Cause(ctx)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			c.caller.Skip(index, nil)
		}
	}
}

// streamRotation makes a stream try every node before it repeats one. The pool alone may return to a live node that refuses the stream.
type streamRotation struct {
	isTried []bool
	// attemptCount counts the connections since the last success, or from the first refusal on.
	attemptCount int
	hasRefusal   bool
}

func (r *streamRotation) resetAttempts() { r.attemptCount, r.hasRefusal = 0, false }

// selectNode returns the first node from index on that this round has not tried.
func (r *streamRotation) selectNode(index int) int {
	if r.attemptCount%len(r.isTried) == 0 {
		clear(r.isTried)
	}
	for r.isTried[index] {
		index = (index + 1) % len(r.isTried)
	}
	r.isTried[index] = true
	r.attemptCount++
	return index
}

// recordRefusal reports whether a node remains untried since the first refusal.
func (r *streamRotation) recordRefusal(index int) (hasUntriedNode bool) {
	if !r.hasRefusal {
		r.attemptCount, r.hasRefusal = 0, true
		r.selectNode(index)
	}
	return r.attemptCount < len(r.isTried)
}

// checkCursorHeights returns api.CodeCursorExpired if the node at index is current and far below a cursor, which another
// node has then overstated.
func (c *Client) checkCursorHeights(ctx context.Context, index int, cursors map[string]string) error {
	var heightMax uint64
	for _, cursor := range cursors {
		block, _ := api.ParseStreamCursor(cursor) // An empty cursor has the height 0.
		heightMax = max(heightMax, block.Height)
	}
	status, err := c.getNodeStatus(ctx, index)
	if err == nil && nodepool.IsCurrent(status) && status.Height < heightMax && status.Height+c.readProfile(ctx).CountBlocks(cursorMarginMs) < heightMax {
		return &api.Error{Status: http.StatusGone, Code: api.CodeCursorExpired, Detail: fmt.Sprintf(
			"the cursor is at block %d, but current nodes have block %d; reload and subscribe without a cursor", heightMax, status.Height)}
	}
	return nil
}

// streamFromNode passes one connection's messages to handle and advances cursors.
func (c *Client) streamFromNode(
	ctx context.Context, index int, cursors map[string]string, yieldedHeight uint64, handle func(*api.StreamMessage) bool,
) error {
	var health streamHealth
	ctx, cancel := c.caller.WatchNode(ctx, index, streamProbeInterval, health.isLive)
	defer cancel()
	status, err := c.checkStreamNode(ctx, index)
	if err != nil {
		return err
	}
	// A node whose status request has failed, as above its rate limit, counts as stale until it reports a status.
	isStatusKnown := status.State != ""
	health.isStale.Store(!nodepool.IsSelectable(status))
	if isStatusKnown && health.isStale.Load() && (status.Height < yieldedHeight || c.selectReplacement(ctx, index)) {
		return nodepool.ErrStale // A snapshot ignores the cursor, so it would replace a newer value.
	}
	connection, err := c.dialStream(ctx, index)
	if err != nil {
		return err
	}
	defer connection.CloseNow()
	health.reader.connection = connection
	go func() {
		defer cancel()
		c.waitForStall(ctx, index, &health)
	}()
	topics := slices.Collect(maps.Keys(cursors))
	_, yieldsStatus := cursors[api.TopicStatus]
	if !yieldsStatus && len(topics) < streamTopicCountMax {
		topics = append(topics, api.TopicStatus)
	}
	if statusIndex := slices.Index(topics, api.TopicStatus); statusIndex > 0 && !isStatusKnown {
		topics[0], topics[statusIndex] = topics[statusIndex], topics[0] // Its answer should precede the snapshots.
	}
	for _, topic := range topics {
		request := api.StreamRequest{Type: api.RequestSubscribe, Topic: topic, Cursor: cursors[topic]}
		if err := wsjson.Write(ctx, connection, request); err != nil {
			return err
		}
	}
	retryTimers := map[string]*time.Timer{}
	for {
		message, err := health.reader.readWholeMessage(ctx)
		if err != nil {
			return err
		}
		if message.Status != nil {
			health.isSelectable.Store(nodepool.IsSelectable(message.Status))
			health.isStale.Store(!nodepool.IsSelectable(message.Status))
		}
		message.Stale = health.isStale.Load()
		if message.Error != nil && message.Error.Code == api.CodeRateLimited && slices.Contains(topics, message.Topic) {
			// A new connection would pay for every topic again, and so never pass the limit.
			request := api.StreamRequest{Type: api.RequestSubscribe, Topic: message.Topic, Cursor: cursors[message.Topic]}
			if previous := retryTimers[message.Topic]; previous != nil {
				previous.Stop()
			}
			retryTimers[message.Topic] = time.AfterFunc(max(nodepool.GetRetryAfter(message.Error), nodepool.AddJitter(topicRetryDelay)), func() {
				_ = wsjson.Write(ctx, connection, request) // The next read reports a failed connection.
			})
			continue
		}
		if message.Topic == api.TopicStatus && !yieldsStatus {
			continue
		}
		if message.Error != nil {
			return fmt.Errorf("topic %s: %w", message.Topic, message.Error)
		}
		if _, isSubscribed := cursors[message.Topic]; isSubscribed && message.Cursor != "" {
			cursors[message.Topic] = message.Cursor
		}
		if !handle(message) {
			return errConsumerStopped
		}
	}
}

// checkStreamNode returns the status of the node at index, which is zero if it is unknown, or the error of CheckNetwork.
func (c *Client) checkStreamNode(ctx context.Context, index int) (*api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, nodepool.RequestTimeout)
	defer cancel()
	status, _ := c.caller.FetchStatus(ctx, index)
	return status, c.caller.CheckNetwork(ctx, index)
}

// selectReplacement reports whether it has found a current node to replace the node at index.
func (c *Client) selectReplacement(ctx context.Context, index int) bool {
	replacementIndex, found := c.caller.FindReplacement(context.WithoutCancel(ctx), index, false)
	if found {
		c.caller.Replace(index, replacementIndex)
	}
	return found
}

// streamHealth replaces the HTTP probes of a stream's node by the status topic and pings.
type streamHealth struct {
	// reader has its connection before isSelectable is set.
	reader       streamReader
	isSelectable atomic.Bool
	// isStale follows the last status from any source, and isSelectable only the status topic.
	isStale atomic.Bool
}

func (h *streamHealth) isLive(ctx context.Context) bool {
	return h.reader.isReceiving() || (h.isSelectable.Load() && h.reader.isConnected(ctx, nodepool.ProbeTimeout))
}

func (c *Client) dialStream(ctx context.Context, index int) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, nodepool.RequestTimeout)
	defer cancel()
	connection, err := c.caller.DialStream(ctx, index, api.StreamPath)
	return connection, nodepool.CheckRouteExists(err)
}

func (c *Client) getNodeStatus(ctx context.Context, index int) (*api.Status, error) {
	status := new(api.Status)
	return status, c.caller.CallNode(ctx, index, nodepool.Call{Target: nodepool.StatusPath, Response: status})
}

// waitForStall returns when the connection is dead or the node applies no blocks. A node that is paused,
// halted or cut off from the ledger never closes its connections.
func (c *Client) waitForStall(ctx context.Context, index int, health *streamHealth) {
	var previous *api.Status
	for wait.Sleep(ctx, healthCheckInterval) {
		status, err := c.getNodeStatus(ctx, index)
		if !nodepool.HasCode(err, api.CodeRateLimited) {
			if err != nil || (previous != nil && status.Height == previous.Height) {
				return
			}
			previous = status
			health.isStale.Store(!nodepool.IsSelectable(status))
		}
		if !health.reader.isConnected(ctx, nodepool.RequestTimeout) {
			return
		}
	}
}

// normalizeTopic returns topic as a node names it in messages, which is the key of its cursor.
func normalizeTopic(topic string) string {
	for _, prefix := range []string{api.TopicBookPrefix, api.TopicTradesPrefix} {
		if market, found := strings.CutPrefix(topic, prefix); found {
			return prefix + normalizeMarket(market)
		}
	}
	return strings.ToLower(topic)
}
