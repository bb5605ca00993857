package relay_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/evm/internal/relay"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	seatCount = 4
	// turnDuration is that of the standard interval. With seatCount seats, all are collectors and seat i has turn i.
	turnDuration, firstTurnDuration = 150 * time.Millisecond, 600 * time.Millisecond
	// lastTurnDelay exceeds the turn of any relay.
	lastTurnDelay = time.Minute
)

// fixture has the relay of each seat, with one store and a virtual clock. A block holds exactly the transactions that
// the test passes, so nothing depends on the timing of geth's mempool.
type fixture struct {
	*evmtest.Custody
	t        testing.TB
	store    *store.Store
	follower *follower.Follower
	relays   []*relay.Relay
	now      time.Time
	// pending is the EVM mempool.
	pending []*types.Transaction
	// sendErr, unless nil, is the endpoint's answer to each transaction.
	sendErr error
	// feeMax, unless 0, is the endpoint's --rpc.txfeecap in wei.
	feeMax float64
}

// endpoint is geth with the fixture's mempool.
type endpoint struct {
	relay.Endpoint
	*fixture
}

func newFixture(t *testing.T, modifiers ...func(*core.Genesis)) *fixture {
	t.Parallel()
	return startFixture(t, modifiers...)
}

func startFixture(t testing.TB, modifiers ...func(*core.Genesis)) *fixture {
	f := &fixture{t: t, Custody: evmtest.StartChain(t, modifiers...).DeployCustody(evmtest.NewSignerSet(0, seatCount), 1)}
	f.MintCoins(f.Custody.Custody, 1e12)
	f.store = require.Value(store.Open(vfs.NewMem(), "store", f.Deployment, ledger.NewPrivateKey(ledger.Seed{1})))
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	f.follower = follower.New(f.Client, f.store)
	for index := range seatCount {
		f.relays = append(f.relays, f.newRelay(index))
	}
	f.deriveBlocks()
	return f
}

func (f *fixture) newRelay(index int) *relay.Relay {
	created := relay.New(f.store, endpoint{f.Client, f}, relay.Options{
		Owner: f.Authority.Keys[index].Owner, BundleKey: evmtest.DeriveWalletKey(10 + index), BatchKey: evmtest.DeriveWalletKey(20 + index), Fees: wallet.DevelopmentFees,
	})
	require.NoError(f.t, created.AddCertificates([]ledger.Signature{f.signCertificate(f.Signers.Keys[index], f.Wallets[20+index])}))
	return created
}

func (f *fixture) signCertificate(key *ledger.PrivateKey, sender *wallet.Wallet) ledger.Signature {
	return key.Sign(ledgerapi.ComputeRelayDigest(f.GetChainID(), ledger.Address(sender.Address)))
}

// certifyInput returns input as the relay with the wallet sender would send it for the operator of key.
func (f *fixture) certifyInput(input []byte, key *ledger.PrivateKey, sender *wallet.Wallet) []byte {
	certificate := f.signCertificate(key, sender)
	return slices.Concat(input, certificate[:])
}

func getSender(transaction *types.Transaction) common.Address {
	return require.Value(types.Sender(types.LatestSignerForChainID(transaction.ChainId()), transaction))
}

func (e endpoint) SendTransaction(_ context.Context, transaction *types.Transaction) error {
	if e.sendErr != nil {
		return e.sendErr
	}
	if e.feeMax > 0 && float64(transaction.Gas())*float64(wallet.GetFees(transaction).Cap) > e.feeMax {
		return errors.New("tx fee exceeds the configured cap")
	}
	if slices.Contains(e.pending, transaction) {
		return errors.New("already known")
	}
	if index := e.findPending(getSender(transaction), transaction.Nonce()); index >= 0 {
		if old, fees := wallet.GetFees(e.pending[index]), wallet.GetFees(transaction); fees.Tip*10 < old.Tip*11 || fees.Cap*10 < old.Cap*11 {
			return errors.New("replacement transaction underpriced")
		}
	}
	e.broadcastTransaction(transaction)
	return nil
}

func (e endpoint) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	nonce, err := e.NonceAt(ctx, account, nil)
	for _, transaction := range e.pending {
		if getSender(transaction) == account && transaction.Nonce() == nonce {
			nonce++
		}
	}
	return nonce, err
}

func (f *fixture) findPending(sender common.Address, nonce uint64) int {
	return slices.IndexFunc(f.pending, func(pending *types.Transaction) bool { return getSender(pending) == sender && pending.Nonce() == nonce })
}

func (f *fixture) broadcastTransaction(transaction *types.Transaction) {
	if index := f.findPending(getSender(transaction), transaction.Nonce()); index >= 0 {
		f.pending[index] = transaction
	} else {
		f.pending = append(f.pending, transaction)
	}
	for _, observer := range f.relays {
		require.NoError(f.t, observer.ObserveTransaction(transaction))
	}
}

func (f *fixture) deriveBlocks() {
	for require.Value(f.follower.ExtendChain(f.t.Context())) {
		continue
	}
}

// minePending appends a block with the mempool, none of which may revert, and returns their number.
func (f *fixture) minePending() int {
	f.t.Helper()
	receipts := f.MineTransactions(f.pending...)
	for _, receipt := range receipts {
		require.Equal(f.t, types.ReceiptStatusSuccessful, receipt.Status)
	}
	f.pending = nil
	f.deriveBlocks()
	return len(receipts)
}

func (f *fixture) expectCode(relayIndex int, signed *ledger.SignedTransaction, expected ledger.SubmitCode) {
	f.t.Helper()
	if result := require.Value(f.relays[relayIndex].SubmitTransaction(signed)); result.Code != expected {
		f.t.Fatalf("result is %+v, expected %s", result, expected)
	}
}

// runTurns advances the clock in turns, and lets the given relays send in each. The last seat goes first, so that
// only the turns order them.
func (f *fixture) runTurns(relayIndexes ...int) {
	f.t.Helper()
	for _, delay := range []time.Duration{0, firstTurnDuration, turnDuration, turnDuration, lastTurnDelay} {
		f.now = f.now.Add(delay)
		for _, index := range slices.Backward(relayIndexes) {
			require.Value(f.relays[index].SendBatches(f.t.Context(), f.now))
		}
	}
}

func (f *fixture) findPendingSequence(relayIndex int, lane derive.Lane) (sequence uint64) {
	require.NoError(f.t, f.store.Read(func(view *store.View) { sequence = f.relays[relayIndex].FindPendingSequence(view, lane) }))
	return sequence
}

func (f *fixture) expectPaid(recipientIndex int, expected uint64) {
	f.t.Helper()
	require.Equal(f.t, expected, f.LoadBalance(evmtest.StableCoin, evmtest.DeriveAddress("recipient", recipientIndex)))
}

func (f *fixture) sealPayouts(count int) *evmtest.Batch {
	return f.SealBatch(f.NewPayouts(evmtest.StableCoin, 0, count, 1)...)
}
