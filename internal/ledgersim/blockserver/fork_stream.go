package blockserver

import (
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// forkStream sends each replacement of a fork as its difference from the orphans, so that the link carries little more than the new head.
// The shards of a large replacement follow that head, for a signer that lacks an orphan.
type forkStream struct {
	blockResponse
	allowsShardDifferences, allowsWholeDifferences bool
	// recent holds the last blocks of the stream, which a fork can replace, and orphans those that the last fork replaced.
	recent, orphans []*ledgersim.Block
	deferred        []ledger.BlockUpdate
}

func (s *forkStream) writeUpdate(update ledger.BlockUpdate) error {
	if update.Encoded != nil {
		block, err := ledgersim.WrapBlock(s.feed.ChainID, update.Encoded)
		if err != nil {
			return err
		}
		if frame := s.encodeDifference(block); frame.Payload != nil {
			if frame.HeadHeight = update.HeadHeight; frame.Kind == ledgerapi.FrameShard {
				s.deferred = append(s.deferred, update)
			}
			return s.writeScheduled(block, frame.Encode)
		}
	}
	updates := append([]ledger.BlockUpdate{update}, s.deferred...)
	s.deferred = nil
	for _, next := range updates {
		if err := s.blockResponse.writeUpdate(next); err != nil {
			return err
		}
	}
	return nil
}

// encodeDifference records block. The frame has no payload if block replaces no other, or has too little in common with the orphans.
func (s *forkStream) encodeDifference(block *ledgersim.Block) ledgerapi.Frame {
	switch isReplacement, isWhole := s.recordBlock(block), s.carriesWhole(block); {
	case isReplacement && isWhole && s.allowsWholeDifferences && len(block.Encoded) >= compressionBytesMin:
		return s.encodeWholeDifference(block)
	case isReplacement && !isWhole && s.allowsShardDifferences:
		return ledgerapi.Frame{Kind: ledgerapi.FrameShard, Payload: s.encodeShardDifference(block)}
	}
	return ledgerapi.Frame{}
}

func (s *forkStream) carriesWhole(block *ledgersim.Block) bool {
	return s.query.format == ledgerapi.FormatCompressed || len(block.Encoded) < shard.GetBlockBytesMin(s.encoder.getProfile())
}

func (s *forkStream) recordBlock(block *ledgersim.Block) (isReplacement bool) {
	if index := slices.IndexFunc(s.recent, func(sent *ledgersim.Block) bool { return sent.Height >= block.Height }); index >= 0 {
		s.recent, s.orphans = s.recent[:index], slices.Clone(s.recent[index:])
	}
	isFinal := s.countLagBlocks(block) > ledger.FinalityDepth
	if isFinal { // An old block has memory of its own, which only its download is charged for.
		s.recent, s.orphans = nil, nil
		return false
	}
	s.recent = slices.Concat(s.recent[max(0, len(s.recent)+1-ledger.FinalityDepth):], []*ledgersim.Block{block})
	if len(s.orphans) == 0 || block.Height > s.orphans[len(s.orphans)-1].Height {
		s.orphans = nil
	}
	return s.orphans != nil
}

// encodeWholeDifference shares its result with the streams that have carried the same orphans.
func (s *forkStream) encodeWholeDifference(block *ledgersim.Block) ledgerapi.Frame {
	var hashes [ledger.FinalityDepth]ledger.Hash
	var bases [][]byte
	for _, orphan := range s.orphans {
		if s.carriesWhole(orphan) && !s.regional.hasSentShards(orphan) {
			hashes[len(bases)] = orphan.Hash
			bases = append(bases, orphan.Encoded)
		}
	}
	if len(bases) == 0 {
		return ledgerapi.Frame{}
	}
	getFrame, _ := s.encoder.GetEncodings(block, false).wholeDifferences.LoadOrStore(hashes,
		sync.OnceValue(func() ledgerapi.Frame { return ledgerapi.EncodeDifferenceFrame(block.Encoded, bases...) }))
	return getFrame.(func() ledgerapi.Frame)()
}

func (s *forkStream) encodeShardDifference(block *ledgersim.Block) []byte {
	encodings := s.encoder.GetEncodings(block, false)
	encodings.differenceOnce.Do(func() {
		var encoding sync.WaitGroup
		defer encoding.Wait()
		for _, later := range s.feed.GetStreamTips()[0] { // The stream needs their shards next.
			if later.Height > block.Height {
				encoding.Go(func() { s.encoder.GetEncodings(later, false).GetShards() })
			}
		}
		encodings.difference = s.computeDifference(block, encodings.GetShards())
	})
	return encodings.difference
}

func (s *forkStream) computeDifference(block *ledgersim.Block, set *shard.Set) []byte {
	if set == nil {
		return nil
	}
	var orphans [][]byte
	for _, orphan := range s.orphans {
		orphans = append(orphans, orphan.Encoded)
	}
	difference, err := shard.ComputeDifference(s.feed.ChainID, block.Encoded, orphans...)
	// Each owner gets a copy. Together they may take half as much of the link as the shards.
	if err != nil || difference.CountBytes() > min(set.Manifest.PayloadBytes/len(set.Manifest.Owners), shard.DataBytesMax) {
		return nil
	}
	return shard.Update{Manifest: set.Manifest, Difference: difference}.AppendTo(nil)
}
