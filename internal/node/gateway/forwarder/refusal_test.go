package forwarder

import (
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// resumeIncluded submits one transaction of each key that is already in a block, which the node has yet to apply.
func (f *fixture) resumeIncluded() (block *ledgersim.Block, receipts []Receipt) {
	f.useLedger(func() {
		for keyIndex := range f.keys {
			f.ledger.Submit(f.signOperations(keyIndex, 0, order))
		}
		block = f.ledger.ProduceBlock(0)
	})
	for keyIndex := range f.keys {
		receipts = append(receipts, f.submitOne(f.signOperations(keyIndex, 0, order)))
	}
	time.Sleep(2 * roundTrip)
	return block, receipts
}

func TestStatusFromBeforeForkIsIgnored(t *testing.T) {
	runWithFixture(t, statusQueriesMax, func(f *fixture) {
		f.useLedger(func() { f.statusDelay = time.Second })
		block, receipts := f.resumeIncluded()
		f.applyBlocks(block)
		require.Equal(f.t, true, f.produceDropFork(1) > 0)
		f.produceBlocks(1)
		for _, receipt := range receipts {
			require.Equal(f.t, f.findHeight(receipt.entry.ID, 0), receipt.GetState().IncludedHeight)
		}
		f.expectStage(api.StageIncluded, receipts...)
	})
}

func TestForkBetweenRefusalAndStatusCausesNoRefusal(t *testing.T) {
	runWithFixture(t, statusQueriesMax, func(f *fixture) {
		f.useLedger(func() { f.extraDelay = time.Second })
		block, receipts := f.resumeIncluded()
		replacements, droppedCount := f.forkLedger(1)
		require.Equal(f.t, true, droppedCount > 0)
		time.Sleep(blockInterval)
		f.applyBlocks(slices.Insert(replacements, 0, block)...)
		f.produceBlocks(1)
		f.expectStage(api.StageIncluded, receipts...)
	})
}

// A polling client believes sequence_consumed only if the node no longer reports the transaction as pending.
func TestConsumedSequenceIsAnsweredOnlyOnceTheTransactionIsRefused(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.submitOne(f.signOperations(0, 0, cancel))
		f.produceBlocks(1)
		receipt := f.submitOne(f.signOperations(0, 0, order))
		for startTime := time.Now(); receipt.GetResult().Code == "" && time.Since(startTime) < blockInterval; {
			time.Sleep(time.Millisecond)
		}
		require.Equal(f.t, ledger.SubmitSequenceConsumed, receipt.GetResult().Code)
		require.Equal(f.t, api.StageRefused, receipt.GetState().Stage)
	})
}

func TestFirstBlockOfDeepForkRevokesEveryLaterInclusion(t *testing.T) {
	runWithFixture(t, 20, func(f *fixture) {
		f.produceBlocks(2)
		var receipts []Receipt
		for keyIndex := range f.keys {
			receipts = append(receipts, f.submitOne(f.signOperations(keyIndex, 0, order)))
		}
		f.produceBlocks(1)
		replacements, _ := f.forkLedger(2)
		f.applyBlocks(replacements[0])
		revoked := slices.DeleteFunc(receipts, func(receipt Receipt) bool { return f.findHeight(receipt.entry.ID, 0) != 0 })
		require.Equal(f.t, true, len(revoked) > 0)
		f.expectStage(api.StageQueued, revoked...)
	})
}

func TestAdmittedTransactionIsRefusedOnlyAfterSeveralBlocks(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.setFault(losesMempool)
		overdraft := f.signOperations(0, 0, ledgertest.NewTransfers(1, ledger.Address{1}, ledgertest.InitialBalance+1))
		receipt := f.submitOne(overdraft)
		time.Sleep(time.Second)
		f.setFault(noFault)
		f.HandleLedgerConnect()
		f.produceBlocks(standard.refusalBlocksMax)
		f.expectStage(api.StageQueued, receipt)
		f.produceBlocks(1)
		require.Equal(f.t, ledger.SubmitInsufficientFunds, receipt.GetResult().Code)
		require.Equal(f.t, api.StageRefused, f.FindState(overdraft.ComputeID()).Stage)
		f.produceBlocks(1)
		require.Equal(f.t, api.StageUnknown, f.FindState(overdraft.ComputeID()).Stage)
		require.Equal(f.t, 1+standard.refusalBlocksMax, int(f.GetStats().ResubmissionCount))
	})
}

