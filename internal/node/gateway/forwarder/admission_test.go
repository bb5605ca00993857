package forwarder

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newFiller returns operations of about sizeBytes.
func newFiller(sizeBytes int) []ledger.Operation {
	return slices.Repeat([]ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}, sizeBytes/ledger.DataBytesMax)
}

func (f *fixture) expectQueueDelay(isExpected bool) {
	f.t.Helper()
	if _, delay, _ := f.GetDelays(); (delay > 0) != isExpected {
		f.t.Fatalf("the queue's delay is %s, but a delay is expected: %t", delay, isExpected)
	}
}

func TestSlowLedgerReportsADelayAndGetsCancelsFirst(t *testing.T) {
	const fillerCount = 40
	runWithFixture(t, fillerCount+2, func(f *fixture) {
		for keyIndex := range fillerCount {
			f.submitOne(f.signOperations(keyIndex, 0, newFiller(batchBytesMax)))
		}
		predecessor, otherSenderOrder := f.submitOne(f.signOperations(fillerCount, 0, order)), f.submitOne(f.signOperations(fillerCount+1, 0, order))
		time.Sleep(3 * roundTrip)
		f.expectQueueDelay(true)
		urgent := f.submitOne(f.signOperations(fillerCount, 1, cancel))
		time.Sleep(2*roundTrip + standard.batchInterval)
		f.expectStage(api.StageMempool, predecessor, urgent)
		f.expectStage(api.StageQueued, otherSenderOrder)

		time.Sleep(blockInterval)
		f.expectStage(api.StageMempool, otherSenderOrder)
		f.expectQueueDelay(false)
	})
}

func TestElectionIsNoOverload(t *testing.T) {
	const accountCount = 100
	runWithFixture(t, accountCount, func(f *fixture) {
		f.useLedger(func() { f.extraDelay = blockInterval })
		for keyIndex := range accountCount {
			f.expectRefusal(nil, strconv.Itoa(keyIndex), f.signOperations(keyIndex, 0, order))
			f.expectQueueDelay(false)
			time.Sleep(2 * standard.batchInterval)
			if keyIndex == accountCount/2 {
				require.Equal(f.t, true, f.GetLedgerSilence() > 1500*time.Millisecond)
				f.useLedger(func() { f.extraDelay = 0 })
			}
		}
		require.Equal(f.t, true, f.GetLedgerSilence() <= roundTrip)
	})
}

func TestOneClientCannotFillThePool(t *testing.T) {
	runWithFixture(t, 2, func(f *fixture) {
		f.setFault(losesRequests)
		filler := slices.Repeat([]ledger.Operation{{}}, ledger.OperationsMax)
		var err error
		for sequence := uint64(0); err == nil; sequence++ {
			_, err = f.submitRequest("filler", f.signOperations(0, sequence, filler))
		}
		require.ErrorContains(f.t, err, ErrClientShare.Error())
		require.Equal(f.t, true, f.GetStats().MemoryBytes <= memoryBytesMax/deferrableShareDivisor)
		f.expectRefusal(ErrClientShare, "second address", f.signOperations(0, 1000, filler))
		f.expectRefusal(nil, "other", f.signOperations(1, 0, filler))
		f.expectRefusal(nil, "filler", f.signOperations(1, 1, cancel))
	})
}

func TestOverdueLaneTakesOnlyCancelsAndItsMissingPredecessor(t *testing.T) {
	runWithFixture(t, 2, func(f *fixture) {
		f.submitOne(f.signOperations(0, 1, order))
		f.produceBlocks(standard.omissionBlocks)
		f.expectRefusal(nil, "", f.signOperations(0, 2, order))
		f.produceBlocks(1)
		f.expectRefusal(ErrLaneOverdue, "", f.signOperations(0, 3, order))
		f.expectRefusal(nil, "", f.signOperations(1, 0, order))
		f.expectRefusal(nil, "", f.signOperations(0, 3, cancel))
		f.expectRefusal(nil, "", f.signOperations(0, 0, order))
		f.produceBlocks(1)
		f.expectRefusal(nil, "", f.signOperations(0, 4, order))
	})
}

func TestSlowAnswersToLightTrafficAreNoOverload(t *testing.T) {
	const accountCount = 300
	runWithFixture(t, accountCount, func(f *fixture) {
		f.useLedger(func() { f.extraDelay = 1500 * time.Millisecond })
		for index := range 4 * accountCount {
			f.expectRefusal(nil, "", f.signOperations(index%accountCount, uint64(index/accountCount), order))
			f.expectQueueDelay(false)
			time.Sleep(standard.batchInterval / 4)
		}
	})
}

func TestBacklogOfAnOutageIsNoOverload(t *testing.T) {
	const accountCount, submissionInterval = 100, 100 * time.Millisecond
	runWithFixture(t, accountCount, func(f *fixture) {
		f.setFault(losesRequests)
		for keyIndex := range accountCount {
			f.expectRefusal(nil, strconv.Itoa(keyIndex), f.signOperations(keyIndex, 0, newFiller(batchBytesMax/2)))
			f.expectQueueDelay(false)
			time.Sleep(submissionInterval)
			if keyIndex == accountCount/2 {
				f.setFault(noFault)
			}
		}
		require.Equal(f.t, 0, f.GetStats().QueuedCount)
	})
}

func TestLedgerThatStaysSlowGetsOneCatchUp(t *testing.T) {
	const fillerCount = 40
	runWithFixture(t, fillerCount+1, func(f *fixture) {
		f.useLedger(func() { f.extraDelay = 2 * standard.outageThreshold })
		for keyIndex := range fillerCount {
			f.submitOne(f.signOperations(keyIndex, 0, newFiller(batchBytesMax)))
		}
		time.Sleep(standard.catchUpDuration)
		f.expectQueueDelay(false)
		time.Sleep(standard.catchUpDuration)
		f.expectQueueDelay(true)
	})
}

func TestResubmissionsAfterAForkAreNoOverload(t *testing.T) {
	const laneCount, otherClientCount = 30, 3
	runWithFixture(t, laneCount+otherClientCount, func(f *fixture) {
		for keyIndex := range laneCount {
			f.expectRefusal(nil, "heavy", f.signOperations(keyIndex, 0, newFiller(batchBytesMax/2)))
		}
		for index := range otherClientCount {
			f.submitOne(f.signOperations(laneCount+index, 0, order))
		}
		f.produceBlocks(1)
		f.useLedger(func() { clear(f.heights) })
		f.HandleBlock(1, 1) // An empty block replaces the first.
		for keyIndex := range laneCount {
			f.expectRefusal(nil, "heavy", f.signOperations(keyIndex, 1, order))
			f.expectQueueDelay(false)
			time.Sleep(roundTrip / 2)
		}
	})
}
