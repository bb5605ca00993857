package delivery

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// linkBytesPerMs is 88 Mbit/s. Below the link's rate no queue forms, so a signature never waits behind
	// shards, and a shard that has become unnecessary is not yet in a socket.
	linkBytesPerMs = 11_000
	linkBurstMs    = 10
	// The rate for one peer is below that at which its transport reads, which counts at least messageBytesMin.
	peerBytesPerMs  = 4_000
	peerBurstMs     = 250
	messageBytesMin = 8 << 10
	// blockCopiesPerPeerMax times a block's size is the most that one peer is sent of it.
	blockCopiesPerPeerMax = 4
)

// pacer is a leaky bucket. Its zero value is empty.
type pacer struct{ emptyAtUs uint64 }

func (p *pacer) addBytes(sizeBytes, bytesPerMs, nowMs uint64) {
	p.emptyAtUs = max(p.emptyAtUs, nowMs*1000) + sizeBytes*1000/bytesPerMs
}

// computeReadyTimeMs returns the time from which the bucket holds at most burstMs of data.
func (p *pacer) computeReadyTimeMs(burstMs uint64) uint64 {
	return max(p.emptyAtUs/1000, burstMs) - burstMs
}

// The classes of uploads, in descending priority.
const (
	classOwnShards = iota
	classRequests
	classUnelectedPeers
	classCount
)

// uploader shares the node's link among its peers, in round-robin order within each class.
type uploader struct {
	pacer
	nextPeerIndexes [classCount]int
}

// upload is the state of sending to one peer.
type upload struct {
	pacer
	// isIdle is set while nothing is due to the peer.
	isIdle bool
	// requestedShards holds the latest request for each of at most statusHeightsMax manifests, oldest first.
	requestedShards []*shardRequest
	// requestedChain holds the heights that remain. chunkOffset bytes of block chunkedHash have been sent.
	requestedChain chainRequest
	chunkedHash    ledger.Hash
	chunkOffset    int
}

func (e *Engine) uploadData() {
	for class := range classCount {
		nextIndex := &e.uploader.nextPeerIndexes[class]
		for skippedCount := 0; skippedCount < len(e.peers); *nextIndex++ {
			recipient := e.peers[*nextIndex%len(e.peers)]
			skippedCount++
			if recipient.isIdle || recipient.isElected == (class == classUnelectedPeers) {
				continue
			}
			if !e.checkDeadline(e.uploader.computeReadyTimeMs(linkBurstMs)) {
				return
			}
			if e.checkDeadline(recipient.computeReadyTimeMs(peerBurstMs)) && e.uploadNext(recipient, class) {
				skippedCount = 0
			}
		}
		*nextIndex = 0
	}
}

// uploadNext sends at most one message of class.
func (e *Engine) uploadNext(to *peer, class int) (isSent bool) {
	if isSent = e.forwardOwnShard(to); isSent || class == classOwnShards {
		return isSent
	}
	to.isIdle = !e.serveShard(to) && !e.servePassthrough(to) && !e.serveChain(to)
	return !to.isIdle
}

// maySend reports whether to lacks the block and has not exhausted its share of it.
func maySend(to *peer, block *entry, blockBytes int) bool {
	return to.status.lacksBlock(block) && block.sentBytes[to.key] < blockCopiesPerPeerMax*max(blockBytes, shard.BlockBytesMin)
}

// sendData sends a part of a block of blockBytes. A block that is too large for linkBytesPerMs implies faster
// links, and its shards are spread over a quarter of the interval.
func (e *Engine) sendData(to *peer, block *entry, blockBytes int, content message) {
	payload := content.appendTo(nil)
	block.sentBytes[to.key] += len(payload)
	e.uploader.addBytes(uint64(len(payload)), max(linkBytesPerMs, 2*uint64(blockBytes)/(e.view.IntervalMs/4)), e.nowMs)
	to.addBytes(uint64(max(len(payload), messageBytesMin)), peerBytesPerMs, e.nowMs)
	e.sendMessage(to, payload)
}

func (e *Engine) sendShard(to *peer, of *coding, index int) (dataBytes uint64) {
	sent := of.sentIndexes[to.connectionID]
	sent.add(index)
	of.sentIndexes[to.connectionID] = sent
	e.sendData(to, of.entry, of.manifest.BlockBytes, &shardUpdate{shard.Update{Manifest: of.manifest, Shard: of.shards[index]}})
	return uint64(len(of.shards[index].Data))
}

