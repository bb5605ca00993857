package contracts_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// payoutAmount is 12.3 USD.
const payoutAmount = 12_345_678

// fundedCustody is a contract on geth that can pay any batch of a test.
type fundedCustody struct {
	*evmtest.Custody
	t *testing.T
}

func deployFundedCustody(t *testing.T, chain *evmtest.Chain, signerCount int) fundedCustody {
	custody := chain.DeployCustody(evmtest.NewSignerSet(0, signerCount), 1)
	custody.MintCoins(custody.Custody, 1<<59)
	return fundedCustody{custody, t}
}

func (c fundedCustody) executeInput(input []byte) *types.Receipt {
	c.t.Helper()
	return c.MineCall(c.Wallets[1], c.Custody.Custody, input)
}

// executeBatch returns the gas of all the transactions that complete batch.
func (c fundedCustody) executeBatch(batch *evmtest.Batch) (gas uint64) {
	c.t.Helper()
	for gas = c.executeInput(batch.EncodeCall()).GasUsed; c.isIncomplete(); {
		gas += c.executeInput(contracts.EncodeResumeCall(&batch.Transaction)).GasUsed
	}
	return gas
}

func (c fundedCustody) isIncomplete() bool {
	return require.Value(contracts.ReadValue[uint32](c.t.Context(), c.GetView(), "resumeOffset")) > 0
}

// expectRevert checks the reason in a call, and the failure in a block.
func (c fundedCustody) expectRevert(input []byte, expectedReason string) {
	c.t.Helper()
	c.MineEmptyBlocks(1) // A call at the head cannot read the head's own hash.
	_, err := c.CallContract(c.t.Context(), ethereum.CallMsg{To: &c.Custody.Custody, Data: input}, nil)
	require.ErrorContains(c.t, err, expectedReason)
	require.Equal(c.t, types.ReceiptStatusFailed, c.MineTransactions(c.SignCall(c.Wallets[1], c.Custody.Custody, input))[0].Status)
}

func (c fundedCustody) expectPaymentCount(coinIndex, recipientIndex int, expected uint64) {
	c.t.Helper()
	require.Equal(c.t, expected*payoutAmount, c.LoadBalance(coinIndex, evmtest.DeriveAddress("recipient", recipientIndex)))
}

func TestBatchesPayOnceAndRotateAcrossReorgs(t *testing.T) {
	t.Parallel()
	c := deployFundedCustody(t, evmtest.StartChain(t), 10)
	var paymentCount uint64
	for _, depth := range []int{1, 2} {
		c.MineEmptyBlocks(2)
		batches := []*evmtest.Batch{c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 3, payoutAmount)...), c.SealRotation(evmtest.NewSignerSet(depth*5, 10))}
		batches = append(batches, c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 3, payoutAmount)...))
		var transactions []*types.Transaction
		for _, batch := range batches {
			transactions = append(transactions, c.SignCall(c.Wallets[1], c.Custody.Custody, batch.EncodeCall()))
		}
		c.MineTransactions(transactions...)
		c.expectPaymentCount(evmtest.PlainCoin, 2, paymentCount+2)

		// The anchor survives, so the same signatures pay on the new branch.
		c.MineEmptyBlocks(depth - 1)
		c.ReplaceBlocks(depth)
		c.expectPaymentCount(evmtest.PlainCoin, 2, paymentCount)
		c.MineTransactions(transactions...)
		paymentCount += 2
		for _, batch := range batches {
			c.expectRevert(batch.EncodeCall(), "sequence is not nextSequence")
		}

		orphaned := c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 3, payoutAmount)...)
		c.MineEmptyBlocks(depth - 1)
		require.NoError(t, c.RemoveBlocks(t.Context(), uint64(depth)))
		c.Wallets[1] = c.Wallets[1+depth] // The reorg has removed one of its nonces.
		c.MineEmptyBlocks(depth + 1)
		c.expectRevert(orphaned.EncodeCall(), "unknown anchor")
		c.Sequence--
		c.expectPaymentCount(evmtest.PlainCoin, 2, paymentCount)
	}
}

