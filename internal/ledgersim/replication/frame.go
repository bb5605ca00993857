package replication

import (
	"crypto/sha256"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

const (
	// chunkBytes takes 5 ms at 100 Mbit/s, which is what each forwarding replica adds to a transfer.
	chunkBytes      = 56 << 10
	chunkCountMax   = messageBytesMax / chunkBytes
	replicaCountMax = consensus.MembersMax
)

type frameKind uint8

const (
	// kindMessage has a Raft message as its data.
	kindMessage frameKind = iota
	// kindTransferStart is kindMessage for an append whose entries are the payload with payloadID.
	kindTransferStart
	// kindChunk is a part of that payload. It comes from the leader or from another follower.
	kindChunk
	// kindTransferEnd follows the last chunk that the sender of kindTransferStart sends.
	kindTransferEnd
	// kindPadding is ignored.
	kindPadding
)

// payloadID is the hash of a payload, which is a compressed Raft message with only entries.
type payloadID [sha256.Size]byte

// frame is one WebSocket message of framedProtocol.
type frame struct {
	kind                   frameKind
	payloadID              payloadID
	chunkIndex, chunkCount int
	// route holds the indexes of the replicas that receive a chunk next, each from the one before it.
	route []byte
	data  []byte
}

func (f frame) encode() []byte {
	encoded := append([]byte{byte(f.kind)}, f.payloadID[:]...)
	encoded = codec.AppendUint(codec.AppendUint(encoded, uint64(f.chunkIndex)), uint64(f.chunkCount))
	return codec.AppendBytes(codec.AppendBytes(encoded, f.route), f.data)
}

// decodeFrame returns a frame that aliases encoded.
func decodeFrame(encoded []byte) (frame, error) {
	reader := codec.NewReader(encoded)
	decoded := frame{kind: frameKind(reader.ReadUint8())}
	reader.ReadFixed(decoded.payloadID[:])
	chunkIndex, chunkCount := reader.ReadUint(), reader.ReadUint()
	if decoded.kind > kindPadding || (decoded.kind == kindChunk && (chunkIndex >= chunkCount || chunkCount > chunkCountMax)) {
		reader.Failf("kind %d with chunk %d of %d is invalid", decoded.kind, chunkIndex, chunkCount)
	}
	decoded.chunkIndex, decoded.chunkCount = int(chunkIndex), int(chunkCount)
	decoded.route, decoded.data = reader.ReadBytes("route", replicaCountMax), reader.ReadBytes("data", messageBytesMax)
	if err := reader.Finish(); err != nil {
		return frame{}, fmt.Errorf("decode a replica's frame: %w", err)
	}
	return decoded, nil
}
