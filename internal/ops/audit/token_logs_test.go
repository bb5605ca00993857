package audit

import (
	"math/big"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDepositsMatchTheLogsWithinOneCarriedBaseUnit(t *testing.T) {
	for _, test := range []struct {
		rulesVersion    uint64
		units           []int64
		expectedAmounts []uint64
	}{{5, []int64{15, 15}, []uint64{2}}, {6, []int64{15, 15}, []uint64{3}}, {6, []int64{15, 16}, []uint64{3, 4}}, {6, []int64{1}, []uint64{0, 1}}} {
		genesis := &protocol.Genesis{EVM: &ledger.EVMParameters{BlocksPerHeight: 1}, Parameters: protocol.Parameters{protocol.RulesVersion: test.rulesVersion}}
		genesis.Custody.Address = ledger.Address{1}
		check, logged, sender := tokenLogCheck{Auditor: &Auditor{genesis: genesis}}, loggedTransfers{}, ledger.Address{2}
		topics := []evmrpc.Hash{transferTopic, evmrpc.ConvertAddressToTopic(sender), evmrpc.ConvertAddressToTopic(genesis.Custody.Address)}
		for _, units := range test.units {
			check.addLog(logged, ledger.EVMCoin{Scale: 10}, evmrpc.Log{Topics: topics, Data: big.NewInt(units).Bytes()})
		}
		var amounts []uint64
		for amount := range uint64(6) {
			if logged[tokenTransfer{Wallet: sender, IsDeposit: true}].matchesAmount(amount) {
				amounts = append(amounts, amount)
			}
		}
		require.Equal(t, test.expectedAmounts, amounts)
	}
}
