package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/ledger"
)

// The first byte of each key.
const (
	prefixBlock byte = iota + 1
	// prefixTip and a height hold a derive.Tip, and prefixKeys and its KeysHeight the derive.Keys.
	prefixTip
	prefixKeys
	// prefixUndo and a height hold the values that the block has replaced, until it is final.
	prefixUndo
	prefixSequence
	prefixSubstitute
	// prefixTransaction and an id hold the height of the including block.
	prefixTransaction
	prefixHead
	prefixIdentity
	prefixRemainder
)

func encodeHeightKey(prefix byte, height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, height)
}

func encodeLaneKey(lane derive.Lane) []byte {
	return append([]byte{prefixSequence, lane.Index}, lane.Address[:]...)
}

func encodeRemainderKey(sender ledger.Address, coinIndex int) []byte {
	return append([]byte{prefixRemainder, byte(coinIndex)}, sender[:]...)
}

// decodeNumber returns 0 for an absent value.
func decodeNumber(value []byte) uint64 {
	number, _ := binary.Uvarint(value)
	return number
}

// View reads one state of a Store. After a failed read its methods return zero values, and Store.Read reports the error.
type View struct {
	Head   derive.Tip
	source pebble.Reader
	err    error
}

// getValue returns nil for an absent key. No stored value is empty.
func (v *View) getValue(key []byte) []byte {
	value, closer, err := v.source.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			v.err = cmp.Or(v.err, fmt.Errorf("read key %x: %w", key, err))
		}
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

func (v *View) decodeRecord(prefix byte, height uint64, record any) {
	if err := json.Unmarshal(v.getValue(encodeHeightKey(prefix, height)), record); err != nil {
		v.err = cmp.Or(v.err, fmt.Errorf("decode record %d of block %d: %w", prefix, height, err))
	}
}

func (v *View) loadTip(height uint64) (tip derive.Tip) {
	v.decodeRecord(prefixTip, height, &tip)
	v.decodeRecord(prefixKeys, tip.KeysHeight, &tip.Keys)
	return tip
}

// GetTip returns the state after the block at height.
func (v *View) GetTip(height uint64) (tip derive.Tip, found bool) {
	if v.GetBlockHash(height).IsZero() {
		return tip, false
	}
	return v.loadTip(height), true
}

// GetBlock returns the encoded block at height, or nil.
func (v *View) GetBlock(height uint64) []byte {
	return v.getValue(encodeHeightKey(prefixBlock, height))
}

// GetBlockHash implements derive.History.
func (v *View) GetBlockHash(height uint64) ledger.Hash {
	var tip derive.Tip
	if v.getValue(encodeHeightKey(prefixTip, height)) != nil {
		v.decodeRecord(prefixTip, height, &tip)
	}
	return tip.Hash
}

// GetSequence implements derive.History. Custody's own sequence number is in Head.
func (v *View) GetSequence(lane derive.Lane) uint64 {
	return decodeNumber(v.getValue(encodeLaneKey(lane)))
}

// GetSubstitute returns the key that owner has named, or zero. The owner need not have a seat.
func (v *View) GetSubstitute(owner ledger.Address) (key ledger.PublicKey) {
	copy(key[:], v.getValue(append([]byte{prefixSubstitute}, owner[:]...)))
	return key
}

// GetRemainder implements derive.Tables.
func (v *View) GetRemainder(sender ledger.Address, coinIndex int) uint64 {
	return decodeNumber(v.getValue(encodeRemainderKey(sender, coinIndex)))
}

// FindTransaction returns the height of the block that includes the transaction with id, or 0.
func (v *View) FindTransaction(id ledger.Hash) uint64 {
	return decodeNumber(v.getValue(append([]byte{prefixTransaction}, id[:]...)))
}
