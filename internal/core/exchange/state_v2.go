package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// Only rules version 2 writes the state in this file. Later versions encode its zero values, so that their
// activation need not rehash every control record.

type restrictionsV2 struct {
	// congestionEndHeight is the last block in which congestedGrowth applies.
	congestionEndHeight uint64
}

func (r restrictionsV2) appendTo(buffer []byte) []byte {
	return codec.AppendUint(buffer, r.congestionEndHeight)
}

func readRestrictionsV2(reader *codec.Reader) restrictionsV2 {
	return restrictionsV2{congestionEndHeight: reader.ReadUint()}
}

type controlRecordV2 struct {
	// deferred has at most one element for each market.
	deferred []deferredCancel
}

// deferredCancel is a cancel-all whose orders, those up to lastSequence, are not all removed yet.
type deferredCancel struct {
	lastSequence uint64
	market       protocol.MarketID
	reason       protocol.Reason
}

func (r *controlRecordV2) isEmpty() bool { return len(r.deferred) == 0 }

func (r *controlRecordV2) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(r.deferred))
	for _, cancel := range r.deferred {
		buffer = append(codec.AppendUint(buffer, cancel.lastSequence), byte(cancel.market), byte(cancel.reason))
	}
	return buffer
}

func readControlRecordV2(reader *codec.Reader, marketCount int) (record controlRecordV2) {
	for range reader.ReadCount("deferred cancels", marketCount) {
		cancel := deferredCancel{
			lastSequence: reader.ReadUint(),
			market:       protocol.MarketID(reader.ReadUint8()),
			reason:       protocol.Reason(reader.ReadUint8()),
		}
		if int(cancel.market) >= marketCount {
			reader.Failf("deferred cancel has market %d, expected less than %d", cancel.market, marketCount)
		}
		record.deferred = append(record.deferred, cancel)
	}
	return record
}

type controlIndexV2 struct {
	// deferring indexes the accounts with a deferredCancel.
	deferring dense.Deadlines
}

func newControlIndexV2(table *controlTable) controlIndexV2 {
	return controlIndexV2{dense.NewDeadlines(func(account int) uint64 {
		return min(1, uint64(len(table.getPacked(book.AccountID(account)).unpackV2().deferred)))
	})}
}

func (t *controlIndexV2) indexDeferring(account book.AccountID, record *controlRecordV2) {
	if !record.isEmpty() {
		t.deferring.Add(int(account), 1)
	}
}

// findDeferring returns the lowest account that has a deferredCancel.
func (t *controlIndexV2) findDeferring() (book.AccountID, bool) {
	account, found := t.deferring.FindDue(1)
	return book.AccountID(account), found
}
