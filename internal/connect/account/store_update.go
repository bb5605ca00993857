package account

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// update is one atomic change of a Store.
type update struct {
	batch    *pebble.Batch
	metadata metadata
	// decidedMs is that of the Store.
	nowMs, decidedMs uint64
	// orders has the saved orders, oldest first.
	orders  []Order
	changes []Change
	// err is the first error of the batch.
	err error
}

// commitUpdate does not wait for the disk. If a crash loses a decision, the order is live again and gets the same one.
func (s *Store) commitUpdate(modify func(*update) error) ([]Change, error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	u := &update{batch: s.database.NewIndexedBatch(), metadata: s.metadata, decidedMs: s.decidedMs, nowMs: uint64(time.Now().UnixMilli())}
	defer u.batch.Close()
	if err := modify(u); err != nil {
		return nil, err
	}
	for u.metadata.RetainedCount-u.metadata.DeletedCount > s.recordCountMax && u.err == nil {
		u.deleteOldestRecord()
	}
	u.setRecord([]byte{prefixMetadata}, u.metadata)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if u.err == nil {
		u.err = u.batch.Commit(pebble.NoSync)
	}
	if u.err != nil {
		return nil, fmt.Errorf("update the store: %w", u.err)
	}
	s.metadata = u.metadata
	for _, order := range u.orders {
		s.setLiveOrder(order)
	}
	return u.changes, nil
}

// publishUpdate reports the changes only once they are on disk, so that a restart never reports one again.
func (s *Store) publishUpdate(modify func(*update)) error {
	s.publicationMutex.Lock()
	defer s.publicationMutex.Unlock()
	changes, err := s.commitUpdate(func(u *update) error {
		modify(u)
		return nil
	})
	if len(changes) == 0 {
		return err
	}
	if err = s.syncWrites(); err == nil {
		s.observeChanges(changes)
	}
	return err
}

func (u *update) recordError(err error) { u.err = cmp.Or(u.err, err) }

func (u *update) setValue(key, value []byte) { u.recordError(u.batch.Set(key, value, nil)) }

func (u *update) setRecord(key []byte, record any) {
	value, err := json.Marshal(record)
	u.recordError(err)
	u.setValue(key, value)
}

func (u *update) deleteKeys(keys ...[]byte) {
	for _, key := range keys {
		u.recordError(u.batch.Delete(key, nil))
	}
}

// loadOrder returns the zero Order if the store has none with key.
func (u *update) loadOrder(key OrderKey) (order Order) {
	_, err := readRecord(u.batch, key.encode(), &order)
	u.recordError(err)
	return order
}

func (o *Order) encodeTimeKey() []byte {
	return encodeKey(prefixOrderByTime, o.Market, o.CreatedMs, o.ID)
}

func (u *update) saveOrder(order Order) {
	key, liveKey := order.GetKey().encode(), encodeKey(prefixLiveOrder, order.Market, order.ID)
	if order.RetentionIndex = 0; order.IsLive() {
		u.setValue(liveKey, key)
	} else {
		u.deleteKeys(liveKey)
		order.RetentionIndex = u.retainRecord(key)
	}
	if isConnectorOrderID(order.ID) && order.Status != api.OrderRejected {
		u.setValue(encodeOrderIDKey(order.ID), key)
	}
	u.setRecord(key, order)
	u.setValue(order.encodeTimeKey(), key)
	u.orders = append(u.orders, order)
}

// listFillKeys returns the key of fill, and then those of its index entries.
func listFillKeys(fill *api.Fill) [][]byte {
	return [][]byte{
		encodeKey(prefixFill, fill.Market, fill.ID),
		encodeKey(prefixFillByTime, fill.Market, fill.TimestampMs, fill.ID),
		encodeKey(prefixFillByOrder, fill.Market, fill.OrderID, fill.ID),
	}
}

