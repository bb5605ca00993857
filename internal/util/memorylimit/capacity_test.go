package memorylimit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestSecondStateIsRefusedOnlyAboveTheCapacity(t *testing.T) {
	require.NoError(t, checkCapacity(2_000<<20, 4_256<<20))
	require.ErrorContains(t, checkCapacity(2_000<<20, 4_255<<20), "about 4256 MiB")
	require.NoError(t, CheckSecondState())
}

func TestSmallSecondStateIsAllowedInASmallControlGroup(t *testing.T) {
	require.NoError(t, checkCapacity(2<<20, 200<<20))
	require.NoError(t, checkCapacity(32<<20, 256<<20))
	require.ErrorContains(t, checkCapacity(33<<20, 256<<20), "about 322 MiB")
}
