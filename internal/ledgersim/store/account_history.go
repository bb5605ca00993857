package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
)

// accountRecord is an account after a block that changed it. An authority of 100 keys outweighs
// the rest and rarely changes, so it is stored once, under its hash.
type accountRecord struct {
	Account       ledger.Account `json:"account"`
	AuthorityHash ledger.Hash    `json:"authority_hash"`
	Branch        uint64         `json:"branch"`
}

func buildAuthorityKey(hash ledger.Hash) []byte { return append([]byte{prefixAuthority}, hash[:]...) }

func (c *Chain) putAccounts(batch *pebble.Batch, block *ledgersim.Block) error {
	for _, account := range block.AuthorityAccounts {
		hash := ledger.Hash(sha256.Sum256(account.Authority.AppendTo(nil)))
		if c.savedAuthorities != nil {
			c.savedAuthorities[hash] = true
		}
		_, err := loadBytes(batch, buildAuthorityKey(hash))
		if errors.Is(err, ErrNotFound) {
			err = putJSON(batch, buildAuthorityKey(hash), account.Authority)
		}
		if err != nil {
			return err
		}
		account.Authority = nil
		record := accountRecord{Account: account, AuthorityHash: hash, Branch: block.Branch}
		if err := putJSON(batch, buildKey(prefixAccount, account.Address[:], block.Height), record); err != nil {
			return err
		}
	}
	return nil
}

// deleteAccountRecords adds the deletion of the records above headHeight to batch. After a recovery, other blocks can have
// their heights and branches.
func (c *Chain) deleteAccountRecords(batch *pebble.Batch, headHeight uint64) error {
	iterator, err := c.database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixAccount}, UpperBound: []byte{prefixAccount + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.First(); err == nil && iterator.Valid(); {
		key := iterator.Key()
		if height, hasHeight := parseKeyHeight(key); hasHeight && height <= headHeight {
			iterator.SeekGE(buildKey(prefixAccount, key[1:len(key)-8], headHeight+1))
			continue
		}
		err = batch.Delete(key, nil)
		iterator.Next()
	}
	return cmp.Or(err, iterator.Error())
}

// LoadAccountAt returns an account as it was after the block at height, if it had an explicit authority then.
func (c *Chain) LoadAccountAt(address ledger.Address, height uint64) (ledger.Account, error) {
	if _, err := c.LoadHeader(height); err != nil {
		return ledger.Account{}, err
	}
	record, err := c.findAccountRecord(address, height)
	if err == nil {
		err = loadJSON(c.database, buildAuthorityKey(record.AuthorityHash), &record.Account.Authority)
	}
	// This check comes last, because Prune may have deleted records during the reads.
	if pruned := c.pruning.Load(); height < pruned.FirstHeight && !slices.Contains(pruned.RetainedAccounts, address) {
		err = ErrPruned
	}
	if err != nil {
		return ledger.Account{}, fmt.Errorf("account %s with an explicit authority at height %d: %w", address, height, err)
	}
	record.Account.Height = height
	return record.Account, nil
}

// LoadFirstAuthorityHeight returns the block that gave a retained account its first explicit authority.
func (c *Chain) LoadFirstAuthorityHeight(address ledger.Address) (uint64, error) {
	record, err := c.findCurrentRecord(address, math.MaxUint64, (*pebble.Iterator).First, (*pebble.Iterator).Next)
	if err != nil {
		return 0, fmt.Errorf("first explicit authority of account %s: %w", address, err)
	}
	return record.Account.Height, nil
}

func (c *Chain) findAccountRecord(address ledger.Address, height uint64) (*accountRecord, error) {
	return c.findCurrentRecord(address, height+1, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

// findCurrentRecord returns the first record below endHeight, in the order of start and advance, that no fork has replaced.
func (c *Chain) findCurrentRecord(address ledger.Address, endHeight uint64, start, advance func(*pebble.Iterator) bool) (*accountRecord, error) {
	iterator, err := c.database.NewIter(&pebble.IterOptions{
		LowerBound: buildKey(prefixAccount, address[:], 0),
		UpperBound: buildKey(prefixAccount, address[:], endHeight),
	})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for start(iterator); iterator.Valid(); advance(iterator) {
		record := new(accountRecord)
		if err := json.Unmarshal(iterator.Value(), record); err != nil {
			return nil, err
		}
		if isCurrent, err := c.isCurrent(record.Account.Height, record.Branch); isCurrent || err != nil {
			return record, err
		}
	}
	return nil, cmp.Or(iterator.Error(), ErrNotFound)
}
