package contracts_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// measureCallGas returns the gas of one call to custody from a contract that repeats it, and so pays for no calldata.
func (m *machine) measureCallGas(t *testing.T, input []byte) uint64 {
	measure := func(callCount int) uint64 {
		filler, code := common.Address{0xf1}, program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY)
		for range callCount {
			code.Call(nil, m.Custody, 0, 0, len(input), 0, 0).Op(vm.POP)
		}
		m.config.State.SetCode(filler, code.Bytes(), tracing.CodeChangeUnspecified)
		logCount := len(m.config.State.Logs())
		_, remainingGas, err := runtime.Call(filler, input, &m.config)
		require.NoError(t, err)
		require.Equal(t, logCount+callCount, len(m.config.State.Logs()))
		return m.config.GasLimit - remainingGas
	}
	return measure(2) - measure(1)
}

// EVM-2. The result omits each transaction's own 21,000 gas.
func TestExhaustingABudgetOfAHeightCostsOverThirtyMillionGas(t *testing.T) {
	m := newMachine(evmtest.NewSignerSet(0, 2).Authority, 1)
	checkGas := func(name string, input []byte, callCount int) {
		gas := m.measureCallGas(t, input) * uint64(callCount)
		if t.Logf("%s: %d gas", name, gas); gas < 30_000_000 {
			t.Errorf("%s exhaust a budget for %d gas, expected at least 30 million", name, gas)
		}
	}
	ladder := protocol.ReplaceLadder{FirstID: 1}
	for index := range uint64(5) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: index + 1, Quantity: 1})
	}
	for name, payload := range map[string][]byte{
		"the longest operations": make([]byte, ledger.DataBytesMax), "the shortest operations": {0}, "unpadded ladders": protocol.EncodeOperation(ladder),
	} {
		cost := derive.ComputeCost(&ledger.Transaction{Sequence: 1 << 48, Operations: []ledger.Operation{{Data: payload}}})
		checkGas(name, contracts.Custody.EncodeCall("sendOperation", payload), derive.OperationBytesMax/cost)
	}
	const paddingBytes = 16 << 10
	checkGas("padded bundles", contracts.Custody.EncodeCall("postBundle", make([]byte, paddingBytes)), derive.OperationBytesMax/paddingBytes)
	bundle := contracts.AppendToBundle(nil, evmtest.SignOperations(m.GetChainID(), ledger.NewPrivateKey(ledger.Seed{1}), 0, protocol.NoOp{}))
	checkGas("forged signatures", contracts.Custody.EncodeCall("postBundle", bundle), derive.SignaturesMax)
}
