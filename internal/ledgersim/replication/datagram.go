package replication

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"net"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/codec"
)

// Keepalives travel by UDP, because TCP sends nothing new while its acknowledgements are in a full queue.

// datagramKey authenticates the replicas' datagrams.
type datagramKey []byte

func (k datagramKey) computeTag(content []byte) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write(content)
	return mac.Sum(nil)
}

func (k datagramKey) encodeDatagram(message *raftpb.Message, sequence uint64) ([]byte, error) {
	encoded, err := proto.Marshal(message)
	content := codec.AppendBytes(codec.AppendUint(nil, sequence), encoded)
	return append(k.computeTag(content), content...), err
}

func (k datagramKey) decodeDatagram(datagram []byte) (_ *raftpb.Message, sequence uint64, _ error) {
	if len(datagram) < sha256.Size || !hmac.Equal(datagram[:sha256.Size], k.computeTag(datagram[sha256.Size:])) {
		return nil, 0, errors.New("the datagram has no valid tag")
	}
	reader, message := codec.NewReader(datagram[sha256.Size:]), new(raftpb.Message)
	sequence = reader.ReadUint()
	err := proto.Unmarshal(reader.ReadBytes("message", len(datagram)), message)
	return message, sequence, errors.Join(err, reader.Finish())
}

// getDatagramSequence returns the Unix time in nanoseconds by a clock that never decreases in this process.
func (g *Group) getDatagramSequence() uint64 {
	return uint64(g.startTime.UnixNano()) + uint64(time.Since(g.startTime))
}

// sendDatagram may lose message. It sends nothing to a replica that has never been connected.
func (g *Group) sendDatagram(message *raftpb.Message) {
	datagram, err := g.Peers.getDatagramKey().encodeDatagram(message, g.getDatagramSequence())
	if address := g.links[message.GetTo()-1].datagramAddress.Load(); err == nil && address != nil {
		// The deadline keeps a full send buffer from stopping Raft's loop.
		_ = g.Peers.Datagrams.SetWriteDeadline(time.Now().Add(TickInterval / replicaCountMax))
		_, _ = g.Peers.Datagrams.WriteTo(datagram, address)
	}
}

// receiveDatagrams echoes probes and fills g.keepalives until ctx ends. It ignores a replayed keepalive, which would prevent the replacement of a dead leader.
func (g *Group) receiveDatagrams(ctx context.Context) error {
	const datagramBytesMax = 256
	context.AfterFunc(ctx, func() { _ = g.Peers.Datagrams.Close() })
	buffer, newestBySender := make([]byte, datagramBytesMax), map[uint64][]uint64{}
	for {
		length, _, err := g.Peers.Datagrams.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		message, sequence, err := g.Peers.getDatagramKey().decodeDatagram(buffer[:length])
		order := []uint64{message.GetTerm(), sequence}
		switch sender := g.receiver.findLink(int(message.GetFrom()) - 1); {
		case err != nil || sender == nil || int(message.GetTo())-1 != g.Peers.Index:
		case message.GetType() == probeType:
			message.Type, message.From, message.To = echoType.Enum(), message.To, message.From
			g.sendDatagram(message)
		case message.GetType() == echoType:
			g.handleEcho(sender, message)
		case sender.mayBeCongested() && slices.Compare(order, newestBySender[message.GetFrom()]) > 0:
			newestBySender[message.GetFrom()] = order
			offerValue(g.keepalives, message)
		}
	}
}
