package exchange_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRestoreRefusesCountsFarAboveTheCeilingsOfTheGenesis(t *testing.T) {
	const count = 4_000_000
	genesis := replaytest.NewGenesis(1, 0)
	state := newTestNetwork(t, genesis).chain.State()
	encoded, outbox := state.EncodeSnapshot(), state.Payouts().AppendTo(nil)
	accountsOffset := len(state.Signers().AppendTo(nil)) + bytes.Index(encoded, state.Signers().AppendTo(nil)) + len(outbox)
	padding := make([]byte, 32*count)
	for field, prefix := range map[string][]byte{
		"batches":        encoded[:accountsOffset-2],
		"queued payouts": encoded[:accountsOffset-1],
		"accounts":       encoded[:accountsOffset],
		"order slots":    slices.Concat(encoded[:accountsOffset], []byte{0}),
	} {
		_, err := exchange.Restore(genesis, slices.Concat(prefix, codec.AppendCount(nil, count), padding))
		require.ErrorContains(t, err, field+" has length 4000000")
	}
}
