package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/ledger"
)

// indexedTip describes the last indexed block, so that a restart can distinguish a fork that replaced it from a recovery that abandoned it.
type indexedTip struct {
	// Hash must equal the value of prefixIndexedHash, because release 699c950e updates only that.
	Hash   ledger.Hash `json:"hash"`
	Parent ledger.Hash `json:"parent"`
	Branch uint64      `json:"branch"`
	// FinalHash is the hash of the newest block that this one makes final, or zero if the Chain lacks its header.
	FinalHash ledger.Hash `json:"final_hash"`
}

func (i *Index) putTip(batch *pebble.Batch, header *ledger.Header) error {
	tip := indexedTip{Hash: header.ComputeHash(i.chainID), Parent: header.Parent, Branch: header.Branch}
	if final, err := i.chain.LoadHeader(ledger.ComputeFinalHeight(header.Height)); err == nil {
		tip.FinalHash = final.ComputeHash(i.chainID)
	} else if !errors.Is(err, ErrPruned) {
		return err
	}
	return errors.Join(putJSON(batch, []byte{prefixIndexedHeight}, header.Height), batch.Set([]byte{prefixIndexedHash}, tip.Hash[:], nil),
		putJSON(batch, []byte{prefixIndexedTip}, tip))
}

// isReplacedByFork reports whether the Chain shares every final block of the indexed block at height with indexedHash, and has
// a later branch wherever it differs. Chain.isCurrent then hides all records of the replaced blocks.
func (i *Index) isReplacedByFork(height uint64, indexedHash ledger.Hash) (bool, error) {
	var tip indexedTip
	if err := loadJSON(i.database, []byte{prefixIndexedTip}, &tip); errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil || tip.Hash != indexedHash {
		return false, err
	}
	for finalHeight := ledger.ComputeFinalHeight(height); height > finalHeight; height-- {
		replacement, err := i.chain.LoadHeader(height)
		if err != nil || replacement.Branch <= tip.Branch {
			return false, err
		}
		if replacement.Parent == tip.Parent || replacement.Parent == tip.FinalHash {
			return true, nil
		}
	}
	return false, nil
}
