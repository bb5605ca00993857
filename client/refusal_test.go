package client

import (
	"context"
	"errors"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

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
		for range proofBlocksMax - ledger.FinalityDepth {
			base.moveToHead(1, other)
		}
		_, err := getResult(t, payment)
		require.ErrorContains(t, err, context.DeadlineExceeded.Error())
		base.dropBlocks(1)
		base.produceBlocks(1 + finalBlocks)
		requireFinal(t, base, payment)
	})
}

func TestRefusalIsUnconfirmedUnlessTwoNodesCallItFinal(t *testing.T) {
	for _, code := range []ledger.SubmitCode{ledger.SubmitSequenceConsumed, ledger.SubmitWrongAuthority} {
		for _, firstReport := range []api.TransactionProgress{newRefused(code), newFinalRefusal(code)} {
			runWithScriptedNodes(t, 2, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
				getError := s.startOperation(protocol.TransferToken{To: newTestKey(recipientIndex).Address(), Amount: 1})
				for height := range uint64(proofBlocksMax + 1) {
					requirePending(t, getError)
					s.takeRetry(0).reportProgress(height, firstReport)
					if errors.Is(getError(), errPending) {
						s.takeRetry(1).reportProgress(height, newRefused(code))
					}
				}
				if err := getError(); !errors.As(err, new(*UnconfirmedError)) || errors.As(err, new(*RefusedError)) {
					t.Fatalf("error is %v, expected only an *UnconfirmedError", err)
				}
			})
		}
	}
}

func TestSettlementIsSafeToRepeatOnlyAfterAFinalRefusalOfItsNoOp(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		getError := s.startCall(func() (*api.TransactionLookup, error) {
			return s.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, TransactionID: lostTransactionID, Sender: s.key.Address()})
		})
		for height := range uint64(proofBlocksMax) {
			s.takeRetry(0).reportProgress(height, newRefused(ledger.SubmitSequenceConsumed))
			requirePending(t, getError)
		}
		s.takeRetry(0).reportProgress(proofBlocksMax, newFinalRefusal(ledger.SubmitSequenceConsumed))
		require.ErrorContains(t, getError(), "a final block has given sequence number 0")
	})
}

func TestSettlementDecidesAConsumedSequenceNumberWithoutAFinalRefusal(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		other := ledger.Transaction{Sender: s.key.Address(), Operations: protocol.WrapOperations(protocol.ClaimFees{})}
		s.base.moveToHead(0, ledger.SignTransaction(testChainID, other, s.key))
		s.base.produceBlocks(finalBlocks)
		s.reportedResources = func(request *http.Request) any {
			var id ledger.Hash
			if id.UnmarshalText([]byte(path.Base(request.URL.Path))) != nil {
				return nil
			}
			status := require.Value(s.base.GetTransactionStatus(t.Context(), id))
			return api.LedgerTransaction{IncludedHeight: status.Height, Final: status.State == ledgerapi.StateFinal}
		}
		getError := s.startCall(func() (*api.TransactionLookup, error) {
			return s.SettleTransaction(t.Context(), &UnconfirmedError{ChainID: testChainID, TransactionID: lostTransactionID, Sender: s.key.Address()})
		})
		for range proofBlocksMax + 1 {
			requirePending(t, getError)
			s.base.produceBlocks(1)
			// A node of c6e7c95 never sets Refusal.Final.
			s.takeRetry(0).reportProgress(require.Value(s.base.GetInfo(t.Context())).Head.Height, newRefused(ledger.SubmitSequenceConsumed))
		}
		// Only a final no-op with the next sequence number decides it.
		for range 1 + ledger.FinalityDepth {
			requirePending(t, getError)
			s.base.produceBlocks(1)
		}
		if err := getError(); !errors.As(err, new(*RefusedError)) {
			t.Fatalf("SettleTransaction returned %v, expected a *RefusedError", err)
		}
	})
}
