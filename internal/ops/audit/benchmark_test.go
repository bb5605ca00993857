package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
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
		if expectViolations(b, auditor.BuildReport(Conditions{})); len(auditor.Bids.HeldBySequence) != 1_000_000 {
			b.Fatalf("%d bids rest, expected a million", len(auditor.Bids.HeldBySequence))
		}
	}
}
