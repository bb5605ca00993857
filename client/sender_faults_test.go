package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// TestResultsMatchTheChainUnderRandomFaults has two processes share keys while requests and replies
// are lost, the ledger restarts and forks drop transactions. Some requests overdraw their accounts.
func TestResultsMatchTheChainUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*faultSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
				random, senders := rand.New(rand.NewPCG(seed, 0)), []*Sender{newSender(), newSender()}
				submissionsByMemo := map[string]*Submission{}
				for range 25 {
					requests := make([]Request, 1+random.IntN(4))
					for index := range requests {
						requests[index] = newPayment(random.IntN(3), random.IntN(3), 1+random.Uint64N(initialBalance/2))
						requests[index].Operations[0].Transfer.Memo = fmt.Sprint(len(submissionsByMemo) + index)
					}
					for _, submission := range sendRequests(t, senders[random.IntN(4)/3], requests...) {
						submissionsByMemo[fmt.Sprint(len(submissionsByMemo))] = submission
					}
					injectRandomFault(base, random)
				}
				base.setFaults(false, false)
				base.produceBlocks(40)
				compareWithChain(t, base, submissionsByMemo)
			})
		})
	}
}

var faultSeedCount = flag.Int("fault-seeds", 12, "number of seeds of TestResultsMatchTheChainUnderRandomFaults")

func injectRandomFault(base *memoryLedger, random *rand.Rand) {
	switch depth := 1 + random.IntN(2); random.IntN(8) {
	case 0:
		base.restart()
	case 1:
		base.produceBlocks(depth)
		base.dropBlocks(uint64(depth))
	case 2:
		base.produceBlocks(depth)
		base.update(func() error {
			_, _, err := base.simulator.Fork(depth, ledgerapi.ForkDrop, 0)
			return err
		})
	case 3, 4:
		base.setFaults(random.IntN(4) == 0, random.IntN(3) == 0)
	default:
		base.produceBlocks(1)
	}
}

func compareWithChain(t *testing.T, base *memoryLedger, submissionsByMemo map[string]*Submission) {
	executionCounts := map[string]int{}
	for _, transaction := range base.executed {
		if transfer := transaction.Operations[0].Transfer; transfer != nil {
			executionCounts[transfer.Memo]++
		}
	}
	for memo, submission := range submissionsByMemo {
		expectedCount := 0
		if _, isRefused := errors.AsType[*RefusedError](submission.Err()); !isRefused {
			expectedCount = 1
			requireFinal(t, base, submission)
		}
		if executionCounts[memo] != expectedCount {
			t.Errorf("request %s with error %v executed %d times", memo, submission.Err(), executionCounts[memo])
		}
	}
	t.Logf("%d of %d requests executed", len(executionCounts), len(submissionsByMemo))
	if len(executionCounts) == 0 {
		t.Error("no request executed")
	}
}

// moveToHead replaces the top depth blocks by depth+1, of which the last includes moved.
func (l *memoryLedger) moveToHead(depth uint64, moved *ledger.SignedTransaction) {
	l.update(func() error {
		err := l.reload(depth)
		for range depth {
			l.simulator.ProduceBlock(uint64(time.Now().UnixMilli()))
		}
		l.simulator.Submit(moved)
		l.simulator.ProduceBlock(uint64(time.Now().UnixMilli()))
		return err
	})
}

func TestPaymentOutlastsAConflictThatForksMoveAndThenDrop(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		key := newTestKey(0)
		other := ledger.SignTransaction(testChainID, ledger.Transaction{Sender: key.Address(), Operations: protocol.WrapOperations(protocol.ClaimFees{})}, key)
		base.setFaults(true, false)
		payment := sendRequests(t, newSender(), newPayment(0, recipientIndex, 1))[0]
		base.moveToHead(0, other)
		base.setFaults(false, false)
		for range 10 {
			base.moveToHead(1, other)
		}
		_, err := getResult(t, payment)
		require.ErrorContains(t, err, context.DeadlineExceeded.Error())
		base.dropBlocks(1)
		base.produceBlocks(1 + finalBlocks)
		requireFinal(t, base, payment)
	})
}
