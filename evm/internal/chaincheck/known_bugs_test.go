package chaincheck_test

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/evm/internal/chaincheck"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// An operator who joins a running exchange passes only this check.
func TestExpectedFailureRunningExchangeHasHeightsThatKeepItsPeriods(t *testing.T) {
	require.ExpectedFailure(t, "EVM-402", chaincheck.Timing{BlockTime: 2 * time.Second}.CheckBlocksPerHeight(1) == nil)
}
