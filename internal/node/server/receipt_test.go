package server

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// archiveLedger answers from the current branch of its network.
type archiveLedger struct {
	*stubLedger
	downloadCount, lookupCount atomic.Int64
}

func (l *archiveLedger) listBlocks() (blocks []*event.Block) {
	l.network.ReadChain(func(*replay.Chain) { blocks = slices.Clone(l.network.Events) })
	return blocks
}

func (l *archiveLedger) GetBlock(_ context.Context, height uint64) ([]byte, error) {
	l.downloadCount.Add(1)
	return l.listBlocks()[height-1].Source.Encode(), nil
}

func (l *archiveLedger) GetHeads(_ context.Context, height uint64) (heads ledgerapi.SignedHeads, _ error) {
	for _, block := range l.listBlocks()[height-ledgerapi.SignedHeadsMax : height] {
		heads.Headers = append(heads.Headers, ledger.CutSignedHeader(block.Source.Encode()))
	}
	return heads, nil
}

func (l *archiveLedger) GetTransactionStatus(_ context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	l.lookupCount.Add(1)
	blocks := l.listBlocks()
	for _, block := range blocks {
		if !slices.ContainsFunc(block.Source.Transactions, func(included ledger.IncludedTransaction) bool { return computeID(included) == id }) {
			continue
		}
		if block.Height <= ledger.ComputeFinalHeight(uint64(len(blocks))) {
			return ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: block.Height}, nil
		}
		return ledgerapi.TransactionStatus{State: ledgerapi.StateIncluded, Height: block.Height}, nil
	}
	return ledgerapi.TransactionStatus{State: ledgerapi.StateUnknown}, nil
}

func (l *archiveLedger) GetAccount(_ context.Context, address ledger.Address) (account ledger.Account, _ error) {
	for _, block := range l.listBlocks() {
		account.Height = block.Height
		for _, included := range block.Source.Transactions {
			if included.Sender == address {
				account.Sequences[included.Lane] = included.Sequence + 1
			}
		}
	}
	return account, nil
}

func (l *archiveLedger) GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return l.GetAccount(ctx, address)
}

// receiptNode is a testNode whose ledger serves old blocks.
type receiptNode struct {
	*testNode
	archive *archiveLedger
}

func newReceiptNode(t *testing.T, network *historytest.Network) receiptNode {
	n := receiptNode{testNode: newTestNode(t, network)}
	n.archive = &archiveLedger{stubLedger: n.ledger}
	n.options.Ledger, n.options.RequestsPerSecondMax = n.archive, 1_000_000
	return n
}

func startReceiptNode(t *testing.T) receiptNode {
	n := newReceiptNode(t, historytest.NewNetwork(t))
	n.startServer()
	return n
}

// publishBatches produces count blocks, each with the outstanding batches.
func (n *testNode) publishBatches(count int) {
	for range count {
		n.publishBlock(n.GetOutstandingBatches()...)
	}
}

// restartAtHead starts a server that has seen only the blocks that are not final.
func (n receiptNode) restartAtHead() {
	n.stop()
	n.startServer()
	for _, block := range n.Events[ledger.ComputeFinalHeight(n.Height()):] {
		n.server.PublishBlock(block)
	}
}

func (n receiptNode) waitForIndexedHead() {
	waittest.WaitUntil(n.t, "the history has the head", func() bool {
		head, _ := n.server.history.GetHead()
		return head.Checkpoint == n.Events[len(n.Events)-1].Checkpoint
	})
}

func formatReceiptPath(transaction ledger.IncludedTransaction, query string) string {
	return fmt.Sprintf("/v1/transactions/%s/receipt?sender=%s&lane=%d&sequence=%d&%s",
		computeID(transaction), transaction.Sender, transaction.Lane, transaction.Sequence, query)
}

func (n *testNode) verifyReceipt(transaction ledger.IncludedTransaction, receipt api.Receipt) *proof.Result {
	return require.Value(proof.NewVerifier(n.Genesis).VerifyReceipt(proof.NewQuery(replaytest.ChainID, &transaction.Transaction), &receipt))
}

func (n receiptNode) getVerifiedReceipt(transaction ledger.IncludedTransaction, until api.ReceiptPart) *proof.Result {
	n.t.Helper()
	n.waitForIndexedHead()
	return n.verifyReceipt(transaction, getJSON[api.Receipt](n.testNode, "%s", formatReceiptPath(transaction, "until="+string(until))))
}

func (n receiptNode) expectNoReceipt(transaction ledger.IncludedTransaction, until api.ReceiptPart, detail string) {
	n.t.Helper()
	n.waitForIndexedHead()
	n.expectError(formatReceiptPath(transaction, "until="+string(until)), http.StatusConflict, api.CodeNoReceipt, detail)
}

