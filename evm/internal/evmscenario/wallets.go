package evmscenario

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	traderTip = 3 * params.GWei / 2
	ownerTip  = 3 * params.GWei / 4
	// walletFeeCap exceeds every base fee, and keeps a call of 2.5 million gas within the fee limit of the scenario's geth.
	walletFeeCap = 10 * competitorFeeCap
	// The gas that a call needs besides that of its input: to log an operation, and to move a token or to store a substitute.
	operationGas, storageGas = 4_000, 100_000
	inputByteGas             = params.TxTokenPerNonZeroByte * params.TxCostFloorPerToken
	// rpcBatchLengthMax is below geth's limit.
	rpcBatchLengthMax = 500
)

// wallets sends the EVM transactions of the traders and the owners.
type wallets struct {
	*chain
	// accounts holds every funded wallet. The key of one that has not sent is nil.
	accounts map[ledger.Address]*account
	// unsent is in order of signing, and unfinalized holds what no finalized block has.
	unsent      []*types.Transaction
	unfinalized map[common.Hash]*types.Transaction
	// checkedHeight is the last block whose receipts pruneFinalized has read.
	checkedHeight uint64
	// failedCount counts the reverted calls.
	failedCount int
}

type account struct {
	key       *ecdsa.PrivateKey
	tip       int64
	nextNonce uint64
}

func newWallets(c *chain) *wallets {
	w := &wallets{chain: c, accounts: map[ledger.Address]*account{}, unfinalized: map[common.Hash]*types.Transaction{}}
	for _, trader := range c.Network.Network.Traders {
		w.accounts[trader] = &account{tip: traderTip}
	}
	for index := range c.Nodes() {
		w.accounts[c.Network.Network.OwnerKey(index).Address()] = &account{tip: ownerTip}
	}
	return w
}

// addOperation signs the calls that derive to operation. A transfer to a stranger only creates an account of the simulated
// ledger, so it has none.
func (w *wallets) addOperation(key *ledger.PrivateKey, operation ledger.Operation) error {
	custody, transfer := w.Deployment.Custody, operation.Transfer
	switch {
	case operation.Kind() == ledger.KindData:
		return w.addCall(key, custody, operationGas, contracts.Custody.EncodeCall("sendOperation", operation.Data))
	case operation.Substitute != nil:
		return w.addCall(key, custody, storageGas, contracts.EncodeSubstituteCall(operation.Substitute))
	case transfer.To != ledger.Address(custody):
		return nil
	case w.Deployment.FindCoin(transfer.Coin) < 0 || transfer.Amount == 0:
		w.failedCount++
		return nil
	}
	coin := &w.Deployment.Coins[w.Deployment.FindCoin(transfer.Coin)]
	if transfer.Memo == "" {
		return w.addCall(key, coin.Token, storageGas, coin.EncodeTransfer(custody, transfer.Amount))
	}
	amount := coin.ScaleAmount(transfer.Amount)
	if err := w.addCall(key, coin.Token, storageGas, contracts.PlainToken.EncodeCall("approve", custody, amount)); err != nil {
		return err
	}
	return w.addCall(key, custody, storageGas, contracts.Custody.EncodeCall("depositWithMemo", coin.Token, amount, []byte(transfer.Memo)))
}

func (w *wallets) addCall(key *ledger.PrivateKey, recipient common.Address, executionGas uint64, input []byte) error {
	sender := w.accounts[key.Address()]
	if sender.key == nil {
		sender.key = evmnet.ConvertKey(key)
	}
	transaction, err := types.SignNewTx(sender.key, w.signer, &types.DynamicFeeTx{
		ChainID: w.signer.ChainID(), Nonce: sender.nextNonce, To: &recipient, Data: input, Gas: params.TxGas + inputByteGas*uint64(len(input)) + executionGas,
		GasTipCap: big.NewInt(sender.tip), GasFeeCap: big.NewInt(walletFeeCap),
	})
	if err == nil {
		sender.nextNonce++
		w.unsent, w.unfinalized[transaction.Hash()] = append(w.unsent, transaction), transaction
	}
	return err
}

func (w *wallets) sendCalls(ctx context.Context) error {
	defer func() { w.unsent = nil }()
	return w.broadcastTransactions(ctx, w.unsent)
}

// repeatTransactions sends those of senders again, in case that geth has not returned them to its mempool.
func (w *wallets) repeatTransactions(ctx context.Context, senders map[common.Address]bool) error {
	for _, transaction := range w.unfinalized {
		if senders[w.getSender(transaction)] {
			w.unsent = append(w.unsent, transaction)
		}
	}
	slices.SortFunc(w.unsent, func(a, b *types.Transaction) int { return int(a.Nonce()) - int(b.Nonce()) })
	return w.sendCalls(ctx)
}

func (w *wallets) pruneFinalized(ctx context.Context) error {
	for ; w.checkedHeight < w.getHeight()-w.Chain.CountUnfinalized(); w.checkedHeight++ {
		receipts, err := w.Chain.BlockReceipts(ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(w.checkedHeight+1)))
		if err != nil {
			return err
		}
		for _, receipt := range receipts {
			if w.unfinalized[receipt.TxHash] != nil && receipt.Status != types.ReceiptStatusSuccessful {
				w.failedCount++
			}
			delete(w.unfinalized, receipt.TxHash)
		}
	}
	return nil
}

// broadcastTransactions returns once the next block can include transactions. geth makes them executable in the background.
func (c *chain) broadcastTransactions(ctx context.Context, transactions []*types.Transaction) error {
	for chunk := range slices.Chunk(transactions, rpcBatchLengthMax) {
		calls := make([]rpc.BatchElem, len(chunk))
		for index, transaction := range chunk {
			encoded, err := transaction.MarshalBinary()
			if err != nil {
				return err
			}
			calls[index] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(encoded)}, Result: new(common.Hash)}
		}
		if err := c.Chain.Client.Client().BatchCallContext(ctx, calls); err != nil {
			return err
		}
		for index, call := range calls {
			if call.Error != nil && !wallet.IsRepetition(call.Error) {
				return fmt.Errorf("send nonce %d of %s: %w", chunk[index].Nonce(), c.getSender(chunk[index]), call.Error)
			}
		}
		last := chunk[len(chunk)-1]
		waitCtx, cancel := context.WithTimeout(ctx, derivationTimeout)
		err := scenario.PollUntil(waitCtx, func() (bool, error) {
			nonce, err := c.Chain.PendingNonceAt(ctx, c.getSender(last))
			return nonce > last.Nonce(), err
		})
		if cancel(); err != nil {
			return fmt.Errorf("wait for nonce %d of %s in geth's mempool: %w", last.Nonce(), c.getSender(last), err)
		}
	}
	return nil
}
