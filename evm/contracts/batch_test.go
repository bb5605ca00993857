package contracts_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOnlyTheJSONOfABatchCallNeedsDecoding(t *testing.T) {
	var actual []bool
	for _, input := range [][]byte{
		contracts.EncodeBatchCall(new(ledger.SignedTransaction), evmtest.NewSignerSet(0, 1).Authority),
		contracts.EncodeResumeCall(new(ledger.Transaction)),
		contracts.Custody.EncodeCall("postBundle", contracts.EncodeResumeCall(new(ledger.Transaction))),
	} {
		actual = append(actual, contracts.MayCallBatch(require.Value(types.NewTx(&types.DynamicFeeTx{Data: input}).MarshalJSON())))
	}
	require.Equal(t, []bool{true, true, false}, actual)
}
