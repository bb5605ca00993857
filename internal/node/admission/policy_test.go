package admission

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestAnyBalanceGivesCreditForSeveralOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := NewPolicy(Options{RequestsPerSecondMax: 1, GetDelays: func() Delays { return Delays{} }})
		policy.Admit(ClassOrder, "client", float64(policy.GetCredit("client")-1), 0)
		require.Equal(t, creditBytesMin, policy.GetCredit("client"))
		policy.Admit(ClassOrder, "client", creditBytesMin, 0)
		require.Equal(t, 0, policy.GetCredit("client"))
	})
}

func TestOrdersFollowTheLedgersLimitDownToTheFloor(t *testing.T) {
	const clientCount, floorBytesPerSecond, measuredSeconds = 100, 200 * orderBytes, 5
	for _, limit := range []float64{0, 10 * floorBytesPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			policy := NewPolicy(Options{RequestsPerSecondMax: 200, GetDelays: func() Delays { return Delays{} }, GetLedgerLimit: func() float64 { return limit }})
			offerOrders := func(duration time.Duration) (admittedBytes float64) {
				for range duration / sampleInterval {
					for client := range clientCount {
						if policy.Admit(ClassOrder, strconv.Itoa(client), orderBytes, 0) == nil {
							admittedBytes += orderBytes
						}
					}
					time.Sleep(sampleInterval)
				}
				return admittedBytes
			}
			offerOrders(3 * time.Second)
			if ratio := offerOrders(measuredSeconds*time.Second) / measuredSeconds / max(limit, floorBytesPerSecond); ratio < 0.9 || ratio > 1.1 {
				t.Errorf("at a limit of %.0f, the policy admitted %.2f times the expected rate", limit, ratio)
			}
		})
	}
}