func (u *update) saveFill(fill api.Fill) {
	fill.Final = true
	keys := listFillKeys(&fill)
	u.setRecord(keys[0], fill)
	for _, indexKey := range keys[1:] {
		u.setValue(indexKey, keys[0])
	}
	u.retainRecord(keys[0])
}

func (u *update) retainRecord(key []byte) (index uint64) {
	u.metadata.RetainedCount++
	u.setValue(encodeKey(prefixRetention, "", u.metadata.RetainedCount), key)
	return u.metadata.RetainedCount
}

func (u *update) deleteOldestRecord() {
	u.metadata.DeletedCount++
	queueKey := encodeKey(prefixRetention, "", u.metadata.DeletedCount)
	key, found, err := readValue(u.batch, queueKey)
	if !found {
		u.recordError(errors.Join(err, fmt.Errorf("the retention queue lacks index %d", u.metadata.DeletedCount)))
		return
	}
	u.deleteKeys(queueKey)
	if key[0] == prefixFill {
		var fill api.Fill
		_, err := readRecord(u.batch, key, &fill)
		u.recordError(err)
		u.deleteKeys(listFillKeys(&fill)...)
		return
	}
	var order Order
	_, err = readRecord(u.batch, key, &order)
	if u.recordError(err); order.RetentionIndex != u.metadata.DeletedCount {
		return // The order has been saved again since.
	}
	newest, found, err := readOrderByID(u.batch, order.ID)
	if u.recordError(err); found && newest.GetKey() == order.GetKey() {
		u.deleteKeys(encodeOrderIDKey(order.ID))
	}
	u.deleteKeys(key, order.encodeTimeKey())
}

// applyBlocks stores the events of the final blocks after the store's block, up to block. Both lists are in execution order.
// finish, unless nil, adds to the same update.
func (s *Store) applyBlocks(block ledger.BlockRef, orders []api.Order, fills []api.Fill, finish func(*update)) error {
	return s.publishUpdate(func(u *update) {
		u.metadata.Block = block
		fillsByOrder := map[OrderKey][]*api.Fill{}
		for index := range fills {
			key := OrderKey{fills[index].Market, fills[index].OrderID}
			fillsByOrder[key] = append(fillsByOrder[key], &fills[index])
			u.saveFill(fills[index])
		}
		for _, event := range orders {
			key := OrderKey{event.Market, event.ID}
			fillsByOrder[key] = u.applyOrderEvent(event, fillsByOrder[key])
		}
		u.changes = mergeAmendments(u.changes)
		if finish != nil {
			finish(u)
		}
	})
}

// mergeAmendments returns changes with one ChangeReduced for each replacement that keeps its order's id, because a closure is final.
func mergeAmendments(changes []Change) []Change {
	closureIndexes, isMerged := map[OrderKey]int{}, map[int]bool{}
	for index := range changes {
		change := &changes[index]
		key := change.Order.GetKey()
		if change.Kind == ChangeClosed && isReplaced(change.Order.Order) {
			closureIndexes[key] = index
		} else if closureIndex, found := closureIndexes[key]; found && change.Kind == ChangeAccepted {
			change.Kind, isMerged[closureIndex] = ChangeReduced, true
			delete(closureIndexes, key)
		}
	}
	merged := changes[:0]
	for index, change := range changes {
		if !isMerged[index] {
			merged = append(merged, change)
		}
	}
	return merged
}

func isReplaced(order api.Order) bool {
	return order.Reason != nil && order.Reason.Code == protocol.ReasonReplaced.String()
}

// isTrigger reports whether event closes a stop only because a limit order with the same id continues it.
func isTrigger(event api.Order) bool {
	return event.Reason != nil && event.Reason.Code == protocol.ReasonTriggered.String()
}

