package nodepool

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestTimeoutFollowsTheBlockIntervalAndThePeakResponseTime(t *testing.T) {
	const ms = time.Millisecond
	pool := require.Value(New([]string{"http://near", "http://unused"}))
	pool.recordResponseTime(0, 10*ms)
	require.Equal(t, time.Second, pool.ComputeTimeout(0, time.Second))
	pool.SetProfile(ledger.ProfileFast)
	require.Equal(t, time.Second, pool.ComputeTimeout(1, time.Second))
	var timeouts []time.Duration
	for _, responseTime := range []time.Duration{10 * ms, 400 * ms, 10 * ms, 10 * ms} {
		pool.recordResponseTime(0, responseTime)
		timeouts = append(timeouts, pool.ComputeTimeout(0, time.Second))
	}
	require.Equal(t, []time.Duration{430 * ms, time.Second, time.Second, 700 * ms}, timeouts)
}
