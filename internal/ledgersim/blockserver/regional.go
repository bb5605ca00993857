package blockserver

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// In the fast profile, a replica divides a block among the signers near it, so that its link carries two copies and not
// one for each of them. journal/regional-shards.md has the measurements.
const (
	// regionalCopyBytesMin, the size of all whole copies together, takes 17 ms at 1 Gbit/s. The second hop would use up a smaller gain.
	regionalCopyBytesMin = 2 << 20
	// regionalRoundTripMax to the replica also bounds the delay between two owners.
	regionalRoundTripMax = 15 * time.Millisecond
	// regionalOwnersMin keeps an owner's shards of full blocks below the rate at which its peers read.
	regionalOwnersMin = 8
)

// regionalStreams holds the signers' streams that accept regional shards. The zero value is ready for concurrent use.
type regionalStreams struct {
	mutex   sync.Mutex
	streams []*regionalStream
}

// regionalStream is one of them. Only its own goroutine uses sentHashes, and changes key, under the mutex of regionalStreams.
type regionalStream struct {
	key     ledger.PublicKey
	request *http.Request
	// nearHeight is the last block that the stream has reached within regionalRoundTripMax of the replica, or 0.
	nearHeight atomic.Uint64
	// sentHashes names the last blocks that the stream has carried as regional shards: at least the orphans of a fork.
	sentHashes []ledger.Hash
}

// addRegionalStream returns nil unless a signer has sent request to a replica of the fast profile, without a proxy.
func (e *Encoder) addRegionalStream(request *http.Request) *regionalStream {
	key, isDirect := httpapi.FindDirectSigner(request)
	if !isDirect || e.EncodeRegionalShards == nil || e.getProfile() != ledger.ProfileFast {
		return nil
	}
	added := &regionalStream{key: key, request: request}
	e.region.mutex.Lock()
	defer e.region.mutex.Unlock()
	e.region.streams = append(e.region.streams, added)
	return added
}

func (r *regionalStreams) removeStream(removed *regionalStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams = slices.DeleteFunc(r.streams, func(stream *regionalStream) bool { return stream == removed })
}

// updateKey follows a rotation, because the other owners exchange shards only with current keys. It reports whether stream still has one.
func (r *regionalStreams) updateKey(stream *regionalStream) (isSigner bool) {
	key, isSigner := httpapi.FindCurrentKey(stream.request, stream.key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isSigner {
		stream.key = key
	} else {
		stream.nearHeight.Store(0)
	}
	return isSigner
}

// listOwners returns the distinct keys of the near streams that are no further below height than a fork leaves them.
func (r *regionalStreams) listOwners(height uint64) (owners []ledger.PublicKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range r.streams {
		if nearHeight := stream.nearHeight.Load(); nearHeight > 0 && nearHeight+ledger.FinalityDepth+1 >= height {
			owners = append(owners, stream.key)
		}
	}
	slices.SortFunc(owners, ledger.PublicKey.Compare)
	owners = slices.Compact(owners)
	return owners[:min(len(owners), ledger.AuthorityKeysMax)]
}

func (e *Encoder) encodeRegionalShards(block *ledgersim.Block, encodings *Encodings) *shard.Set {
	owners := e.region.listOwners(block.Height)
	if len(owners) < regionalOwnersMin || len(owners)*len(block.Encoded) < regionalCopyBytesMin {
		return nil
	}
	frame := encodings.getCompressed()
	if len(owners)*len(frame.Payload) < regionalCopyBytesMin {
		return nil
	}
	if frame.Kind != ledgerapi.FrameCompressedBlock {
		frame.Payload = compression.Compress(block.Encoded)
	}
	set, err := e.EncodeRegionalShards(block, frame.Payload, owners)
	if err != nil {
		e.logger.Warn("sending a block without regional shards", "height", block.Height, "error", err)
	}
	return set
}

// hasSentShards accepts a nil stream.
func (s *regionalStream) hasSentShards(block *ledgersim.Block) bool {
	return s != nil && slices.Contains(s.sentHashes, block.Hash)
}

// writeRegionalShards sends the client's regional shards of block, if it has any. isComplete is then set unless the
// block has other shards too, which the signers outside the region may need from this client.
func (r blockResponse) writeRegionalShards(block *ledgersim.Block, headHeight uint64) (isComplete bool, _ error) {
	stream := r.regional
	if stream == nil || r.countLagBlocks(block) > ledger.FinalityDepth || !r.encoder.region.updateKey(stream) {
		return false, nil
	}
	if roundTrip, found := httpserve.GetRoundTripMin(stream.request); found && roundTrip <= regionalRoundTripMax {
		stream.nearHeight.Store(block.Height)
	}
	// Each branch of a split has only half of the streams.
	if slices.ContainsFunc(r.feed.ListRecentBlocks(block.Height), func(other *ledgersim.Block) bool { return other.Hash != block.Hash }) {
		return false, nil
	}
	encodings := r.encoder.GetEncodings(block, false)
	set := encodings.getRegionalShards()
	if set == nil {
		return false, nil
	}
	var updates []shard.Update
	for _, index := range set.Manifest.ListOwnedIndexes(stream.key) {
		updates = append(updates, set.GetUpdate(index))
	}
	if len(updates) == 0 {
		return false, nil
	}
	stream.sentHashes = append(stream.sentHashes[max(0, len(stream.sentHashes)-2*ledger.FinalityDepth):], block.Hash)
	err := r.writeScheduled(block, r.encodeShardFrames(updates, headHeight))
	return err == nil && encodings.GetShards() == nil, err
}
