package follower_test

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

type encodedList [][]byte

func (l encodedList) Len() int                                    { return len(l) }
func (l encodedList) EncodeIndex(index int, output *bytes.Buffer) { output.Write(l[index]) }

func TestReceiptOfANewTransactionTypeIsVerified(t *testing.T) {
	receipt := &types.Receipt{Type: 0x7f, Status: 1, CumulativeGasUsed: 21_000, Logs: []*types.Log{{Data: []byte{1}}}}
	fields := require.Value(rlp.EncodeToBytes([]any{receipt.Status, receipt.CumulativeGasUsed, receipt.Bloom, receipt.Logs}))
	header := &types.Header{Number: big.NewInt(1), ReceiptHash: types.DeriveSha(encodedList{append([]byte{0x7f}, fields...)}, trie.NewStackTrie(nil))}
	require.Value(follower.FetchReceipts(t.Context(), inventedChain{receipt: receipt}, header))
	receipt.Logs[0].Data[0]++
	_, err := follower.FetchReceipts(t.Context(), inventedChain{receipt: receipt}, header)
	require.ErrorContains(t, err, "have root")
}