func TestBatchNeedsTheThresholdOfTheCurrentSet(t *testing.T) {
	t.Parallel()
	c := deployFundedCustody(t, evmtest.StartChain(t), 100)
	first, batch := c.Signers, c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 2, payoutAmount)...)
	keys := first.ListThresholdKeys()
	c.expectRevert(batch.EncodeCall(keys[1:]...), "weight is below the threshold")
	altered, recipient := batch.EncodeCall(), evmtest.DeriveAddress("recipient", 1)
	altered[bytes.Index(altered, recipient[:])] ^= 1
	c.expectRevert(altered, "signatures are invalid or not in ascending order")
	other := deployFundedCustody(t, c.Chain, 100)
	other.expectRevert(batch.EncodeCall(), "sender is not lane 0 of this contract")

	// All are signed before any executes.
	batches := []*evmtest.Batch{batch}
	for range 4 {
		batches = append(batches, c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 500, payoutAmount)...))
	}
	batches = append(batches, c.SealRotation(evmtest.NewSignerSet(50, 100)), c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 500, payoutAmount)...))
	c.expectRevert(batches[5].EncodeCall(), "sequence is not nextSequence")
	for _, batch := range batches {
		c.executeBatch(batch)
	}
	c.expectPaymentCount(evmtest.PlainCoin, 0, 6)
	c.expectPaymentCount(evmtest.PlainCoin, 499, 5)
	batch = c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 1, payoutAmount)...)
	c.expectRevert(batch.EncodeCall(first.Keys...), "weight is below the threshold")
	batch.Signers = first
	c.expectRevert(batch.EncodeCall(), "wrong authority")
}

func TestBlockedRecipientDelaysNobodyAndClaimsOnce(t *testing.T) {
	t.Parallel()
	c := deployFundedCustody(t, evmtest.StartChain(t), 4)
	token, blocked := c.Coins[evmtest.StableCoin].Token, common.Address(evmtest.DeriveAddress("recipient", 7))
	c.MineCall(c.Wallets[0], token, contracts.BlocklistToken.EncodeCall("setBlocked", blocked, true))
	c.executeBatch(c.SealBatch(c.NewPayouts(evmtest.StableCoin, 0, 500, payoutAmount)...))
	c.expectPaymentCount(evmtest.StableCoin, 7, 0)
	c.expectPaymentCount(evmtest.StableCoin, 499, 1)
	claim := contracts.Custody.EncodeCall("claimPayment", token, blocked)
	c.expectRevert(claim, "transfer failed")
	c.MineCall(c.Wallets[0], token, contracts.BlocklistToken.EncodeCall("setBlocked", blocked, false))
	c.executeInput(claim)
	c.expectRevert(claim, "claimable amount is 0")
	c.expectPaymentCount(evmtest.StableCoin, 7, 1)
}

func TestAnchorOutlivesTheWindowOfBlockhash(t *testing.T) {
	t.Parallel()
	c := deployFundedCustody(t, evmtest.StartChain(t), 4)
	batch := c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 1, payoutAmount)...)
	c.MineEmptyBlocks(260)
	c.executeBatch(batch)
	c.expectPaymentCount(evmtest.PlainCoin, 0, 1)
}

