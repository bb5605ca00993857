package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// Store is safe for concurrent use with one writer.
type Store struct {
	Deployment *deployment.Deployment
	producer   *ledger.PrivateKey
	database   *pebble.DB
	// mutex is locked during a commit, because Pebble shows a write to readers before its sync completes.
	mutex    sync.RWMutex
	head     wait.Value[derive.Tip]
	isClosed bool
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open opens or creates the store in directory, whose blocks producer signs.
func Open(fileSystem vfs.FS, directory string, deployed *deployment.Deployment, producer *ledger.PrivateKey) (*Store, error) {
	database, err := pebble.Open(directory, &pebble.Options{FS: fileSystem, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", directory, err)
	}
	s := &Store{Deployment: deployed, producer: producer, database: database}
	if err := s.loadHead(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w", directory, err), database.Close())
	}
	return s, nil
}

func (s *Store) loadHead() error {
	encoded, err := json.Marshal(s.Deployment)
	if err != nil {
		return err
	}
	producerKey := s.GetProducerKey()
	identity := ledger.ComputeDigest("kaldera-evm/store/1", s.Deployment.GetChainID(), encoded, producerKey[:])
	update := s.newUpdate()
	defer update.batch.Close()
	switch stored := update.getValue([]byte{prefixIdentity}); {
	case update.err != nil:
		return update.err
	case stored == nil:
		update.setValue([]byte{prefixIdentity}, identity[:])
		update.addBlock(derive.NewStart(s.Deployment))
		return update.commit()
	case !bytes.Equal(stored, identity[:]):
		return errors.New("it belongs to another deployment, producer key or format; restore those files, or delete the store to derive the chain again")
	}
	s.head.Store(update.loadTip(decodeNumber(update.getValue([]byte{prefixHead}))))
	return update.err
}

// Close releases the database. It must follow the last write, and makes every later Read fail.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return s.database.Close()
}

// GetProducerKey returns the key that verifies the blocks.
func (s *Store) GetProducerKey() ledger.PublicKey { return s.producer.PublicKey() }

// GetHead returns the state at the head, and a channel that closes when the head changes.
func (s *Store) GetHead() (derive.Tip, <-chan struct{}) { return s.head.Load() }

// ComputeFinalHeight returns the highest block that no branch may replace, for a head at headHeight.
func (s *Store) ComputeFinalHeight(headHeight uint64) uint64 {
	return max(ledger.ComputeFinalHeight(headHeight), s.Deployment.Start.Height)
}

// Read calls read with a consistent view, and returns the first error of that view.
func (s *Store) Read(read func(*View)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return errors.New("the store is closed")
	}
	view := &View{source: s.database}
	view.Head, _ = s.head.Load()
	read(view)
	return view.err
}

// ExtendChain derives inputs as the descendants of the block at baseHeight, and makes the last one the head. As on the
// simulated ledger, a branch must be longer than the one that it replaces.
func (s *Store) ExtendChain(baseHeight uint64, inputs []derive.Input) error {
	update := s.newUpdate()
	defer update.batch.Close()
	head, _ := s.head.Load()
	if baseHeight < s.ComputeFinalHeight(head.Height) || baseHeight > head.Height || baseHeight+uint64(len(inputs)) <= head.Height {
		return fmt.Errorf("%d blocks after height %d do not extend the chain with head %d", len(inputs), baseHeight, head.Height)
	}
	update.Head = head
	if baseHeight < head.Height {
		update.revertBlocks(baseHeight)
	}
	for _, input := range inputs {
		update.addBlock(derive.BuildBlock(s.Deployment, update, update.Head, input))
	}
	return update.commit()
}
