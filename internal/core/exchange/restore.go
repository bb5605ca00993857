package exchange

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// Restore decodes an untrusted snapshot of a valid genesis and checks that its content has the
// state hash that it claims. The caller decides whether to trust that hash.
func Restore(genesis *protocol.Genesis, encoded []byte) (*State, error) {
	s, reader := newEmptyState(genesis), codec.NewReader(encoded)
	reader.ReadVersion("snapshot", snapshotFormatVersion)
	s.checkpoint = protocol.ReadCheckpoint(reader)
	s.readScalars(reader)
	s.registry = registry.ReadRegistry(reader, genesis)
	s.adoptCatalog()
	s.outbox = payout.ReadOutbox(reader, genesis)
	isExtended := reader.Err() == nil && s.getRules().HasExtendedEncoding
	checkNextCount(reader, "accounts", genesis.ComputeRecordCountMax(protocol.AccountsMax))
	s.accounts.readFrom(reader, s.accounts.getFormat(len(s.catalog.Assets), isExtended))
	var duplicate book.AccountID
	dense.RunTasks(s.accounts.count(), func() {
		checkNextCount(reader, "order slots", genesis.ComputeRecordCountMax(protocol.OrdersMax))
		s.book = book.Read(reader, s.accounts.count(), len(s.markets))
	}, func() { duplicate = s.accounts.indexOwners() })
	isBookValid := reader.Err() == nil
	dense.RunTasks(s.accounts.count(), func() {
		if isExtended {
			s.readExtension(reader)
			s.controls.readFrom(reader, s.accounts.count(), s.registry.CountPrimaryMarkets())
		}
	}, func() {
		if isBookValid { // The other cores hash while one decodes the controls.
			s.restoreHolds()
			s.accounts.computeRoot(s.HasCheckpoints())
			s.book.ComputeRoot()
		}
	})
	if duplicate != noAccount {
		return nil, fmt.Errorf("decode snapshot: %w: account %s is duplicated", codec.ErrMalformed, s.accounts.getOwner(duplicate))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if actual := s.computeHash(); actual != s.checkpoint.StateHash {
		return nil, fmt.Errorf("snapshot of height %d claims state hash %s, "+
			"but its content has %s: it is corrupted or of another genesis",
			s.checkpoint.Height, s.checkpoint.StateHash, actual)
	}
	s.initializeTotals()
	return s, nil
}

// restoreHolds adds each order's hold to the held balance of its account.
func (s *State) restoreHolds() {
	getOrder := func(slot int) *book.Order { return s.book.Get(book.Slot(slot)) }
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, s.book.CountSlots(),
		func(slot int) { s.accounts.balances.PrefetchHeaders(&queue, int(getOrder(slot).Account), 1) },
		func(slot int) { s.accounts.balances.PrefetchValues(&queue, int(getOrder(slot).Account)) },
		func(slot int) {
			if order := getOrder(slot); order.Remaining > 0 {
				asset, amount := s.computeOrderHold(order)
				balance := s.accounts.getBalance(order.Account, asset)
				balance.Held += amount
				s.accounts.store(order.Account, balance)
			}
		})
}

// checkNextCount fails reader if it continues with a count above countMax. A decoded record takes up to ten times the
// size of its encoding, and the hash is known only after the last one.
func checkNextCount(reader *codec.Reader, field string, countMax int) {
	if lookahead := *reader; lookahead.ReadUint() > uint64(countMax) {
		reader.ReadCount(field, countMax)
	}
}