// forwardOwnShard sends the lowest own shard that the peer accepts, lacks and has not been sent. A peer that
// lacks a final block requests it, and so downloads only the half of the shards that it needs.
func (e *Engine) forwardOwnShard(to *peer) (isSent bool) {
	lastHeight := min(to.status.heightMax, e.store.heightMax)
	for height := max(to.status.finalHeight, e.store.finalHeight) + 1; height <= lastHeight; height++ {
		for _, block := range e.store.entries[height] {
			for _, coded := range block.codings {
				sent := coded.sentIndexes[to.connectionID]
				for _, index := range coded.ownedIndexes {
					if coded.shards[index] != nil && !sent.has(index) && maySend(to, block, coded.manifest.BlockBytes) {
						e.counters.ForwardedBytes += e.sendShard(to, coded, index)
						return true
					}
				}
			}
		}
	}
	return false
}

func (e *Engine) findCoding(height uint64, root ledger.Hash) *coding {
	for _, block := range e.store.entries[height] {
		for _, coded := range block.codings {
			if coded.manifest.Root == root {
				return coded
			}
		}
	}
	return nil
}

func (c *coding) isComplete() bool { return c.shardCount >= c.manifest.CountRequiredShards() }

// canServe also holds for a block that regional shards or a difference have completed.
func (c *coding) canServe() bool {
	return c.isComplete() || (c.entry.encoded != nil && !c.hasOtherCompressor)
}

func (u *upload) addShardRequest(request *shardRequest) {
	u.requestedShards = slices.DeleteFunc(u.requestedShards, func(earlier *shardRequest) bool { return earlier.root == request.root })
	if len(u.requestedShards) < statusHeightsMax {
		u.requestedShards, u.isIdle = append(u.requestedShards, request), false
	}
}

func (e *Engine) serveShard(to *peer) (isSent bool) {
	for len(to.requestedShards) > 0 && !e.serveShardRequest(to, to.requestedShards[0]) {
		if rest := to.requestedShards[0]; rest.indexes != (indexSet{}) {
			e.sendMessage(to, (*shardRefusal)(rest).appendTo(nil))
		}
		to.requestedShards = to.requestedShards[1:]
	}
	return len(to.requestedShards) > 0
}

func (e *Engine) serveShardRequest(to *peer, request *shardRequest) (isSent bool) {
	requested := e.findCoding(request.height, request.root)
	if requested == nil || !requested.canServe() || !maySend(to, requested.entry, requested.manifest.BlockBytes) {
		return false
	}
	for index := range requested.shards {
		if request.indexes.has(index) && (requested.shards[index] != nil || (requested.canServe() && e.rebuildShards(requested) == nil)) {
			request.indexes.remove(index)
			e.counters.ServedBytes += e.sendShard(to, requested, index)
			return true
		}
	}
	return false
}

// rebuildShards stores every shard, so it runs at most once for a coding.
func (e *Engine) rebuildShards(of *coding) (err error) {
	var set *shard.Set
	if of.isComplete() {
		set, err = of.manifest.RebuildSet(of.shards)
	} else {
		set, err = of.manifest.RecomputeSet(of.entry.encoded)
		of.hasOtherCompressor = err != nil
	}
	if err != nil {
		return err
	}
	e.store.addBytes(of.entry, (len(of.shards)-of.shardCount)*of.manifest.ComputeShardBytes())
	of.shardCount = len(of.shards)
	for index := range of.shards {
		of.shards[index] = set.GetUpdate(index).Shard
	}
	return nil
}

// serveChain sends the next part of the first requested block that the peer lacks: its manifest if the node
// can serve its shards, and otherwise a chunk. Only small blocks may precede the peer's accepted heights.
func (e *Engine) serveChain(to *peer) (isSent bool) {
	request := &to.requestedChain
	request.firstHeight = max(request.firstHeight, e.store.oldestHeight, to.status.finalHeight+1)
	for ; request.firstHeight <= min(request.lastHeight, e.store.headHeight); request.firstHeight++ {
		block := e.store.findChainEntry(request.firstHeight)
		if !maySend(to, block, len(block.encoded)) {
			continue
		}
		if block.Height > to.status.heightMax && (len(block.codings) > 0 || len(block.encoded) >= shard.BlockBytesMin) {
			return false
		}
		content, isLast := e.buildNextPart(to, block)
		if isLast {
			request.firstHeight++
		}
		e.sendData(to, block, len(block.encoded), content)
		return true
	}
	return false
}

func (e *Engine) buildNextPart(to *peer, block *entry) (content message, isLast bool) {
	for _, coded := range block.codings {
		if coded.isComplete() && !e.stream.lacksShards { // Peers request no shards from a node that announces lacksShards.
			return &shardUpdate{shard.Update{Manifest: coded.manifest}}, true
		}
	}
	if to.chunkedHash != block.hash {
		to.chunkedHash, to.chunkOffset = block.hash, 0
	}
	start, end := to.chunkOffset, min(to.chunkOffset+chunkBytesMax, len(block.encoded))
	to.chunkOffset = end
	e.counters.ServedBytes += uint64(end - start)
	isLast = end == len(block.encoded)
	return &blockChunk{offset: uint64(start), isLast: isLast, data: block.encoded[start:end]}, isLast
}
