package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/node/server/stream"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// loadSellerWallet gives the account table a seller with the next sequence number sequence in every lane.
func (n *testNode) loadSellerWallet(block ledger.BlockRef, sequence uint64) {
	account := ledgerapi.AccountState{Address: seller}
	for lane := range account.Sequences {
		account.Sequences[lane] = sequence
	}
	n.server.gateway.Accounts.Load(&ledgerapi.AccountTable{Block: block, IsComplete: true, Accounts: []ledgerapi.AccountState{account}})
}

func (n *testNode) getHeadRef() ledger.BlockRef {
	head := n.GetStatus().Head
	return ledger.BlockRef{Height: head.Height, Hash: head.BlockHash}
}

func TestRepeatedFinalTransactionIsNotPending(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.CancelOrder{ID: 1})
		n.publishSigned(signed)
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		n.base.code.Store(ledger.SubmitCode(""))
		n.startSubmission(api.StageQueued, signed)
		id := signed.ComputeID().String()
		require.Equal(t, api.TransactionIncluded, readNext[api.TransactionLookup](n.startRequest("/v1/transactions/"+id, nil)).Status)
		require.Equal(t, true, readNext[api.LedgerTransaction](n.startRequest("/v1/ledger/transactions/"+id, nil)).Final)
		n.startRequest("/v1/submissions/"+id+"?until=final", nil).expectUpdate(0, api.StageFinal)
		n.loadSellerWallet(n.getHeadRef(), signed.Transaction.Sequence+1)
		n.startSubmission(api.StageFinal, signed).expectUpdate(0, api.StageFinal)
	})
}

func TestRepeatedFinalTransactionIsNotQueuedWithoutTheAccountTable(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.CancelOrder{ID: 1})
		n.publishSigned(signed)
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		n.base.code.Store(ledger.SubmitCode(""))
		n.startSubmission(api.StageFinal, signed).expectUpdate(firstUpdateDelay, api.StageFinal)
	})
}

func TestCompletedWaitIsReadAgainAtTheHeadThatItsLineNames(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal, backend := signSellerOperation(0, sellerWithdrawal), &interruptingBackend{Backend: n.testBackend}
		n.server.gateway.Activate()
		n.publishSigned(withdrawal)
		n.server.options.Backend = backend
		backend.interrupt.Store(new(func() {
			n.publishBlock()
			time.Sleep(time.Millisecond)
		}))
		update := n.startSubmission(api.StageIncluded, withdrawal).expectUpdate(time.Millisecond, api.StageIncluded)
		require.Equal(t, update.BlockHash, update.Transactions[0].Outcome.BlockHash)
	})
}

func TestDroppedTransactionEndsItsResponseAsUnknown(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.loadSellerWallet(n.getHeadRef(), 0)
		response := n.startSubmission(api.StageFinal, signSellerOperation(5, protocol.NoOp{}))
		response.expectUpdate(ledgerRoundTrip, api.StageMempool)
		for range ledger.ProfileStandard.CountBlocks(ledger.GapMsMax) {
			n.publishSigned()
		}
		require.Equal(t, 0, response.expectUpdate(0, api.StageUnknown).NextUpdateMs)
		response.expectEnd()
	})
}

func TestPortfolioOmitsTheWalletOfAnotherBlockAndIsReadAgain(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		read := n.server.newValueReader(stream.Subject{Prefix: api.TopicPortfolioPrefix, Owner: seller})
		n.loadSellerWallet(ledger.BlockRef{Height: 5, Hash: ledger.Hash{5}}, 0)
		value := require.Value(read(newClientContext(t, "client")))
		require.Equal(t, []any{true, uint64(2)}, []any{value.Content.Portfolio.Wallet == nil, value.ExpiryHeight})
		n.loadSellerWallet(n.getHeadRef(), 0)
		require.Equal(t, true, require.Value(read(newClientContext(t, "client"))).Content.Portfolio.Wallet.Exists)
	})
}

