package server

import (
	"context"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestConflictIsFinalWithoutTheAccountTable(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		refused := require.Value(forwarder.DecodeTransaction(signSellerOperation(0, protocol.CancelOrder{ID: 2}).Encode()))
		current := &newReceiptWaits(require.Value(n.server.gateway.Forwarder.Submit(forwarder.Request{Transactions: []*forwarder.Transaction{refused}})))[0]
		_, isInTable := n.server.gateway.Accounts.GetAccount(refused.Signed.Transaction.Sender)
		require.Equal(t, false, isInTable)
		n.publishSigned(signSellerOperation(0, protocol.CancelOrder{ID: 1}))
		for range ledger.FinalityDepth {
			require.Equal(t, false, n.server.isRefusalFinal(t.Context(), current, ledger.SubmitSequenceConsumed))
			n.publishSigned()
		}
		require.Equal(t, true, n.server.isRefusalFinal(t.Context(), current, ledger.SubmitSequenceConsumed))
	})
}

func TestHaltedNodeResendsATransactionThatIsRepeatedOnAStream(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, signed := n.openSession(t), signSellerAsk(0)
		s.submit(0, signed)
		time.Sleep(time.Second)
		n.status.Store(&NodeStatus{State: api.StateHalted})
		time.Sleep(time.Second)
		n.base.code.Store(ledger.SubmitCode(""))
		s.submit(0, signed)
		time.Sleep(ledgerRoundTrip / 2)
		require.Equal(t, api.StageQueued, n.server.gateway.Forwarder.FindState(signed.ComputeID()).Stage)
	})
}

// fixedAccountLedger answers every read of an account with account.
type fixedAccountLedger struct {
	*steppedLedger
	account ledger.Account
}

func (l *fixedAccountLedger) GetAccount(context.Context, ledger.Address) (ledger.Account, error) {
	return l.account, nil
}

func (l *fixedAccountLedger) GetCommittedAccount(context.Context, ledger.Address) (ledger.Account, error) {
	return l.account, nil
}

func TestConflictBeforeTheRecentBlocksIsFinalOnlyOnTheNodesBranch(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.publishSigned()
		head, transaction := n.server.recentBlocks.GetBranch().GetHead(), &signSellerAsk(7).Transaction
		base := &fixedAccountLedger{n.base, ledger.Account{Height: head.Height, BlockHash: head.Hash}}
		n.server.options.Ledger = base
		isFinal := func(nextSequence uint64) bool {
			base.account.Sequences[transaction.Lane] = nextSequence
			return n.server.isSequenceFinal(newClientContext(t, "client"), transaction)
		}
		require.Equal(t, []bool{false, true}, []bool{isFinal(7), isFinal(8)})
		base.account.BlockHash[0]++
		require.Equal(t, false, isFinal(8))
		base.account.Height++
		require.Equal(t, false, isFinal(8))
	})
}
