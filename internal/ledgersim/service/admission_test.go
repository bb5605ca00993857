package service_test

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestLargeSubmissionKeepsItsOrderAndItsResultsAligned(t *testing.T) {
	f := servicetest.NewFixture(t, 8, service.Config{})
	senders := f.Keys[1:]
	var valid []*ledger.SignedTransaction
	for index := range ledgerapi.SubmissionTransactionsMax + 10 {
		valid = append(valid, ledgertest.SignOperations(senders[index%len(senders)], 0,
			uint64(index/len(senders)), ledgertest.NewData("")))
	}
	forged := ledgertest.SignOperations(senders[0], 1, 0, ledgertest.NewData(""))
	forged.Signatures = valid[0].Signatures
	oversized := ledgertest.SignOperations(senders[0], 1, 0,
		ledgertest.NewData(strings.Repeat("x", ledgerapi.SubmissionBytesMax)))
	submitted := slices.Insert(slices.Insert(slices.Clone(valid), len(valid)-1, oversized), 700, forged)
	refusals := map[*ledger.SignedTransaction]ledger.SubmitCode{
		forged: ledger.SubmitUnauthorized, oversized: ledger.SubmitMalformed,
	}
	for index, result := range require.Value(f.Client.SubmitTransactions(t.Context(), submitted...)) {
		expected := cmp.Or(refusals[submitted[index]], ledger.SubmitAccepted)
		if result.Code != expected || result.ID != submitted[index].ComputeID() {
			t.Fatalf("result %d is %+v, expected code %s", index, result, expected)
		}
	}
	block := require.Value(ledger.DecodeBlock(require.Value(f.Client.GetBlock(t.Context(), f.ProduceBlocks(1).Height))))
	isSame := func(included ledger.IncludedTransaction, signed *ledger.SignedTransaction) bool {
		return included.ComputeID(ledgertest.ChainID) == signed.ComputeID()
	}
	if !slices.EqualFunc(block.Transactions, valid, isSame) {
		t.Error("the block does not hold the valid transactions in the order of submission")
	}
}

func TestNoReplicaAdmitsAForgeryThatClaimsToBeVerified(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	for index, server := range f.Servers {
		valid := ledgertest.SignOperations(f.Keys[2], 0, uint64(index), ledgertest.NewData(""))
		forged := ledgertest.SignOperations(f.Keys[2], 1, 0, ledgertest.NewData(""))
		forged.Signatures = valid.Signatures
		body := ledgerapi.AppendToSubmission(ledgerapi.AppendToSubmission(nil, valid.Encode()), forged.Encode())
		request := servicetest.NewLocalRequest("POST /v1/transactions", string(body))
		request.Header.Set("Kaldera-Signatures-Verified", "true")
		results := require.Value(ledgerapi.DecodeResults(servicetest.RecordResponse(server.Handler(), request).Body.Bytes()))
		require.Equal(t, []ledger.SubmitCode{ledger.SubmitAccepted, ledger.SubmitUnauthorized}, []ledger.SubmitCode{results[0].Code, results[1].Code})
	}
}

func TestConcurrentDuplicatesAreAdmittedAndTimedOnce(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	transaction := ledger.Transaction{
		Sender: f.Keys[0].Address(), Anchor: f.ProduceBlocks(1), Operations: ledgertest.NewTransfers(50, servicetest.Recipient, 1),
	}
	batch := ledger.SignTransaction(ledgertest.ChainID, transaction, f.Keys[0])
	var submitters sync.WaitGroup
	for range 100 {
		submitters.Go(func() { require.Value(f.Client.SubmitTransactions(t.Context(), batch)) })
	}
	submitters.Wait()
	stats := require.Value(f.Client.GetStats(t.Context()))
	if stats.SubmitCounts[ledger.SubmitAccepted] != 1 || stats.SubmitCounts[ledger.SubmitAlreadyPending] != 99 ||
		stats.PendingCount != 1 || stats.AnchorToAdmissionMs.Count != 1 {
		t.Errorf("stats are %+v", stats)
	}
}

func TestFaucetPaysByTransferUntilItsRateLimit(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{FaucetAmount: 2})
	for range 5 {
		if result := require.Value(f.Client.RequestFunds(t.Context(), servicetest.Recipient)); result.Code != ledger.SubmitAccepted {
			t.Fatalf("result is %+v", result)
		}
	}
	_, err := f.Client.RequestFunds(t.Context(), servicetest.Recipient)
	servicetest.ExpectStatusCode(t, err, http.StatusTooManyRequests)
	f.ProduceBlocks(1)
	for address, expected := range map[ledger.Address]uint64{
		servicetest.Recipient: 10_000, f.Keys[1].Address(): ledgertest.InitialBalance - 10_000,
	} {
		if actual := require.Value(f.Client.GetAccount(t.Context(), address)).Balances[ledgertest.Coin]; actual != expected {
			t.Errorf("balance of %s is %d, expected %d", address, actual, expected)
		}
	}
}
