package contracts_test

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// The indexes of a machine's coins.
const (
	faultyCoin = iota
	blocklistCoin
)

const machineFunds = 1 << 40

// machine is a custody contract in go-ethereum's interpreter, which executes a call in microseconds.
// Its chain has no EIP-2935.
type machine struct {
	deployment.Deployment
	config    runtime.Config
	getHeader func(number uint64) *types.Header
}

func newMachine(authority *ledger.Authority, blocksPerHeight uint64) *machine {
	m := &machine{getHeader: func(number uint64) *types.Header {
		return &types.Header{Number: new(big.Int).SetUint64(number)}
	}}
	m.config = runtime.Config{
		ChainConfig: params.MergedTestChainConfig, BlockNumber: new(big.Int).SetUint64(blocksPerHeight + 1),
		State:     require.Value(state.New(types.EmptyRootHash, state.NewDatabaseForTesting())),
		GetHashFn: func(number uint64) common.Hash { return m.getHeader(number).Hash() },
	}
	m.Deployment = deployment.Deployment{
		ChainNumber: params.MergedTestChainConfig.ChainID.Uint64(), BlocksPerHeight: blocksPerHeight, Authority: *authority,
		Coins: []deployment.Coin{
			{Symbol: "COIN", Token: require.Value(m.createContract(contracts.FaultyToken.EncodeCreation())), Scale: 1e9},
			{Symbol: "USD", Token: require.Value(m.createContract(contracts.BlocklistToken.EncodeCreation())), Scale: 1},
		},
	}
	m.Custody = require.Value(m.createContract(m.EncodeCreation()))
	for _, coin := range m.Coins {
		require.Value(m.callContract(coin.Token, coin.EncodeMint(m.Custody, machineFunds)))
	}
	return m
}

func (m *machine) createContract(input []byte) (common.Address, error) {
	m.config.Origin, m.config.GasLimit = common.Address{0xde}, params.MaxTxGas
	output, address, _, err := runtime.Create(input, &m.config)
	return address, explainRevert(output, err)
}

func explainRevert(output []byte, err error) error {
	if reason, decodeErr := abi.UnpackRevert(output); err != nil && decodeErr == nil {
		return errors.New(reason)
	}
	return err
}

// sendTransaction returns the logs of a call.
func (m *machine) sendTransaction(sender ledger.Address, recipient common.Address, gasLimit uint64, input []byte) ([]*types.Log, error) {
	m.config.Origin, m.config.GasLimit = common.Address(sender), gasLimit
	logCount := len(m.config.State.Logs())
	output, _, err := runtime.Call(recipient, input, &m.config)
	m.config.State.Finalise(m.config.ChainConfig.Rules(m.config.BlockNumber, true, 0))
	return m.config.State.Logs()[logCount:], explainRevert(output, err)
}

func (m *machine) callContract(recipient common.Address, input []byte) ([]byte, error) {
	m.config.Origin, m.config.GasLimit = common.Address{0xde}, params.MaxTxGas
	output, _, err := runtime.Call(recipient, input, &m.config)
	return output, explainRevert(output, err)
}

func readValue[Result any](m *machine, artifact *contracts.Artifact, address common.Address, method string, arguments ...any) Result {
	output := require.Value(m.callContract(address, artifact.EncodeCall(method, arguments...)))
	return require.Value(contracts.DecodeResult[Result](artifact, method, output))
}

func (m *machine) advanceBlocks(count uint64) {
	m.config.BlockNumber = new(big.Int).SetUint64(m.config.BlockNumber.Uint64() + count)
}

// getAnchor returns the last complete height.
func (m *machine) getAnchor() ledger.BlockRef {
	height := (m.config.BlockNumber.Uint64() - 1) / m.BlocksPerHeight
	return ledger.BlockRef{Height: height, Hash: ledger.Hash(m.getHeader(height * m.BlocksPerHeight).Hash())}
}

func (m *machine) newTransaction(operations ...ledger.Operation) ledger.Transaction {
	return ledger.Transaction{
		Sender: ledger.Address(m.Custody), Anchor: m.getAnchor(), Operations: operations,
		Sequence:         readValue[uint64](m, contracts.Custody, m.Custody, "nextSequence"),
		AuthorityVersion: readValue[uint64](m, contracts.Custody, m.Custody, "authorityVersion"),
	}
}

// executeBatch returns the seats that the contract has counted.
func (m *machine) executeBatch(signed *ledger.SignedTransaction, authority *ledger.Authority, gasLimit uint64) (signers ledger.SignerBitmap, err error) {
	logs, err := m.sendTransaction(ledger.Address{0xee}, m.Custody, gasLimit, contracts.EncodeBatchCall(signed, authority))
	if err != nil {
		return signers, err
	}
	return contracts.DecodeCustodyLog(logs[0]).(*contracts.BatchAccepted).ConvertSigners(), nil
}

func (m *machine) nameSubstitute(owner ledger.Address, key *ledger.PrivateKey) error {
	operation := ledger.NewSetSubstituteKey(m.GetChainID(), ledger.Address(m.Custody), owner, key)
	_, err := m.sendTransaction(owner, m.Custody, params.MaxTxGas, contracts.EncodeSubstituteCall(operation))
	return err
}
