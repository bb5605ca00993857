package history

import (
	"encoding/binary"
	"math"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// transactionSubjectSize truncates a transaction id to the collision resistance of an address.
	transactionSubjectSize = ledger.AddressSize
	subjectBytesMax        = ledger.AddressSize + 8
)

// Class is a group of records that share a retention budget, so that a burst of orders cannot push
// out the record of a deposit.
type Class uint8

// The retention classes.
const (
	ClassBlocks Class = iota
	// ClassFunds holds deposits, payouts, token transfers and their transactions.
	ClassFunds
	// ClassTrades holds trades and fills.
	ClassTrades
	// ClassOrders holds closed and reduced orders, rejections and all other transactions.
	ClassOrders
	classCount
)

var classSharePercent = [classCount]uint64{ClassBlocks: 10, ClassFunds: 45, ClassTrades: 20, ClassOrders: 25}

var classNames = [classCount]string{ClassBlocks: "blocks", ClassFunds: "funds", ClassTrades: "trades", ClassOrders: "orders"}

func (c Class) isTrading() bool { return c == ClassTrades || c == ClassOrders }

// computeShare returns the part of bytesMax that other classes cannot take from c.
func (c Class) computeShare(bytesMax uint64) uint64 { return bytesMax / 100 * classSharePercent[c] }

// getCommitTable returns the table of the commit that ends each frame of c.
func (c Class) getCommitTable() table { return table(c<<4 | 0xf) }

// table is a list of records for each subject. Its high four bits are its Class.
type table uint8

// Stored histories may hold a table 0x18, which nothing reads.
const (
	tableBlocks                table = 0x00
	tableOutcomeLinks          table = 0x01
	tableDepositsByOwner       table = 0x10
	tableTransfersByOwner      table = 0x11
	tableQueuedByOwner         table = 0x12
	tableQueuedByID            table = 0x13
	tablePaidByID              table = 0x14
	tableFundsTransactionsByID table = 0x15
	tableQueuedByRecipient     table = 0x16
	tableAdjustmentsByOwner    table = 0x17
	tableTradesByMarket        table = 0x20
	tableFillsByOwner          table = 0x21
	tableOrdersByOwner         table = 0x30
	tableRejectionsByOwner     table = 0x32
	tableOtherTransactionsByID table = 0x33
	tableReductionsByOwner     table = 0x34
	tableFailures              table = 0x35
	tableOrderGroups           table = 0x36
	tableDelegationsByKey      table = 0x37
)

func (t table) getClass() Class { return Class(t >> 4) }

// Position orders the records of one list. A record has the same position on every node.
type Position struct {
	Height uint64
	Index  uint32
}

// Newest is above the position of every record.
var Newest = Position{Height: math.MaxUint64}

func (p Position) isBelow(other Position) bool {
	return p.Height < other.Height || (p.Height == other.Height && p.Index < other.Index)
}

// Min returns the lower of two positions.
func (p Position) Min(other Position) Position {
	if p.isBelow(other) {
		return p
	}
	return other
}

// Max returns the higher of two positions.
func (p Position) Max(other Position) Position {
	if p.isBelow(other) {
		return other
	}
	return p
}

// roundUp returns the lowest height whose first record is not below p.
func (p Position) roundUp() uint64 { return p.Height + uint64(min(p.Index, 1)) }

func encodeHeightSubject(height uint64) []byte { return binary.AppendUvarint(nil, height) }

// encodeOrderSubject returns the subject of a closed order, by its id, or of a fill, by its order's sequence number.
func encodeOrderSubject(owner ledger.Address, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, subjectBytesMax), owner[:]...), number)
}
