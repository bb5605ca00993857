package evmtest

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// LogFactory makes the logs of a deployment that exists on no chain.
type LogFactory struct {
	*deployment.Deployment
	Signers *SignerSet
}

// NewLogFactory returns a deployment with three signers, which starts at height 10.
func NewLogFactory() LogFactory {
	signers := NewSignerSet(0, 3)
	return LogFactory{Signers: signers, Deployment: &deployment.Deployment{
		Version: deployment.FormatVersion, ChainNumber: 1337, Custody: common.Address{0xcc}, BlocksPerHeight: 1, IntervalMs: ledger.DefaultIntervalMs,
		Coins: []deployment.Coin{{Symbol: "COIN", Decimals: 9, Token: common.Address{0xc0}, Scale: 1e9}, {Symbol: "USD", Decimals: 6, Token: common.Address{0xc1}, Scale: 1}},
		Start: ledger.BlockRef{Height: 10, Hash: ledger.Hash{10}}, StartTimeMs: 1_000_000, Authority: *signers.Authority,
	}}
}

// NewCustodyLog returns an event of the contract. arguments omits the indexed ones, which are zero.
func (f LogFactory) NewCustodyLog(name string, arguments ...any) *types.Log {
	event := contracts.Custody.ABI.Events[name]
	topics := append([]common.Hash{event.ID}, make([]common.Hash, len(event.Inputs)-len(arguments))...)
	return &types.Log{Address: f.Custody, Topics: topics, Data: require.Value(event.Inputs.NonIndexed().Pack(arguments...))}
}

// NewDepositLog returns the Transfer to custody of amount in the token's base units.
func (f LogFactory) NewDepositLog(coinIndex int, sender common.Address, amount *big.Int) *types.Log {
	topics := []common.Hash{contracts.PlainToken.ABI.Events["Transfer"].ID, common.BytesToHash(sender[:]), common.BytesToHash(f.Custody[:])}
	return &types.Log{Address: f.Coins[coinIndex].Token, Topics: topics, Data: amount.FillBytes(make([]byte, common.HashLength))}
}

// NewBundleLog returns the log of a bundle with transactions.
func (f LogFactory) NewBundleLog(transactions ...*ledger.SignedTransaction) *types.Log {
	bundle := []byte{}
	for _, signed := range transactions {
		bundle = contracts.AppendToBundle(bundle, signed)
	}
	return f.NewCustodyLog("BundlePosted", bundle)
}

// NewBatchLog returns the log of a batch that the first two seats have signed.
func (f LogFactory) NewBatchLog(sequence uint64, operations ...ledger.Operation) *types.Log {
	transaction := ledger.Transaction{Sender: ledger.Address(f.Custody), Sequence: sequence, Anchor: f.Start, Operations: operations}
	return f.NewCustodyLog("BatchAccepted", big.NewInt(3), transaction.AppendTo(nil))
}

// NewSubstituteLog returns the log with which owner names key.
func (f LogFactory) NewSubstituteLog(owner ledger.Address, key ledger.PublicKey) *types.Log {
	return f.NewCustodyLog("SubstituteNamed", common.Address(owner), common.Address(key.Address()), [32]byte{1}, [32]byte{2})
}

// SignOperations returns a transaction of key in protocol.LaneData.
func SignOperations(chainID ledger.ChainID, key *ledger.PrivateKey, sequence uint64, operations ...protocol.Operation) *ledger.SignedTransaction {
	transaction := ledger.Transaction{Sender: key.Address(), Lane: protocol.LaneData, Sequence: sequence, Operations: protocol.WrapOperations(operations...)}
	return ledger.SignTransaction(chainID, transaction, key)
}
