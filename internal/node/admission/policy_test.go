package admission

import (
	"testing"
	"testing/synctest"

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
