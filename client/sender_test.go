package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	recipientIndex = 100
	// finalBlocks is the number of blocks that make a pending transaction final.
	finalBlocks = 1 + ledger.FinalityDepth
)

func newPayment(senderIndex, recipientIndex int, amount uint64) Request {
	return NewTransferRequest(newTestKey(senderIndex),
		ledger.Transfer{To: newTestKey(recipientIndex).Address(), Coin: testCoin, Amount: amount})
}

func sendRequests(t *testing.T, sender *Sender, requests ...Request) []*Submission {
	t.Helper()
	submissions, err := sender.Send(t.Context(), requests...)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Wait() // A second node confirms a refusal after Send has returned.
	return submissions
}

// getResult returns the result of a resolved submission, and otherwise a timeout on the fake clock.
func getResult(t *testing.T, submission *Submission) (uint64, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	return submission.WaitFinal(ctx)
}

func requireFinal(t *testing.T, base *memoryLedger, submissions ...*Submission) {
	t.Helper()
	for index, submission := range submissions {
		if height, err := getResult(t, submission); err != nil || height == 0 ||
			height != base.heightsByID[submission.ID()] {
			t.Fatalf("submission %d: height %d, error %v; the chain has it at height %d", index, height, err,
				base.heightsByID[submission.ID()])
		}
	}
}

func requireRefused(t *testing.T, submission *Submission, expected ledger.SubmitCode) {
	t.Helper()
	_, err := getResult(t, submission)
	if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || refusal.Code != expected {
		t.Fatalf("error is %v, expected the refusal %s", err, expected)
	}
}

func requireReceived(t *testing.T, base *memoryLedger, expected uint64) {
	t.Helper()
	if actual := base.getBalance(recipientIndex); actual != expected {
		t.Fatalf("the recipient has %d, expected %d", actual, expected)
	}
}

func TestEqualRequestsAreDistinctTransactions(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		submissions := sendRequests(t, newSender(), newPayment(0, recipientIndex, 5), newPayment(0, recipientIndex, 5))
		base.produceBlocks(finalBlocks - 1)
		if height, err := submissions[1].WaitIncluded(t.Context()); height != 1 || err != nil {
			t.Fatalf("WaitIncluded returned %d, %v; expected height 1", height, err)
		}
		if _, err := getResult(t, submissions[0]); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("WaitFinal returned %v one block before finality", err)
		}
		base.produceBlocks(1)
		requireFinal(t, base, submissions...)
		requireReceived(t, base, 10)
	})
}

func TestFaultCostsNoBlockAndExecutesOnce(t *testing.T) {
	for name, fault := range map[string]struct{ beforeSend, afterSend func(*memoryLedger) }{
		"lost request": {
			func(l *memoryLedger) { l.setFaults(true, false) },
			func(l *memoryLedger) { l.produceBlocks(20); l.setFaults(false, false) },
		},
		"lost reply": {
			func(l *memoryLedger) { l.setFaults(false, true) },
			func(l *memoryLedger) { l.produceBlocks(1); l.setFaults(false, false) },
		},
		"repeated request": {
			func(l *memoryLedger) { l.update(func() error { l.repeatsRequests = true; return nil }) },
			func(l *memoryLedger) { l.update(func() error { l.repeatsRequests = false; return nil }) },
		},
		"ledger restart":  {nil, (*memoryLedger).restart},
		"fork of depth 1": {nil, func(l *memoryLedger) { l.produceBlocks(1); l.dropBlocks(1) }},
		"fork of depth 2": {nil, func(l *memoryLedger) { l.produceBlocks(2); l.dropBlocks(2) }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
				sender := newSender()
				base.produceBlocks(1)
				if fault.beforeSend != nil {
					fault.beforeSend(base)
				}
				submissions := sendRequests(t, sender, newPayment(0, recipientIndex, 5), newPayment(0, recipientIndex, 7))
				fault.afterSend(base)
				base.produceBlocks(finalBlocks)
				requireFinal(t, base, submissions...)
				base.produceBlocks(finalBlocks)
				requireReceived(t, base, 12)
			})
		})
	}
}

func TestRefusalIsReportedOnlyOnceItsSequenceNumberIsFinallyConsumed(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		sender, overdraft := newSender(), newPayment(0, recipientIndex, initialBalance+1)
		refused := sendRequests(t, sender, overdraft, overdraft)
		submissions := sendRequests(t, sender, newPayment(0, recipientIndex, 5))
		base.produceBlocks(finalBlocks - 1)
		require.NoError(t, errors.Join(refused[0].Err(), refused[1].Err()))
		base.produceBlocks(1)
		requireFinal(t, base, submissions...)
		base.produceBlocks(1)
		for _, submission := range refused {
			requireRefused(t, submission, ledger.SubmitInsufficientFunds)
		}
		require.Equal(t, 3, len(base.executed))
	})
}

func TestRefusalDoesNotDelayLaterRequests(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		submissions := sendRequests(t, newSender(), newPayment(0, recipientIndex, initialBalance+1),
			newPayment(0, recipientIndex, 5))
		base.produceBlocks(finalBlocks)
		requireFinal(t, base, submissions[1])
		base.produceBlocks(1)
		requireRefused(t, submissions[0], ledger.SubmitInsufficientFunds)
		if filler, err := protocol.DecodeOperation(base.executed[0].Operations[0].Data); filler != (protocol.NoOp{}) {
			t.Fatalf("the filler is %#v with error %v, expected a no-op", filler, err)
		}
	})
}

