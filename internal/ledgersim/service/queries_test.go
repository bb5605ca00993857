package service_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestDetailsDescribeTheGenesis(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	head, custody := f.ProduceBlocks(1), f.Keys[0].Address()
	details := require.Value(f.Client.GetDetails(t.Context()))
	if details.Head != head || details.BlockIntervalMs != 3000 || !details.HasFaucet || details.HasAdmin ||
		!slices.Equal(details.PriorityAccounts, []ledger.Address{custody}) || details.GenesisAuthorities[custody] == nil {
		t.Errorf("details are %+v", details)
	}
	if attachment := require.Value(f.Client.GetAttachment(t.Context())); string(attachment) != "attached" {
		t.Errorf("attachment is %q", attachment)
	}
}

func TestTransactionStatusAdvancesAndSurvivesIndexLoss(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	payment := f.SignPayments(1)[0]
	f.ExpectStatus(payment, ledgerapi.StateUnknown, 0)
	f.SubmitTransactions(f.Client, payment)
	f.ExpectStatus(payment, ledgerapi.StatePending, 0)
	f.ProduceBlocks(2)
	f.ExpectStatus(payment, ledgerapi.StateIncluded, 1)
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	f.ExpectStatus(payment, ledgerapi.StateFinal, 1)

	require.NoError(f.T, errors.Join(f.Close(), os.RemoveAll(filepath.Join(f.Directory, "index"))))
	f.RestartServer()
	f.ExpectStatus(payment, ledgerapi.StateFinal, 1)
}

func TestForkRemovesOrphanFromEveryQuery(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	custody := f.Keys[0].Address()
	operations := append(ledgertest.NewTransfers(1, servicetest.Recipient, 5),
		ledger.Operation{Authority: ledgertest.NewAuthority(2, f.Keys...)})
	orphan := ledger.SignTransaction(ledgertest.ChainID,
		ledger.Transaction{Sender: custody, Anchor: f.ProduceBlocks(1), Operations: operations}, f.Keys[0])
	expectCustodyAt := func(height, spent, threshold uint64) {
		t.Helper()
		account := require.Value(f.Client.GetAccountAt(t.Context(), custody, height))
		header := require.Value(ledger.DecodeHeader(require.Value(f.Client.GetBlock(t.Context(), height))))
		require.Equal(t, header.ComputeHash(ledgertest.ChainID), account.BlockHash)
		if account.Height != height || account.Balances[ledgertest.Coin] != ledgertest.InitialBalance-spent ||
			account.Authority.Threshold != threshold {
			t.Errorf("custody at height %d is %+v, expected %d spent and threshold %d", height, account, spent, threshold)
		}
	}
	f.SubmitTransactions(f.Client, orphan)
	f.ProduceBlocks(1)
	f.ExpectStatus(orphan, ledgerapi.StateIncluded, 2)
	expectCustodyAt(1, 0, 1)
	expectCustodyAt(2, 5, 2)

	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	f.ExpectStatus(orphan, ledgerapi.StateUnknown, 0)
	expectCustodyAt(2, 0, 1)
	if page := require.Value(f.Client.ListTransfers(t.Context(), servicetest.Recipient, "", 0)); len(page.Transfers) != 0 {
		t.Errorf("the recipient still has transfers %+v", page.Transfers)
	}
	if require.Value(f.Client.GetAccount(t.Context(), servicetest.Recipient)).Exists {
		t.Error("the recipient's account still exists")
	}
	if _, err := f.Client.GetAccountAt(t.Context(), custody, 4); !errors.Is(err, ledgerhttp.ErrNotFound) {
		t.Errorf("error for a future height is %v, expected ErrNotFound", err)
	}
}

func TestTransferPagesListEachTransferOnceNewestFirst(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	payments := f.SignPayments(12)
	for block := range slices.Chunk(payments, 3) {
		f.SubmitTransactions(f.Client, block...)
		f.ProduceBlocks(1)
	}
	for _, address := range []ledger.Address{f.Keys[0].Address(), servicetest.Recipient} {
		var transfers []ledgerapi.Transfer
		var page ledgerapi.TransferPage
		for range 3 {
			page = require.Value(f.Client.ListTransfers(t.Context(), address, page.NextCursor, 4))
			transfers = append(transfers, page.Transfers...)
		}
		if len(transfers) != len(payments) || page.NextCursor != "" {
			t.Fatalf("found %d transfers and cursor %q, expected %d and none",
				len(transfers), page.NextCursor, len(payments))
		}
		slices.Reverse(transfers)
		for index, transfer := range transfers {
			if transfer.TransactionID != payments[index].ComputeID() || transfer.IsFinal != (index < 6) {
				t.Errorf("transfer %d is %+v", index, transfer)
			}
		}
	}
}

func TestReplicaStatusHasTheTimeOfTheLastStart(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	earliestMs := time.Now().UnixMilli()
	f.RestartServer()
	latestMs := time.Now().UnixMilli()
	f.ProduceBlocks(1)
	if actual := require.Value(f.Client.GetReplicaStatus(t.Context())).StartTimeMs; actual < earliestMs || actual > latestMs {
		t.Errorf("StartTimeMs is %d, expected %d to %d", actual, earliestMs, latestMs)
	}
}
