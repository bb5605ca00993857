package cli_test

import (
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRotationSucceedsWhileAnotherProgramTakesEverySequenceNumberOfOrders(t *testing.T) {
	s := startTraderSession(t)
	key, options := s.Network.Network.TraderKey(0), client.TraderOptions{}
	nodes := require.Value(client.New(s.Nodes()[0].URL))
	chainID := require.Value(s.Ledger.GetInfo(t.Context())).ChainID
	options.ReserveSequence = func(transaction *ledger.Transaction, _ uint64) error {
		sender := transaction.Sender
		account := require.Value(s.Ledger.GetAccount(t.Context(), sender))
		_, err := s.Ledger.SubmitTransactions(t.Context(), ledger.SignTransaction(chainID, ledger.Transaction{
			Sender: sender, Lane: protocol.LaneData, Sequence: account.PendingSequences[protocol.LaneData], Operations: protocol.WrapOperations(protocol.NoOp{}),
		}, key))
		return err
	}
	trader, successor := require.Value(nodes.NewTrader(t.Context(), key, options)), keyfile.GenerateSuccessor(key.Address())
	defer trader.Close()

	var err error
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		_, err = trader.RotateKey(t.Context(), successor)
	}()
	waittest.WaitUntil(t, "RotateKey returns", func() bool { s.Step(); return isDone.Load() })
	require.NoError(t, err)
	account := require.Value(s.Ledger.GetAccount(t.Context(), key.Address()))
	require.Equal(t, successor.PublicKey(), account.Authority.Keys[0].Key)
	require.Equal(t, 1, account.Sequences[protocol.LaneData])
}
