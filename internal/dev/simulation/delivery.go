package simulation

import (
	"errors"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// stream is one call of FollowShards.
type stream struct {
	channel
	// queue holds the received updates that the engine has not accepted yet.
	queue []shard.Update
}

// cachingVerifier decodes each block once for all nodes.
type cachingVerifier struct {
	*replay.Verifier
	blocks map[string]*replay.VerifiedBlock
}

func (v cachingVerifier) VerifyBlock(encoded []byte) (verified *replay.VerifiedBlock, err error) {
	if v.blocks[string(encoded)] == nil {
		v.blocks[string(encoded)], err = v.Verifier.VerifyBlock(encoded)
	}
	return v.blocks[string(encoded)], err
}

// shardServer is the ledger's part in block delivery.
type shardServer struct {
	uplink
	// blockBytesMin is the size from which a block has shards. Some runs lower it, since few blocks are large.
	blockBytesMin int
	sets          map[ledger.Hash]*shard.Set
	// regionalSets is indexed by region.
	regionalSets map[ledger.Hash][]*shard.Set
}

// encodeShards precedes the streaming of blocks, whose parent had custody's authority owners.
func (s *simulation) encodeShards(blocks []*ledgersim.Block, owners *ledger.Authority) {
	for _, block := range blocks {
		if len(block.Encoded) >= s.shards.blockBytesMin && s.shards.sets[block.Hash] == nil {
			s.result.Counts["sharded_blocks"]++
			s.shards.sets[block.Hash] = requireValue(shard.EncodeBlock(s.network.ChainID, s.ledger.producer, block.Encoded, owners))
		}
	}
}

// encodeRegionalShards divides three in four blocks among each region's nodes, whatever their size and whether the nodes work.
func (s *simulation) encodeRegionalShards(blocks []*ledgersim.Block) {
	s.shards.regionalSets = map[ledger.Hash][]*shard.Set{}
	for _, block := range blocks {
		if s.regions == nil || block.Height%4 == 0 {
			continue
		}
		s.result.Counts["regional_blocks"]++
		owners, payload := make([][]ledger.PublicKey, len(s.regions.Names)), compression.Compress(block.Encoded)
		for _, n := range s.nodes {
			owners[s.regions.getRegion(n)] = append(owners[s.regions.getRegion(n)], n.keys[0].PublicKey())
		}
		sets := make([]*shard.Set, len(owners))
		for region, keys := range owners {
			if len(keys) > 0 {
				sets[region] = requireValue(shard.EncodeRegionalBlock(s.network.ChainID, s.ledger.producer, block.Encoded, payload, keys))
			}
		}
		s.shards.regionalSets[block.Hash] = sets
	}
}

// addOtherShards returns branch, followed by the head of a split's other branch if that has shards.
func (s *simulation) addOtherShards(branch, other []*ledgersim.Block) []*ledgersim.Block {
	if len(other) == 0 || s.shards.sets[other[len(other)-1].Hash] == nil {
		return branch
	}
	return slices.Concat(branch, other[len(other)-1:])
}

func (n *node) listPublicKeys() (keys []ledger.PublicKey) {
	for _, key := range n.keys {
		keys = append(keys, key.PublicKey())
	}
	return keys
}

// updateStream closes the block stream, or opens one from the engine's final block.
func (p *process) updateStream() {
	if !p.canReachLedger() {
		p.stream = nil
		return
	}
	if p.stream != nil {
		return
	}
	p.stream = new(stream)
	p.stream.deliverInput(p, p.nowMs+p.drawLedgerDelayMs(), p.controller.HandleLedgerConnect)
	p.streamBlocks(p.ledger.blocks[p.engine.GetHeights().Final+1:])
}

func (p *process) streamBlocks(blocks []*ledgersim.Block) {
	current, headHeight := p.stream, p.ledger.Head().Height
	if current == nil {
		return
	}
	head := p.ledger.blocks[headHeight]
	var updates []shard.Update
	for _, block := range blocks {
		if sets := p.shards.regionalSets[block.Hash]; sets != nil {
			set := sets[p.regions.getRegion(p.node)]
			updates = append(updates, listUpdates(set, set.Manifest.ListOwnedIndexes(p.node.listPublicKeys()...))[1:]...)
			if p.shards.sets[block.Hash] == nil {
				continue
			}
		}
		isFinal := block.Height <= ledger.ComputeFinalHeight(headHeight)
		if set := p.shards.sets[block.Hash]; set == nil || (isFinal && set.Manifest.PayloadBytes < shard.FinalBlockBytesMin) {
			updates = append(updates, shard.Update{Block: block.Encoded})
		} else {
			updates = append(updates, listUpdates(set, set.Manifest.ListOwnedIndexes(p.node.listPublicKeys()...))...)
		}
	}
	// The height stands for a probe, which can succeed although the stream then fails.
	current.deliverInput(p, p.transmitUpdates(updates)+p.drawStreamDelayMs(), func() {
		if head.GetEpoch() > 0 { // Otherwise the engine has no use for it.
			requireValue(p.engine.HandleLedgerHead(head.Encoded))
		}
		p.controller.ObserveLedgerHead(head.GetEpoch(), headHeight)
		current.queue = append(current.queue, updates...)
	})
}

func listUpdates(set *shard.Set, indexes []int) []shard.Update {
	updates := []shard.Update{{Manifest: set.Manifest}}
	for _, index := range indexes {
		updates = append(updates, set.GetUpdate(index))
	}
	return updates
}

func (p *process) transmitUpdates(updates []shard.Update) (sentAtMs uint64) {
	sizeBytes := 0
	for _, update := range updates {
		header, _ := ledger.DecodeHeader(update.Block) // The zero header of a shard names no block.
		if set := p.shards.sets[header.ComputeHash(p.network.ChainID)]; set != nil {
			sizeBytes += set.Manifest.PayloadBytes // The ledger compresses a large whole block too.
		} else {
			sizeBytes += len(update.AppendTo(nil))
		}
	}
	return p.transmitBytes(&p.shards.uplink, sizeBytes)
}

// runEngine offers the queued updates to the engine and carries out its output.
func (p *process) runEngine() {
	for p.stream != nil && len(p.stream.queue) > 0 {
		err := p.engine.HandleStreamUpdate(p.stream.queue[0])
		if errors.Is(err, delivery.ErrHeightNotOpen) {
			break
		}
		if err != nil {
			p.reportViolation("node %d refused an update of the ledger's stream: %v", p.node.index, err)
		}
		p.stream.queue = p.stream.queue[1:]
	}
	p.scheduleNextBlock()
	output := p.engine.TakeOutput()
	for _, message := range output.Messages {
		for _, payload := range faulty.FilterShards(p.node.shardMode, message.Payload) {
			if p.node.mode != faulty.Silent {
				p.sendMessage(message.To, payload, func(to *process) messageHandler { return to.engine.HandleMessage })
			}
		}
	}
	if output.Report != nil {
		p.controller.HandleDeliveryReport(*output.Report)
	}
	for _, request := range output.Fetches {
		if !slices.Contains(p.fetches, request) {
			p.fetchShards(request)
		}
	}
	p.fetches = output.Fetches
	p.scheduleWake(&p.engineWakeAtMs, output.WakeAtMs)
}

func (p *process) fetchShards(request *delivery.Fetch) {
	if request.Kind == delivery.FetchBlock {
		p.fetchBlock(request)
		return
	}
	p.result.Counts["shard_fetches"]++
	listFetchedUpdates := func() []shard.Update {
		if len(request.Indexes) > 0 {
			return listUpdates(p.shards.sets[request.Block.Hash], request.Indexes)
		}
		if block := p.ledger.blocks[request.Block.Height]; block.Hash == request.Block.Hash {
			return []shard.Update{{Block: block.Encoded}}
		}
		return nil
	}
	callLedger(p, listFetchedUpdates, func(updates []shard.Update) {
		p.scheduleAt(p.transmitUpdates(updates), func() {
			p.handleInput(func() {
				for _, update := range updates {
					requireValue(update, p.engine.HandleFetchedUpdate(update))
				}
				p.engine.FinishFetch(request)
			})
		})
	})
}

func (p *process) fetchBlock(request *delivery.Fetch) {
	p.result.Counts["backfill_fetches"]++
	callLedger(p, func() []byte { return p.ledger.blocks[request.Block.Height].Encoded }, func(encoded []byte) {
		p.scheduleAt(p.transmitUpdates([]shard.Update{{Block: encoded}}), func() {
			p.handleInput(func() { p.engine.FinishBlockFetch(request, encoded) })
		})
	})
}

func (p *process) scheduleNextBlock() {
	if p.nextBlock != nil {
		return
	}
	block := p.engine.TakeBlock()
	if block == nil {
		return
	}
	p.nextBlock, p.delayedUntilMs = block, p.nowMs+p.node.blockDelayMs
	p.scheduleAt(p.delayedUntilMs+p.blockApplyMs, func() {
		p.handleInput(func() {
			if p.nextBlock == block { // Otherwise the chain has been replaced.
				p.nextBlock = nil
				p.applyBlock(block.VerifiedBlock)
			}
		})
	})
}