func TestFullMempoolIsRetriedOnlyForClientThatWaits(t *testing.T) {
	runWithLedgerOptions(t, 1, ledgersim.Options{MempoolBytesMax: 6 * batchBytesMax}, func(f *fixture) {
		setHold := func(isHeld bool) {
			f.useLedger(func() { require.NoError(f.t, f.ledger.SetHold(f.keys[0].Address(), isHeld)) })
		}
		setHold(true)
		f.submitOne(f.signOperations(0, 0, newFiller(batchBytesMax)))
		time.Sleep(roundTrip) // The next batch could overtake this one.
		waiting := f.submitOne(f.signOperations(0, 1, newFiller(batchBytesMax)))
		polled := require.Value(DecodeTransaction(f.signOperations(0, 2, newFiller(batchBytesMax)).Encode()))
		refused := require.Value(f.Submit(Request{Transactions: []*Transaction{polled}}))[0]
		time.Sleep(time.Second)
		f.expectStage(api.StageRefused, refused)
		f.expectRefusal(ErrLaneOverdue, "", f.signOperations(0, 2, order))
		f.produceBlocks(2 * standard.refusalBlocksMax)
		f.expectStage(api.StageQueued, waiting)
		setHold(false)
		f.produceBlocks(2)
		f.expectStage(api.StageIncluded, waiting)
		require.Equal(f.t, 0, f.findHeight(polled.ID, 0))
	})
}

func TestRepeatedSubmissionGetsLedgersAnswerWithoutReachingIt(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		signed := f.signOperations(0, 0, order)
		first, whileQueued := f.submitOne(signed), f.submitOne(signed)
		require.Equal(f.t, api.StageQueued, f.FindState(signed.ComputeID()).Stage)
		time.Sleep(time.Second)
		whilePending := f.submitOne(signed)
		f.produceBlocks(1)
		f.HandleLedgerConnect()
		var codes []ledger.SubmitCode
		for _, receipt := range []Receipt{first, whileQueued, whilePending, f.submitOne(signed)} {
			codes = append(codes, receipt.GetResult().Code)
		}
		require.Equal(f.t,
			[]ledger.SubmitCode{ledger.SubmitAccepted, ledger.SubmitAccepted, ledger.SubmitAlreadyPending, ledger.SubmitSequenceConsumed}, codes)
		f.produceBlocks(ledger.FinalityDepth)
		require.Equal(f.t, 1, len(f.arrivals))
		require.Equal(f.t, Stats{}, f.GetStats())
	})
}

func TestDelegatedOperationIsAsUrgentAsItsContent(t *testing.T) {
	for expected, operation := range map[bool]protocol.Operation{true: protocol.CancelOrder{ID: 1}, false: protocol.PlaceOrder{ID: 1}} {
		require.Equal(t, expected, api.IsUrgent(protocol.WrapOperations(protocol.NoOp{}, protocol.Delegated{Operation: operation})))
	}
}

func FuzzDecodeTransaction(f *testing.F) {
	signed := ledgertest.SignOperations(ledgertest.NewKey(1), 0, 0, cancel)
	f.Add(signed.Encode())
	f.Add(ledger.SignTransaction("other", signed.Transaction, ledgertest.NewKey(1)).Encode())
	f.Add(ledger.SignTransaction(ledgertest.ChainID, signed.Transaction).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transaction, err := DecodeTransaction(encoded)
		if err != nil {
			return
		}
		forwarder := newSteppedPool().forwarder
		receipt := require.Value(forwarder.Submit(Request{Transactions: []*Transaction{transaction}}))[0]
		if stage := receipt.GetState().Stage; stage != api.StageRefused && transaction.ID != signed.ComputeID() {
			t.Errorf("a transaction that no key signed for this chain has stage %s", stage)
		}
	})
}
