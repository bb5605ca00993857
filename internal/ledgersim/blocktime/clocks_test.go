package blocktime

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSeatCountsOnceWithItsLaterClock(t *testing.T) {
	now, owner := time.UnixMilli(1_800_000_000_000), ledger.Address{1}
	first, second, substitute := ledger.PublicKey{1}, ledger.PublicKey{2}, ledger.PublicKey{3}
	account := ledger.Account{
		Authority:   &ledger.Authority{Threshold: 2, Keys: []ledger.WeightedKey{{Key: first, Weight: 1, Owner: owner}, {Key: second, Weight: 1}}},
		Substitutes: ledger.Substitutes{owner: substitute},
	}
	clocks := Clocks{first: now.Add(-time.Hour), substitute: now}
	if estimate, found := clocks.EstimateTime(account); found {
		t.Fatalf("the two keys of one seat gave the estimate %s, expected none", estimate)
	}
	clocks.Merge(Clocks{second: now.Add(-time.Hour), substitute: now.Add(-time.Hour)}, time.Second)
	estimate, _ := clocks.EstimateTime(account)
	require.Equal(t, now, estimate)
}

func TestSignersNeverAdvanceATimestamp(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	require.Equal(t, now, LimitTime(now, now.Add(time.Hour)))
	require.Equal(t, now, LimitTime(now.Add(LeadMax+1), now))
	require.Equal(t, now.Add(LeadMax), LimitTime(now.Add(LeadMax), now))
}
