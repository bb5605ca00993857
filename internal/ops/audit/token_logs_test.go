package audit

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDepositsMatchTheLogsExactlyWithCarriedRemainders(t *testing.T) {
	// A base unit is 10 units of the token. The audit is saved and resumed before the last height.
	unitsByHeight, sender := [][]int64{{15, 16}, {8}, {1}, {7}, {13}}, ledger.Address{2}
	hasViolation := func(rulesVersion uint64, amounts []uint64) bool {
		f := newFixture(t)
		genesis := *f.genesis
		genesis.EVM, genesis.Parameters[protocol.RulesVersion] = &ledger.EVMParameters{BlocksPerHeight: 1}, rulesVersion
		topics := []evmrpc.Hash{transferTopic, evmrpc.ConvertAddressToTopic(sender), evmrpc.ConvertAddressToTopic(genesis.Custody.Address)}
		auditor := f.Auditor
		for _, heights := range [][]uint64{{0, 1, 2, 3}, {4}} {
			auditor = require.Value(decodeState(f.genesis, bytes.NewReader(encodeAuditor(auditor))))
			auditor.genesis = &genesis
			check, logged := newTokenLogCheck(auditor, nil), loggedTransfers{}
			for _, height := range heights {
				for _, units := range unitsByHeight[height] {
					check.addLog(logged, ledger.EVMCoin{Scale: 10}, evmrpc.Log{BlockNumber: evmrpc.Quantity(height), Topics: topics, Data: big.NewInt(units).Bytes()})
				}
				check.tokenTransfers[tokenTransfer{Height: height, Wallet: sender, IsDeposit: true}] = amounts[height]
			}
			check.reportDifferences(logged)
		}
		return len(auditor.BuildReport(Conditions{}).Violations) > 0
	}
	for rulesVersion, amounts := range map[uint64][]uint64{5: {2, 0, 0, 0, 1}, 6: {3, 0, 1, 0, 2}} {
		require.Equal(t, false, hasViolation(rulesVersion, amounts))
		for height, amount := range amounts {
			for _, wrongAmount := range []uint64{amount - 1, amount + 1} {
				amounts[height] = wrongAmount
				require.Equal(t, true, hasViolation(rulesVersion, amounts))
			}
			amounts[height] = amount
		}
	}
}
