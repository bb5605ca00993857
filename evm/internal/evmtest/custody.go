package evmtest

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The indexes of the coins of a Custody.
const (
	PlainCoin = iota
	StableCoin
)

// Custody is a deployed contract, whose batches the test seals in place of the nodes.
type Custody struct {
	*Chain
	*deployment.Deployment
	// Signers, Sequence and AuthorityVersion apply to the next sealed batch.
	Signers                    *SignerSet
	Sequence, AuthorityVersion uint64
}

// Batch is a sealed transaction and the set that must sign it.
type Batch struct {
	ledger.Transaction
	Signers *SignerSet
	chainID ledger.ChainID
}

// DeployCustody creates both test coins and a contract, with wallet 0.
func (c *Chain) DeployCustody(signers *SignerSet, blocksPerHeight uint64) *Custody {
	c.t.Helper()
	deployer := deployment.Deployer{Chain: c.Consensus, Wallet: c.Wallets[0]}
	deployed := &deployment.Deployment{
		Coins: require.Value(deployer.DeployTestCoins(c.t.Context())), BlocksPerHeight: blocksPerHeight,
		IntervalMs: ledger.DefaultIntervalMs, Authority: *signers.Authority,
	}
	require.NoError(c.t, deployer.DeployCustody(c.t.Context(), deployed))
	return &Custody{Chain: c, Deployment: deployed, Signers: signers}
}

// MintCoins gives recipient amount base units of each coin.
func (c *Custody) MintCoins(recipient common.Address, amount uint64) {
	c.t.Helper()
	for _, coin := range c.Coins {
		c.MineCall(c.Wallets[0], coin.Token, coin.EncodeMint(recipient, amount))
	}
}

// GetView returns the custody contract at the head.
func (c *Custody) GetView() contracts.View {
	return contracts.View{Caller: c.Client, Artifact: contracts.Custody, Address: c.Custody, BlockHash: c.Head().Hash()}
}

// LoadBalance returns the base units of a coin that owner has at the head.
func (c *Custody) LoadBalance(coinIndex int, owner ledger.Address) uint64 {
	coin := &c.Coins[coinIndex]
	view := contracts.View{Caller: c.Client, Artifact: contracts.PlainToken, Address: coin.Token, BlockHash: c.Head().Hash()}
	return coin.ConvertAmount(require.Value(contracts.ReadValue[*big.Int](c.t.Context(), view, "balanceOf", common.Address(owner))))
}

// NewPayouts returns transfers of amount to the addresses of the role "recipient" from firstIndex on, with the exchange's memos.
func (c *Custody) NewPayouts(coinIndex, firstIndex, count int, amount uint64) (operations []ledger.Operation) {
	for index := range count {
		memo := protocol.PayoutMemo{ID: protocol.ComputePayoutID(c.GetChainID(), ledger.Hash(c.Head().Hash()), index)}
		operations = append(operations, ledger.Operation{Transfer: &ledger.Transfer{
			To: DeriveAddress("recipient", firstIndex+index), Coin: c.Coins[coinIndex].Symbol, Amount: amount, Memo: memo.String(),
		}})
	}
	return operations
}

// SealBatch returns the next batch, anchored to the last complete height and with the exchange's two commitments.
func (c *Custody) SealBatch(operations ...ledger.Operation) *Batch {
	height := c.Head().Number.Uint64() / c.BlocksPerHeight
	header := require.Value(c.HeaderByNumber(c.t.Context(), new(big.Int).SetUint64(height*c.BlocksPerHeight)))
	anchor := ledger.BlockRef{Height: height, Hash: ledger.Hash(header.Hash())}
	operations = append(operations,
		ledger.Operation{Data: protocol.EncodeOutcomeData(protocol.OutcomeCommitment{Height: height, Chain: anchor.Hash})},
		ledger.Operation{Data: protocol.EncodeCheckpointData(protocol.Checkpoint{Height: height, BlockHash: anchor.Hash, StateHash: anchor.Hash})})
	c.Sequence++
	return &Batch{Signers: c.Signers, chainID: c.GetChainID(), Transaction: ledger.Transaction{
		Sender: ledger.Address(c.Custody), Sequence: c.Sequence - 1, AuthorityVersion: c.AuthorityVersion, Anchor: anchor, Operations: operations,
	}}
}

// SealRotation returns the batch that replaces c.Signers by next.
func (c *Custody) SealRotation(next *SignerSet) *Batch {
	batch := c.SealBatch(ledger.Operation{Authority: next.Authority})
	c.Signers = next
	c.AuthorityVersion++
	return batch
}

// Sign returns b with the signatures of keys or, if there are none, of a bare threshold.
func (b *Batch) Sign(keys ...*ledger.PrivateKey) *ledger.SignedTransaction {
	if len(keys) == 0 {
		keys = b.Signers.ListThresholdKeys()
	}
	return ledger.SignTransaction(b.chainID, b.Transaction, keys...)
}

// EncodeCall returns the input of executeBatch for the result of Sign.
func (b *Batch) EncodeCall(keys ...*ledger.PrivateKey) []byte {
	return contracts.EncodeBatchCall(b.Sign(keys...), b.Signers.Authority)
}
