package account

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/api"
)

// The connector's order ids are above those of the clients, and below those of memo orders. orderIDBound is exclusive.
const (
	orderIDMin   = 1 << 50
	orderIDBound = 1 << 52
)

// ErrDuplicateClientID means that an earlier order with the client id has executed, or still may.
var ErrDuplicateClientID = errors.New("an earlier order has the same client id")

// computeOrderID hashes clientID, so that the chain records which client ids are used. It also hashes the key, because a store
// takes every event with the id of a pending order for that order's, and an account can have several connectors.
func (s *Store) computeOrderID(clientID string) uint64 {
	digest := sha256.Sum256(slices.Concat(s.keyAddress[:], []byte(clientID)))
	return orderIDMin + binary.BigEndian.Uint64(digest[:])%(orderIDBound-orderIDMin)
}

func isConnectorOrderID(id uint64) bool { return orderIDMin <= id && id < orderIDBound }

func encodeOrderIDKey(orderID uint64) []byte { return encodeKey(prefixOrderID, "", orderID) }

// readOrderByID returns the newest order with the result orderID of computeOrderID, in any market.
func readOrderByID(reader pebble.Reader, orderID uint64) (order Order, found bool, err error) {
	key, found, err := readValue(reader, encodeOrderIDKey(orderID))
	if found && err == nil {
		found, err = readRecord(reader, key, &order)
	}
	return order, found, err
}

// FindOrderByClientID returns the newest order with clientID. An order that the store has only from the chain gets that id now.
func (s *Store) FindOrderByClientID(clientID string) (order Order, found bool, err error) {
	orderID := s.computeOrderID(clientID)
	if order, found, err = readOrderByID(s.database, orderID); found && err == nil && order.ClientID == "" {
		_, err = s.commitUpdate(func(u *update) (err error) {
			if order, found, err = readOrderByID(u.batch, orderID); found && order.ClientID == "" {
				order.ClientID = clientID
				u.saveOrder(order)
			}
			return err
		})
	}
	return order, found && order.ClientID == clientID, err
}

// checkStoredClientID returns ErrDuplicateClientID if the store has an order with clientID that has executed, or still may.
func (s *Store) checkStoredClientID(clientID string) error {
	earlier, found, err := readOrderByID(s.database, s.computeOrderID(clientID))
	if err == nil && found && earlier.Status != api.OrderRejected {
		return ErrDuplicateClientID
	}
	return err
}

// CheckClientID returns nil once the Account is ready, if no order with clientID has executed or still may.
func (a *Account) CheckClientID(ctx context.Context, clientID string) error {
	// A duplicate must be reported as such even while nothing can be sent.
	if err := a.checkStoredClientID(clientID); err != nil {
		return err
	}
	if err := a.WaitUntilReady(ctx); err != nil {
		return err
	}
	return a.checkStoredClientID(clientID)
}

// addPendingOrder gives order its id and stores it. It is durable only after syncWrites.
func (s *Store) addPendingOrder(order Order) (Order, error) {
	order.ID, order.Status, order.Filled, order.FilledValue, order.UpdatedMs = s.computeOrderID(order.ClientID), StatusPending, "0", "0", order.CreatedMs
	_, err := s.commitUpdate(func(u *update) error {
		earlier, found, err := readOrderByID(u.batch, order.ID)
		switch {
		case err != nil:
			return err
		case found && earlier.Status != api.OrderRejected:
			return ErrDuplicateClientID
		case s.pendingCount >= PendingCountMax:
			return ErrBusy
		case found:
			order.AttemptIndex = earlier.AttemptIndex + 1
		}
		if replaced := u.loadOrder(order.GetKey()); replaced.ID != 0 {
			u.deleteKeys(replaced.encodeTimeKey())
		}
		u.saveOrder(order)
		return nil
	})
	return order, err
}
