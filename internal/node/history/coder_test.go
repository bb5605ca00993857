package history

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
)

func newEmptyRecords() []record {
	return []record{
		new(Block), new(Trade), new(Fill), new(Order), new(Deposit), new(TokenTransfer), new(Payout),
		new(Rejection), new(Transaction), new(Candle), new(manifest), new(Adjustment), new(indexHeader), new(candleFile),
		&orderGroup{{}},
	}
}

func FuzzDecodeRecord(f *testing.F) {
	for _, empty := range newEmptyRecords() {
		f.Add(encodeRecord(empty))
	}
	f.Add(encodeRecord(&manifest{candleFiles: [][]uint64{{1}}}))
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

func encodeRecord(source record) []byte {
	var encoder coder
	source.codeFields(&encoder)
	return encoder.buffer
}

func FuzzIndexLog(f *testing.F) {
	extractor := newExtractor(replaytest.NewGenesis(1, 0), newReplacementBlock(rand.New(rand.NewPCG(1, 0)), 1, 3))
	f.Add(new(indexBuilder).indexBlock(extractor, extractor.extractRecords()).frames[ClassTrades].entries[0])
	f.Fuzz(func(t *testing.T, log []byte) {
		recovered := segment{class: ClassTrades, firstHeight: 1}
		recovered.indexLog(log)
		for _, key := range recovered.runs[0] {
			if _, _, err := decodeEntry(log[key&offsetMask : recovered.logBytes]); err != nil {
				t.Errorf("key %x names no entry: %v", key, err)
			}
		}
	})
}
