package replication

import (
	"net/http"
	"slices"
	"sync"

	"github.com/coder/websocket"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/util/compression"
)

// assembledPayloadsMax covers the two transfers that a connection can have open, and forwarded chunks that precede them.
const assembledPayloadsMax = 4

// receiver is the other end of the other replicas' links. It is safe for concurrent use.
type receiver struct {
	// links is Group.links.
	links             []*link
	inbox, keepalives chan<- *raftpb.Message
	differences       DifferenceCodec
	// prepareCommand is Config.PrepareCommand.
	prepareCommand func(command []byte)

	mutex    sync.Mutex
	payloads *simplelru.LRU[payloadID, *payloadAssembly]
	// queues holds, for each connection, an append whose entries are incomplete and the messages behind it. Raft would
	// answer a reordered append by asking for the entries again.
	queues map[*websocket.Conn][]*queuedMessage
	// carried holds the entries that each connection has delivered last.
	carried map[*websocket.Conn]carriedEntries
}

type payloadAssembly struct {
	chunks       [][]byte
	missingCount int
}

type queuedMessage struct {
	*raftpb.Message
	// payloadID is zero if the message has no transfer.
	payloadID payloadID
}

func newReceiver(links []*link, inbox chan<- *raftpb.Message) *receiver {
	payloads, _ := simplelru.NewLRU[payloadID, *payloadAssembly](assembledPayloadsMax, nil) // It fails only for a size below 1.
	return &receiver{
		links: links, inbox: inbox, payloads: payloads,
		queues: map[*websocket.Conn][]*queuedMessage{}, carried: map[*websocket.Conn]carriedEntries{},
	}
}

func (g *Group) receiveMessages(writer http.ResponseWriter, request *http.Request) {
	connection, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{differenceProtocol, framedProtocol, keepaliveProtocol}})
	if err != nil {
		return // Accept has answered.
	}
	defer connection.CloseNow()
	defer g.receiver.removeQueue(connection)
	connection.SetReadLimit(messageBytesMax)
	for {
		if _, encoded, err := connection.Read(g.lifetime); err != nil || g.receiver.handleEncoded(connection, encoded) != nil {
			return
		}
	}
}

func (r *receiver) removeQueue(connection *websocket.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.queues, connection)
	delete(r.carried, connection)
}

func (r *receiver) handleEncoded(connection *websocket.Conn, encoded []byte) error {
	if protocol := connection.Subprotocol(); protocol == differenceProtocol || protocol == framedProtocol {
		received, err := decodeFrame(encoded)
		if err != nil {
			return err
		}
		return r.handleFrame(connection, received)
	}
	message := new(raftpb.Message)
	if err := proto.Unmarshal(encoded, message); err != nil {
		return err
	}
	sender := r.findLink(int(message.GetFrom()) - 1)
	if sender != nil {
		sender.observeMessage(message)
	}
	if connection.Subprotocol() != keepaliveProtocol {
		if sender != nil {
			sender.inboundControls.Store(connection)
		}
		offerValue(r.inbox, message)
	} else if sender != nil {
		offerValue(r.keepalives, message)
	}
	return nil
}

func (r *receiver) findLink(index int) *link {
	if index < 0 || index >= len(r.links) {
		return nil
	}
	return r.links[index]
}

func (r *receiver) handleFrame(connection *websocket.Conn, received frame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch queue := r.queues[connection]; received.kind {
	case kindMessage, kindTransferStart:
		message := new(raftpb.Message)
		if err := proto.Unmarshal(received.data, message); err != nil || len(queue) == queuedMessagesMax {
			return err
		}
		r.queues[connection] = append(queue, &queuedMessage{message, received.payloadID})
	case kindChunk:
		r.forwardChunk(received)
		r.storeChunk(received)
	case kindTransferEnd:
		if len(queue) > 0 && queue[0].payloadID == received.payloadID {
			r.queues[connection] = slices.Delete(queue, 0, 1)
		}
	case kindPadding:
	}
	return r.deliverMessages()
}

func decompressMessage(compressed []byte) (*raftpb.Message, error) {
	encoded, err := compression.Decompress(compressed, messageBytesMax)
	if err != nil {
		return nil, err
	}
	message := new(raftpb.Message)
	return message, proto.Unmarshal(encoded, message)
}

// forwardChunk passes chunk to the first connected replica of its route.
func (r *receiver) forwardChunk(chunk frame) {
	for position, index := range chunk.route {
		if next := r.findLink(int(index)); next != nil && next.isConnected.Load() {
			chunk.route = chunk.route[position+1:]
			offerValue(next.forwardedChunks, chunk)
			return
		}
	}
}

func (r *receiver) storeChunk(chunk frame) {
	assembly, found := r.payloads.Get(chunk.payloadID)
	if !found || len(assembly.chunks) != chunk.chunkCount {
		assembly = &payloadAssembly{chunks: make([][]byte, chunk.chunkCount), missingCount: chunk.chunkCount}
		r.payloads.Add(chunk.payloadID, assembly)
	}
	if assembly.chunks[chunk.chunkIndex] == nil {
		assembly.chunks[chunk.chunkIndex] = chunk.data
		assembly.missingCount--
	}
}

// deliverMessages empties each queue up to its first incomplete append.
func (r *receiver) deliverMessages() error {
	for connection, queue := range r.queues {
		for len(queue) > 0 {
			first := queue[0]
			assembly, found := r.payloads.Get(first.payloadID)
			if first.payloadID != (payloadID{}) && (!found || assembly.missingCount > 0) {
				break
			}
			queue = slices.Delete(queue, 0, 1)
			r.queues[connection] = queue
			carried := r.carried[connection]
			if found {
				payload, err := decompressMessage(slices.Concat(assembly.chunks...))
				if err != nil {
					return err
				}
				if carried.rebuildEntries(r.differences, payload) != nil {
					continue
				}
				if first.Entries = payload.Entries; r.prepareCommand != nil && len(first.Entries) > 0 {
					go r.prepareCommand(first.Entries[0].Data)
				}
			}
			carried.recordEntries(first.Entries)
			r.carried[connection] = carried
			offerValue(r.inbox, first.Message)
		}
	}
	return nil
}
