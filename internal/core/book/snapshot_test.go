package book

import (
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestReadRefusesInvalidOrders(t *testing.T) {
	first := Order{ID: 1, Sequence: 1, Remaining: 1}
	for second, expected := range map[Order]string{
		{}:             "is empty",
		{Remaining: 1}: "invalid",
		{Sequence: 2}:  "invalid",
		{Sequence: 2, Remaining: 1, Account: testAccountCount}: "invalid",
		{Sequence: 2, Remaining: 1, Market: testMarketCount}:   "invalid",
		{Sequence: 2, Remaining: 1, Side: protocol.Sell + 1}:   "invalid",
		{Sequence: 1, Remaining: 1}:                            "repeats",
		{Sequence: 2, Remaining: 1, ID: 1}:                     "repeats",
	} {
		reader := codec.NewReader(second.appendTo(first.appendTo(codec.AppendCount(nil, 2))))
		Read(reader, testAccountCount, testMarketCount)
		require.ErrorContains(t, reader.Finish(), expected)
	}
}

func TestReadRefusesAnEmptySlotWhoseAccountOverflowsToZero(t *testing.T) {
	reader := codec.NewReader(append(codec.AppendUint(make([]byte, 6), 1<<32), 0, 0, 0))
	readOrder(reader, testAccountCount, testMarketCount)
	require.ErrorContains(t, reader.Finish(), "invalid")
}
