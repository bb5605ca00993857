package follower_test

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestFollowerIsCurrentOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	c.MineEmptyBlocks(40)
	d, startTime := newDeriver(t, c, 0), time.Now()
	require.Equal(t, true, require.Value(d.follower.ExtendChain(t.Context())))
	require.Equal(t, false, d.follower.IsCurrent(startTime))
	require.NoError(t, d.catchUp())
	require.Equal(t, true, d.follower.IsCurrent(startTime))
	require.Equal(t, false, d.follower.IsCurrent(time.Now().Add(time.Minute)))
}
