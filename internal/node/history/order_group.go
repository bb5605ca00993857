package history

import (
	"encoding/binary"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// orderGroupLengthMax bounds what a reader decodes for one order.
	orderGroupLengthMax = 256
	// orderIDBucketBits groups the ids that share one index key, because a ladder's ids are consecutive.
	orderIDBucketBits = 7
)

// orderGroup is consecutive orders that one ladder closed. One entry holds them, at about 6 bytes each, and a scan of
// tableOrdersByOwner yields them as if each had its own. The entry has the position of the first.
type orderGroup []Order

// measureOrderGroup returns how many of the first orders form a group. Its members differ only in what codeFields stores for each.
func measureOrderGroup(orders []Order) (length int) {
	for ; length < min(len(orders), orderGroupLengthMax); length++ {
		order, first := &orders[length], &orders[0]
		if order.Reason != protocol.ReasonReplaced || order.Status != event.OrderCancelled || order.IsRejected || order.HasFillsCarriedOver ||
			order.ExpiryHeight != 0 || order.ExpiryTimeMs != 0 || order.TriggerPrice != 0 || order.Cause != first.Cause || order.Owner != first.Owner ||
			order.Market != first.Market || order.Type != first.Type || order.TimeInForce != first.TimeInForce {
			break
		}
	}
	return length
}

func (g *orderGroup) codeFields(c *coder) {
	codeLength(c, (*[]Order)(g), orderGroupLengthMax)
	if len(*g) == 0 {
		c.reader.Failf("order group is empty")
		return
	}
	previous := &(*g)[0]
	previous.codeFields(c)
	for index := 1; index < len(*g); index++ {
		order := &(*g)[index]
		if c.reader != nil {
			*order = *previous
		}
		order.codeGroupMember(c, previous)
		previous = order
	}
}

// codeGroupMember codes the fields in which o may differ from previous, the member before it.
func (o *Order) codeGroupMember(c *coder, previous *Order) {
	isSell, isFilled := o.Side == protocol.Sell, o.Remaining != o.Quantity
	c.codeFlags(&isSell, &isFilled)
	c.codeDifference(&o.ID, previous.ID)
	c.codeDifference(&o.Sequence, previous.Sequence)
	c.codeDifference(&o.Price, previous.Price)
	c.codeUints(&o.Quantity)
	if c.reader != nil {
		o.Side, o.Remaining = protocol.Buy, o.Quantity
		if isSell {
			o.Side = protocol.Sell
		}
	}
	if isFilled {
		c.codeUints(&o.Remaining)
	}
}

// appendKeys lists the group's entry among its owner's closed orders, and under each bucket of its ids.
func (g orderGroup) appendKeys(keys []indexKey, offset int) []indexKey {
	keys = append(keys, hashSubject(processSeed, tableOrdersByOwner, g[0].Owner[:])|indexKey(offset))
	start := len(keys)
	for index := range g {
		if index == 0 || g[index].ID>>orderIDBucketBits != g[index-1].ID>>orderIDBucketBits {
			if key := hashSubject(processSeed, tableOrderGroups, encodeBucketSubject(g[0].Owner, g[index].ID)) | indexKey(offset); !slices.Contains(keys[start:], key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func encodeBucketSubject(owner ledger.Address, id uint64) []byte {
	return encodeOrderSubject(owner, id>>orderIDBucketBits)
}

// getOrderID returns the id that a span of tableOrdersByOwner selects, if it selects only one.
func (s span) getOrderID() (id uint64, found bool) {
	if s.table != tableOrdersByOwner || len(s.subject) == ledger.AddressSize {
		return 0, false
	}
	return binary.BigEndian.Uint64(s.subject[ledger.AddressSize:]), true
}

// getLastPosition returns the position of the last record in e.
func (e *entry) getLastPosition() Position {
	last := e.position
	if e.table == tableOrderGroups {
		last.Index += uint32(codec.NewReader(e.value).ReadUint()) - 1
	}
	return last
}

// lacksOrderID reports whether encoded is a valid orderGroup without id. It allocates no list.
func lacksOrderID(encoded []byte, id uint64) bool {
	decoder := coder{reader: codec.NewReader(encoded)}
	length := decoder.reader.ReadCount("list", orderGroupLengthMax)
	var order Order
	order.codeFields(&decoder)
	for index := 1; index < length && order.ID != id; index++ {
		order.codeGroupMember(&decoder, &order)
	}
	return order.ID != id && decoder.reader.Finish() == nil
}

// yieldGroup passes the selected orders of a group's entry to s.yield.
func (s scanner) yieldGroup(stored *entry) bool {
	id, hasID := s.getOrderID()
	if hasID && lacksOrderID(stored.value, id) {
		return s.countSkippedOrders(skippedGroupWeight)
	}
	var group orderGroup
	if !s.decodeValue(stored.value, &group) {
		return false
	}
	var encoder coder
	for offset, order := range iterateInOrder(group, s.isAscending) {
		position := Position{Height: stored.position.Height, Index: stored.position.Index + uint32(offset)}
		if (!hasID || order.ID == id) && !position.isBelow(s.lower) && position.isBelow(s.upper) {
			encoder.buffer = encoder.buffer[:0]
			if order.codeFields(&encoder); !s.yield(position, encoder.buffer) {
				return false
			}
		}
	}
	return true
}