func TestPreflightNamesTheBlockOfItsQuote(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		backend := &interruptingBackend{Backend: n.testBackend}
		n.server.options.Backend = backend
		backend.interrupt.Store(new(func() { n.publishBlock() }))
		require.Equal(t, 2, readNext[api.Preflight](n.startRequest("/v1/accounts/"+seller.String()+"/preflight?market=kal-coin", nil)).Height)
	})
}

func TestBackfillingNodeMarksItsValues(t *testing.T) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 10)
	n := newTestNode(t, source.Network)
	n.backfillMutex.Lock()
	defer n.backfillMutex.Unlock()
	n.startServer()
	n.publishBlock()
	require.Equal(t, true, getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", buyer).History != nil)
	overview, _, err := n.server.readOverview(newClientContext(t, testClientKey), replaytest.KALCoin)
	require.NoError(t, err)
	require.Equal(t, true, overview.Overview.History != nil)
	require.Equal(t, true, require.Value(n.server.readEarlierCandles(newClientContext(t, testClientKey), replaytest.KALCoin, history.Minute)).Content.Coverage != nil)
}

func TestReplayedStatementRespectsMinHeight(t *testing.T) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	n := startPrunedNode(t, source.Network, withShortWaitTimeout)
	n.waitForCompleteHistory()
	path := "/v1/accounts/" + buyer.String() + "/statement"
	pollStatement := func(statusCode int) (response testResponse) {
		waittest.WaitUntil(t, "the statement has the expected status", func() bool {
			response = n.sendRequest(http.MethodGet, fmt.Sprint(path, "?min_height=", n.getHeadRef().Height), "")
			return response.statusCode == statusCode
		})
		return response
	}
	n.backfillMutex.Lock()
	pollStatement(http.StatusAccepted)
	n.publishBlock()
	n.backfillMutex.Unlock()
	actual := pollStatement(http.StatusOK).body
	require.Equal(t, string(pollStatement(http.StatusOK).body), string(actual))
}

func TestStatementOfThePresentIsRefusedIfFinalBlocksAreDatedAfterIt(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		// The virtual clock is decades behind the blocks.
		n.server.options.getTime = time.Now
		path := fmt.Sprint("/v1/accounts/", seller, "/statement?to_ms=", time.Now().Add(time.Hour).UnixMilli())
		n.startRequest(path, nil).expectError(api.CodeInvalidRequest, "clock is ahead")

		// A period of the present is served while the blocks are at most a minute ahead.
		final := n.Events[0].Source.TimestampMs
		n.server.options.getTime = func() time.Time { return time.UnixMilli(int64(final - statementClockSkewMsMax)) }
		response := n.startRequest(fmt.Sprint("/v1/accounts/", seller, "/statement?to_ms=", final-1), nil)
		require.ErrorContains(n.t, errors.New(string(<-response.flushed)), "time,height,")
	})
}

func TestOutcomesOfOrdersWithOneIDAreEqualInWaitsAndLookups(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.gateway.Activate()
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""), n.NewOperations(buyer, newOrder(1, protocol.Buy, 4000, 9000)))
		var transactions []*ledger.SignedTransaction
		for sequence := range uint64(3) {
			transactions = append(transactions, signSellerOperation(sequence, newOrder(7, protocol.Sell, 4000, 1000*(1+sequence))))
		}
		n.publishSigned(transactions[:2]...)
		n.publishSigned(transactions[2])
		for range 1 + ledger.FinalityDepth {
			for index, signed := range transactions {
				id, expected := signed.ComputeID().String(), fmt.Sprint(1+index, ".000")
				update := readNext[api.SubmissionUpdate](n.startRequest("/v1/submissions/"+id+"?until=included", nil))
				require.Equal(t, expected, update.Transactions[0].Outcome.Operations[0].Order.Filled)
				require.Equal(t, expected, readNext[api.TransactionLookup](n.startRequest("/v1/transactions/"+id, nil)).Operations[0].Order.Filled)
			}
			n.publishSigned()
		}
	})
}

// silentLedger never answers for the status of a transaction.
type silentLedger struct{ Ledger }

