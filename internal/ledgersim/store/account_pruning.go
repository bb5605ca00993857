package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/ledger"
)

// visitAccounts calls visit with each address that has a record.
func (c *Chain) visitAccounts(visit func(ledger.Address) error) error {
	iterator, err := c.database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixAccount}, UpperBound: []byte{prefixAccount + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid() && err == nil; {
		address := ledger.Address(iterator.Key()[1:])
		err = visit(address)
		iterator.SeekGE(buildKey(prefixAccount, address[:], math.MaxUint64))
	}
	return cmp.Or(err, iterator.Error())
}

// visitAccountRecords calls visit with the records of address from firstHeight up to but excluding endHeight, newest first.
func (c *Chain) visitAccountRecords(address ledger.Address, firstHeight, endHeight uint64, visit func(key []byte, record *accountRecord) error) error {
	iterator, err := c.database.NewIter(&pebble.IterOptions{
		LowerBound: buildKey(prefixAccount, address[:], firstHeight), UpperBound: buildKey(prefixAccount, address[:], max(firstHeight, endHeight)),
	})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.Last(); iterator.Valid() && err == nil; iterator.Prev() {
		var record accountRecord
		if err = json.Unmarshal(iterator.Value(), &record); err == nil {
			err = visit(iterator.Key(), &record)
		}
	}
	return cmp.Or(err, iterator.Error())
}

// listRetainedAuthorities returns current.RetainedAuthorities for a FirstHeight of endHeight.
func (c *Chain) listRetainedAuthorities(current pruning, accounts []ledger.Address, endHeight uint64) (hashes []ledger.Hash, err error) {
	hashes = slices.Clone(current.RetainedAuthorities)
	for _, address := range accounts {
		err = errors.Join(err, c.visitAccountRecords(address, current.FirstHeight, endHeight, func(_ []byte, record *accountRecord) error {
			if !slices.Contains(hashes, record.AuthorityHash) {
				hashes = append(hashes, record.AuthorityHash)
			}
			return nil
		}))
	}
	return hashes, err
}

// pruneAccountRecords leaves each account the one record below FirstHeight that describes it there.
func (c *Chain) pruneAccountRecords(current pruning) error {
	batch := c.database.NewBatch()
	defer batch.Close()
	replacedAuthorities := map[ledger.Hash]bool{}
	err := c.visitAccounts(func(address ledger.Address) error {
		if slices.Contains(current.RetainedAccounts, address) {
			return nil
		}
		var kept *accountRecord
		return c.visitAccountRecords(address, 0, current.FirstHeight, func(key []byte, record *accountRecord) error {
			if kept == nil {
				if isCurrent, err := c.isCurrent(record.Account.Height, record.Branch); isCurrent || err != nil {
					kept = record
					return err
				}
			}
			if kept == nil || kept.AuthorityHash != record.AuthorityHash {
				replacedAuthorities[record.AuthorityHash] = true
			}
			if err := batch.Delete(key, nil); err != nil || batch.Len() < importBatchBytes {
				return err
			}
			defer batch.Reset()
			return batch.Commit(pebble.NoSync)
		})
	})
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil || len(replacedAuthorities) == 0 {
		return err
	}
	return c.deleteUnusedAuthorities(current, replacedAuthorities)
}

// deleteUnusedAuthorities deletes those of candidates that no record names. A block that is saved meanwhile does not wait for the search.
func (c *Chain) deleteUnusedAuthorities(current pruning, candidates map[ledger.Hash]bool) error {
	c.updateMutex.Lock()
	c.savedAuthorities = map[ledger.Hash]bool{}
	c.updateMutex.Unlock()
	err := c.visitAccounts(func(address ledger.Address) error {
		var firstHeight uint64
		if slices.Contains(current.RetainedAccounts, address) {
			firstHeight = current.FirstHeight
		}
		return c.visitAccountRecords(address, firstHeight, math.MaxUint64, func(_ []byte, record *accountRecord) error {
			delete(candidates, record.AuthorityHash)
			return nil
		})
	})
	for _, hash := range current.RetainedAuthorities {
		delete(candidates, hash)
	}
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	maps.DeleteFunc(candidates, func(hash ledger.Hash, _ bool) bool { return c.savedAuthorities[hash] })
	c.savedAuthorities = nil
	batch := c.database.NewBatch()
	defer batch.Close()
	for hash := range candidates {
		err = errors.Join(err, batch.Delete(buildAuthorityKey(hash), nil))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
