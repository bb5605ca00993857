package cli

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOnlyAPeriodAcceptsATime(t *testing.T) {
	getProfile := func() (ledger.Profile, error) { return ledger.ProfileFast, nil }
	for text, expected := range map[string]uint64{"720": 720, "3m": 720, "7d": 2_419_200} {
		_, value, err := parseParameterValue("silence_blocks", text, getProfile)
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
	_, _, err := parseParameterValue("silence_blocks", "3 minutes", getProfile)
	require.ErrorContains(t, err, "expected a time such as")
	_, _, err = parseParameterValue("orders_max", "3m", getProfile)
	require.ErrorContains(t, err, "not an unsigned integer")
}
