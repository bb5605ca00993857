package audit

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/bench"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// BenchmarkMillionOrders audits 100 blocks in which a million traders each deposit and rest one bid.
func BenchmarkMillionOrders(b *testing.B) {
	genesis := replaytest.NewGenesis(protocol.SignersMax, 0)
	producer := replaytest.NewProducer(genesis)
	var blocks [][]byte
	for blockIndex := range 100 {
		var transactions []ledger.IncludedTransaction
		for index := range uint64(10_000) {
			trader := ledger.Address{1, byte(blockIndex), byte(index), byte(index >> 8)}
			bid := protocol.PlaceOrder{Market: replaytest.KALUSD, Price: 1_000 - index%500, Quantity: 100}
			transactions = append(transactions, producer.NewDeposit(trader, replaytest.USD, 100, ""),
				producer.NewOperations(trader, bid))
		}
		blocks = append(blocks, producer.Produce(transactions...))
	}
	for b.Loop() {
		auditor := require.Value(New(genesis))
		for _, encoded := range blocks {
			if err := auditor.ApplyBlock(encoded); err != nil {
				b.Fatal(err)
			}
		}
		expectViolations(b, auditor.BuildReport(Conditions{}))
		if len(auditor.Bids.HeldBySequence) != 1_000_000 {
			b.Fatalf("%d bids rest, expected a million", len(auditor.Bids.HeldBySequence))
		}
	}
}

// recordDay returns the genesis and the blocks of a day of Kaldera Market's load.
func recordDay(b *testing.B) (*protocol.Genesis, [][]byte) {
	var recording bytes.Buffer
	require.Value(bench.Record(b.Context(), workload.GenerateTrading(workload.NewDayShape(), 1), &recording, func() {}))
	decoder := gob.NewDecoder(&recording)
	var header struct{ Exchange *protocol.Genesis }
	require.Value(0, decoder.Decode(&header))
	var blocks [][]byte
	for recording.Len() > 0 {
		var block struct{ Encoded []byte }
		require.Value(0, decoder.Decode(&block))
		blocks = append(blocks, block.Encoded)
	}
	return header.Exchange, blocks
}

// BenchmarkDay compares the audit of a whole day with one that resumes an hour before its end.
func BenchmarkDay(b *testing.B) {
	const hourBlocks = 1_200
	genesis, blocks := recordDay(b)
	auditBlocks := func(auditor *Auditor, blocks [][]byte) (state, report []byte) {
		for _, encoded := range blocks {
			require.Value(0, auditor.ApplyBlock(encoded))
			auditor.compactHistory(Conditions{})
		}
		return encodeAuditor(auditor), require.Value(json.Marshal(expectViolations(b, auditor.BuildReport(Conditions{}))))
	}
	saved, _ := auditBlocks(require.Value(New(genesis)), blocks[:len(blocks)-hourBlocks])
	var fullReport, resumedReport []byte
	b.Run("full", func(b *testing.B) {
		for b.Loop() {
			_, fullReport = auditBlocks(require.Value(New(genesis)), blocks)
		}
	})
	b.Run("resumed", func(b *testing.B) {
		for b.Loop() {
			_, resumedReport = auditBlocks(require.Value(decodeState(genesis, bytes.NewReader(saved))), blocks[len(blocks)-hourBlocks:])
		}
		b.ReportMetric(float64(len(saved))/(1<<20), "state-MiB")
	})
	if !bytes.Equal(fullReport, resumedReport) {
		b.Errorf("the resumed report is\n%s\nexpected\n%s", resumedReport, fullReport)
	}
}