func (n *testNode) newWithdrawal(amount uint64) ledger.IncludedTransaction {
	return n.NewOperations(buyer, protocol.Withdraw{Asset: replaytest.Coin, Amount: amount, To: seller})
}

// newRival returns another transaction with the sequence number of transaction.
func newRival(transaction ledger.IncludedTransaction) ledger.IncludedTransaction {
	transaction.ExpiryHeight = 1000
	return transaction
}

// expectReceiptsOfEvents compares the receipt of each transaction up to lastHeight with the events of the replay.
func (n receiptNode) expectReceiptsOfEvents(lastHeight int) {
	var failureCount, paymentCount int
	for _, block := range n.Events[:lastHeight] {
		for index, transaction := range block.Source.Transactions {
			result := n.getVerifiedReceipt(transaction, api.PartPayment)
			require.Equal(n.t, [2]int{int(block.Height), index}, [2]int{int(result.Transaction.Header.Height), result.Transaction.Index})
			var expected []protocol.Reason
			for _, rejection := range block.Rejections {
				if int(rejection.Cause.TransactionIndex) == index {
					expected = append(expected, rejection.Reason)
				}
			}
			var actual []protocol.Reason
			for _, failure := range result.Outcome.Failures {
				actual, failureCount = append(actual, failure.Reason), failureCount+1
			}
			require.Equal(n.t, expected, actual)
			queuedIndex := slices.IndexFunc(block.Queued, func(queued event.QueuedPayout) bool {
				return queued.Cause == event.Cause{TransactionIndex: int32(index)}
			})
			require.Equal(n.t, queuedIndex >= 0, result.Payment != nil)
			if queuedIndex >= 0 {
				require.Equal(n.t, block.Queued[queuedIndex].Amount, result.Payment.Transfer.Amount)
				paymentCount++
			}
		}
	}
	if failureCount == 0 || paymentCount == 0 {
		n.t.Fatalf("the chain has %d failures and %d payments, expected some of each", failureCount, paymentCount)
	}
}

func TestReceiptsOfAForkedChainVerifyBeforeAndAfterARestart(t *testing.T) {
	const heightCount = 20
	n := startReceiptNode(t)
	n.publishRandomBlocks(rand.New(rand.NewPCG(3, 0)), heightCount)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 1000, ""))
	n.publishBatches(8)
	n.expectReceiptsOfEvents(heightCount)
	require.Equal(t, 0, n.archive.downloadCount.Load())

	n.restartAtHead()
	n.waitForCompleteHistory()
	n.expectReceiptsOfEvents(heightCount)
	if count := n.archive.downloadCount.Load(); count == 0 || count > int64(n.Height()) {
		t.Errorf("the node downloaded %d blocks, expected each of at most %d once", count, n.Height())
	}
}

func TestOutcomeOnALaterPageVerifies(t *testing.T) {
	n := startReceiptNode(t)
	transactions := make([]ledger.IncludedTransaction, 3*protocol.OutcomePageLength)
	for index := range transactions {
		transactions[index] = n.NewOperations(seller, protocol.NoOp{})
	}
	rejected := n.newWithdrawal(5000)
	n.publishBlock(append(transactions, rejected)...)
	n.publishBatches(3)
	require.Equal(t, &proof.Outcome{}, n.getVerifiedReceipt(transactions[protocol.OutcomePageLength], api.PartOutcome).Outcome)
	require.Equal(t, []protocol.Failure{{TransactionIndex: len(transactions), Reason: protocol.ReasonInsufficientBalance}},
		n.getVerifiedReceipt(rejected, api.PartPayment).Outcome.Failures)
}

func TestOrphanedTransactionGetsOnlyTheReceiptOfItsConflict(t *testing.T) {
	n := startReceiptNode(t)
	orphan := n.newWithdrawal(5000)
	rival := newRival(orphan)
	n.publishBlock(orphan)
	n.publishBlock()
	require.Equal(t, &proof.Result{}, n.getVerifiedReceipt(orphan, api.PartFinal))
	n.Fork(2)
	n.publishBlock(rival)
	n.publishBlock()
	require.Equal(t, &proof.Result{}, n.getVerifiedReceipt(orphan, api.PartPayment))
	n.publishBlock()
	require.Equal(t, computeID(rival), n.getVerifiedReceipt(orphan, api.PartPayment).Conflict.ID)
	require.Equal(t, nil, getJSON[api.Receipt](n.testNode, "/v1/transactions/%s/receipt", computeID(orphan)).Conflict)

	n.restartAtHead()
	n.expectNoReceipt(orphan, api.PartFinal, "another transaction has sequence number")
	require.Equal(t, computeID(rival), n.getVerifiedReceipt(rival, api.PartFinal).Transaction.ID)
}

