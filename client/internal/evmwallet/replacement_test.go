package evmwallet

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	testFinalizedNumber = 1000
	testNonce           = 7
	// The endpoint lacks the state of the blocks below testFirstStateNumber.
	testFirstStateNumber = 200
)

// startMockEndpoint serves a chain whose block blockNumber has transactions. Only one with the field logs has a receipt.
func startMockEndpoint(t *testing.T, blockNumber evmrpc.Quantity, transactions ...map[string]any) *evmrpc.Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string
			Params []any
		}
		_ = json.NewDecoder(request.Body).Decode(&call) // An undecoded request gets a null result.
		var result any
		switch call.Method {
		case "eth_getTransactionCount":
			var number evmrpc.Quantity
			hasNumber := number.UnmarshalText([]byte(call.Params[1].(string))) == nil
			if hasNumber && number < testFirstStateNumber {
				result = "missing trie node"
			} else if result = evmrpc.Quantity(testNonce); call.Params[1] == evmrpc.TagFinalized || (hasNumber && number >= blockNumber) {
				result = evmrpc.Quantity(testNonce + 1)
			}
		case "eth_getBlockByNumber":
			block := map[string]any{"number": evmrpc.Quantity(testFinalizedNumber)}
			if result = block; call.Params[0] == string(require.Value(blockNumber.MarshalText())) {
				block["transactions"] = transactions
			}
		case "eth_getTransactionReceipt":
			for _, transaction := range transactions {
				if hash := transaction["hash"].(evmrpc.Hash); hash.String() == call.Params[0] && transaction["logs"] != nil {
					result = map[string]any{"transactionHash": hash, "status": "0x1", "logs": transaction["logs"]}
				}
			}
		case "eth_chainId", "eth_maxPriorityFeePerGas", "eth_estimateGas":
			result = "0x1"
		case "eth_getCode", "eth_getBalance":
			result = "0xffffffffffff"
		case "eth_sendRawTransaction": // The refusal ends Send without polls.
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"result": result}) // It fails only if the client has disconnected.
	}))
	t.Cleanup(server.Close)
	return require.Value(evmrpc.New(server.URL, nil))
}

func TestConsumedNonceProvesFailureOnlyForADifferentCall(t *testing.T) {
	key := require.Value(ledger.NewWalletKey(ledger.Seed{1}))
	call, replacementHash := Call{To: ledger.Address{2}, Input: []byte{3}}, evmrpc.Hash{4}
	otherInput, cancellation := Call{To: call.To, Input: []byte{5}}, Call{To: key.Address()}
	wrapper := Call{To: key.Address(), Input: []byte{9, 9}}
	for name, test := range map[string]struct {
		replacement Call
		blockDepth  evmrpc.Quantity
		// isSettled leaves only the hash and the nonce of the transaction.
		isSettled, isOwnHash, hasNoLog bool
		// expectedText is empty for ErrReplaced.
		expectedText string
	}{
		"speed-up":                  {replacement: call, blockDepth: 3, expectedText: replacementHash.String()},
		"other input":               {replacement: otherInput, blockDepth: 3},
		"other contract":            {replacement: Call{To: ledger.Address{6}, Input: call.Input}},
		"appended suffix":           {replacement: Call{To: call.To, Input: []byte{3, 0x80, 0x21}}, expectedText: replacementHash.String()},
		"wrapper":                   {replacement: wrapper, expectedText: replacementHash.String()},
		"wrapper without an effect": {replacement: wrapper, hasNoLog: true},
		"cancellation":              {replacement: cancellation},
		"beyond the search":         {replacement: otherInput, blockDepth: 900, expectedText: "finalized blocks"},
		"settled speed-up":          {replacement: call, isSettled: true, expectedText: replacementHash.String()},
		"settled cancellation":      {replacement: cancellation, isSettled: true},
		"lagging receipt backend":   {replacement: call, isOwnHash: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := &protocol.Network{ChainID: ledger.ChainID("eip155-1-" + "0000000000000000000000000000000000000001")}
			network.CustodyAddress, network.EVM = call.To, &ledger.EVMParameters{Coins: []ledger.EVMCoin{{Token: ledger.Address{6}}}}
			wallet := &Wallet{Contract: Contract{Network: network, Endpoint: startMockEndpoint(t, 0)}, Key: key}
			sent := require.Value(wallet.Send(t.Context(), call))
			if test.isSettled {
				sent = &Sent{Hash: sent.Hash, Nonce: sent.Nonce}
			}
			hash, logs := replacementHash, any([]any{map[string]any{"address": call.To.FormatEVM()}})
			if test.isOwnHash {
				hash, logs = sent.Hash, nil
			} else if test.hasNoLog {
				logs = []any{}
			}
			wallet.Endpoint = startMockEndpoint(t, testFinalizedNumber-test.blockDepth,
				map[string]any{"hash": evmrpc.Hash{8}, "from": ledger.Address{9}.FormatEVM(), "to": nil, "nonce": evmrpc.Quantity(testNonce), "input": "0x"},
				map[string]any{
					"hash": hash, "from": key.Address().FormatEVM(), "to": test.replacement.To.FormatEVM(),
					"nonce": evmrpc.Quantity(testNonce), "input": evmrpc.Data(test.replacement.Input), "logs": logs,
				})
			pollCount := 0
			_, _, err := wallet.WaitUntilFinalized(t.Context(), sent, func(Status) bool { pollCount++; return pollCount < 10 })
			require.Equal(t, test.expectedText == "" && !test.isOwnHash, errors.Is(err, ErrReplaced))
			if test.isOwnHash {
				require.NoError(t, err)
			} else if test.expectedText != "" {
				require.ErrorContains(t, err, test.expectedText)
			}
		})
	}
}
