package blockserver

import (
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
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

func (s *forkStream) encodeWholeDifference(block *ledgersim.Block) ledgerapi.Frame {
	isMissing := func(orphan *ledgersim.Block) bool { return !s.carriesWhole(orphan) || s.regional.hasSentShards(orphan) }
	return s.encoder.getWholeDifference(block, slices.DeleteFunc(slices.Clone(s.orphans), isMissing))
}

// PrepareFork computes the wire forms of a fork's blocks at the same time, which each stream would need one after another.
// The fork replaces blocks of tip. It does nothing for a branch that is no fork, or that needs the store.
func (e *Encoder) PrepareFork(tip feed.Tip, branch []*ledgersim.Block) {
	if len(branch) < 2 || tip.NeedsStore(branch, e.getProfile()) {
		return
	}
	var encoding sync.WaitGroup
	defer encoding.Wait()
	replacements, head := branch[:len(branch)-1], branch[len(branch)-1]
	for _, block := range replacements {
		encoding.Go(func() { e.PrepareBlock(block) })
		encoding.Go(func() { e.getWholeDifference(block, tip[len(tip)-len(replacements):]) })
	}
	e.GetEncodings(head, false).getCompressed()
	e.PrepareBlock(head)
}

// getWholeDifference shares its result with the streams that have carried the same orphans.
func (e *Encoder) getWholeDifference(block *ledgersim.Block, orphans []*ledgersim.Block) ledgerapi.Frame {
	var hashes [ledger.FinalityDepth]ledger.Hash
	var bases [][]byte
	for index, orphan := range orphans {
		hashes[index], bases = orphan.Hash, append(bases, orphan.Encoded)
	}
	if len(bases) == 0 {
		return ledgerapi.Frame{}
	}
	getFrame, _ := e.GetEncodings(block, false).wholeDifferences.LoadOrStore(hashes,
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
