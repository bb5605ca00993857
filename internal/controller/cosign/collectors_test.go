package cosign

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
)

func listIndexes(bitmap ledger.SignerBitmap) (indexes []int) {
	for index := range ledger.AuthorityKeysMax {
		if bitmap.Has(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestSelectCollectorsDrawsDistinctKeys(t *testing.T) {
	for _, keyCount := range []int{1, CollectorCount - 1, CollectorCount, CollectorCount + 1, ledger.AuthorityKeysMax} {
		authority := newSignerSet(keyCount).authority
		for height := range uint64(50) {
			indexes := listIndexes(SelectCollectors(authority, computeBlockHash(height)))
			if len(indexes) != min(keyCount, CollectorCount) || indexes[len(indexes)-1] >= keyCount {
				t.Fatalf("%d keys gave collectors %v", keyCount, indexes)
			}
		}
	}
}

// 60 of 100 keys hold 27% of the weight. A draw by count would pick only those in 1.4% of the blocks.
func TestSelectCollectorsDrawsByWeight(t *testing.T) {
	const lightKeyCount, drawCount = 60, 5_000
	authority := newSignerSet(100).authority
	for index := lightKeyCount; index < len(authority.Keys); index++ {
		authority.Keys[index].Weight = 4
	}
	missCount, drawnKeys := 0, map[int]bool{}
	for height := range uint64(drawCount) {
		indexes := listIndexes(SelectCollectors(authority, computeBlockHash(height)))
		if indexes[len(indexes)-1] < lightKeyCount {
			missCount++
		}
		for _, index := range indexes {
			drawnKeys[index] = true
		}
	}
	if missCount > 1 || len(drawnKeys) != len(authority.Keys) {
		t.Errorf("%d of %d draws had only light keys, and %d keys were ever drawn", missCount, drawCount, len(drawnKeys))
	}
}

func TestCollectorsNearTheLeaderAreAddedAndNoDrawnOneIsRemoved(t *testing.T) {
	authority := newSignerSet(100).authority
	for _, nearKeyCount := range []int{0, 1, 25, 100} {
		pool := Pool{IsNearLeader: func(key ledger.PublicKey) bool {
			index, _ := authority.FindKey(key)
			return index < nearKeyCount
		}}
		for height := range uint64(200) {
			drawn, selected := listIndexes(SelectCollectors(authority, computeBlockHash(height))), pool.selectCollectors(authority, computeBlockHash(height))
			drawnNearCount, _ := slices.BinarySearch(drawn, nearKeyCount)
			nearCount, _ := slices.BinarySearch(listIndexes(selected), nearKeyCount)
			lacksDrawn := slices.ContainsFunc(drawn, func(index int) bool { return !selected.Has(index) })
			if lacksDrawn || nearCount != max(drawnNearCount, min(NearCollectorCount, nearKeyCount)) {
				t.Fatalf("with %d near keys, the draw %v became %v", nearKeyCount, drawn, listIndexes(selected))
			}
		}
	}
}
