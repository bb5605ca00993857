package history

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
)

func newEmptyRecords() []record {
	return []record{
		new(Block), new(Trade), new(Fill), new(Order), new(Deposit), new(TokenTransfer), new(Payout),
		new(Rejection), new(Transaction), new(Candle), new(manifest),
	}
}

func FuzzDecodeRecord(f *testing.F) {
	for _, empty := range newEmptyRecords() {
		f.Add(encodeRecord(empty))
	}
	origin := Origin{Height: 7, TransactionID: ledger.Hash{1}}
	f.Add(
		encodeRecord(
			&Transaction{
				Operations: []Operation{{HasOrder: true, Deposit: &Deposit{Origin: origin}, Payout: &Payout{Origin: origin}}},
			},
		),
	)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for index, decoded := range newEmptyRecords() {
			if decodeRecord(encoded, decoded) != nil {
				continue
			}
			canonical, again := encodeRecord(decoded), newEmptyRecords()[index]
			if err := decodeRecord(canonical, again); err != nil || !bytes.Equal(encodeRecord(again), canonical) {
				t.Errorf("%#v does not survive a round trip: %v", decoded, err)
			}
		}
	})
}
