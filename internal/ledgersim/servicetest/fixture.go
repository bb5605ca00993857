package servicetest

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// HangTimeout only ends a test that would otherwise never finish.
const HangTimeout = 60 * time.Second

// Recipient is an address without a key.
var Recipient = ledger.Address{0xAA}

// Fixture is a served ledger. Account 0 has priority and an explicit authority; account 1 is the faucet.
type Fixture struct {
	*ledgertest.Server
	T         testing.TB
	Directory string
	Config    service.Config
	Keys      []*ledger.PrivateKey
}

// NewFixture serves a new ledger with accountCount funded accounts until the test ends.
func NewFixture(t testing.TB, accountCount int, config service.Config) *Fixture {
	t.Helper()
	return NewFixtureWithVersion(t, ledgersim.GenesisFormatVersion, accountCount, config)
}

// NewFixtureWithVersion is NewFixture for a ledger that starts with headerVersion.
func NewFixtureWithVersion(t testing.TB, headerVersion uint64, accountCount int, config service.Config) *Fixture {
	t.Helper()
	genesis, keys := ledgertest.NewGenesis(accountCount)
	genesis.Version = headerVersion
	genesis.Accounts[0].Authority = ledgertest.NewAuthority(1, keys[0])
	f := &Fixture{T: t, Directory: t.TempDir(), Config: config, Keys: keys}
	options := service.InitOptions{
		ProducerKey: ledgertest.NewProducerKey(), FaucetKey: keys[1], Attachment: []byte("attached"),
	}
	require.NoError(f.T, service.Init(f.Directory, genesis, options))
	f.Server = ledgertest.Open(t, f.Directory, config)
	return f
}

// RestartServer closes the ledger and opens its directory again.
func (f *Fixture) RestartServer() {
	require.NoError(f.T, f.Close())
	f.Server = ledgertest.Open(f.T, f.Directory, f.Config)
}

// ProduceBlocks steps the ledger count times.
func (f *Fixture) ProduceBlocks(count int) (head ledger.BlockRef) {
	for range count {
		head = require.Value(f.Step())
	}
	return head
}

// SubmitTransactions fails the test unless the ledger accepts every transaction.
func (f *Fixture) SubmitTransactions(client *ledgerhttp.Client, transactions ...*ledger.SignedTransaction) {
	f.T.Helper()
	for index, result := range require.Value(client.SubmitTransactions(f.T.Context(), transactions...)) {
		if result.Code != ledger.SubmitAccepted {
			f.T.Fatalf("transaction %d has code %s: %s", index, result.Code, result.Message)
		}
	}
}

// SignPayments returns count consecutive transfers of 1 base unit from account 0 to recipient.
func (f *Fixture) SignPayments(count uint64) (payments []*ledger.SignedTransaction) {
	for sequence := range count {
		payments = append(payments,
			ledgertest.SignOperations(f.Keys[0], 0, sequence, ledgertest.NewTransfers(1, Recipient, 1)))
	}
	return payments
}

// ExpectStatus checks the state and the height that the ledger reports for signed.
func (f *Fixture) ExpectStatus(signed *ledger.SignedTransaction, state ledgerapi.TransactionState, height uint64) {
	f.T.Helper()
	expected := ledgerapi.TransactionStatus{ID: signed.ComputeID(), State: state, Height: height}
	if actual := require.Value(f.Client.GetTransactionStatus(f.T.Context(), expected.ID)); actual != expected {
		f.T.Fatalf("status is %+v, expected %+v", actual, expected)
	}
}

// ExpectStatusCode checks that err is an HTTP error with the expected status.
func ExpectStatusCode(t testing.TB, err error, expected int) {
	t.Helper()
	if statusError, found := errors.AsType[*ledgerhttp.StatusError](err); !found || statusError.StatusCode != expected {
		t.Errorf("error is %v, expected status %d", err, expected)
	}
}

// Subscription receives a block stream no faster than the test reads it.
type Subscription struct {
	T       testing.TB
	Updates chan ledger.BlockUpdate
}

// SubscribeToBlocks opens a block stream at fromHeight.
func SubscribeToBlocks(t testing.TB, client *ledgerhttp.Client, fromHeight uint64) *Subscription {
	ctx, cancel := context.WithTimeout(t.Context(), HangTimeout)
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
	return &Subscription{t, updates}
}

// ExpectBlocks checks that the next blocks have the given heights and branch and were sent with the given head.
func (s *Subscription) ExpectBlocks(branch, headHeight uint64, heights ...uint64) {
	s.T.Helper()
	for _, height := range heights {
		update := <-s.Updates
		header, err := ledger.DecodeHeader(update.Encoded)
		if err != nil || header.Height != height || header.Branch != branch || update.HeadHeight != headHeight {
			s.T.Fatalf("received block %d of branch %d at head %d (error: %v), expected block %d of branch %d at head %d",
				header.Height, header.Branch, update.HeadHeight, err, height, branch, headHeight)
		}
	}
}

// ProduceBlocksAt gives each of count blocks the same timestamp.
func (f *Fixture) ProduceBlocksAt(count int, timestamp time.Time) {
	for range count {
		require.Value(f.StepAtTime(uint64(timestamp.UnixMilli())))
	}
}

// FetchHeads returns the signed headers at heights.
func (f *Fixture) FetchHeads(heights ...uint64) (heads ledgerapi.SignedHeads) {
	for _, height := range heights {
		heads.Headers = append(heads.Headers, ledger.TrimSignedHeader(require.Value(f.Client.GetBlock(f.T.Context(), height))))
	}
	return heads
}

// NewLocalRequest returns a request from loopback. target is a method, a space and a path.
func NewLocalRequest(target, body string) *http.Request {
	method, path, _ := strings.Cut(target, " ")
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.RemoteAddr = "127.0.0.1:1"
	return request
}

// RecordResponse returns the response of handler to request.
func RecordResponse(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

// SubmitLargeTransaction submits 96 KiB, of which half is incompressible, as account 2's transaction at sequence.
func (f *Fixture) SubmitLargeTransaction(sequence uint64) {
	random, operations := rand.NewChaCha8([32]byte{byte(sequence)}), make([]ledger.Operation, 24)
	for index := range operations {
		operations[index].Data = make([]byte, ledger.DataBytesMax)
		require.Value(random.Read(operations[index].Data[:ledger.DataBytesMax/2]))
	}
	f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[2], 0, sequence, operations))
}
