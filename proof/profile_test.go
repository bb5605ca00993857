package proof

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCheckpointMayWaitEquallyLongInEveryProfile(t *testing.T) {
	for profile, delayBlocksMax := range map[ledger.Profile]uint64{ledger.ProfileStandard: 42, ledger.ProfileFast: 504} {
		verifier := &Verifier{network: &protocol.Network{Profile: profile}}
		require.NoError(t, verifier.checkRecency(protocol.Checkpoint{}, ledger.Header{Height: delayBlocksMax}, time.UnixMilli(0)))
		err := verifier.checkRecency(protocol.Checkpoint{}, ledger.Header{Height: delayBlocksMax + 1}, time.UnixMilli(0))
		require.ErrorContains(t, err, "reached the ledger after")
	}
}
