package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
)

// typicalEntryBytes sizes a block's arena so that it rarely grows.
const typicalEntryBytes = 104

// indexedBlock is the keys and values of one block, sorted by key. It serves reads until
// the database has the block.
type indexedBlock struct {
	Block
	parent  ledger.Hash
	arena   []byte
	entries []entry
	// candles summarizes the block's trades, indexed by market.
	candles []Candle
	// isSaved, the only mutable field, is set once reads can find the block in the database.
	isSaved atomic.Bool
}

// entry locates a key and the value that follows it in indexedBlock.arena.
type entry struct {
	// keyPrefix is the first eight bytes of the key. It decides most comparisons without a cache miss.
	keyPrefix                         uint64
	keyOffset, valueOffset, endOffset uint32
}

func (b *indexedBlock) getKey(e entry) []byte   { return b.arena[e.keyOffset:e.valueOffset] }
func (b *indexedBlock) getValue(e entry) []byte { return b.arena[e.valueOffset:e.endOffset] }

// getSize returns an estimate of the memory that b takes, in bytes.
func (b *indexedBlock) getSize() int { return 1024 + cap(b.arena) + 24*cap(b.entries) }

// findEntries returns the entries with lowerKey <= key < upperKey.
func (b *indexedBlock) findEntries(lowerKey, upperKey []byte) []entry {
	compareKey := func(e entry, key []byte) int { return bytes.Compare(b.getKey(e), key) }
	start, _ := slices.BinarySearchFunc(b.entries, lowerKey, compareKey)
	count, _ := slices.BinarySearchFunc(b.entries[start:], upperKey, compareKey)
	return b.entries[start : start+count]
}

// indexBlock encodes records, which are the result of e.extractRecords.
func indexBlock(e extractor, records *Records) *indexedBlock {
	entryCount := records.countEntriesMax() + len(e.transactionIDs)
	builder := indexBuilder{
		coder:   coder{buffer: make([]byte, 0, entryCount*typicalEntryBytes)},
		entries: make([]entry, 0, entryCount),
	}
	builder.addEntry(tableBlocks, nil, Position{Height: e.Height}, &records.Block)
	builder.addTrading(records)
	builder.addFunds(records)
	builder.addTransactions(e, records)
	block := &indexedBlock{
		Block: records.Block, parent: records.Parent,
		arena: builder.buffer, entries: builder.entries, candles: summarizeTrades(records.Trades),
	}
	block.sortEntries()
	return block
}

