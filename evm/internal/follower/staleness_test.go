package follower_test

import (
	"context"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestFollowerIsCurrentOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	c.MineEmptyBlocks(40)
	d, startTime := newDeriver(t, c, 0), time.Now()
	d.follower.BlockAgeMax = 0
	require.Equal(t, true, require.Value(d.follower.ExtendChain(t.Context())))
	require.ErrorContains(t, d.follower.CheckCurrent(startTime), "catching up")
	require.NoError(t, d.catchUp())
	require.NoError(t, d.follower.CheckCurrent(startTime))
	require.ErrorContains(t, d.follower.CheckCurrent(time.Now().Add(time.Minute)), "endpoint fails")
}

func TestFollowerIsNotCurrentWhileItsEndpointImportsNoBlocks(t *testing.T) {
	t.Parallel()
	for name, clockOffset := range map[string]time.Duration{"old timestamps": -time.Hour, "timestamps ahead of the clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			chain := evmtest.StartChain(t)
			chain.GetTime = func() time.Time { return time.Now().Add(clockOffset) }
			d := newDeriver(t, chain.DeployCustody(evmtest.NewSignerSet(0, 4), 1), 0)
			require.NoError(t, d.catchUp())
			firstTime := time.Now()
			if clockOffset > 0 {
				d.follower.BlockAgeMax = time.Nanosecond
			}
			require.NoError(t, d.catchUp())
			require.ErrorContains(t, d.follower.CheckCurrent(firstTime.Add(time.Nanosecond)), "latest block is from")
			chain.GetTime = time.Now
			chain.MineEmptyBlocks(3)
			require.NoError(t, d.catchUp())
			require.NoError(t, d.follower.CheckCurrent(firstTime))
		})
	}
}

func TestFollowerIsNotCurrentWhileTheFinalizedTagIsFrozen(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	d, startTime := newDeriver(t, c, 0), time.Now()
	c.FinalityLag = 1000
	c.MineEmptyBlocks(70)
	require.NoError(t, d.catchUp())
	require.ErrorContains(t, d.follower.CheckCurrent(startTime), "older than its latest")
	c.FinalityLag = 8
	c.MineEmptyBlocks(1)
	require.NoError(t, d.catchUp())
	require.NoError(t, d.follower.CheckCurrent(startTime))
}

func TestFollowerIsNotRecentAfterOneFailedOrMissingAnswer(t *testing.T) {
	t.Parallel()
	d, startTime := newDeriver(t, deployCustody(t, 1), 0), time.Now()
	d.follower.BlockAgeMax = 0
	require.NoError(t, d.catchUp())
	require.NoError(t, d.follower.CheckRecent(startTime))
	require.ErrorContains(t, d.follower.CheckRecent(time.Now().Add(3*time.Second)), "no answer")
	ctx, cancel := context.WithDeadline(t.Context(), startTime)
	defer cancel()
	_, err := d.follower.ExtendChain(ctx)
	require.Equal(t, true, err != nil)
	require.NoError(t, d.follower.CheckCurrent(startTime))
	require.ErrorContains(t, d.follower.CheckRecent(startTime), "has failed")
	require.NoError(t, d.catchUp())
	require.NoError(t, d.follower.CheckRecent(startTime))
}