func (silentLedger) GetTransactionStatus(ctx context.Context, _ ledger.Hash) (ledgerapi.TransactionStatus, error) {
	<-ctx.Done()
	return ledgerapi.TransactionStatus{}, ctx.Err()
}

func TestDroppedTransactionIsReportedWithoutTheLedger(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		n.server.options.Ledger = silentLedger{n.base}
		n.loadSellerWallet(n.getHeadRef(), 0)
		response := n.startSubmission(api.StageFinal, signSellerOperation(5, protocol.NoOp{}))
		response.expectUpdate(ledgerRoundTrip, api.StageMempool)
		for range ledger.ProfileStandard.CountBlocks(ledger.GapMsMax) {
			n.publishSigned()
		}
		require.Equal(n.t, 0, response.expectUpdate(0, api.StageUnknown).NextUpdateMs)
	})
}

func TestWaitWhoseLookupFailsEndsWithALastLine(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.NoOp{})
		response := n.startRequest("/v1/submissions/"+signed.ComputeID().String()+"?until=final", nil)
		response.expectUpdate(0, api.StageUnknown)
		n.status.Store(&NodeStatus{State: api.StateSyncing})
		// A block without a known parent wakes every wait.
		unrelated := *n.Events[0]
		n.server.gateway.AddBlock(new(chainfeed.Branch).Advance(chainfeed.NewBlock(n.Genesis, &unrelated)))
		require.Equal(t, 0, response.expectUpdate(0).NextUpdateMs)
		response.expectEnd()
	})
}

func TestHistoryOfAnotherBranchGivesNoInclusion(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.CancelOrder{ID: 1})
		n.server.gateway.Activate()
		n.publishSigned(signed)
		find := func() api.Stage {
			return require.Value(n.server.findProgressInHistory(newClientContext(t, "client"), &transactionWait{id: signed.ComputeID()}, 0)).Stage
		}
		require.Equal(t, api.StageIncluded, find())
		// The index gets a replacement before the history does.
		replacement := *n.Events[len(n.Events)-1]
		replacement.BlockHash[0]++
		n.server.gateway.Outcomes.AddBlock(new(chainfeed.Branch).Advance(chainfeed.NewBlock(n.Genesis, &replacement)))
		require.Equal(t, api.StageMempool, find())
	})
}

