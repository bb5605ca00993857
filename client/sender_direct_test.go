package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// countingLedger counts the account reads of a real ledger client.
type countingLedger struct {
	*ledgerhttp.Client
	readCount atomic.Int64
}

func (l *countingLedger) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	l.readCount.Add(1)
	return l.Client.GetAccount(ctx, address)
}

func (l *countingLedger) ListSequences(ctx context.Context, addresses []ledger.Address) ([]ledgerapi.AccountSequences, error) {
	l.readCount.Add(1)
	return l.Client.ListSequences(ctx, addresses)
}

func startLedgerServer(t *testing.T, accountCount int) (*ledgertest.Server, []*ledger.PrivateKey) {
	genesis, keys := ledgertest.NewGenesis(accountCount)
	return ledgertest.Start(t, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}), keys
}

func TestSenderReadsSequenceNumbersInBatches(t *testing.T) {
	server, keys := startLedgerServer(t, 2*ledgerapi.SequenceAddressesMax+1)
	sendFromEach := func(base Ledger, stride int) []*Submission {
		var requests []Request
		for index := 0; index < len(keys); index += stride {
			requests = append(requests, NewDataRequest(keys[index], protocol.NoOp{}))
		}
		return require.Value(startSender(t, base, SenderOptions{}).Send(t.Context(), requests...))
	}
	// The accounts differ in their numbers of included and of pending transactions.
	sendFromEach(server.Client, 2)
	require.Value(server.Step())
	sendFromEach(server.Client, 3)

	base := &countingLedger{Client: server.Client}
	submissions := sendFromEach(base, 1)
	require.Equal(t, 3, base.readCount.Load())
	head := require.Value(server.Step())
	for _, submission := range submissions {
		require.Equal(t, head.Height, require.Value(server.Client.GetTransactionStatus(t.Context(), submission.ID())).Height)
	}
}

// interruptedLedger ends the stream of a real ledger client whenever it reaches the head.
type interruptedLedger struct {
	*ledgerhttp.Client
	// streamRequests starts each stream, after which streamHeights receives the heights of its blocks.
	streamRequests chan struct{}
	streamHeights  chan []uint64
}

func (l interruptedLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	select {
	case <-l.streamRequests:
	case <-ctx.Done():
		return ctx.Err()
	}
	var heights []uint64
	defer func() { l.streamHeights <- heights }()
	return l.Client.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
		height := require.Value(ledger.DecodeHeader(update.Encoded)).Height
		heights = append(heights, height)
		if err := handle(update); err != nil || height < update.HeadHeight {
			return err
		}
		return errConnection
	})
}

func TestReconnectedSenderDownloadsOnlyNewAndReplacedBlocks(t *testing.T) {
	server, keys := startLedgerServer(t, 2)
	base := interruptedLedger{server.Client, make(chan struct{}), make(chan []uint64, 1)}
	expectStream := func(heights ...uint64) {
		t.Helper()
		base.streamRequests <- struct{}{}
		require.Equal(t, heights, <-base.streamHeights)
	}
	sender := startSender(t, base, SenderOptions{})
	require.Value(server.Step())
	expectStream(1)
	payment := NewTransferRequest(keys[1], ledger.Transfer{To: keys[0].Address(), Coin: ledgertest.Coin, Amount: 1})
	submission := require.Value(sender.Send(t.Context(), payment))[0]
	require.Value(server.Step())
	expectStream(2)
	require.Equal(t, 2, require.Value(submission.WaitIncluded(t.Context())))

	// The hold keeps the transaction out of the new branch.
	require.NoError(t, server.SetHold(keys[1].Address(), true))
	require.Value(server.Fork(1, ledgerapi.ForkDrop))
	expectStream(1, 2, 3)
	require.Value(server.Step())
	expectStream(4)
	require.Equal(t, 1, sender.GetStats().PendingCount)
}

// slowLedger answers the first submission only after the Sender has followed blockCount further blocks.
type slowLedger struct {
	*ledgerhttp.Client
	server          *ledgertest.Server
	blockCount      int
	followedHeights chan uint64
	requestCount    *atomic.Int64
}

func (l slowLedger) SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	results, err := l.Client.SubmitTransactions(ctx, transactions...)
	if l.requestCount.Add(1) > 1 {
		return results, err
	}
	for range l.blockCount {
		head := require.Value(l.server.Step())
		for followedHeight := uint64(0); followedHeight < head.Height; {
			followedHeight = <-l.followedHeights
		}
	}
	return results, err
}

func (l slowLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	return l.Client.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
		err := handle(update)
		l.followedHeights <- require.Value(ledger.DecodeHeader(update.Encoded)).Height
		return err
	})
}

func TestSenderFindsAnInclusionThatPrecedesTheAnswerByManyBlocks(t *testing.T) {
	const blockCount = 20
	server, keys := startLedgerServer(t, 1)
	base := slowLedger{server.Client, server, blockCount, make(chan uint64, blockCount), new(atomic.Int64)}
	submission := require.Value(startSender(t, base, SenderOptions{}).Send(t.Context(), NewDataRequest(keys[0], protocol.NoOp{})))[0]
	require.Equal(t, 1, require.Value(submission.WaitFinal(t.Context())))
	require.Equal(t, 1, base.requestCount.Load())
}
