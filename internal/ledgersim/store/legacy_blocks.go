package store

import "errors"

// prefixLegacyBlockCount holds the result of LoadLegacyBlockCount. Releases up to 699c950e write no such record, and ignore it.
const prefixLegacyBlockCount byte = 0x11

// LoadLegacyBlockCount returns the number of blocks that the chain had when a release after 699c950e first opened it.
// Import takes the source's value. A chain that such a release created or restored has 0.
func (c *Chain) LoadLegacyBlockCount() (blockCount uint64, err error) {
	err = loadJSON(c.database, []byte{prefixLegacyBlockCount}, &blockCount)
	return blockCount, err
}

// recordLegacyBlockCount stores the current number of blocks, unless the record exists.
func (c *Chain) recordLegacyBlockCount() error {
	if _, err := c.LoadLegacyBlockCount(); !errors.Is(err, ErrNotFound) {
		return err
	}
	headHeight, err := c.LoadHeadHeight()
	if errors.Is(err, ErrNotFound) {
		return putJSON(c.database, []byte{prefixLegacyBlockCount}, 0)
	} else if err != nil {
		return err
	}
	return putJSON(c.database, []byte{prefixLegacyBlockCount}, headHeight+1)
}
