package resumption

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// Heads is the end of a chain: up to ledgerapi.SignedHeadsMax linked headers that the producer signed. It is immutable.
// The zero value has no header.
type Heads struct {
	ledgerapi.SignedHeads
	// decoded has one element for each of Headers.
	decoded []ledger.Header
}

// VerifyHeads returns signed as Heads, if producer has signed its headers and they are linked.
func VerifyHeads(signed ledgerapi.SignedHeads, chainID ledger.ChainID, producer ledger.Producer) (Heads, error) {
	decoded, err := signed.Verify(chainID, producer)
	if err != nil {
		return Heads{}, err
	}
	return Heads{signed, decoded}, nil
}

// GetLast returns the newest header, or the zero value.
func (h Heads) GetLast() *ledger.Header {
	if len(h.decoded) == 0 {
		return new(ledger.Header)
	}
	return &h.decoded[len(h.decoded)-1]
}

// FindFinal returns the block that is final at h, unless h has too few headers to name it.
func (h Heads) FindFinal() (_ ledger.BlockRef, found bool) {
	if len(h.decoded) < ledger.FinalityDepth {
		return ledger.BlockRef{}, false
	}
	child := &h.decoded[len(h.decoded)-ledger.FinalityDepth]
	return ledger.BlockRef{Height: child.Height - 1, Hash: child.Parent}, child.Height > 0
}

// Extend returns the heads that end with block, which must be verified. They keep those of h that are its ancestors.
func (h Heads) Extend(chainID ledger.ChainID, block *ledger.Block) Heads {
	end := 1 + slices.IndexFunc(h.decoded, func(header ledger.Header) bool {
		return header.Height+1 == block.Height && header.ComputeHash(chainID) == block.Parent
	})
	start := max(0, end+1-ledgerapi.SignedHeadsMax)
	return Heads{
		ledgerapi.SignedHeads{Headers: append(h.Headers[start:end:end], block.EncodeHeader())},
		append(h.decoded[start:end:end], block.Header),
	}
}

// IsAbove orders heads by epoch and then by height.
func (h Heads) IsAbove(other Heads) bool {
	own, others := h.GetLast(), other.GetLast()
	return cmp.Or(cmp.Compare(own.GetEpoch(), others.GetEpoch()), cmp.Compare(own.Height, others.Height)) > 0
}

// IsLossProvedBy reports whether header, which the producer signed, shows that the ledger has lost a block that is final at h.
// Epochs never decrease along a chain, so a header of a later epoch differs from h's ancestor at its height.
func (h Heads) IsLossProvedBy(header *ledger.Header) bool {
	last := h.GetLast()
	return header.GetEpoch() > last.GetEpoch() && header.Height <= ledger.ComputeFinalHeight(last.Height)
}

// IsContradictedBy reports whether the blocks of h and other differ at a height that is final for both.
func (h Heads) IsContradictedBy(other Heads) bool {
	if len(h.decoded) < ledgerapi.SignedHeadsMax || len(other.decoded) < ledgerapi.SignedHeadsMax {
		return false
	}
	return h.decoded[0].Height == other.decoded[0].Height && h.decoded[1].Parent != other.decoded[1].Parent
}
