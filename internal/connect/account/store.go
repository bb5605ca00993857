package account

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// RecordCountMax is the number of closed orders and fills that a store keeps.
	RecordCountMax = 1_000_000
	// PendingCountMax bounds the pending orders.
	PendingCountMax = 65_536

	storeVersion    = 2
	bloomBitsPerKey = 10
)

// The first byte of each key. A market is followed by a zero byte, and numbers are big-endian.
const (
	prefixMetadata      = 'm'
	prefixSequenceBound = 's'
	prefixHadOrdered    = 'h'
	prefixIdleSequence  = 'n'
	prefixOrder         = 'o' // market, order id: Order
	prefixLiveOrder     = 'l' // market, order id: the order's key
	prefixOrderByTime   = 't' // market, time, order id: the order's key
	prefixOrderID       = 'c' // result of computeOrderID: the key of the newest order with that id
	prefixFill          = 'f' // market, trade id: api.Fill
	prefixFillByTime    = 'u' // market, time, trade id: the fill's key
	prefixFillByOrder   = 'g' // market, order id, trade id: the fill's key
	prefixRetention     = 'r' // index: the key of a closed order or a fill
)

// ErrBusy means that too many requests are in progress. Nothing was sent.
var ErrBusy = fmt.Errorf("%d requests already wait for a block", PendingCountMax)

type metadata struct {
	Version int            `json:"version"`
	Account ledger.Address `json:"account"`
	Key     ledger.Address `json:"key"`
	// Block is the last final block that the records reflect, or zero.
	Block ledger.BlockRef `json:"block"`
	// The retention queue has the indexes above DeletedCount, up to RetainedCount.
	DeletedCount  uint64 `json:"deleted_count"`
	RetainedCount uint64 `json:"retained_count"`
	// Gaps are never closed, because the store reads no block twice.
	Gaps historyGaps `json:"gaps,omitzero"`
}

// Store holds an account's orders and fills. It is safe for concurrent use.
type Store struct {
	database       *pebble.DB
	recordCountMax uint64
	keyAddress     ledger.Address
	// observeChanges is called in commit order, with publicationMutex.
	observeChanges   func([]Change)
	publicationMutex sync.Mutex

	// updateMutex is held while an update is prepared, and mutex while it is committed. Either allows a read of the fields below,
	// except for orderSignals.
	updateMutex  sync.Mutex
	mutex        sync.Mutex
	metadata     metadata
	liveOrders   map[OrderKey]Order
	pendingCount int
	// decidedMs is the greatest Order.CreatedMs that this process has saved for an order that is not pending.
	decidedMs uint64
	// orderSignals has a channel, which the order's next change closes, for each live order that a caller waits for.
	orderSignals map[OrderKey]chan struct{}

	// sequenceBound is that of the last saveSequenceBound before the store was opened, or 0.
	sequenceBound uint64
	// hadOrdered is that of the last saveHadOrdered before the store was opened.
	hadOrdered bool
	// idleSequence is that of the last saveIdleSequence before the store was opened, or 0.
	idleSequence uint64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openStore(fileSystem vfs.FS, directory string, account, key ledger.Address) (*Store, error) {
	options := &pebble.Options{FS: fileSystem, Logger: quietLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatNewest}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open %s, which only one connector can use at a time: %w", directory, err)
	}
	s := &Store{
		database: database, recordCountMax: RecordCountMax, keyAddress: key, observeChanges: func([]Change) {},
		metadata:   metadata{Version: storeVersion, Account: account, Key: key},
		liveOrders: map[OrderKey]Order{}, orderSignals: map[OrderKey]chan struct{}{},
	}
	if err = s.load(); err == nil && (s.metadata.Account != account || s.metadata.Key != key) {
		err = fmt.Errorf("it belongs to key %s of account %s, expected key %s of account %s", s.metadata.Key, s.metadata.Account, key, account)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", directory, err), database.Close())
	}
	return s, nil
}

func (s *Store) load() error {
	_, metadataErr := readRecord(s.database, []byte{prefixMetadata}, &s.metadata)
	_, boundErr := readRecord(s.database, []byte{prefixSequenceBound}, &s.sequenceBound)
	_, flagErr := readRecord(s.database, []byte{prefixHadOrdered}, &s.hadOrdered)
	_, idleErr := readRecord(s.database, []byte{prefixIdleSequence}, &s.idleSequence)
	if err := errors.Join(metadataErr, boundErr, flagErr, idleErr); err != nil {
		return err
	}
	if s.metadata.Version != storeVersion {
		return fmt.Errorf("its format has version %d, expected %d", s.metadata.Version, storeVersion)
	}
	keys := keyRange{lower: []byte{prefixLiveOrder}, upper: []byte{prefixLiveOrder + 1}}
	return scanRecords(s.database, keys, func(order Order) bool {
		s.setLiveOrder(order)
		return true
	})
}

func encodeKey(prefix byte, market string, numbers ...uint64) []byte {
	key := append(append([]byte{prefix}, market...), 0)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func (k OrderKey) encode() []byte { return encodeKey(prefixOrder, k.Market, k.ID) }

func readValue(reader pebble.Reader, key []byte) (value []byte, found bool, err error) {
	borrowed, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return append(value, borrowed...), true, closer.Close()
}

func readRecord(reader pebble.Reader, key []byte, record any) (found bool, err error) {
	value, found, err := readValue(reader, key)
	if !found || err != nil {
		return false, err
	}
	return true, json.Unmarshal(value, record)
}

// setLiveOrder updates the memory after a commit. It needs the mutex.
func (s *Store) setLiveOrder(order Order) {
	key := order.GetKey()
	if s.liveOrders[key].Status == StatusPending {
		s.pendingCount--
	}
	if order.Status == StatusPending {
		s.pendingCount++
	} else {
		s.decidedMs = max(s.decidedMs, order.CreatedMs)
	}
	if s.liveOrders[key] = order; !order.IsLive() {
		delete(s.liveOrders, key)
	}
	if signal := s.orderSignals[key]; signal != nil {
		close(signal)
		delete(s.orderSignals, key)
	}
}

func (s *Store) syncWrites() error { return s.database.LogData(nil, pebble.Sync) }

// saveSequenceBound records that the process signs no more, and that its sequence numbers are all below bound-1.
func (s *Store) saveSequenceBound(bound uint64) error {
	return s.database.Set([]byte{prefixSequenceBound}, fmt.Append(nil, bound), pebble.Sync)
}

// saveHadOrdered records whether the key may have open orders that lack their client ids. The next saveSequenceBound makes it durable.
func (s *Store) saveHadOrdered(hadOrdered bool) error {
	return s.database.Set([]byte{prefixHadOrdered}, fmt.Append(nil, hadOrdered), pebble.NoSync)
}

// saveIdleSequence durably records that each open order of the key has its client id here, while the key's next sequence number is at most sequence.
func (s *Store) saveIdleSequence(sequence uint64) error {
	return s.database.Set([]byte{prefixIdleSequence}, fmt.Append(nil, sequence), pebble.Sync)
}

func (s *Store) getBlock() ledger.BlockRef {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.metadata.Block
}
