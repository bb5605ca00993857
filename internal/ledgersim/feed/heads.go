package feed

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ErrLostBlocks is the error of a chain that lacks a block with a signed header.
var ErrLostBlocks = errors.New("the ledger's directory lacks published blocks")

// CheckHeads wraps ErrLostBlocks if verified headers prove that the chain that ends with tip has lost a block.
// Fewer than ledgerapi.SignedHeadsMax differing headers are an ordinary fork.
func (f *Feed) CheckHeads(tip Tip, headers []ledger.Header) error {
	if height := headers[len(headers)-1].Height; height > tip.GetHead().Height {
		return fmt.Errorf("%w: block %d is signed, and the chain ends at %d", ErrLostBlocks, height, tip.GetHead().Height)
	}
	own, err := f.LoadHeader(tip, headers[0].Height)
	if err == nil && own != headers[0] && len(headers) == ledgerapi.SignedHeadsMax {
		return fmt.Errorf("%w: another block %d is signed and final", ErrLostBlocks, own.Height)
	}
	return err
}

// LoadHeads returns the signed headers from lastHeight's final block to lastHeight.
func (f *Feed) LoadHeads(tip Tip, lastHeight uint64) (heads ledgerapi.SignedHeads, _ error) {
	for height := ledger.ComputeFinalHeight(lastHeight); height <= lastHeight; height++ {
		encoded, err := f.LoadBlock(tip, height)
		if err != nil {
			return heads, err
		}
		heads.Headers = append(heads.Headers, ledger.CutSignedHeader(encoded))
	}
	return heads, nil
}