// CLIENT-140 and NODE-181: no grant, whether valid, revoked or foreign, changes what a node says about an address.
func TestCancelAllAndSwitchNameTheirAccountAndOrderCount(t *testing.T) {
	n, fundedKey, unfundedKey := startTestNode(t), replaytest.TraderAddress(2), ledger.Address{7}
	n.publishBlock(n.NewDeposit(fundedKey, replaytest.Coin, 5000, ""), n.NewOperations(seller,
		protocol.GrantTradeKey{Key: fundedKey, ExpiryHeight: 90}, protocol.GrantTradeKey{Key: unfundedKey, ExpiryHeight: 90},
		protocol.CancelAll{Market: protocol.AllMarkets}))
	cancelAll, arm := protocol.CancelAll{Market: protocol.AllMarkets}, protocol.ScheduleCancelAll{Height: 80}
	delegate := func(operation protocol.Operation) protocol.Operation {
		return protocol.Delegated{Account: seller, Operation: operation}
	}
	var none ledger.Address
	type coverage struct {
		Account       ledger.Address
		OrderCount    int
		IsUnused      bool
		TradedAccount ledger.Address
	}
	for _, step := range []struct {
		sender           ledger.Address
		placedOrderCount int
		operation        protocol.Operation
		expected         coverage
	}{
		{fundedKey, 3, cancelAll, coverage{fundedKey, 0, false, none}},
		{fundedKey, 0, arm, coverage{fundedKey, 0, false, none}},
		{unfundedKey, 0, cancelAll, coverage{unfundedKey, 0, true, none}},
		{unfundedKey, 0, arm, coverage{unfundedKey, 0, true, none}},
		{unfundedKey, 0, delegate(arm), coverage{seller, 3, false, none}},
		{fundedKey, 0, delegate(cancelAll), coverage{seller, 3, false, none}},
		// LEADS-7: what the key itself has signed does count.
		{fundedKey, 0, cancelAll, coverage{fundedKey, 0, false, seller}},
		{fundedKey, 0, arm, coverage{fundedKey, 0, false, seller}},
		{seller, 1, cancelAll, coverage{seller, 1, false, none}},
	} {
		for index := range step.placedOrderCount {
			n.publishBlock(n.NewOperations(seller, newOrder(uint64(100+index), protocol.Sell, 4100, 1000)))
		}
		transaction := n.NewOperations(step.sender, step.operation)
		n.publishBlock(transaction)
		n.waitForCompleteHistory()
		outcome := getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(transaction)).Operations[0]
		require.Equal(t, step.expected, coverage{outcome.Account, *outcome.OrderCount, outcome.IsUnusedAccount, outcome.TradedAccount})
		if !strings.Contains(outcome.Summary, fmt.Sprintf("covers %d order", step.expected.OrderCount)) ||
			!strings.Contains(outcome.Summary, step.expected.Account.String()) {
			t.Errorf("summary is %q, expected it to name %+v", outcome.Summary, step.expected)
		}
		require.Equal(t, step.expected.IsUnused, getJSON[api.Controls](n, "/v1/accounts/%s/controls?usage=true", step.expected.Account).IsUnused)
	}
	// An order of its own makes the key an account again, while it is open and afterwards.
	n.publishBlock(n.NewOperations(fundedKey, newOrder(1, protocol.Buy, 3000, 1000)))
	for _, operation := range []protocol.Operation{arm, cancelAll, cancelAll} {
		transaction := n.NewOperations(fundedKey, operation)
		n.publishBlock(transaction)
		n.waitForCompleteHistory()
		require.Equal(t, none, getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(transaction)).Operations[0].TradedAccount)
	}
}

func TestBackfillingNodeMarksOrderDetails(t *testing.T) {
	source, key := startTestNode(t), replaytest.TraderAddress(2)
	source.publishBlock(source.NewOperations(seller, protocol.GrantTradeKey{Key: key, ExpiryHeight: 90}), source.NewDeposit(key, replaytest.Coin, 5000, ""),
		source.NewOperations(key, newOrder(1, protocol.Buy, 4000, 1000), protocol.CancelOrder{ID: 1}))
	for range 10 {
		source.publishBlock()
	}
	n := newTestNode(t, source.Network)
	n.backfillMutex.Lock()
	defer n.backfillMutex.Unlock()
	n.startServer()
	n.publishBlock()
	require.Equal(t, true, getJSON[api.Page[api.Order]](n, "/v1/accounts/%s/orders?details=true", seller).History != nil)
}

// blockLedger has one block, whose transactions are final.
type blockLedger struct {
	Ledger
	block *ledger.Block
}

func (l blockLedger) GetBlock(context.Context, uint64) ([]byte, error) { return l.block.Encode(), nil }

func (l blockLedger) GetTransactionStatus(context.Context, ledger.Hash) (ledgerapi.TransactionStatus, error) {
	return ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: l.block.Height}, nil
}

func TestHaltedNodeFindsOnlyAWalletTransferAfterItsHead(t *testing.T) {
	n := newTestNode(t, historytest.NewNetwork(t))
	deposit, transfer := n.NewDeposit(buyer, replaytest.Coin, 7, ""), n.NewDeposit(seller, replaytest.Coin, 8, "")
	transfer.Operations[0].Transfer.To = buyer
	later := *n.ApplyBlock(deposit, transfer).Source
	n = newTestNode(t, historytest.NewNetwork(t))
	n.options.Ledger = blockLedger{n.ledger, &later}
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{}})
	n.startServer()
	lookup := getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(transfer))
	require.Equal(t, []api.WalletTransfer{{To: buyer, Asset: "COIN", Amount: "0.008"}}, lookup.WalletTransfers)
	require.Equal(t, true, lookup.Inclusion.Final)
	require.Equal(t, api.TransactionPending, getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(deposit)).Status)
}
