package history

import (
	"slices"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
)

// concurrentTradesMin is the number of trades from which a second goroutine encodes them.
const concurrentTradesMin = 4096

// indexedBlock is the frames of one block. It serves reads until the database has the block.
type indexedBlock struct {
	Block
	parent ledger.Hash
	frames [classCount]frame
	// candles summarizes the block's trades, indexed by market.
	candles []Candle
	// isSaved, the only mutable field, is set once reads can find the block in the database.
	isSaved atomic.Bool
}

// getSize returns an estimate of the memory that b takes, in bytes.
func (b *indexedBlock) getSize() int {
	sizeBytes := 1024
	for _, frame := range b.frames {
		sizeBytes += frame.entries.countBytes() + 8*cap(frame.keys)
	}
	return sizeBytes
}

// indexBlock encodes records, which are the result of e.extractRecords.
func (b *indexBuilder) indexBlock(e extractor, records *Records) *indexedBlock {
	subject := encodeHeightSubject(e.Height)
	b.addEntry(tableBlocks, subject, Position{Height: e.Height}, &records.Block)
	block := &indexedBlock{Block: records.Block, parent: records.Parent}
	commitFrame := func(class Class) {
		b.addEntry(class.getCommitTable(), subject, Position{Height: e.Height}, &commit{block.TimestampMs})
		block.frames[class] = b[class].takeFrame()
	}
	indexTrades := func() error {
		b.addTrades(records)
		block.candles = summarizeTrades(records.Trades)
		commitFrame(ClassTrades)
		return nil
	}
	if len(records.Trades) < concurrentTradesMin {
		_ = indexTrades() // It returns no error.
	} else {
		result := make(chan error, 1)
		go func() { result <- panics.Catch(indexTrades) }()
		defer func() {
			if err := <-result; err != nil {
				panic(err)
			}
		}()
	}
	b.addOutcomes(e)
	b.addOrders(records)
	b.addFunds(records)
	b.addTransactions(e, records)
	for class := range classCount {
		if class != ClassTrades {
			commitFrame(class)
		}
	}
	return block
}

// indexBuilder keeps its buffers from block to block, so that a frame is allocated once and at its exact size.
type indexBuilder [classCount]frameBuilder

func (b *indexBuilder) addEntry(t table, subject []byte, position Position, value record) {
	b[t.getClass()].addEntry(t, subject, position, value)
}

// addForBothOwners lists a record under two addresses, or once if they are equal.
func (b *indexBuilder) addForBothOwners(t table, first, second ledger.Address, position Position, value record) {
	b.addEntry(t, first[:], position, value)
	if second != first {
		b.addEntry(t, second[:], position, value)
	}
}

func (r *Records) getPosition(index int) Position {
	return Position{Height: r.Block.Height, Index: uint32(index)}
}

// addTrades adds every record of ClassTrades, and no other.
func (b *indexBuilder) addTrades(records *Records) {
	for index := range records.Trades {
		trade := &records.Trades[index]
		b.addEntry(tableTradesByMarket, []byte{byte(trade.Market)}, records.getPosition(index), trade)
	}
	for index := range records.Fills {
		fill := &records.Fills[index]
		b.addEntry(tableFillsByOwner, encodeOrderSubject(fill.Owner, fill.OrderSequence), records.getPosition(index), fill)
	}
}

func (b *indexBuilder) addOrders(records *Records) {
	for index := 0; index < len(records.Orders); index++ {
		order := &records.Orders[index]
		if group := orderGroup(records.Orders[index : index+measureOrderGroup(records.Orders[index:])]); len(group) > 1 {
			b.addEntry(tableOrderGroups, order.Owner[:], records.getPosition(index), new(group))
			index += len(group) - 1
		} else if order.Status != event.OrderOpen {
			b.addEntry(tableOrdersByOwner, encodeOrderSubject(order.Owner, order.ID), records.getPosition(index), order)
		} else if order.ReducedQuantity > 0 && !order.IsAmendedInPlace {
			b.addEntry(tableReductionsByOwner, order.Owner[:], records.getPosition(index), order)
		}
	}
	for index := range records.Rejections {
		rejection := &records.Rejections[index]
		b.addForBothOwners(tableRejectionsByOwner, rejection.Sender, rejection.Account, records.getPosition(index), rejection)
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
		if queued.To != queued.Owner {
			b.addEntry(tableQueuedByRecipient, queued.To[:], records.getPosition(index), queued)
		}
	}
	for index := range records.Adjustments {
		adjustment := &records.Adjustments[index]
		b.addEntry(tableAdjustmentsByOwner, adjustment.Owner[:], records.getPosition(index), adjustment)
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
	hasDelegated := map[ledger.Address]bool{}
	e.extractTransactions(records, func(index int, transaction *Transaction) {
		if found, isDelegated := transaction.findDelegation(); isDelegated && !e.omitsTrading && !hasDelegated[transaction.Sender] {
			hasDelegated[transaction.Sender] = true
			b.addEntry(tableDelegationsByKey, transaction.Sender[:], records.getPosition(index), new(found))
		}
		t := tableOtherTransactionsByID
		if transfersTokens[index] || slices.ContainsFunc(transaction.Operations, movesCoins) {
			t = tableFundsTransactionsByID
		} else if e.omitsTrading {
			return
		}
		b.addEntry(t, e.transactionIDs[index][:transactionSubjectSize], records.getPosition(index), transaction)
	})
}
