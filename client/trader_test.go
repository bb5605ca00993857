package client_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

// pendingCall is a Trader's call that runs while the test controls the ledger.
type pendingCall struct {
	progress atomic.Pointer[client.Progress]
	isDone   atomic.Bool
	outcome  *api.TransactionLookup
	err      error
}

// startCall returns once the ledger has admitted the call's transaction.
func startCall(
	t *testing.T, network *devnettest.Network, call func(*client.Trader) (*api.TransactionLookup, error),
) *pendingCall {
	pending := new(pendingCall)
	trader := network.NewTrader(0, client.TraderOptions{
		OnProgress: func(progress client.Progress) { pending.progress.Store(&progress) },
	})
	go func() {
		defer pending.isDone.Store(true)
		pending.outcome, pending.err = call(trader)
	}()
	waittest.WaitUntil(t, "the transaction is pending", func() bool {
		progress := pending.progress.Load()
		return pending.isDone.Load() || (progress != nil && progress.Stage == api.StageMempool)
	})
	return pending
}

func depositCoins(ctx context.Context) func(*client.Trader) (*api.TransactionLookup, error) {
	return func(trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.Deposit(ctx, client.Funds{Amount: "100", Asset: "COIN"}, "")
	}
}

func TestWithdrawalIsPaidOnceAfterAForkAndAFailover(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 4)
	owner := network.Network.TraderKey(0).Address()
	network.StepUntil("the deposit is final", startCall(t, network, depositCoins(t.Context())).isDone.Load)
	withdrawal := startCall(t, network, func(trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.Withdraw(t.Context(), client.Funds{Amount: "30", Asset: "COIN"}, ledger.Address{}, "")
	})
	network.Step()
	network.Step()
	network.Nodes()[0].Kill()
	network.DropTransactions(owner, 2)
	network.StepUntil("the withdrawal is paid", withdrawal.isDone.Load)
	if withdrawal.err != nil {
		t.Fatal(withdrawal.err)
	}

	page, err := network.Ledger.ListTransfers(t.Context(), owner, "", 10)
	if err != nil {
		t.Fatal(err)
	}
	payment, payout := page.Transfers[0], withdrawal.outcome.Operations[0].Payout
	if len(page.Transfers) != 2 || payment.Amount != 30_000 || !payment.IsFinal || payment.TransactionID != payout.BatchID {
		t.Fatalf("the ledger has %+v, expected the deposit and one final payment by %s", page.Transfers, payout.BatchID)
	}
}

func TestReplacementKeepsOnlyWhatAnEarlierFillLeaves(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 1)
	network.StepUntil("the ask is final", startCall(t, network, func(trader *client.Trader) (*api.TransactionLookup, error) {
		ask := client.Order{ID: 7, Market: "KAL/COIN", Side: protocol.Sell, Price: "4", Quantity: "10"}
		return trader.PlaceOrder(t.Context(), ask)
	}).isDone.Load)
	buyer := network.NewTrader(1, client.TraderOptions{Confirmation: client.ConfirmSubmitted})
	if _, err := buyer.Deposit(t.Context(), client.Funds{Amount: "24", Asset: "COIN"}, "buy 6 KAL @ 4"); err != nil {
		t.Fatal(err)
	}
	replacement := startCall(t, network, func(trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.ReplaceOrder(t.Context(), 7, client.OrderChange{Price: "4.1"})
	})
	network.StepUntil("the replacement is final", replacement.isDone.Load)
	if replacement.err != nil {
		t.Fatal(replacement.err)
	}
	if order := replacement.outcome.Operations[0].Order; order.Price != "4.100" || order.Remaining != "4.000" {
		t.Fatalf("the replacement is %+v, expected the 4 KAL that the fill left", order)
	}
}

func TestDepositIntoAFrozenExchangeIsNoSuccess(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 2)
	deposit := startCall(t, network, depositCoins(t.Context()))
	theft := ledger.SignTransaction(network.Network.ChainID,
		ledger.Transaction{Sender: network.Network.Custody, Operations: []ledger.Operation{{Data: []byte("unsealed")}}},
		network.Nodes()[0].SigningKey, network.Nodes()[1].SigningKey)
	if results, err := network.Ledger.SubmitTransactions(t.Context(), theft); err != nil || !results[0].IsPending() {
		t.Fatal(results, err)
	}
	network.StepUntil("the deposit returns", deposit.isDone.Load)
	if _, isUnconfirmed := errors.AsType[*client.UnconfirmedError](deposit.err); !isUnconfirmed {
		t.Fatalf("the deposit in the block of the theft returned %+v, %v", deposit.outcome, deposit.err)
	}
	waittest.WaitUntil(t, "node 0 halts", func() bool {
		status, err := network.Nodes()[0].Client.GetStatus(t.Context())
		return err == nil && status.State == api.StateHalted
	})
	if _, err := depositCoins(t.Context())(network.NewTrader(1, client.TraderOptions{})); err == nil ||
		!strings.Contains(err.Error(), "nothing was sent") {
		t.Fatalf("a deposit through a halted node returned %v", err)
	}
}

