package server_test

import (
	"context"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/relay"
	"github.com/kaldera-market/kaldera/evm/internal/server"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// tokenBalance answers balanceOf for every token and wallet.
type tokenBalance int64

func (b tokenBalance) CallContractAtHash(context.Context, ethereum.CallMsg, common.Hash) ([]byte, error) {
	return big.NewInt(int64(b)).FillBytes(make([]byte, common.HashLength)), nil
}

type fixture struct {
	evmtest.LogFactory
	*ledgerhttp.Client
	t     *testing.T
	store *store.Store
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{LogFactory: evmtest.NewLogFactory(), t: t}
	f.store = require.Value(store.Open(vfs.NewMem(), "store", f.Deployment, ledger.NewPrivateKey(ledger.Seed{1})))
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	mempool := relay.New(f.store, nil, relay.Options{BundleKey: evmtest.DeriveWalletKey(0), BatchKey: evmtest.DeriveWalletKey(1)})
	served := httptest.NewServer(server.NewHandler(f.store, tokenBalance(2_500_000_000), mempool))
	t.Cleanup(served.Close)
	f.Client = require.Value(ledgerhttp.NewClient(served.URL))
	return f
}

// extendChain adds an empty block for each of origins, which is the first byte of its hash.
func (f *fixture) extendChain(baseHeight uint64, origins ...byte) {
	var inputs []derive.Input
	for _, origin := range origins {
		inputs = append(inputs, derive.Input{Origin: ledger.Hash{origin}})
	}
	require.NoError(f.t, f.store.ExtendChain(baseHeight, inputs))
}

// followBlocks returns the origins of a stream up to lastOrigin. It calls the action of each origin once that has arrived.
func (f *fixture) followBlocks(ctx context.Context, fromHeight uint64, lastOrigin byte, actions map[byte]func()) (origins []byte) {
	errLastBlock := errors.New("last block")
	err := f.FollowBlocks(ctx, fromHeight, func(update ledger.BlockUpdate) error {
		origin := require.Value(ledger.VerifyHeader(update.Encoded, f.GetChainID(), f.store.GetProducerKey())).Origin[0]
		if origins = append(origins, origin); origin == lastOrigin {
			return errLastBlock
		}
		if action := actions[origin]; action != nil {
			action()
		}
		return nil
	})
	if !errors.Is(err, errLastBlock) {
		f.t.Fatalf("stream ended with %v after %v", err, origins)
	}
	return origins
}

func TestStreamContinuesFromTheFirstReplacedHeight(t *testing.T) {
	f := newFixture(t)
	f.extendChain(10, 11, 12, 13)
	require.Equal(t, []byte{10, 11, 12, 13, 22, 23, 24, 34, 35}, f.followBlocks(t.Context(), 0, 35, map[byte]func(){
		13: func() { f.extendChain(11, 22, 23, 24) },
		24: func() { f.extendChain(13, 34, 35) },
	}))

	// The blocks that a client already has can be replaced too.
	knownCtx := ledgerhttp.WithKnownBlock(t.Context(), ledger.BlockRef{Height: 15, Hash: ledger.Hash{35}}, func() {
		if head, _ := f.store.GetHead(); head.Height == 15 {
			f.extendChain(13, 44, 45, 46)
		}
	})
	require.Equal(t, []byte{44, 45, 46}, f.followBlocks(knownCtx, 14, 46, nil))
	require.Equal(t, []byte{44, 45, 46}, f.followBlocks(knownCtx, 14, 46, nil))
}

func TestQueriesDescribeTheDerivedChain(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	custody, depositor, next := ledger.Address(f.Custody), common.Address{1}, evmtest.NewSignerSet(1, 2).Authority
	key := ledger.NewPrivateKey(ledger.Seed{2})
	signed := evmtest.SignOperations(f.GetChainID(), key, 0, protocol.NoOp{})
	getState := func() ledgerapi.TransactionState {
		return require.Value(f.GetTransactionStatus(ctx, signed.ComputeID())).State
	}
	require.Equal(t, ledgerapi.StateUnknown, getState())
	require.Equal(t, []ledger.SubmitResult{{ID: signed.ComputeID(), Code: ledger.SubmitAccepted}}, require.Value(f.SubmitTransactions(ctx, signed)))
	require.Equal(t, ledgerapi.StatePending, getState())
	require.Equal(t, 1, require.Value(f.ListSequences(ctx, []ledger.Address{key.Address()}))[0].PendingSequences[protocol.LaneData])
	require.Equal(t, 0, require.Value(f.GetCommittedAccount(ctx, key.Address())).PendingSequences[protocol.LaneData])

	logs := []*types.Log{f.NewBundleLog(signed), f.NewDepositLog(1, depositor, big.NewInt(9)), f.NewBatchLog(0, ledger.Operation{Authority: next})}
	require.NoError(t, f.store.ExtendChain(10, []derive.Input{{Origin: ledger.Hash{11}, Receipts: [][]*types.Log{logs}}, {Origin: ledger.Hash{12}}}))
	require.Equal(t, ledgerapi.StateIncluded, getState())
	f.extendChain(12, 13)
	require.Equal(t, ledgerapi.StateFinal, getState())

	require.Equal(t, &f.Authority, require.Value(f.GetAccountAt(ctx, custody, 10)).Authority)
	require.Equal(t, ledger.Account{
		Address: custody, Height: 13, BlockHash: ledger.Hash{13}, Exists: true, Balances: map[string]uint64{"COIN": 0, "USD": 9},
		Sequences: [ledger.LaneCount]uint64{1}, PendingSequences: [ledger.LaneCount]uint64{1}, AuthorityVersion: 1, Authority: next,
	}, require.Value(f.GetAccount(ctx, custody)))
	require.Equal(t, map[string]uint64{"COIN": 2, "USD": 2_500_000_000}, require.Value(f.GetAccount(ctx, ledger.Address(depositor))).Balances)

	_, heightErr := f.GetAccountAt(ctx, custody, 14)
	_, walletErr := f.GetAccountAt(ctx, ledger.Address(depositor), 13)
	_, blockErr := f.GetBlock(ctx, 9)
	for _, err := range []error{heightErr, walletErr, blockErr} {
		if !errors.Is(err, ledger.ErrNotFound) {
			t.Errorf("error is %v, expected %v", err, ledger.ErrNotFound)
		}
	}
	_, err := f.ListTransfers(ctx, custody, "", 0)
	require.ErrorContains(t, err, "is not available on an EVM chain")
}

func TestWebPageCannotSubmit(t *testing.T) {
	f := newFixture(t)
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, f.GetActiveURL()+"/v1/transactions", nil))
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusForbidden, response.StatusCode)
}
