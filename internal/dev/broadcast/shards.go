package main

import (
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// shards runs delivery.Engine on a node, and serves shards on a replica. A node's key starts with its index.
type shards struct {
	*host
	owners    ledger.Authority
	sets      []*shard.Set
	engine    *delivery.Engine
	startTime time.Time
	output    delivery.Output
}

func newShards(h *host) strategy {
	s := &shards{host: h, owners: ledger.Authority{Threshold: 1}, startTime: time.Now()}
	view := delivery.View{Final: startBlock, Sources: map[ledger.PublicKey][]shard.OwnerID{}, TimeoutMs: uint64(repairTimeout.Milliseconds())}
	for index := range h.nodeCount {
		key := ledger.PublicKey{byte(index)}
		s.owners.Keys = append(s.owners.Keys, ledger.WeightedKey{Key: key, Weight: 1})
		view.Sources[key] = []shard.OwnerID{shard.ComputeOwnerID(key)}
	}
	verifier := require.Value(replay.NewVerifier(replaytest.NewGenesis(1, 0)))
	s.engine = delivery.New(delivery.Config{ChainID: replaytest.ChainID, Verifier: verifier, Keys: []ledger.PublicKey{{byte(h.index)}}}, view)
	h.scheduleEvent(h.phase, time.Second, func() {
		for index, owner := range s.owners.Keys {
			s.engine.SetConnected(owner.Key, h.index < h.nodeCount && index != h.index)
		}
		s.runStep(func() {})
	})
	return s
}

func (s *shards) prepareBlock(encoded []byte) func() {
	set := require.Value(shard.EncodeBlock(replaytest.ChainID, replaytest.ProducerKey(), encoded, &s.owners))
	s.sets = append(s.sets, set)
	return func() {
		for index := range set.Manifest.ShardCount {
			if owner := index % s.nodeCount; s.getRegion(owner) == s.getRegion(s.index) {
				s.sendMessage(owner, set.GetUpdate(index).AppendTo(nil))
			}
		}
	}
}

func (s *shards) handleMessage(from int, payload []byte) {
	switch {
	case s.index >= s.nodeCount: // A fetch is a height and shard indexes, one byte each.
		for _, index := range payload[1:] {
			s.sendMessage(from, s.sets[payload[0]-1].GetUpdate(int(index)).AppendTo(nil))
		}
	case from >= s.nodeCount:
		s.runStep(func() { require.Value(0, s.engine.HandleStreamUpdate(require.Value(shard.DecodeUpdate(payload)))) })
	default:
		s.runStep(func() { require.Value(0, s.engine.HandleMessage(ledger.PublicKey{byte(from)}, payload)) })
	}
}

func (s *shards) runStep(input func()) {
	s.engine.AdvanceTime(uint64(time.Since(s.startTime).Milliseconds()))
	input()
	for block := s.engine.TakeBlock(); block != nil; block = s.engine.TakeBlock() {
		s.reportBlock(block.Source().Height)
	}
	output := s.engine.TakeOutput()
	for _, message := range output.Messages {
		s.sendMessage(int(message.To[0]), message.Payload)
	}
	for _, request := range output.Fetches {
		if !slices.Contains(s.output.Fetches, request) {
			encoded := []byte{byte(request.Block.Height)}
			for _, index := range request.Indexes {
				encoded = append(encoded, byte(index))
			}
			s.sendMessage(s.nodeCount+s.getRegion(s.index), encoded)
		}
	}
	if output.WakeAtMs != 0 && output.WakeAtMs != s.output.WakeAtMs {
		s.scheduleEvent(s.phase, time.Duration(output.WakeAtMs)*time.Millisecond-time.Since(s.startTime), func() { s.runStep(func() {}) })
	}
	s.output = output
}
