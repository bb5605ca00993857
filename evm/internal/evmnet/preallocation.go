package evmnet

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// preallocator runs calls in go-ethereum's interpreter, and copies their effects into a genesis. After a failure it does nothing.
type preallocator struct {
	machine *vm.EVM
	err     error
}

var preallocationSender = common.Address{0xde}

func newPreallocator(genesis *core.Genesis) (*preallocator, error) {
	database, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return nil, err
	}
	updateAccount := func(address common.Address, update func(*types.Account)) {
		account, exists := genesis.Alloc[address]
		if !exists {
			account = types.Account{Nonce: 1, Balance: new(big.Int), Storage: map[common.Hash]common.Hash{}}
		}
		update(&account)
		genesis.Alloc[address] = account
	}
	hooks := &tracing.Hooks{
		OnCodeChange: func(address common.Address, _ common.Hash, _ []byte, _ common.Hash, code []byte) {
			updateAccount(address, func(account *types.Account) { account.Code = code })
		},
		OnStorageChange: func(address common.Address, slot, _, value common.Hash) {
			updateAccount(address, func(account *types.Account) { account.Storage[slot] = value })
		},
	}
	block := vm.BlockContext{CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: new(big.Int), Random: new(common.Hash)}
	return &preallocator{machine: vm.NewEVM(block, state.NewHookedState(database, hooks), genesis.Config, vm.Config{})}, nil
}

func (p *preallocator) createContract(input []byte) (address common.Address) {
	if p.err == nil {
		_, address, _, p.err = p.machine.Create(preallocationSender, input, vm.NewGasBudget(params.MaxTxGas, 0), new(uint256.Int))
	}
	return address
}

func (p *preallocator) callContract(address common.Address, input []byte) {
	if p.err != nil {
		return
	}
	p.machine.StateDB.AddAddressToAccessList(address)
	if _, _, err := p.machine.Call(preallocationSender, address, input, vm.NewGasBudget(params.MaxTxGas, 0), new(uint256.Int)); err != nil {
		p.err = fmt.Errorf("call %s in the genesis: %w", address, err)
	}
}
