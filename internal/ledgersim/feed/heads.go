package feed

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// LoadHeads returns the signed headers from lastHeight's final block to lastHeight.
func (f *Feed) LoadHeads(tip Tip, lastHeight uint64) (heads ledgerapi.SignedHeads, _ error) {
	for height := ledger.ComputeFinalHeight(lastHeight); height <= lastHeight; height++ {
		if block := tip.FindBlock(height); block != nil {
			heads.Headers = append(heads.Headers, ledger.TrimSignedHeader(block.Encoded))
			continue
		}
		signed, err := f.Chain.LoadSignedHeader(height)
		if err != nil {
			return heads, err
		}
		heads.Headers = append(heads.Headers, signed)
	}
	return heads, nil
}
