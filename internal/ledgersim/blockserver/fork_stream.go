package blockserver

import (
	"io"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// forkStream writes a stream of shards, and sends each replacement of a fork first as its difference from the orphans. The
// signers then need only the new head's shards in time. Those of the replacements follow, for a signer that lacks an orphan.
type forkStream struct {
	blockResponse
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
		if payload := s.encodeDifference(block); payload != nil {
			s.deferred = append(s.deferred, update)
			return s.writeScheduled(block, func(output io.Writer) error {
				return ledgerapi.Frame{Kind: ledgerapi.FrameShard, HeadHeight: update.HeadHeight, Payload: payload}.Encode(output)
			})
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

// encodeDifference records block, and returns its update with a difference, or nil if it replaces no block or has too little in common.
func (s *forkStream) encodeDifference(block *ledgersim.Block) []byte {
	if index := slices.IndexFunc(s.recent, func(sent *ledgersim.Block) bool { return sent.Height >= block.Height }); index >= 0 {
		s.recent, s.orphans = s.recent[:index], slices.Clone(s.recent[index:])
	}
	isFinal := s.countLagBlocks(block) > ledger.FinalityDepth
	if isFinal { // An old block has memory of its own, which only its download is charged for.
		s.recent, s.orphans = nil, nil
		return nil
	}
	s.recent = slices.Concat(s.recent[max(0, len(s.recent)+1-ledger.FinalityDepth):], []*ledgersim.Block{block})
	if len(s.orphans) == 0 || block.Height > s.orphans[len(s.orphans)-1].Height {
		s.orphans = nil
		return nil
	}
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
