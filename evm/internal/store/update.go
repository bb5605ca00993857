package store

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/ledger"
)

// update is a write that is not committed, and the View after it. It implements derive.Tables.
type update struct {
	View
	store *Store
	batch *pebble.Batch
	// undo holds the key and the previous value of each of undoneKeys, for the block that is being added.
	undo       []byte
	undoneKeys map[string]bool
}

func (s *Store) newUpdate() *update {
	batch := s.database.NewIndexedBatch()
	return &update{View: View{source: batch}, store: s, batch: batch, undoneKeys: map[string]bool{}}
}

// writeValue deletes key if value is empty.
func (u *update) writeValue(key, value []byte) {
	if len(value) == 0 {
		u.err = cmp.Or(u.err, u.batch.Delete(key, nil))
	} else {
		u.err = cmp.Or(u.err, u.batch.Set(key, value, nil))
	}
}

// setValue is a writeValue that revertBlocks reverts.
func (u *update) setValue(key, value []byte) {
	if !u.undoneKeys[string(key)] {
		u.undoneKeys[string(key)] = true
		u.undo = codec.AppendBytes(codec.AppendBytes(u.undo, key), u.getValue(key))
	}
	u.writeValue(key, value)
}

func (u *update) setRecord(prefix byte, height uint64, record any) {
	encoded, err := json.Marshal(record)
	u.err = cmp.Or(u.err, err)
	u.setValue(encodeHeightKey(prefix, height), encoded)
}

func (u *update) SetSequence(lane derive.Lane, sequence uint64) {
	u.setValue(encodeLaneKey(lane), binary.AppendUvarint(nil, sequence))
}

func (u *update) SetSubstitute(owner ledger.Address, key ledger.PublicKey) {
	u.setValue(append([]byte{prefixSubstitute}, owner[:]...), key[:])
}

func (u *update) SetRemainder(sender ledger.Address, coinIndex int, remainder uint64) {
	u.setValue(encodeRemainderKey(sender, coinIndex), binary.AppendUvarint(nil, remainder))
}

func (u *update) addBlock(block *ledger.Block, tip derive.Tip) {
	chainID, encodedHeight := u.store.Deployment.GetChainID(), binary.AppendUvarint(nil, tip.Height)
	u.setValue(encodeHeightKey(prefixBlock, tip.Height), block.Sign(chainID, u.store.producer))
	u.setRecord(prefixTip, tip.Height, tip)
	if tip.KeysHeight == tip.Height {
		u.setRecord(prefixKeys, tip.Height, tip.Keys)
	}
	for index := range block.Transactions {
		id := block.Transactions[index].ComputeID(chainID)
		u.setValue(append([]byte{prefixTransaction}, id[:]...), encodedHeight)
	}
	u.setValue([]byte{prefixHead}, encodedHeight)
	u.writeValue(encodeHeightKey(prefixUndo, tip.Height), u.undo)
	u.writeValue(encodeHeightKey(prefixUndo, u.store.ComputeFinalHeight(tip.Height)), nil)
	u.Head, u.undo, u.undoneKeys = tip, nil, map[string]bool{}
}

// revertBlocks makes the block at baseHeight the head.
func (u *update) revertBlocks(baseHeight uint64) {
	for height := u.Head.Height; height > baseHeight; height-- {
		undo := u.getValue(encodeHeightKey(prefixUndo, height))
		// Each record has at least one pair, so an absent one is an error.
		for reader := codec.NewReader(undo); u.err == nil; {
			u.writeValue(reader.ReadBytes("key", len(undo)), reader.ReadBytes("value", len(undo)))
			if reader.Err() != nil {
				u.err = fmt.Errorf("decode the undo record of block %d: %w", height, reader.Err())
			} else if reader.Len() == 0 {
				break
			}
		}
	}
	u.Head = u.loadTip(baseHeight)
}

func (u *update) commit() error {
	if u.err != nil {
		return u.err
	}
	u.store.mutex.Lock()
	defer u.store.mutex.Unlock()
	if err := u.batch.Commit(pebble.Sync); err != nil {
		return fmt.Errorf("store block %d: %w", u.Head.Height, err)
	}
	u.store.head.Store(u.Head)
	return nil
}
