package forwarder

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestInclusionThatWasNotFinalBeforeSkippedBlocksIsCheckedAgain(t *testing.T) {
	p := newSteppedPool()
	receipt := p.submitOrder(0)
	p.startBatch(t)(ledger.SubmitAccepted)
	p.addBlocks(1, receipt)
	clear(p.heights) // A fork among the skipped blocks has dropped the transaction.
	p.handleBlock(p.headHeight+40, p.headHeight+40, time.Now())
	require.Equal(t, api.StageQueued, receipt.GetState().Stage)
	p.startBatch(t)(ledger.SubmitAccepted)
}

func TestFinalInclusionOutlastsTheFirstBlockAfterAStart(t *testing.T) {
	p := newSteppedPool()
	receipt := p.submitOrder(0)
	p.startBatch(t)(ledger.SubmitSequenceConsumed)
	p.recordStatus(p.takeUnconfirmed(), ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: p.headHeight + 20}, time.Now())
	p.handleBlock(p.headHeight+40, p.headHeight+40, time.Now())
	require.Equal(t, api.StageIncluded, receipt.GetState().Stage)
}
