package account

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// A collision search found the two client ids, which have one order id under the key of openTestStore.
func TestExpectedFailureUnusedClientIDIsNoDuplicate(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	require.Value(addOrder(store, "wsrb6iravp"))
	_, err := addOrder(store, "2xbnkjlsqr")
	require.ExpectedFailure(t, "CONNECT-402", errors.Is(err, ErrDuplicateClientID))
}
