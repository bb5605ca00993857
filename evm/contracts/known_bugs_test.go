package contracts_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestExpectedFailurePaymentThatMovedIsNotClaimable(t *testing.T) {
	signers := evmtest.NewSignerSet(0, 2)
	m := newMachine(signers.Authority, 1)
	coin, recipient, implementation := m.Coins[blocklistCoin], getRecipient(0), common.Address{0xbb}
	// The proxy executes each call with tokenCode, and then returns false from unused memory.
	tokenCode := m.config.State.GetCode(coin.Token)
	proxy := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).
		Op(vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0).Push(implementation).Op(vm.GAS, vm.DELEGATECALL).Return(1024, 32)
	m.config.State.SetCode(implementation, tokenCode, tracing.CodeChangeUnspecified)
	m.config.State.SetCode(coin.Token, proxy.Bytes(), tracing.CodeChangeUnspecified)
	batch := m.newTransaction(ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address(recipient), Coin: coin.Symbol, Amount: 7}})
	require.Value(m.executeBatch(ledger.SignTransaction(m.GetChainID(), batch, signers.Keys...), signers.Authority, params.MaxTxGas))

	m.config.State.SetCode(coin.Token, tokenCode, tracing.CodeChangeUnspecified)
	balance := readValue[*big.Int](m, contracts.BlocklistToken, coin.Token, "balanceOf", recipient)
	claimable := readValue[*big.Int](m, contracts.Custody, m.Custody, "claimable", coin.Token, recipient)
	require.ExpectedFailure(t, "EXTERN-9", balance.Uint64() == 7 && claimable.Uint64() == 7)
}
