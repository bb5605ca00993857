package session

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// countAskedSessions gives a slow node 8,000 sessions for 15 s. Of those that it asks, leavingPercent leave a second later.
func countAskedSessions(t *testing.T, leavingPercent int) (askedCount int) {
	hub, view := NewHub(Options{Profile: ledger.ProfileFast}), &View{Status: []byte("live"), SlowStatus: []byte("slow")}
	for index := range 8000 {
		hub.setWaiting(&Session{hub: hub, ctx: t.Context()}, index%100 == 0)
	}
	askedByBlock := map[int][]*Session{}
	for block := range 60 {
		now := time.Time{}.Add(time.Duration(block) * 250 * time.Millisecond)
		for _, asked := range askedByBlock[block-4] {
			require.Equal(t, "slow", string(asked.selectStatus(view, now)))
			require.Equal(t, "live", string(asked.selectStatus(view, now.Add(comparisonDuration))))
			if askedCount++; askedCount*leavingPercent/100 > (askedCount-1)*leavingPercent/100 {
				asked.recordDeparture(now)
			}
		}
		if askedByBlock[block] = hub.selectComparingSessions(now); block < 8 && leavingPercent == 0 {
			require.Equal(t, 80-10*(block+1), countUnaskedWaiting(hub))
		}
	}
	return askedCount
}

func countUnaskedWaiting(hub *Hub) (count int) {
	for session := range hub.waiting {
		if session.comparisonTime.Load() == nil {
			count++
		}
	}
	return count
}

func TestSlowNodeAsksAllClientsOnlyIfTheyLeave(t *testing.T) {
	require.Equal(t, 560, countAskedSessions(t, 0))
	if count := countAskedSessions(t, 15); count > 1120 {
		t.Errorf("%d sessions were asked although few left, expected at most 1120", count)
	}
	require.Equal(t, 8000, countAskedSessions(t, 90))
}
