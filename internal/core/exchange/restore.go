package exchange

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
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
	s.outbox = payout.ReadOutbox(reader, genesis)
	isExtended := reader.Err() == nil && s.getRules().HasExtendedEncoding
	checkNextCount(reader, "accounts", genesis.ComputeRecordCountMax(protocol.AccountsMax))
	s.accounts.readFrom(reader, isExtended)
	checkNextCount(reader, "order slots", genesis.ComputeRecordCountMax(protocol.OrdersMax))
	s.book = book.Read(reader, s.accounts.count(), len(s.markets))
	if isExtended {
		s.readExtension(reader)
		s.controls.readFrom(reader, s.accounts.count(), len(s.markets))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	for _, order := range s.book.All() {
		asset, amount := s.computeOrderHold(order)
		balance := s.accounts.getBalance(order.Account, asset)
		balance.Held += amount
		s.accounts.store(order.Account, asset, balance)
	}
	if actual := s.computeHash(); actual != s.checkpoint.StateHash {
		return nil, fmt.Errorf("snapshot of height %d claims state hash %s, "+
			"but its content has %s: it is corrupted or of another genesis",
			s.checkpoint.Height, s.checkpoint.StateHash, actual)
	}
	s.initializeTotals()
	return s, nil
}

// checkNextCount fails reader if it continues with a count above countMax. A decoded record takes up to ten times the
// size of its encoding, and the hash is known only after the last one.
func checkNextCount(reader *codec.Reader, field string, countMax int) {
	if lookahead := *reader; lookahead.ReadUint() > uint64(countMax) {
		reader.ReadCount(field, countMax)
	}
}

func (t *accountTable) readFrom(reader *codec.Reader, hasFeeRemainders bool) {
	for range reader.ReadCount("accounts", reader.Len()/ledger.AddressSize) {
		var owner ledger.Address
		reader.ReadFixed(owner[:])
		if t.find(owner) != noAccount {
			reader.Failf("account %s is duplicated", owner)
		}
		if reader.Err() != nil {
			return
		}
		account := t.create(owner)
		for asset := range protocol.AssetID(t.assetCount) {
			var balance storedBalance
			balance.Available = reader.ReadUint()
			if hasFeeRemainders {
				balance.feeRemainder = reader.ReadUint()
			}
			t.store(account, asset, balance)
		}
	}
}
