package memorylimit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The fullest state of the profile fast has 2.0 GiB of live heap, and a backfill needs a second copy.
func TestExpectedFailureFullestStateFillsAGapWithinFourGiB(t *testing.T) {
	require.ExpectedFailure(t, "CORE-170", checkCapacity(2<<30, 4<<30) != nil)
}