// sortEntries sorts the entries by key. Subjects are mostly hashes, so a counting sort by their first bits
// leaves a large block with few comparisons to make (journal/history-store.md).
func (b *indexedBlock) sortEntries() {
	compareEntries := func(x, y entry) int {
		if x.keyPrefix != y.keyPrefix {
			return cmp.Compare(x.keyPrefix, y.keyPrefix)
		}
		return bytes.Compare(b.getKey(x), b.getKey(y))
	}
	// A bucket is the table byte and subjectBits more, which makes about one bucket for every four entries.
	subjectBits := max(0, bits.Len(uint(len(b.entries)))-8)
	shift, offsets := 56-subjectBits, make([]int32, int(classCount)<<(4+subjectBits)+1)
	for _, e := range b.entries {
		offsets[e.keyPrefix>>shift+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	sorted := make([]entry, len(b.entries))
	for _, e := range b.entries {
		sorted[offsets[e.keyPrefix>>shift]] = e
		offsets[e.keyPrefix>>shift]++
	}
	var start int32
	for _, end := range offsets {
		slices.SortFunc(sorted[start:end], compareEntries)
		start = end
	}
	b.entries = sorted
}

type indexBuilder struct {
	coder
	entries []entry
}

// addEntry adds one key. value may be nil.
func (b *indexBuilder) addEntry(t table, subject []byte, position Position, value record) {
	keyOffset := len(b.buffer)
	b.buffer = appendKey(b.buffer, t, subject, position)
	valueOffset := len(b.buffer)
	if value != nil {
		value.codeFields(&b.coder)
	}
	keyPrefix := binary.BigEndian.Uint64(b.buffer[keyOffset:])
	b.entries = append(b.entries, entry{keyPrefix, uint32(keyOffset), uint32(valueOffset), uint32(len(b.buffer))})
}

// addForBothOwners lists a record under two addresses, or once if they are equal.
func (b *indexBuilder) addForBothOwners(t table, first, second ledger.Address, position Position, value record) {
	b.addEntry(t, first[:], position, value)
	if second != first {
		b.addEntry(t, second[:], position, value)
	}
}

// countEntriesMax bounds the entries of all tables but those of transactions.
func (r *Records) countEntriesMax() int {
	count := 1 + len(r.Trades) + len(r.Fills) + len(r.Paid) + len(r.Rejections) +
		2*(len(r.Deposits)+len(r.TokenTransfers)+len(r.Queued))
	for index := range r.Orders {
		if r.Orders[index].Status != event.OrderOpen {
			count += 2
		}
	}
	return count
}

func (r *Records) getPosition(index int) Position {
	return Position{Height: r.Block.Height, Index: uint32(index)}
}

func (b *indexBuilder) addTrading(records *Records) {
	for index := range records.Trades {
		trade := &records.Trades[index]
		b.addEntry(tableTradesByMarket, []byte{byte(trade.Market)}, records.getPosition(index), trade)
	}
	for index := range records.Fills {
		fill := &records.Fills[index]
		b.addEntry(tableFillsByOwner, fill.Owner[:], records.getPosition(index), fill)
	}
	for index := range records.Orders {
		if order := &records.Orders[index]; order.Status != event.OrderOpen {
			b.addEntry(tableOrdersByOwner, order.Owner[:], records.getPosition(index), order)
			b.addEntry(tableOrderPositionsByID, encodeOrderSubject(order.Owner, order.ID), records.getPosition(index), nil)
		}
	}
	for index := range records.Rejections {
		rejection := &records.Rejections[index]
		b.addEntry(tableRejectionsByOwner, rejection.Sender[:], records.getPosition(index), rejection)
	}
}

func (b *indexBuilder) addFunds(records *Records) {
	for index := range records.Deposits {
		deposit := &records.Deposits[index]
		b.addForBothOwners(tableDepositsByOwner, deposit.From, deposit.Beneficiary, records.getPosition(index), deposit)
	}
	for index := range records.TokenTransfers {
		transfer := &records.TokenTransfers[index]
		b.addForBothOwners(tableTransfersByOwner, transfer.From, transfer.To, records.getPosition(index), transfer)
	}
	for index := range records.Queued {
		queued := &records.Queued[index]
		b.addEntry(tableQueuedByOwner, queued.Owner[:], records.getPosition(index), queued)
		b.addEntry(tableQueuedByID, queued.ID[:], records.getPosition(index), queued)
	}
	for index := range records.Paid {
		paid := &records.Paid[index]
		b.addEntry(tablePaidByID, paid.ID[:], records.getPosition(index), paid)
	}
}

func (b *indexBuilder) addTransactions(e extractor, records *Records) {
	transfersTokens := make([]bool, len(e.transactionIDs))
	for _, transfer := range e.TokenTransfers {
		transfersTokens[transfer.Cause.TransactionIndex] = true
	}
	movesCoins := func(operation Operation) bool { return operation.Deposit != nil || operation.Payout != nil }
	e.extractTransactions(records, func(index int, transaction *Transaction) {
		t := tableOtherTransactionsByID
		if transfersTokens[index] || slices.ContainsFunc(transaction.Operations, movesCoins) {
			t = tableFundsTransactionsByID
		}
		b.addEntry(t, e.transactionIDs[index][:transactionSubjectSize], records.getPosition(index), transaction)
	})
}
