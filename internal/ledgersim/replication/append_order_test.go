package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestOnlyALargeMessageOutsideTheNearestMajorityWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := make([]*link, 5)
		for index := 1; index < len(links); index++ {
			links[index] = &link{allLinks: links}
			links[index].roundTripMin.Store(int64(index))
			links[index].isConnected.Store(true)
			links[index].isWritingEntries.Store(true)
		}
		measureWait := func(index, messageBytes int) time.Duration {
			startTime := time.Now()
			links[index].waitForNearerLinks(t.Context(), messageBytes)
			return time.Since(startTime)
		}
		require.Equal(t, 0, measureWait(2, orderedBytesMin))
		require.Equal(t, 0, measureWait(3, orderedBytesMin-1))
		require.Equal(t, orderTimeout, measureWait(3, orderedBytesMin))
		links[1].isConnected.Store(false)
		require.Equal(t, 0, measureWait(3, orderedBytesMin))
		links[2].isWritingEntries.Store(false)
		links[3].isWritingEntries.Store(false)
		require.Equal(t, 0, measureWait(4, orderedBytesMin))
	})
}
