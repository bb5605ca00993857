package replication

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/compression"
)

// The leader sends large entries in chunks to the nearest follower, and the followers forward each chunk in the order
// of their distance. Every other follower also gets a redundant copy from the leader, last chunk first, until it
// acknowledges the entries. So no failure of a follower or a link needs to be detected (journal/raft-forwarding.md).

const (
	// transferBytesMin takes 3 ms at 100 Mbit/s, so compressing or forwarding less gains nothing.
	transferBytesMin = 32 << 10
	// A redundant copy yields to the nearest follower's and shares the link with the shards, until promotionDelay after its start.
	promotionDelay = 750 * time.Millisecond
)

// transfer is the entries of one append on their way to one follower.
type transfer struct {
	compressedEntries
	term, lastIndex uint64
	// isCommitted is set for a follower that catches up. The others have these entries.
	isCommitted bool
	// acknowledge ends the transfer, once the follower has stored the entries.
	acknowledge context.CancelFunc
}

// payloadCache compresses the entries of an append once for all followers. The zero value is ready for concurrent use.
type payloadCache struct {
	mutex sync.Mutex
	// A leader's term and a range of indexes determine the entries.
	key      [3]uint64
	compress func() (compressedEntries, error)
	// compressDifference is nil until a link has the bases of those entries. Its result has no payload if they have no difference.
	compressDifference func() (compressedEntries, error)
}

type compressedEntries struct {
	payloadID payloadID
	payload   []byte
}

func compressPayload(message *raftpb.Message) (compressedEntries, error) {
	if message == nil {
		return compressedEntries{}, nil
	}
	encoded, err := proto.Marshal(message)
	payload := compression.Compress(encoded)
	return compressedEntries{sha256.Sum256(payload), payload}, err
}

// compressEntries returns the entries of message, as their difference from bases if they have one. bases is nil, or the result of listBases.
func (c *payloadCache) compressEntries(message *raftpb.Message, codec DifferenceCodec, bases [][]byte) (compressedEntries, error) {
	entries := message.Entries
	c.mutex.Lock()
	if key := [...]uint64{message.GetTerm(), message.GetIndex(), uint64(len(entries))}; key != c.key {
		c.key, c.compressDifference = key, nil
		c.compress = sync.OnceValues(func() (compressedEntries, error) { return compressPayload(&raftpb.Message{Entries: entries}) })
	}
	if bases != nil && c.compressDifference == nil {
		c.compressDifference = sync.OnceValues(func() (compressedEntries, error) { return compressPayload(encodeDifference(codec, entries[0], bases)) })
	}
	compress, compressDifference := c.compress, c.compressDifference
	c.mutex.Unlock()
	if bases != nil {
		if difference, err := compressDifference(); err != nil || difference.payload != nil {
			return difference, err
		}
	}
	return compress()
}

// newAppendWriter returns writeAppend for one connection.
func (l *link) newAppendWriter() writeFunc[*raftpb.Message] {
	var carried carriedEntries
	return func(ctx context.Context, connection *websocket.Conn, message *raftpb.Message) error {
		bases := carried.listBases(message.Entries)
		if connection.Subprotocol() == differenceProtocol && l.peers.Differences != nil {
			carried.recordEntries(message.Entries)
		}
		return l.writeAppend(ctx, connection, message, bases)
	}
}

// writeAppend passes large entries to writeTransfers, so that a later append, which announces the commit, need not wait for them.
func (l *link) writeAppend(ctx context.Context, connection *websocket.Conn, message *raftpb.Message, bases [][]byte) error {
	start := frame{kind: kindMessage}
	started := &transfer{term: message.GetTerm(), lastIndex: message.GetIndex() + uint64(len(message.Entries))}
	var payloadErr, messageErr error
	if proto.Size(message) >= transferBytesMin {
		started.compressedEntries, payloadErr = l.peers.payloads.compressEntries(message, l.peers.Differences, bases)
		started.isCommitted = message.GetCommit() >= started.lastIndex
		start.kind, start.payloadID, message.Entries = kindTransferStart, started.payloadID, nil
	}
	start.data, messageErr = proto.Marshal(message)
	if err := cmp.Or(payloadErr, messageErr); err != nil {
		return err
	}
	l.scheduler.RecordRaftBytes(len(start.data))
	if err := writeBinary(ctx, connection, start.encode()); err != nil || start.kind == kindMessage {
		return err
	}
	select {
	case l.transfers <- started:
	case <-ctx.Done():
	}
	return nil
}

func (l *link) writeTransfer(ctx context.Context, connection *websocket.Conn, current *transfer) error {
	unacknowledged, acknowledge := context.WithCancel(ctx)
	defer acknowledge()
	current.acknowledge = acknowledge
	l.currentTransfer.Store(current)
	defer l.currentTransfer.Store(nil)
	route := l.listRoute()
	isRedundant := current.isCommitted || len(route) == 0 || int(route[0]) != l.index
	beforePromotion, cancel := context.WithTimeout(unacknowledged, promotionDelay)
	defer cancel()
	chunks := slices.Collect(slices.Chunk(current.payload, chunkBytes))
	for sentCount := 0; sentCount < len(chunks) && unacknowledged.Err() == nil; sentCount++ {
		chunk := frame{kind: kindChunk, payloadID: current.payloadID, chunkIndex: len(chunks) - 1 - sentCount, chunkCount: len(chunks)}
		if !isRedundant {
			chunk.chunkIndex, chunk.route = sentCount, route[1:]
		}
		chunk.data = chunks[chunk.chunkIndex]
		if !isRedundant || beforePromotion.Err() != nil || l.scheduler.ReserveBytes(beforePromotion, egress.ClassSigner, len(chunk.data)) != nil {
			_ = l.scheduler.ReserveBytes(ctx, egress.ClassRaft, len(chunk.data)) // The write fails too if ctx has ended.
		}
		if err := writeBinary(ctx, connection, chunk.encode()); err != nil {
			return err
		}
	}
	return writeBinary(ctx, connection, frame{kind: kindTransferEnd, payloadID: current.payloadID}.encode())
}

// listRoute returns the indexes of the connected replicas, nearest first. Learners are last, so that no commit waits for one.
func (l *link) listRoute() (indexes []byte) {
	for _, other := range l.allLinks {
		if other != nil && other.isConnected.Load() {
			indexes = append(indexes, byte(other.index))
		}
	}
	slices.SortFunc(indexes, func(a, b byte) int {
		return cmp.Compare(l.allLinks[a].getRouteRank(), l.allLinks[b].getRouteRank())
	})
	return indexes[:min(len(indexes), replicaCountMax)]
}

func (l *link) getRouteRank() int64 {
	if l.isLearner.Load() {
		return int64(pingTimeout) + l.roundTripMin.Load()
	}
	return l.roundTripMin.Load()
}

// observeMessage ends the current transfer if message, which comes from the link's replica, acknowledges it.
func (l *link) observeMessage(message *raftpb.Message) {
	current := l.currentTransfer.Load()
	if current != nil && message.GetType() == raftpb.MsgAppResp && !message.GetReject() &&
		message.GetTerm() == current.term && message.GetIndex() >= current.lastIndex {
		current.acknowledge()
	}
}

func (l *link) writeForwardedChunk(ctx context.Context, connection *websocket.Conn, chunk frame) error {
	if err := l.scheduler.ReserveBytes(ctx, egress.ClassRaft, len(chunk.data)); err != nil {
		return err
	}
	return writeBinary(ctx, connection, chunk.encode())
}
