package evmwallet

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureOldCancellationEndsTheReplacedCall(t *testing.T) {
	key := require.Value(ledger.NewWalletKey(ledger.Seed{1}))
	isProvedReplaced := func(blockDepth evmrpc.Quantity) bool {
		endpoint := startMockEndpoint(t, testFinalizedNumber-blockDepth, map[string]any{
			"hash": evmrpc.Hash{4}, "from": key.Address().FormatEVM(), "to": key.Address().FormatEVM(),
			"nonce": evmrpc.Quantity(testNonce), "input": "0x", "logs": []any{},
		})
		network := &protocol.Network{}
		network.EVM = &ledger.EVMParameters{}
		wallet, pollCount := &Wallet{Contract: Contract{Network: network, Endpoint: endpoint}, Key: key}, 0
		_, _, err := wallet.WaitUntilFinalized(t.Context(), &Sent{Hash: evmrpc.Hash{5}, Nonce: testNonce}, func(Status) bool { pollCount++; return pollCount < 10 })
		return errors.Is(err, ErrReplaced)
	}
	require.Equal(t, true, isProvedReplaced(3))
	for _, blockDepth := range []evmrpc.Quantity{searchBlockCountMax - 1, searchBlockCountMax, 300} {
		require.Equal(t, true, isProvedReplaced(blockDepth))
	}
	require.ExpectedFailure(t, "WALLET-5", !isProvedReplaced(testFinalizedNumber-testFirstStateNumber+1))
}
