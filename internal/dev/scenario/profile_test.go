package scenario

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestStretchedTraceKeepsItsDurations(t *testing.T) {
	const standard = `{"op":"genesis","traders":1,"balances":{},"bonds":["1"],"parameters":{"cooldown_blocks":30,"orders_max":30}}
{"block":2,"op":"slow","nodes":[0],"delay_ms":4500}
{"block":2,"op":"cancel","trader":0,"id":1}
{"block":3,"op":"expect","metric":"withdrawal_latency_blocks_max","from_block":2,"max":4}`
	var encoded strings.Builder
	require.NoError(t, stretchTrace(require.Value(workload.DecodeTrace("standard", []byte(standard))), ledger.ProfileFast).Encode(&encoded))
	for _, expected := range []string{
		`"profile":"fast"`, `"cooldown_blocks":360`, `"orders_max":30`, `{"block":13,"op":"slow","delay_ms":375`, `{"block":19,"op":"cancel"`,
		`{"block":36,"op":"expect"`, `"from_block":13,"max":48`,
	} {
		if !strings.Contains(encoded.String(), expected) {
			t.Errorf("the trace lacks %s:\n%s", expected, &encoded)
		}
	}
}

// SCENARIO-1: one block without a payout puts two payments 6 s apart, which is 24 intervals of the fast profile.
func TestStretchedStallBoundKeepsTheTimeBetweenPayments(t *testing.T) {
	const standard = `{"op":"genesis","traders":1,"balances":{},"bonds":["1"]}
{"block":1,"op":"expect","metric":"stall_blocks_max","from_block":1,"max":1}`
	for profile, expected := range map[ledger.Profile]string{ledger.ProfileStandard: `"max":1}`, ledger.ProfileFast: `"max":23}`} {
		var encoded strings.Builder
		require.NoError(t, stretchTrace(require.Value(workload.DecodeTrace("standard", []byte(standard))), profile).Encode(&encoded))
		if !strings.Contains(encoded.String(), expected) {
			t.Errorf("the trace of %s lacks %s:\n%s", profile, expected, &encoded)
		}
	}
}
