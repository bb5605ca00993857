package controller_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestEveryPeerIsSentEveryAttestationOnce(t *testing.T) {
	const nodeCount, blockCount = 100, 60
	for intervalMs, messagesPerBlockMax := range map[uint64]uint64{250: 4, 3_000: nodeCount - 1} {
		genesis := replaytest.NewGenesis(nodeCount, 0)
		producer := replaytest.NewProducer(genesis)
		node := controller.New(controller.Config{Genesis: genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}},
			require.Value(replay.New(genesis)))
		for _, operator := range genesis.Operators[1:] {
			node.HandlePeerConnect(operator.SigningKey)
		}
		attestedHeights := map[ledger.PublicKey]uint64{}
		takeOutput := func() controller.Output {
			output := node.TakeOutput()
			for _, message := range output.Messages {
				for _, attestation := range require.Value(controller.DecodeContent(message.Payload)).Attestations {
					attestedHeights[message.To]++
					if attestation.Height != attestedHeights[message.To] {
						t.Fatalf("a peer is sent height %d, expected %d", attestation.Height, attestedHeights[message.To])
					}
				}
			}
			return output
		}
		for height := uint64(1); height <= blockCount; height++ {
			node.AdvanceTime(height * intervalMs)
			require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(producer.Produce()))))
			output := takeOutput()
			if len(output.Messages) > 4 {
				t.Fatalf("%d attestation messages compete with the signatures", len(output.Messages))
			}
			if output.WakeAtMs < (height+1)*intervalMs {
				node.AdvanceTime(output.WakeAtMs)
				takeOutput()
			}
			if count := node.GetCounters().MessagesSent; count > height*messagesPerBlockMax {
				t.Fatalf("%d blocks of %d ms caused %d messages, expected at most %d each",
					height, intervalMs, count, messagesPerBlockMax)
			}
		}
		node.AdvanceTime(takeOutput().WakeAtMs)
		if takeOutput().WakeAtMs != 0 {
			t.Error("the timer is set although nothing remains to be sent")
		}
		for _, operator := range genesis.Operators[1:] {
			if height := attestedHeights[operator.SigningKey]; height != blockCount-ledger.FinalityDepth {
				t.Fatalf("with blocks of %d ms a peer was sent heights up to %d", intervalMs, height)
			}
		}
	}
}

func TestLaggingNodeComparesAttestationsThatArriveEarly(t *testing.T) {
	n := newTestNetwork(t, 2)
	n.nodes[0].lagBlocks = 10
	n.produceBlocks(19)
	for index, latestHeight := range []uint64{18, 8} {
		if peer := n.nodes[index].ListPeers()[0]; peer.Agreement != controller.Agrees ||
			peer.Latest.Height > latestHeight || peer.ComparedHeight > 8 {
			t.Errorf("node %d sees its peer as %+v", index, peer)
		}
	}
}

func TestSlowNodeSendsNoAttestationsBetweenFastBlocks(t *testing.T) {
	n := newTestNetwork(t, 8)
	n.produceBlocks(3)
	slow := n.nodes[0]
	slow.lagBlocks = 20
	countBefore := slow.GetCounters().MessagesSent
	n.produceBlocks(20)
	if slow.GetCounters().MessagesSent != countBefore {
		t.Errorf("the node sent %d messages while it applied no block", slow.GetCounters().MessagesSent-countBefore)
	}
}

func TestLargestMessageFitsTheLimit(t *testing.T) {
	largest := controller.Content{
		Shares:       slices.Repeat([]cosign.Share{{Sequence: math.MaxUint64}}, cosign.BatchesMax),
		Attestations: slices.Repeat([]protocol.Attestation{{Checkpoint: protocol.Checkpoint{Height: math.MaxUint64}}}, 32),
	}
	if _, err := controller.DecodeContent(largest.Encode()); err != nil || len(largest.Encode()) > controller.MessageBytesMax {
		t.Errorf("the largest message has %d bytes and decodes with error %v", len(largest.Encode()), err)
	}
	largest.Attestations = append(largest.Attestations, protocol.Attestation{})
	if _, err := controller.DecodeContent(largest.Encode()); err == nil {
		t.Error("a message with one more attestation was accepted")
	}
}

func FuzzHandleMessage(f *testing.F) {
	f.Add((&controller.Content{Shares: make([]cosign.Share, 1), Attestations: make([]protocol.Attestation, 1)}).Encode())
	f.Add([]byte{2, 0, 0})
	genesis := replaytest.NewGenesis(4, 0)
	config := controller.Config{Genesis: genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}}
	chain := require.Value(replay.New(genesis))
	f.Fuzz(func(t *testing.T, payload []byte) {
		node := controller.New(config, chain)
		node.ObserveLedgerHeight(0)
		node.TakeOutput()
		if node.HandleMessage(replaytest.SigningKey(1).PublicKey(), payload) != nil {
			return
		}
		if encoded := require.Value(controller.DecodeContent(payload)).Encode(); !bytes.Equal(encoded, payload) {
			t.Errorf("an accepted payload of %d bytes is not canonical", len(payload))
		}
		if output := node.TakeOutput(); len(output.Messages)+len(output.Submissions) > 0 || node.GetStatus().State != controller.Live {
			t.Errorf("one peer's message caused %+v", output)
		}
	})
}
