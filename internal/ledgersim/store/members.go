package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// prefixMembers holds Update.Members.
const prefixMembers byte = 0x10

// LoadMembers decodes the Members of the last Update that had any into members. Without one, it leaves members unchanged.
func (c *Chain) LoadMembers(members any) error {
	if err := loadJSON(c.database, []byte{prefixMembers}, members); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

// DeleteMembers syncs the removal of the stored Members.
func (c *Chain) DeleteMembers() error { return c.database.Delete([]byte{prefixMembers}, pebble.Sync) }
