package replay

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// Ancestry holds the hashes of consecutive blocks, which the signature of the last one authenticates.
type Ancestry struct {
	verifier *Verifier
	hashes   map[ledger.Hash]struct{}
}

// VerifyAncestry checks that the producer signed the last of blocks, and that each other one is the parent of the next.
// It reads only the headers. Its error wraps ErrInvalidBlock.
func (v *Verifier) VerifyAncestry(blocks [][]byte) (*Ancestry, error) {
	ancestry := &Ancestry{verifier: v, hashes: make(map[ledger.Hash]struct{}, len(blocks))}
	var parent ledger.Hash
	for index, encoded := range blocks {
		decodeHeader := ledger.DecodeHeader
		if index == len(blocks)-1 {
			decodeHeader = v.VerifyHeader
		}
		header, err := decodeHeader(encoded)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidBlock, err)
		}
		if index > 0 && header.Parent != parent {
			return nil, fmt.Errorf("%w: block %d names parent %s, expected %s", ErrInvalidBlock, header.Height, header.Parent, parent)
		}
		parent = header.ComputeHash(v.genesis.ChainID)
		ancestry.hashes[parent] = struct{}{}
	}
	return ancestry, nil
}

// VerifyBlock is Verifier.VerifyBlock, but skips the signature of a block of a. A hash does not cover the signature,
// so the caller must not pass that block on as signed.
func (a *Ancestry) VerifyBlock(encoded []byte) (*VerifiedBlock, error) {
	header, err := ledger.DecodeHeader(encoded)
	if _, isAuthenticated := a.hashes[header.ComputeHash(a.verifier.genesis.ChainID)]; err != nil || !isAuthenticated {
		return a.verifier.VerifyBlock(encoded)
	}
	return a.verifier.prepareBlock(encoded)
}
