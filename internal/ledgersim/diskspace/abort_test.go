package diskspace_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRunUntilFullReturnsTheErrorThatPebbleWouldExitWith(t *testing.T) {
	for suffix, expected := range map[string]error{".log": syscall.ENOSPC, "log": syscall.EDQUOT, ".sst": syscall.ENOSPC, ".other": nil} {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, suffix) {
				return expected
			}
			return nil
		}))
		isComplete, err := diskspace.RunUntilFull(disk, func(fileSystem vfs.FS) (bool, error) {
			chain, err := store.OpenChain(fileSystem, "chain", nil)
			if err != nil {
				return false, err
			}
			return true, errors.Join(chain.SaveUpdate(store.Update{Position: store.Position{Index: 1}}), chain.Flush(), chain.Close())
		})
		require.Equal(t, expected, err)
		require.Equal(t, expected == nil, isComplete)
	}
}
