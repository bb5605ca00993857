package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// ResolveAnchors compares the anchors of verified candidates with the final blocks up to finalHeight, so that
// AdmitCandidates need not read them. It needs no Ledger, and calls findFinalHash once for each distinct height.
func ResolveAnchors(candidates []Candidate, finalHeight uint64, findFinalHash func(uint64) (ledger.Hash, bool)) {
	hashes := map[uint64]ledger.Hash{}
	for index := range candidates {
		offered := candidates[index].entry
		if candidates[index].refusal != nil || offered.Anchor.Hash.IsZero() || offered.Anchor.Height > finalHeight {
			continue
		}
		hash, isCached := hashes[offered.Anchor.Height]
		if !isCached {
			hash, _ = findFinalHash(offered.Anchor.Height) // A missing block has the zero hash, which no anchor has.
			hashes[offered.Anchor.Height] = hash
		}
		offered.isAnchorResolved, offered.isAnchorFinal = true, hash == offered.Anchor.Hash
	}
}

// hasStoredAnchor reports whether offered is anchored below the blocks that l has in memory.
func (l *Ledger) hasStoredAnchor(offered *entry) bool {
	return !offered.Anchor.Hash.IsZero() && offered.Anchor.Height < l.blocks[0].Height && l.options.FindFinalHash != nil
}

// checkStoredAnchor reads the store only for an anchor that was not final at ResolveAnchors.
func (l *Ledger) checkStoredAnchor(offered *entry) *refusal {
	if !l.hasStoredAnchor(offered) {
		return nil
	}
	if !offered.isAnchorResolved {
		hash, found := l.options.FindFinalHash(offered.Anchor.Height)
		offered.isAnchorResolved, offered.isAnchorFinal = true, found && hash == offered.Anchor.Hash
	}
	if !offered.isAnchorFinal {
		return newAnchorRefusal(offered.Anchor)
	}
	return nil
}

func newAnchorRefusal(anchor ledger.BlockRef) *refusal {
	return newRefusal(ledger.SubmitUnknownAnchor, "block %d with hash %s is not on the chain", anchor.Height, anchor.Hash)
}
