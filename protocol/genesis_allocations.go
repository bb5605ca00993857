package protocol

import (
	"iter"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// typicalAmountBytes exceeds the mean encoded size of a balance.
const typicalAmountBytes = 4

// PackAllocations empties Allocations, which must be valid, and keeps them in about a third of the memory. The methods of g
// return the same results, but its JSON form then lacks the allocations.
func (g *Genesis) PackAllocations() {
	g.packedAllocations, g.Allocations = slices.Clone(g.appendAllocations(nil)), nil
}

// CountAllocations is the length of Allocations, also after PackAllocations.
func (g *Genesis) CountAllocations() int {
	if g.packedAllocations == nil {
		return len(g.Allocations)
	}
	return int(codec.NewReader(g.packedAllocations).ReadUint())
}

// AllAllocations iterates over Allocations, also after PackAllocations. The caller must neither modify nor keep the balances.
func (g *Genesis) AllAllocations() iter.Seq[Allocation] {
	if g.packedAllocations == nil {
		return slices.Values(g.Allocations)
	}
	return func(yield func(Allocation) bool) {
		var allocation Allocation
		reader := codec.NewReader(g.packedAllocations)
		for range reader.ReadUint() {
			reader.ReadFixed(allocation.Owner[:])
			allocation.Balances = allocation.Balances[:0]
			for range reader.ReadUint() {
				allocation.Balances = append(allocation.Balances, reader.ReadUint())
			}
			if !yield(allocation) {
				return
			}
		}
	}
}

func (g *Genesis) appendAllocations(buffer []byte) []byte {
	if g.packedAllocations != nil {
		return append(buffer, g.packedAllocations...)
	}
	buffer = codec.AppendCount(buffer, len(g.Allocations))
	buffer = slices.Grow(buffer, len(g.Allocations)*(ledger.AddressSize+typicalAmountBytes*g.CountPrimaryAssets()))
	for _, allocation := range g.Allocations {
		buffer = codec.AppendUints(append(buffer, allocation.Owner[:]...), allocation.Balances)
	}
	return buffer
}