func TestStreamFollowsTheChainAcrossAFailoverAndAFork(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 2)
	receive, stop := iter.Pull2(network.NewClient().Subscribe(t.Context(), client.Subscription{Topic: api.TopicBlocks}))
	defer stop()
	var hashes []ledger.Hash
	receiveUntil := func(height int) {
		for isFirst := true; isFirst || len(hashes) < height; isFirst = false {
			switch message, err, _ := receive(); {
			case err != nil:
				t.Fatal(err)
			case message.Type == api.MessageRollback:
				hashes = hashes[:message.Height]
			case message.Type == api.MessageUpdate:
				hashes = append(hashes, message.Block.BlockHash)
			}
		}
	}
	receiveUntil(0)
	network.Step()
	network.Step()
	receiveUntil(2)
	network.Nodes()[0].Kill()
	network.Fork(1, ledgerapi.ForkReorder)
	network.Step()
	receiveUntil(4)
	for index, hash := range hashes {
		if block, err := network.Nodes()[1].Client.GetBlock(t.Context(), uint64(index+1)); err != nil ||
			block.BlockHash != hash {
			t.Errorf("the stream has hash %s at height %d; the chain has %v, %v", hash, index+1, block, err)
		}
	}
}

func TestLedgerProxyDeliversMoreThanOneRequestHolds(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 1)
	sender, err := client.NewSender(t.Context(),
		network.NewTrader(0, client.TraderOptions{}).Ledger(), client.SenderOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	var requests []client.Request
	for _, operationCount := range []int{150, 60, 60} {
		operations := slices.Repeat([]ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}, operationCount)
		requests = append(requests, client.Request{Key: network.Network.TraderKey(0), Operations: operations})
	}
	submissions, err := sender.Send(t.Context(), requests...)
	if err != nil {
		t.Fatal(err)
	}
	network.StepUntil("every transaction is resolved", func() bool { return sender.GetStats().PendingCount == 0 })
	if refusal, isRefused := errors.AsType[*client.RefusedError](submissions[0].Err()); !isRefused ||
		sender.GetStats().FinalCount != 2 {
		t.Fatalf("the oversized transaction has refusal %v and the counters are %+v; expected the two others to be final",
			refusal, sender.GetStats())
	}
}

func TestEqualCallsOfTradersWithOneKeySucceedOnlyIfExecuted(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 1)
	var successCount atomic.Uint64
	var calls sync.WaitGroup
	start := make(chan struct{})
	for range 6 {
		trader := network.NewTrader(0, client.TraderOptions{})
		calls.Go(func() {
			<-start
			if _, err := depositCoins(t.Context())(trader); err == nil {
				successCount.Add(1)
			}
		})
	}
	close(start)
	network.StepDuring(calls.Wait)
	custody := require.Value(network.Ledger.GetAccount(t.Context(), network.Network.Custody))
	if count := successCount.Load(); count == 0 || custody.Balances["COIN"] != count*100_000 {
		t.Fatalf("%d deposits of 100 COIN succeeded, and custody has %d base units", count, custody.Balances["COIN"])
	}
}

func TestBareTransactionIsNotSentToAFormerCustodyAccount(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 1)
	formerKey, depositorKey := network.Network.TraderKey(1), network.Network.TraderKey(0)
	signOperation := func(key *ledger.PrivateKey, operation ledger.Operation) *ledger.SignedTransaction {
		return ledger.SignTransaction(network.Network.ChainID,
			ledger.Transaction{Sender: key.Address(), Operations: []ledger.Operation{operation}}, key)
	}
	authority := require.Value(network.Ledger.GetAccount(t.Context(), network.Network.Custody)).Authority
	require.Value(network.Ledger.SubmitTransactions(t.Context(), signOperation(formerKey, ledger.Operation{Authority: authority})))
	network.Step()
	deposit := signOperation(depositorKey, ledger.Operation{Transfer: &ledger.Transfer{To: formerKey.Address(), Coin: "COIN", Amount: 5}})
	trader := require.Value(network.NewClient().WithMinHeight(1).NewOfflineTrader(t.Context(), depositorKey.Address(),
		client.TraderOptions{Confirmation: client.ConfirmSubmitted}))
	defer trader.Close()
	_, err := trader.Submit(t.Context(), deposit)
	require.ErrorContains(t, err, "former custody account")
}

func TestCancelInTheBlockOfAMemoOrderSucceedsOnlyIfItClosesThatOrder(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, 4)
	trader := network.NewTrader(0, client.TraderOptions{Confirmation: client.ConfirmSubmitted})
	deposit := require.Value(trader.Deposit(t.Context(), client.Funds{Amount: "100", Asset: "COIN"}, "buy 1 KAL @ 3.9"))
	require.Value(trader.CancelAll(t.Context(), ""))
	var isDone atomic.Bool
	var err error
	go func() {
		defer isDone.Store(true)
		err = trader.WaitAllFinal(t.Context())
	}()
	network.StepUntil("both calls are final", isDone.Load)
	require.NoError(t, err)
	order := require.Value(trader.Client().LookupTransaction(t.Context(), deposit.ID)).Operations[0].Order
	require.Equal(t, api.OrderCancelled, order.Status)
}