// The references are the prototype's figures in journal/evm-contract.md.
func TestGasStaysWithin15PercentOfTheReference(t *testing.T) {
	t.Parallel()
	checkGas := func(name string, actual, reference uint64) {
		t.Helper()
		t.Logf("%s: %d gas, reference %d", name, actual, reference)
		if actual*100 > reference*115 {
			t.Errorf("%s uses %d gas, expected at most 15%% above %d", name, actual, reference)
		}
	}
	small := deployFundedCustody(t, evmtest.StartChain(t), 25)
	small.executeBatch(small.SealBatch()) // The first batch also pays for a new storage slot.
	checkGas("batch with 18 of 25 signatures", small.executeBatch(small.SealBatch()), 134_000)
	c := deployFundedCustody(t, small.Chain, 100)
	c.executeBatch(c.SealBatch())
	batchGas := c.executeBatch(c.SealBatch())
	checkGas("batch with 71 of 100 signatures", batchGas, 399_000)
	for _, expected := range []struct {
		name      string
		reference uint64
	}{{"transfer to a new holder", 30_200}, {"transfer to an existing holder", 13_100}} {
		checkGas(expected.name, (c.executeBatch(c.SealBatch(c.NewPayouts(evmtest.StableCoin, 0, 500, payoutAmount)...))-batchGas)/500, expected.reference)
	}
	// The prototype's seats had no owners, so this reference is the contract's own first figure.
	checkGas("rotation to 100 keys", c.executeBatch(c.SealRotation(evmtest.NewSignerSet(1, 100))), 778_000)

	const orderCount = 800
	var bundle []byte
	for index := range orderCount {
		key := ledger.NewPrivateKey(evmtest.DeriveSeed("trader", index))
		order := protocol.PlaceOrder{ID: 1<<50 + uint64(index*7919), Market: 1, Price: 1_234_000, Quantity: 150_000}
		bundle = contracts.AppendToBundle(bundle, ledger.SignTransaction(c.GetChainID(), ledger.Transaction{
			Sender: key.Address(), Lane: protocol.LaneData, Sequence: 300, ExpiryTimeMs: 1 << 41,
			Operations: protocol.WrapOperations(protocol.Delegated{Account: evmtest.DeriveAddress("recipient", index), Operation: order}),
		}, key))
	}
	require.Equal(t, orderCount, len(slices.Collect(contracts.DecodeBundle(c.GetChainID(), bundle))))
	checkGas("delegated order in a full bundle", c.executeInput(contracts.Custody.EncodeCall("postBundle", bundle)).GasUsed/orderCount, 5_720)

	coin := &c.Coins[evmtest.StableCoin]
	c.MintCoins(c.Wallets[2].Address, 1e9)
	checkGas("deposit", c.MineCall(c.Wallets[2], coin.Token, coin.EncodeTransfer(c.Custody.Custody, 1e6)).GasUsed, 41_200)
}

// An incomplete batch makes the later ones of its block revert, so it must not be cheap to cause one.
func TestSubmitterWithLittleGasLeavesNoBatchIncomplete(t *testing.T) {
	t.Parallel()
	c := deployFundedCustody(t, evmtest.StartChain(t), 4)
	var transactions []*types.Transaction
	for _, count := range []int{1, 300} {
		input := c.SealBatch(c.NewPayouts(evmtest.StableCoin, 0, count, payoutAmount)...).EncodeCall()
		transactions = append(transactions, require.Value(c.Wallets[2].SignCall(t.Context(), &c.Custody.Custody, 300_000+20_000*uint64(count), input)),
			c.SignCall(c.Wallets[1], c.Custody.Custody, input))
	}
	c.MineTransactions(transactions...)
	c.expectPaymentCount(evmtest.StableCoin, 0, 2)
	c.expectPaymentCount(evmtest.StableCoin, 299, 1)
}

func TestNoGasLimitTurnsAPaymentIntoARefusal(t *testing.T) {
	t.Parallel()
	c := deployFundedCustody(t, evmtest.StartChain(t), 4)
	batch := c.SealBatch(c.NewPayouts(evmtest.StableCoin, 0, 300, payoutAmount)...)
	next := c.SealBatch(c.NewPayouts(evmtest.StableCoin, 0, 1, payoutAmount)...)
	mineWithGas := func(gasLimit uint64, input []byte) {
		transaction := require.Value(c.Wallets[1].SignCall(t.Context(), &c.Custody.Custody, gasLimit, input))
		require.Equal(t, types.ReceiptStatusSuccessful, c.MineTransactions(transaction)[0].Status)
	}
	mineWithGas(8_700_000, batch.EncodeCall())
	c.expectPaymentCount(evmtest.StableCoin, 299, 0)
	c.expectRevert(next.EncodeCall(), "previous batch is incomplete")
	c.expectRevert(contracts.EncodeResumeCall(&next.Transaction), "transaction is not the incomplete batch")
	resume := contracts.EncodeResumeCall(&batch.Transaction)
	for gasLimit := uint64(1_050_000); c.isIncomplete(); gasLimit = min(gasLimit+37_000, params.MaxTxGas) {
		mineWithGas(gasLimit, resume)
	}
	c.expectRevert(resume, "transaction is not the incomplete batch")
	for index := range 300 {
		c.expectPaymentCount(evmtest.StableCoin, index, 1)
		recipient := common.Address(evmtest.DeriveAddress("recipient", index))
		claimable := require.Value(contracts.ReadValue[*big.Int](t.Context(), c.GetView(), "claimable", c.Coins[evmtest.StableCoin].Token, recipient))
		require.Equal(t, 0, claimable.Sign())
	}
	c.executeBatch(next)
	c.expectPaymentCount(evmtest.StableCoin, 0, 2)
}
