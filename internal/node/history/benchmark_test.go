package history

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newReplacementBlock returns the events of operationCount transactions from a million Zipf-distributed
// traders. Each replaces an order, the costliest operation to index, and one in twenty also trades.
func newReplacementBlock(random *rand.Rand, height uint64, operationCount int) *event.Block {
	traders := rand.NewZipf(random, 1.1, 1, 1_000_000)
	pickTrader := func() ledger.Address {
		index := traders.Uint64() * 0x9e3779b97f4a7c15
		return ledger.Address(
			binary.BigEndian.AppendUint32(
				binary.LittleEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, index), index*3),
				uint32(index*5),
			),
		)
	}
	block := &event.Block{
		Catalog: benchmarkCatalog,
		Source:  &ledger.Block{Header: ledger.Header{Height: height, TimestampMs: 1_800_000_000_000 + 3000*height}},
	}
	block.Height, block.OperationCount = height, operationCount
	binary.BigEndian.PutUint64(block.BlockHash[:], height)
	binary.BigEndian.PutUint64(block.Source.Parent[:], height-1)
	for index := range operationCount {
		sequence := height*uint64(operationCount) + uint64(index)
		placed := event.Order{
			Cause: event.Cause{TransactionIndex: int32(index)}, Owner: pickTrader(), IsNew: true,
			ID: sequence, Sequence: sequence, Price: 3_000 + random.Uint64N(2_000), Quantity: random.Uint64N(100_000),
		}
		replaced := placed
		replaced.IsNew, replaced.Status, replaced.ID = false, event.OrderCancelled, random.Uint64N(sequence)
		block.Orders = append(block.Orders, replaced, placed)
		if index%20 == 0 {
			block.Trades = append(block.Trades, event.Trade{
				Cause:    placed.Cause,
				Market:   protocol.MarketID(random.IntN(6)),
				Sequence: sequence,
				Price:    placed.Price,
				Quantity: placed.Quantity,
				Maker:    event.TradeParty{Owner: pickTrader()},
				Taker:    event.TradeParty{Owner: placed.Owner},
			})
		}
		operation := protocol.ReplaceOrder{
			ID:    replaced.ID,
			Order: protocol.PlaceOrder{ID: placed.ID, Price: placed.Price, Quantity: placed.Quantity},
		}
		transaction := ledger.Transaction{
			Sender:     placed.Owner,
			Sequence:   sequence,
			Operations: protocol.WrapOperations(operation),
		}
		block.Source.Transactions = append(block.Source.Transactions, ledger.IncludedTransaction{Transaction: transaction})
	}
	return block
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStore reports, for each block, the CPU time of the whole process, including compaction and
// the generation of the events, the time until the block is readable, and the disk space. Compaction
// grows with the number of blocks, so fix that with -benchtime.
func BenchmarkStore(b *testing.B) {
	for _, operationCount := range []int{69, 30_000} {
		b.Run(fmt.Sprint(operationCount, "-operations"), func(b *testing.B) {
			directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 0))
			store := New(Options{
				Directory:       directory,
				Genesis:         replaytest.NewGenesis(1, 0),
				Logger:          slog.New(slog.DiscardHandler),
				unsavedBytesMax: math.MaxInt,
			})
			stop := runStore(b, store)
			var indexing time.Duration
			startCPUTime := getProcessCPUTime(b)
			for height := uint64(1); b.Loop(); height++ {
				block := newReplacementBlock(random, height, operationCount)
				_, replaced := store.GetHead()
				publishTime := time.Now()
				store.indexEvents(block)
				<-replaced
				indexing += time.Since(publishTime)
				for len(store.recent.Load().blocks) > min(32, 150_000/operationCount) &&
					!store.manifest.Load().saved.contains(height-ledger.FinalityDepth) {
					time.Sleep(time.Millisecond) // Blocks must not arrive faster than the disk takes them.
				}
			}
			b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()*1e3/float64(b.N), "cpu-ms/op")
			b.ReportMetric(measureLookup(b, store, random).Seconds()*1e6, "lookup-µs")
			stop()
			b.ReportMetric(indexing.Seconds()*1e3/float64(b.N), "readable-ms/op")
			b.ReportMetric(float64(sumFileSizes(b, directory))/float64(b.N*operationCount), "disk-B/operation")
		})
	}
}

// BenchmarkIndexBlock times the steps between a block's events and its being readable.
func BenchmarkIndexBlock(b *testing.B) {
	random, eviction := rand.NewChaCha8([32]byte{}), &event.Block{Catalog: benchmarkCatalog, Source: new(ledger.Block)}
	for sequence := range uint64(20_000) {
		refund := event.QueuedPayout{Cause: event.NoCause}
		_, _ = random.Read(refund.Owner[:])
		_, _ = random.Read(refund.ID[:])
		eviction.Queued = append(eviction.Queued, refund)
		eviction.Orders = append(eviction.Orders,
			event.Order{Cause: event.NoCause, Owner: refund.Owner, Status: event.OrderCancelled, Sequence: sequence})
	}
	replacement, genesis := newReplacementBlock(rand.New(random), 1, 30_000), replaytest.NewGenesis(1, 0)
	for name, block := range map[string]*event.Block{"eviction": eviction, "replacement": replacement} {
		b.Run(name, func(b *testing.B) {
			var builder indexBuilder
			for b.Loop() {
				extractor := newExtractor(genesis, block)
				builder.indexBlock(extractor, extractor.extractRecords())
			}
		})
	}
}

// measureLookup returns the mean time to search for a random transaction id, which no cache has.
func measureLookup(b *testing.B, store *Store, random *rand.Rand) time.Duration {
	const lookupCount = 2000
	startTime := time.Now()
	for range lookupCount {
		var id ledger.Hash
		binary.BigEndian.PutUint64(id[:], random.Uint64())
		if err := store.Read(func(view *View) { view.FindTransaction(id) }); err != nil {
			b.Fatal(err)
		}
	}
	return time.Since(startTime) / lookupCount
}

func sumFileSizes(b *testing.B, directory string) (sizeBytes int64) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		b.Fatal(err)
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			b.Fatal(err)
		}
		sizeBytes += info.Size()
	}
	return sizeBytes
}

var benchmarkCatalog = &replaytest.NewGenesis(1, 0).Catalog
