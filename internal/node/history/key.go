package history

import (
	"encoding/binary"
	"math"

	"github.com/kaldera-market/kaldera/ledger"
)

// The database has four kinds of key. Integers are big-endian.
//
//	class, segment's first height, table, subject, height, index    a record
//	candleKeyPrefix, market, interval, open time                    a candle
//	manifestKey                                                     the manifest
//	writeMarkerPrefix, count of saved blocks                        a write marker
//
// Leading with the segment confines compaction to the newest segments and makes retention one range
// deletion. Blocks in memory use the same keys from the table byte on.
const (
	candleKeyPrefix   = 0xf0
	manifestKey       = "\xf1manifest"
	writeMarkerPrefix = 0xf2

	positionSize = 12
	// transactionSubjectSize truncates a transaction id to the collision resistance of an address.
	transactionSubjectSize = ledger.AddressSize
)

// Class is a group of records that share a retention budget, so that a flood of orders cannot push
// out the record of a deposit.
type Class uint8

// The retention classes.
const (
	ClassBlocks Class = iota
	// ClassFunds holds deposits, payouts, token transfers and their transactions.
	ClassFunds
	// ClassTrades holds trades and fills.
	ClassTrades
	// ClassOrders holds closed orders, rejections and all other transactions.
	ClassOrders
	classCount
)

var classSharePercent = [classCount]uint64{ClassBlocks: 10, ClassFunds: 45, ClassTrades: 20, ClassOrders: 25}

// table is a list of records for each subject. Its high four bits are its Class.
type table uint8

const (
	tableBlocks                table = 0x00
	tableDepositsByOwner       table = 0x10
	tableTransfersByOwner      table = 0x11
	tableQueuedByOwner         table = 0x12
	tableQueuedByID            table = 0x13
	tablePaidByID              table = 0x14
	tableFundsTransactionsByID table = 0x15
	tableTradesByMarket        table = 0x20
	tableFillsByOwner          table = 0x21
	tableOrdersByOwner         table = 0x30
	tableOrderPositionsByID    table = 0x31
	tableRejectionsByOwner     table = 0x32
	tableOtherTransactionsByID table = 0x33
)

func (t table) getClass() Class { return Class(t >> 4) }

// Position orders the records of one list. A record has the same position on every node.
type Position struct {
	Height uint64
	Index  uint32
}

// Newest is above the position of every record.
var Newest = Position{Height: math.MaxUint64}

func appendKey(buffer []byte, t table, subject []byte, position Position) []byte {
	buffer = append(append(buffer, byte(t)), subject...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, position.Height), position.Index)
}

func decodePosition(key []byte) Position {
	suffix := key[len(key)-positionSize:]
	return Position{Height: binary.BigEndian.Uint64(suffix), Index: binary.BigEndian.Uint32(suffix[8:])}
}

func encodeSegmentPrefix(class Class, firstHeight uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(class)}, firstHeight)
}

func encodeOrderSubject(owner ledger.Address, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, ledger.AddressSize+8), owner[:]...), id)
}