func TestNodeWithoutHistoryProvesInclusionUntilItHasBackfilled(t *testing.T) {
	source := startReceiptNode(t)
	deposit, withdrawal := source.NewDeposit(buyer, replaytest.Coin, 9000, ""), source.newWithdrawal(5000)
	source.publishBlock(deposit, withdrawal)
	source.publishBatches(8)

	n := newReceiptNode(t, source.Network)
	n.backfillMutex.Lock()
	n.startServer()
	for _, block := range n.Events[5:] {
		n.server.PublishBlock(block)
	}
	require.Equal(t, 1, n.getVerifiedReceipt(withdrawal, api.PartFinal).Transaction.Index)
	n.expectError(formatReceiptPath(deposit, "until=outcome"), http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "backfilling")
	n.expectError(formatReceiptPath(withdrawal, "until=payment"), http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "backfilling")
	n.backfillMutex.Unlock()
	n.waitForCompleteHistory()
	require.Equal(t, &proof.Outcome{}, n.getVerifiedReceipt(deposit, api.PartOutcome).Outcome)
	require.Equal(t, seller, n.getVerifiedReceipt(withdrawal, api.PartPayment).Payment.Transfer.To)
}

// Without its failures, a block would look like one in which everything succeeded.
func TestPrunedHistoryProvesOnlyInclusion(t *testing.T) {
	n := newReceiptNode(t, historytest.NewNetwork(t))
	n.options.HistoryBytesMax = 200 << 10
	n.startServer()
	refunded := n.NewDeposit(buyer, replaytest.Coin, 9000, "unreadable")
	n.publishBlock(refunded)
	n.publishBatches(4)
	require.Equal(t, protocol.DepositRefund, n.getVerifiedReceipt(refunded, api.PartPayment).Payment.Kind)
	for range 40 {
		var burst []ledger.IncludedTransaction
		for range 30 {
			burst = append(burst, n.newWithdrawal(1<<50), n.NewDeposit(seller, replaytest.Coin, 1000, ""))
		}
		n.publishBlock(burst...)
	}
	waittest.WaitUntil(t, "the first blocks' funds and orders are pruned", func() (isPruned bool) {
		require.NoError(t, n.server.history.Read(func(view *history.View) {
			isPruned = min(view.GetCoverage(history.ClassFunds).RetainedFrom, view.GetCoverage(history.ClassOrders).RetainedFrom) > 2
		}))
		return isPruned
	})
	result := n.getVerifiedReceipt(refunded, api.PartFinal)
	require.Equal(t, &proof.Result{Transaction: result.Transaction}, result)
	require.Equal(t, computeID(refunded), result.Transaction.ID)
	n.expectNoReceipt(refunded, api.PartOutcome, "its records start at block")
	n.expectNoReceipt(refunded, api.PartPayment, "its records start at block")
}

func TestBlocksBeforeTheUpgradesSayWhatTheyCannotProve(t *testing.T) {
	n := newReceiptNode(t, historytest.NewNetworkWithRules(t, 4))
	n.startServer()
	deposit := n.NewDeposit(buyer, replaytest.Coin, 9000, "")
	n.publishBlock(deposit)
	n.UpgradeHeaders()
	withdrawal := n.newWithdrawal(5000)
	n.publishBlock(withdrawal)
	n.publishBatches(3)
	n.expectNoReceipt(deposit, api.PartFinal, "header version 1")
	n.expectNoReceipt(withdrawal, api.PartOutcome, "precedes rules version 5")
	require.Equal(t, 5000, n.getVerifiedReceipt(withdrawal, api.PartPayment).Payment.Transfer.Amount)
}

func TestHaltedNodeProvesLaterBlocksFromTheLedger(t *testing.T) {
	n := startReceiptNode(t)
	n.publishBlock()
	n.waitForIndexedHead()
	n.options.Backend = haltedBackend{n.testBackend, NodeStatus{State: api.StateHalted, Head: n.Events[0].Checkpoint}}
	n.restartAtHead()
	n.waitForIndexedHead()
	transfer := n.NewTransaction(buyer, ledger.Operation{Transfer: &ledger.Transfer{To: seller, Coin: "COIN", Amount: 1}})
	n.ApplyBlock(transfer)
	n.ApplyBlock()
	n.ApplyBlock()
	require.Equal(t, 2, n.verifyReceipt(transfer, getJSON[api.Receipt](n.testNode, "%s", formatReceiptPath(transfer, ""))).Transaction.Header.Height)
	n.expectError(formatReceiptPath(transfer, "until=outcome"), http.StatusConflict, api.CodeNoReceipt, "has halted")
	n.expectError(formatReceiptPath(newRival(transfer), ""), http.StatusConflict, api.CodeNoReceipt, "another transaction")
}

