package forwarder

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestInclusionThatWasNotFinalBeforeSkippedBlocksIsCheckedAgain(t *testing.T) {
	p := newSteppedPool()
	receipt := p.submitOrder(0)
	p.startBatch(t)(ledger.SubmitAccepted)
	p.addBlocks(1, receipt)
	clear(p.heights) // A fork among the skipped blocks has dropped the transaction.
	p.handleBlock(p.headHeight+40, time.Now())
	require.Equal(t, api.StageQueued, receipt.GetState().Stage)
	p.startBatch(t)(ledger.SubmitAccepted)
}
