package evmwallet

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

// The tests in evm/internal/evmnet send these encodings to geth. These are the boundaries that they do not reach.
func TestRLPBoundaries(t *testing.T) {
	for expected, encoded := range map[string][]byte{
		"80": encodeRLPUint(0), "7f": encodeRLPUint(127), "8180": encodeRLPUint(128), "820400": encodeRLPNumber([]byte{0, 4, 0}), "c0": encodeRLPList(),
		"b7" + strings.Repeat("00", 55): encodeRLPString(make([]byte, 55)), "b838" + strings.Repeat("00", 56): encodeRLPString(make([]byte, 56)),
		"f90100" + strings.Repeat("00", 256): encodeRLPList(make([]byte, 256)),
	} {
		require.Equal(t, expected, hex.EncodeToString(encoded))
	}
}

func FuzzDecodeEffect(f *testing.F) {
	token, custody := ledger.Address{1}, ledger.Address{2}
	contract := Contract{Network: &protocol.Network{CustodyAddress: custody, EVM: &ledger.EVMParameters{Coins: []ledger.EVMCoin{{Token: token, Scale: 10}}}}}
	f.Add(encodeCallWithBytes("", []byte("deposit"), word{}, word{}, word{})[selectorSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, topic := range []evmrpc.Hash{memoTopic, operationTopic} {
			effect, err := contract.DecodeEffect(ledger.Address{3}, &evmrpc.Receipt{Logs: []evmrpc.Log{
				{Address: token, Topics: []evmrpc.Hash{transferTopic, {}, encodeAddress(custody)}, Data: make([]byte, wordSize)},
				{Address: custody, Topics: []evmrpc.Hash{topic}, Data: data},
			}})
			require.Equal(t, err == nil, effect.Derived != nil)
		}
	})
}