// haltedBackend stays at one block while its network continues.
type haltedBackend struct {
	*testBackend
	frozen NodeStatus
}

func (b haltedBackend) GetStatus() NodeStatus { return b.frozen }

func TestReceiptWaitsForItsPartUntilTheTimeout(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		archive := &archiveLedger{stubLedger: n.ledger}
		n.server.options.Ledger, n.server.options.waitTimeout = archive, defaultWaitTimeout
		deposit, withdrawal := n.NewDeposit(buyer, replaytest.Coin, 9000, ""), n.newWithdrawal(5000)
		final := n.startRequest(formatReceiptPath(deposit, "timeout_ms=30000"), nil)
		outcome := n.startRequest(formatReceiptPath(deposit, "timeout_ms=30000&until=outcome"), nil)
		payment := n.startRequest(formatReceiptPath(withdrawal, "timeout_ms=30000&until=payment"), nil)
		countAnswers := func(transactions ...ledger.IncludedTransaction) [3]int {
			time.Sleep(3 * time.Second)
			n.publishBlock(transactions...)
			synctest.Wait()
			return [3]int{len(final.flushed), len(outcome.flushed), len(payment.flushed)}
		}
		require.Equal(t, [3]int{}, countAnswers(deposit, withdrawal))
		require.Equal(t, [3]int{}, countAnswers(n.GetOutstandingBatches()...))
		require.Equal(t, [3]int{1, 0, 0}, countAnswers(n.GetOutstandingBatches()...))
		require.Equal(t, [3]int{1, 1, 1}, countAnswers(n.GetOutstandingBatches()...))
		require.Equal(t, &proof.Outcome{}, n.verifyReceipt(deposit, readNext[api.Receipt](outcome)).Outcome)
		require.Equal(t, 5000, n.verifyReceipt(withdrawal, readNext[api.Receipt](payment)).Payment.Transfer.Amount)
		require.Equal(t, base64.StdEncoding.EncodeToString(n.Events[n.Height()-1].Source.EncodeHeader()), payment.Header().Get(api.HeadHeader))

		archive.lookupCount.Store(0)
		startTime, absent := time.Now(), n.startRequest(formatReceiptPath(n.newWithdrawal(1), "timeout_ms=20000"), nil)
		countAnswers()
		countAnswers()
		require.Equal(t, "no block holds the transaction", readNext[api.Receipt](absent).Detail)
		require.Equal(t, 1, archive.lookupCount.Load())
		require.Equal(t, 20*time.Second, time.Since(startTime))
	})
}

func TestInvalidReceiptQueriesAreRefused(t *testing.T) {
	n := startReceiptNode(t)
	for query, detail := range map[string]string{
		"sequence=3": "require sender", "sender=" + buyer.String() + "&lane=4": "lane", "operation=2048": "operation",
		"operation=-1": "operation", "timeout_ms=30001": "timeout_ms", "until=paid": "until",
	} {
		n.expectError(fmt.Sprintf("/v1/transactions/%s/receipt?%s", ledger.Hash{1}, query), http.StatusBadRequest, api.CodeInvalidRequest, detail)
	}
}

func TestResponsesCarryTheSignedHeadOfTheNetwork(t *testing.T) {
	n := startTestNode(t)
	network := getJSON[api.Network](n, "/v1/network")
	verifier := require.Value(proof.OpenNetwork(n.Genesis.DescribeNetwork().ComputeID(), network.Descriptor))
	require.Equal(t, verifier.Network().ComputeID(), network.NetworkID)
	require.Equal(t, network.NetworkID, getJSON[api.Status](n, "/v1/status").NetworkID)
	head := n.publishBlock()
	for _, path := range []string{"/v1/status", "/v1/markets/NONE/book", "/v1/snapshots/x/state"} {
		header := n.sendRequest(http.MethodGet, path, "").header
		require.Equal(t, head.Source.Header, require.Value(verifier.VerifyHead(require.Value(base64.StdEncoding.DecodeString(header.Get(api.HeadHeader))))))
		require.Equal(t, api.HeadHeader, header.Get("Access-Control-Expose-Headers"))
	}
}

func TestSubmissionLineWithAnOutcomeCarriesTheSignedHead(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		key := replaytest.TraderKey(0)
		signed := ledger.SignTransaction(replaytest.ChainID, ledger.Transaction{Sender: key.Address(), Operations: protocol.WrapOperations(protocol.NoOp{})}, key)
		response := n.startSubmission(api.StageIncluded, signed)
		require.Equal(t, nil, readNext[api.SubmissionUpdate](response).Head)
		n.publishSigned(signed)
		require.Equal(t, n.Events[1].Source.EncodeHeader(), readNext[api.SubmissionUpdate](response).Head)
	})
}
