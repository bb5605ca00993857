package stream

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOwnerIndexSelectsEachRecordOnceAndInOrder(t *testing.T) {
	type transfer struct{ index, from, to int }
	getAddress := func(number int) ledger.Address { return ledger.Address{byte(number), byte(number >> 8)} }
	random := rand.New(rand.NewPCG(1, 2))
	for _, ownerCount := range []int{0, 2, 300} {
		records := make([]transfer, 10*ownerCount)
		for index := range records {
			records[index] = transfer{index, random.IntN(ownerCount), random.IntN(ownerCount)}
		}
		index := indexByOwner(records, func(r *transfer) (_, _ ledger.Address) { return getAddress(r.from), getAddress(r.to) })
		for owner := range ownerCount + 1 {
			expected := slices.DeleteFunc(slices.Clone(records), func(r transfer) bool { return r.from != owner && r.to != owner })
			require.Equal(t, true, slices.Equal(expected, index.selectRecords(getAddress(owner))))
		}
		sizeBytes := cap(index.runs)*int(unsafe.Sizeof(ownerRun{})) + 4*cap(index.firstNumbers)
		require.Equal(t, true, sizeBytes <= 4+2*40*len(records))
	}
}

func TestOwnerIndexCopiesTheSelectedRecordsOnce(t *testing.T) {
	type quote [200]byte
	const ladderQuotes, ladderCount = 200, 200
	records := make([]quote, ladderCount*ladderQuotes)
	for index := range records {
		records[index][0] = byte(index / ladderQuotes % 2)
	}
	index := indexByOwner(records, func(q *quote) (_, _ ledger.Address) { return ledger.Address{q[0]}, ledger.Address{q[0]} })
	var selected []quote
	allocatedBytes := countAllocatedBytes(func() { selected = index.selectRecords(ledger.Address{1}) })
	if selectedBytes := len(selected) * len(quote{}); allocatedBytes >= 3*selectedBytes {
		t.Errorf("selecting %d bytes allocated %d", selectedBytes, allocatedBytes)
	}
}
