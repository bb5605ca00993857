package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// Amounts holds base units, indexed by AssetID. It is immutable, and omits trailing zeros, so an asset without fees costs nothing.
type Amounts []uint64

// Get returns the amount of asset.
func (a Amounts) Get(asset protocol.AssetID) uint64 {
	if int(asset) >= len(a) {
		return 0
	}
	return a[asset]
}

// add returns the sums of a and added. They saturate at protocol.AmountMax, which only a total over time can reach.
func (a Amounts) add(added []uint64) Amounts {
	if added = trimZeros(added); len(added) == 0 {
		return a
	}
	sums := make(Amounts, max(len(a), len(added)))
	copy(sums, a)
	for asset, amount := range added {
		sums[asset] = min(sums[asset]+amount, protocol.AmountMax)
	}
	return sums
}

func newAmounts(amounts []uint64) Amounts {
	if amounts = trimZeros(amounts); len(amounts) == 0 {
		return nil
	}
	return slices.Clone(amounts)
}

func trimZeros(amounts []uint64) []uint64 {
	for len(amounts) > 0 && amounts[len(amounts)-1] == 0 {
		amounts = amounts[:len(amounts)-1]
	}
	return amounts
}