// applyOrderEvent advances an order to the state event, through the first of its fills, and returns the others.
func (u *update) applyOrderEvent(event api.Order, fills []*api.Fill) []*api.Fill {
	if isTrigger(event) {
		return fills
	}
	order := u.loadOrder(OrderKey{event.Market, event.ID})
	if event.Status == api.OrderRejected {
		u.rejectOrder(order, *cmp.Or(event.Reason, new(api.Reason)))
		return fills
	}
	changeCount, previousQuantity := len(u.changes), order.Quantity
	if order.Status != api.OrderOpen {
		order = u.acceptOrder(order, event, fills)
	}
	order.Quantity, order.Type = event.Quantity, event.Type
	for ; len(fills) > 0 && isAmountLess(order.Filled, event.Filled); fills = fills[1:] {
		u.recordError(order.addFill(fills[0]))
		u.changes = append(u.changes, Change{Kind: ChangeFilled, Order: order, Fill: fills[0]})
	}
	if isAmountLess(order.Filled, event.Filled) || isAmountLess(event.Filled, order.Filled) {
		order.FilledValue = "" // The history has lacked a fill.
	}
	event.FilledValue = order.FilledValue
	if order.Order = event; event.Closed != nil {
		order.UpdatedMs = event.Closed.TimestampMs
	}
	if event.Status == api.OrderCancelled {
		u.changes = append(u.changes, Change{Kind: ChangeClosed, Order: order})
	} else if len(u.changes) == changeCount && event.Quantity != previousQuantity {
		order.UpdatedMs = u.nowMs
		u.changes = append(u.changes, Change{Kind: ChangeReduced, Order: order})
	}
	u.saveOrder(order)
	return fills
}

// acceptOrder returns the order of event as it was before its fills. previous is the stored order with that id, which is not open.
func (u *update) acceptOrder(previous Order, event api.Order, fills []*api.Fill) Order {
	order := Order{Order: event, ClientID: previous.ClientID, CreatedMs: previous.CreatedMs}
	order.Status, order.Reason, order.Closed, order.Filled, order.FilledValue = api.OrderOpen, nil, nil, "0", "0"
	// An amendment by another program keeps the id and the fills.
	if isReplaced(previous.Order) && !isAmountLess(event.Filled, previous.Filled) {
		order.Filled, order.FilledValue = previous.Filled, previous.FilledValue
	}
	switch {
	case order.CreatedMs != 0:
	case len(fills) > 0:
		order.CreatedMs = fills[0].TimestampMs
	case event.Closed != nil:
		order.CreatedMs = event.Closed.TimestampMs
	default:
		order.CreatedMs = u.nowMs
	}
	if previous.CreatedMs == 0 { // A poller may have passed the time of every order that is decided.
		order.CreatedMs = max(order.CreatedMs, u.decidedMs)
	}
	if order.UpdatedMs = order.CreatedMs; isReplaced(previous.Order) {
		order.UpdatedMs = max(order.CreatedMs, previous.UpdatedMs)
	}
	u.changes = append(u.changes, Change{Kind: ChangeAccepted, Order: order})
	return order
}

// rejectOrder has no effect unless order is pending.
func (u *update) rejectOrder(order Order, reason api.Reason) {
	if order.Status == StatusPending {
		order.Reason = &reason
		u.closeOrder(order, api.OrderRejected)
	}
}

func (u *update) closeOrder(order Order, status string) {
	order.Status, order.UpdatedMs = status, u.nowMs
	u.changes = append(u.changes, Change{Kind: ChangeClosed, Order: order})
	u.saveOrder(order)
}

// rejectOrders records that the orders of reasons can never execute. It skips those that are not pending.
func (s *Store) rejectOrders(reasons map[attemptKey]api.Reason) error {
	if len(reasons) == 0 {
		return nil
	}
	return s.publishUpdate(func(u *update) {
		for key, reason := range reasons {
			if order := s.liveOrders[key.OrderKey]; order.AttemptIndex == key.index {
				u.rejectOrder(order, reason)
			}
		}
	})
}
