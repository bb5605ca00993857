package service_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// hangTimeout only ends a test that would otherwise never finish.
const hangTimeout = 60 * time.Second

var recipient = ledger.Address{0xAA}

// fixture is a served ledger. Account 0 has priority and an explicit authority; account 1 is the faucet.
type fixture struct {
	*ledgertest.Server
	t         testing.TB
	directory string
	config    service.Config
	keys      []*ledger.PrivateKey
}

func newFixture(t testing.TB, accountCount int, config service.Config) *fixture {
	t.Helper()
	genesis, keys := ledgertest.NewGenesis(accountCount)
	genesis.Accounts[0].Authority = ledgertest.NewAuthority(1, keys[0])
	f := &fixture{t: t, directory: t.TempDir(), config: config, keys: keys}
	options := service.InitOptions{
		ProducerKey: ledgertest.NewProducerKey(), FaucetKey: keys[1], Attachment: []byte("attached"),
	}
	require.NoError(f.t, service.Init(f.directory, genesis, options))
	f.Server = ledgertest.Open(t, f.directory, config)
	return f
}

func (f *fixture) restartServer() {
	require.NoError(f.t, f.Close())
	f.Server = ledgertest.Open(f.t, f.directory, f.config)
}

func (f *fixture) produceBlocks(count int) (head ledger.BlockRef) {
	for range count {
		head = require.Value(f.Step())
	}
	return head
}

func (f *fixture) submitTransactions(client *ledgerhttp.Client, transactions ...*ledger.SignedTransaction) {
	f.t.Helper()
	for index, result := range require.Value(client.SubmitTransactions(f.t.Context(), transactions...)) {
		if result.Code != ledger.SubmitAccepted {
			f.t.Fatalf("transaction %d has code %s: %s", index, result.Code, result.Message)
		}
	}
}

// signPayments returns count consecutive transfers of 1 base unit from account 0 to recipient.
func (f *fixture) signPayments(count uint64) (payments []*ledger.SignedTransaction) {
	for sequence := range count {
		payments = append(payments,
			ledgertest.SignOperations(f.keys[0], 0, sequence, ledgertest.NewTransfers(1, recipient, 1)))
	}
	return payments
}

func (f *fixture) expectStatus(signed *ledger.SignedTransaction, state ledgerapi.TransactionState, height uint64) {
	f.t.Helper()
	expected := ledgerapi.TransactionStatus{ID: signed.ComputeID(), State: state, Height: height}
	if actual := require.Value(f.Client.GetTransactionStatus(f.t.Context(), expected.ID)); actual != expected {
		f.t.Fatalf("status is %+v, expected %+v", actual, expected)
	}
}

func expectStatusCode(t testing.TB, err error, expected int) {
	t.Helper()
	if statusError, found := errors.AsType[*ledgerhttp.StatusError](err); !found || statusError.StatusCode != expected {
		t.Errorf("error is %v, expected status %d", err, expected)
	}
}

// subscription receives a block stream no faster than the test reads it.
type subscription struct {
	t       testing.TB
	updates chan ledger.BlockUpdate
}

func subscribeToBlocks(t testing.TB, client *ledgerhttp.Client, fromHeight uint64) *subscription {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	updates := make(chan ledger.BlockUpdate)
	go func() {
		defer cancel()
		defer close(updates)
		_ = client.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
			select {
			case updates <- update:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	}()
	return &subscription{t, updates}
}

// expectBlocks checks that the next blocks have the given heights and branch and were sent with the given head.
func (s *subscription) expectBlocks(branch, headHeight uint64, heights ...uint64) {
	s.t.Helper()
	for _, height := range heights {
		update := <-s.updates
		header, err := ledger.DecodeHeader(update.Encoded)
		if err != nil || header.Height != height || header.Branch != branch || update.HeadHeight != headHeight {
			s.t.Fatalf("received block %d of branch %d at head %d (error: %v), expected block %d of branch %d at head %d",
				header.Height, header.Branch, update.HeadHeight, err, height, branch, headHeight)
		}
	}
}