func TestGapLeftByAnExitedProcessIsFilled(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		exited := newSender()
		abandoned := sendRequests(t, exited, newPayment(0, recipientIndex, 100))
		exited.Close()
		if err := abandoned[0].Err(); !errors.Is(err, ErrClosed) {
			t.Fatalf("error after Close is %v, expected ErrClosed", err)
		}
		submissions := sendRequests(t, newSender(), newPayment(0, recipientIndex, 5))
		base.produceBlocks(1)
		base.dropBlocks(1)
		base.produceBlocks(inclusionStallBlocks + finalBlocks)
		requireFinal(t, base, submissions...)
		requireReceived(t, base, 5)
	})
}

func TestResubmissionWaitsForItsFundingTransfer(t *testing.T) {
	for _, isFundedAgain := range []bool{true, false} {
		t.Run(fmt.Sprint("funded again ", isFundedAgain), func(t *testing.T) {
			runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
				const newKeyIndex = 50
				funder := newSender()
				sendRequests(t, funder, newPayment(0, newKeyIndex, 10))
				funder.Close()
				base.produceBlocks(1)
				submission := sendRequests(t, newSender(), newPayment(newKeyIndex, recipientIndex, 10))[0]
				base.produceBlocks(1)
				base.dropBlocks(2)
				base.produceBlocks(2)
				if !isFundedAgain {
					base.produceBlocks(2 * inclusionBlocksMin)
					require.Equal(t, submission.ID(), requireUnconfirmed(t, submission.Err()))
					require.ErrorContains(t, submission.Err(), string(ledger.SubmitUnknownAccount))
					require.Equal(t, 0, base.getBalance(recipientIndex))
					return
				}
				sendRequests(t, newSender(), newPayment(0, newKeyIndex, 10))
				base.produceBlocks(1 + finalBlocks)
				requireFinal(t, base, submission)
			})
		})
	}
}

func TestTwoProcessesWithOneKeyNeverShareAnExecution(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		first, second, payment := newSender(), newSender(), newPayment(0, recipientIndex, 5)
		second.SetAccount(ledger.Account{Address: newTestKey(0).Address()})
		winners := sendRequests(t, first, payment, payment, payment)
		loser := sendRequests(t, second, payment)[0]
		winners = append(winners, sendRequests(t, second, payment)...)
		base.produceBlocks(finalBlocks)
		requireFinal(t, base, winners...)
		base.produceBlocks(1)
		requireRefused(t, loser, ledger.SubmitSequenceConflict)
		requireReceived(t, base, 20)
	})
}

func TestWaitingTransactionIsResubmittedWithBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := newMemoryLedger(t)
		base.update(func() error { return base.simulator.SetHold(newTestKey(0).Address(), true) })
		sendRequests(t, startSender(t, followedLedger{base}, SenderOptions{PollInterval: testPollInterval}), newPayment(0, recipientIndex, 5))
		base.produceBlocks(40)
		// The first attempt, and one after 3, 9 and 21 blocks.
		base.update(func() error {
			if base.submittedCount != 4 {
				return fmt.Errorf("the ledger received %d submissions, expected 4", base.submittedCount)
			}
			return nil
		})
	})
}

func TestSendBlocksAtPendingMax(t *testing.T) {
	runWithSenderOptions(t, SenderOptions{PendingMax: 2}, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		sender, payment := newSender(), newPayment(0, recipientIndex, 1)
		if _, err := sender.Send(t.Context(), payment, payment, payment); err == nil {
			t.Fatal("Send accepted more requests than PendingMax")
		}
		sendRequests(t, sender, payment, payment)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := sender.Send(ctx, payment); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Send at PendingMax returned %v, expected it to block", err)
		}
		base.produceBlocks(finalBlocks)
		sendRequests(t, sender, payment)
		base.produceBlocks(finalBlocks)
		requireReceived(t, base, 3)
	})
}

func TestRequestIsSentOnlyAfterItsSequenceNumberIsReserved(t *testing.T) {
	errDiskFull, reserved := errors.New("the disk is full"), []uint64{}
	reserve := func(transaction *ledger.Transaction, _ uint64) error {
		if reserved = append(reserved, transaction.Sequence); len(reserved) == 2 {
			return errDiskFull
		}
		return nil
	}
	runWithSenderOptions(t, SenderOptions{ReserveSequence: reserve}, func(t *testing.T, base *memoryLedger, newSender func() *Sender) {
		reserved = nil
		submissions := sendRequests(t, newSender(), newPayment(0, recipientIndex, 1), newPayment(0, recipientIndex, 10), newPayment(0, recipientIndex, 100))
		base.produceBlocks(finalBlocks)
		requireFinal(t, base, submissions[0], submissions[2])
		if err := submissions[1].Err(); !errors.Is(err, errDiskFull) || !slices.Equal(reserved, []uint64{0, 1, 1}) {
			t.Fatalf("the error is %v after the reservations %v, expected %v after [0 1 1]", err, reserved, errDiskFull)
		}
		requireReceived(t, base, 101)
	})
}
