package ledgerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestBlockIsConfirmedOnlyWhileAnAnsweringEndpointHasReachedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, final := startScriptedFollower(t, senderKey, 2), ledger.BlockRef{Height: 2}
		require.Equal(t, false, s.IsBlockConfirmed(final))
		s.endpoints[0].streamBlocks(1, 2, 3, 4)
		require.Equal(t, true, s.IsBlockConfirmed(final))
		s.endpoints[0].headHeight.Store(1)
		s.endpoints[1].headHeight.Store(4)
		advanceClock(time.Minute)
		require.Equal(t, true, s.IsBlockConfirmed(final))
		s.endpoints[1].isDown.Store(true)
		advanceClock((silentProbesMax + 1) * time.Second)
		require.Equal(t, false, s.IsBlockConfirmed(final))
		s.endpoints[0].headHeight.Store(4)
		advanceClock(time.Second)
		require.Equal(t, true, s.IsBlockConfirmed(final))
	})
}

func TestHeadOfAnotherBranchConfirmsNoBlock(t *testing.T) {
	final := ledger.BlockRef{Height: 7, Hash: ledger.Hash{1}}
	for _, hash := range []ledger.Hash{{1}, {2}} {
		require.Equal(t, hash == final.Hash, shownHead{BlockRef: ledger.BlockRef{Height: 7, Hash: hash}}.mayDescendFrom(final))
		require.Equal(t, hash == final.Hash, shownHead{BlockRef: ledger.BlockRef{Height: 8}, parent: hash}.mayDescendFrom(final))
	}
}
