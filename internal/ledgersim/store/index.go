package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The key prefixes of an Index.
const (
	prefixTransaction byte = iota + 1
	prefixTransfer
	prefixIndexedHeight
	// prefixIndexedHash holds the hash of the block at that height. Releases up to c6e7c95 stored none.
	prefixIndexedHash
	// prefixIndexedTip holds an indexedTip. Releases up to 699c950e stored none.
	prefixIndexedTip
)

// transactionKeyBytes is how much of a transaction id is indexed. Matching another's id in 16 bytes
// takes 2^128 hashes.
const transactionKeyBytes = 16

// Index finds the transactions and transfers of a Chain. It is safe for concurrent use with one writer.
type Index struct {
	database *pebble.DB
	chain    *Chain
	chainID  ledger.ChainID
	// GenerationMs, unless 0, is the ledger time after which SaveBlock starts a generation. An older one expires once its blocks are pruned.
	GenerationMs uint64
	// generations is in ascending order, and not empty. Only the writer changes it, under generationsMutex.
	generations      []generation
	generationsMutex sync.RWMutex
	// markedLanes holds lanes that markSequence has recorded in the newest generation.
	markedLanes map[laneID]bool
}

// OpenIndex opens or creates the index of chain in directory. After an error, or once the index has called
// onCorruption, the caller deletes directory and indexes the blocks again.
func OpenIndex(
	fileSystem vfs.FS, directory string, chain *Chain, chainID ledger.ChainID, onCorruption func(error),
) (*Index, error) {
	if err := verifyManifest(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("verify the manifest of %s: %w", directory, err)
	}
	database, err := openDatabase(fileSystem, directory, onCorruption)
	if err != nil {
		return nil, err
	}
	index := &Index{database: database, chain: chain, chainID: chainID, markedLanes: map[laneID]bool{}}
	if err := index.loadGenerations(); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return index, nil
}

// Close releases the database.
func (i *Index) Close() error { return i.database.Close() }

// LoadHeight returns the height of the last block that SaveBlock stored, or 0. A fork may have replaced the blocks that were not final
// at that height, so the caller indexes those again. It fails if the Chain lacks that block for another reason, as after
// a recovery: the blocks that replace abandoned ones have their heights and branches. It also fails without a stored hash,
// because any part of such an index may describe abandoned blocks.
func (i *Index) LoadHeight() (height uint64, err error) {
	err = loadJSON(i.database, []byte{prefixIndexedHeight}, &height)
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	header, err := i.chain.LoadHeader(height)
	if err != nil {
		return 0, err
	}
	encoded, err := loadBytes(i.database, []byte{prefixIndexedHash})
	if err != nil {
		return 0, fmt.Errorf("load the hash of indexed block %d: %w", height, err)
	}
	var actual ledger.Hash
	copy(actual[:], encoded)
	if expected := header.ComputeHash(i.chainID); actual != expected {
		if isReplaced, err := i.isReplacedByFork(height, actual); !isReplaced {
			return 0, errors.Join(fmt.Errorf("indexed block %d has hash %s, expected %s", height, actual, expected), err)
		}
	}
	return height, nil
}

// SaveBlock indexes a block of the Chain. Indexing a block again is harmless.
func (i *Index) SaveBlock(block *ledger.Block) error {
	current, err := i.updateGenerations(&block.Header)
	if err != nil {
		return err
	}
	batch := i.database.NewBatch()
	defer batch.Close()
	location := codec.AppendUint(codec.AppendUint(nil, block.Height), block.Branch)
	transfers := transferWriter{batch: batch, header: block.Header, generation: current}
	prefix := current.buildPrefix(prefixTransaction)
	for index := range block.Transactions {
		transaction := &block.Transactions[index].Transaction
		id := transaction.ComputeID(i.chainID)
		err := errors.Join(batch.Set(buildTransactionKey(prefix, id), location, nil), transfers.putTransaction(id, transaction),
			i.markSequence(batch, current, block.Height, transaction))
		if err != nil {
			return err
		}
	}
	if err := i.putTip(batch, &block.Header); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func buildTransactionKey(prefix []byte, id ledger.Hash) []byte {
	return slices.Concat(prefix, id[:transactionKeyBytes])
}

// Location is the result of a search for a transaction.
type Location struct {
	IsFound bool
	Height  uint64
	// SearchedFrom is ledgerapi.TransactionStatus.SearchedFrom.
	SearchedFrom uint64
}

// FindTransaction locates the block that includes the transaction. used, unless nil, is the transaction's sequence number.
func (i *Index) FindTransaction(id ledger.Hash, used *ledgerapi.SequenceRef) (Location, error) {
	i.generationsMutex.RLock()
	defer i.generationsMutex.RUnlock()
	for _, searched := range slices.Backward(i.generations) {
		if height, found, err := i.findInGeneration(searched, id); found || err != nil {
			return Location{IsFound: found, Height: height}, err
		}
	}
	firstHeight := i.generations[0].FirstHeight
	if firstHeight > 0 && used != nil {
		if isCovered, err := i.coversSequence(*used); isCovered || err != nil {
			return Location{}, err
		}
	}
	return Location{SearchedFrom: firstHeight}, nil
}

func (i *Index) findInGeneration(searched generation, id ledger.Hash) (height uint64, found bool, err error) {
	location, err := loadBytes(i.database, buildTransactionKey(searched.buildPrefix(prefixTransaction), id))
	if errors.Is(err, ErrNotFound) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	reader := codec.NewReader(location)
	height, branch := reader.ReadUint(), reader.ReadUint()
	if err := reader.Finish(); err != nil {
		return 0, false, fmt.Errorf("decode the location of transaction %s: %w", id, err)
	}
	found, err = i.chain.isCurrent(height, branch)
	return height, found, err
}
