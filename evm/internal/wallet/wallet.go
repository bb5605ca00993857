package wallet

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
)

// unfinalizedCountMax bounds the transactions that a Wallet keeps.
const unfinalizedCountMax = 256

// ErrFull means that the chain has not finalized the wallet's earlier transactions.
var ErrFull = fmt.Errorf("the wallet has %d transactions that are not finalized", unfinalizedCountMax)

// Endpoint is the part of an ethclient.Client that a Wallet uses.
type Endpoint interface {
	NonceAt(ctx context.Context, account common.Address, number *big.Int) (uint64, error)
	PendingNonceAt(ctx context.Context, account common.Address) (uint64, error)
	FeeHistory(ctx context.Context, blockCount uint64, lastBlock *big.Int, percentiles []float64) (*ethereum.FeeHistory, error)
	SuggestGasTipCap(ctx context.Context) (*big.Int, error)
	SendTransaction(ctx context.Context, transaction *types.Transaction) error
}

// Wallet is not thread-safe.
type Wallet struct {
	Address common.Address
	Fees    Fees
	// TipFactor, unless 0, multiplies the tip with which the wallet outbids a congested block.
	TipFactor uint64
	// CanExecute, unless nil, reports whether a call with input achieves its effect after the latest block, within gasLimit. It lets
	// the wallet lower a gas limit for which the endpoint's fee limit excludes the market's price.
	CanExecute func(ctx context.Context, input []byte, gasLimit uint64) bool

	endpoint  Endpoint
	key       *ecdsa.PrivateKey
	signer    types.Signer
	nextNonce uint64
	hasNonce  bool
	// unfinalized is in ascending order of nonces.
	unfinalized []*sentTransaction
	// market is nil until UpdateFees.
	market *market
	limits endpointLimits
}

type sentTransaction struct {
	*types.Transaction
	// number is that of the latest block at the time of signing.
	number uint64
}

// New returns the wallet of key on the EVM chain chainNumber.
func New(endpoint Endpoint, chainNumber uint64, key *ecdsa.PrivateKey, fees Fees) *Wallet {
	return &Wallet{
		Address: crypto.PubkeyToAddress(key.PublicKey), Fees: fees, endpoint: endpoint, key: key,
		signer: types.LatestSignerForChainID(new(big.Int).SetUint64(chainNumber)),
	}
}

// SignCall returns a transaction with the next nonce. A nil recipient creates a contract. The wallet keeps the result for
// RepeatMissing, so the caller must respect the chain's limits on gas and size.
func (w *Wallet) SignCall(ctx context.Context, recipient *common.Address, gasLimit uint64, input []byte) (*types.Transaction, error) {
	if !w.hasNonce || len(w.unfinalized) >= unfinalizedCountMax {
		if _, err := w.loadNonces(ctx); err != nil {
			return nil, err
		}
	}
	if len(w.unfinalized) >= unfinalizedCountMax {
		return nil, ErrFull
	}
	transaction, err := w.signTransaction(w.nextNonce, w.getOffer(gasLimit), recipient, gasLimit, input)
	if err != nil {
		return nil, err
	}
	w.nextNonce++
	w.unfinalized = append(w.unfinalized, transaction)
	return transaction.Transaction, nil
}

func (w *Wallet) signTransaction(nonce uint64, fees Fees, recipient *common.Address, gasLimit uint64, input []byte) (sent *sentTransaction, err error) {
	if sent = new(sentTransaction); w.market != nil {
		sent.number = w.market.number
	}
	sent.Transaction, err = types.SignNewTx(w.key, w.signer, &types.DynamicFeeTx{
		ChainID: w.signer.ChainID(), Nonce: nonce, To: recipient, Gas: gasLimit, Data: input,
		GasTipCap: new(big.Int).SetUint64(fees.Tip), GasFeeCap: new(big.Int).SetUint64(fees.Cap),
	})
	return sent, err
}

// SendCall is SignCall, and broadcasts the result. If it returns both a transaction and an error, the transaction may
// still execute, and RepeatMissing sends it again.
func (w *Wallet) SendCall(ctx context.Context, recipient *common.Address, gasLimit uint64, input []byte) (*types.Transaction, error) {
	if _, err := w.SignCall(ctx, recipient, gasLimit, input); err != nil {
		return nil, err
	}
	return w.broadcastTransaction(ctx, w.unfinalized[len(w.unfinalized)-1])
}

func (w *Wallet) sendTransaction(ctx context.Context, transaction *types.Transaction) error {
	// geth updates its pending nonce in the background, so a repetition may find the transaction pending or executed.
	if err := w.endpoint.SendTransaction(ctx, transaction); err != nil && !IsRepetition(err) {
		return fmt.Errorf("send nonce %d of %s: %w", transaction.Nonce(), w.Address, err)
	}
	return nil
}

// IsRepetition reports whether an endpoint has refused a transaction as pending or executed. JSON-RPC has no codes for that.
func IsRepetition(err error) bool {
	return strings.Contains(err.Error(), "already known") || strings.Contains(err.Error(), "nonce too low")
}

// IsUnderpricedReplacement reports whether an endpoint has kept a pending transaction with the same nonce.
func IsUnderpricedReplacement(err error) bool {
	return strings.Contains(err.Error(), "replacement transaction underpriced")
}

// RepeatMissing broadcasts the transactions that the endpoint has lost or refused. One of them would block all later ones.
func (w *Wallet) RepeatMissing(ctx context.Context) error {
	if len(w.unfinalized) == 0 {
		return nil
	}
	pendingNonce, err := w.loadNonces(ctx)
	if err != nil {
		return err
	}
	if w.nextNonce-pendingNonce > 2*unfinalizedCountMax { // More than this wallet and that of the previous process can have sent.
		return fmt.Errorf("the endpoint expects nonce %d of %s, but has reported %d before; restart with a correct endpoint", pendingNonce, w.Address, w.nextNonce)
	}
	for nonce := pendingNonce; nonce < w.nextNonce && err == nil; nonce++ {
		var kept *sentTransaction
		if kept, err = w.restoreTransaction(nonce); err == nil {
			_, err = w.broadcastTransaction(ctx, kept)
		}
	}
	return err
}

// restoreTransaction returns the kept transaction with nonce. If a previous process has used the nonce, it keeps and returns
// a transaction without an effect.
func (w *Wallet) restoreTransaction(nonce uint64) (*sentTransaction, error) {
	index, found := slices.BinarySearchFunc(w.unfinalized, nonce, func(sent *sentTransaction, nonce uint64) int { return cmp.Compare(sent.Nonce(), nonce) })
	if !found {
		empty, err := w.signTransaction(nonce, w.getOffer(params.TxGas), &w.Address, params.TxGas, nil)
		if err != nil {
			return nil, err
		}
		w.unfinalized = slices.Insert(w.unfinalized, index, empty)
	}
	return w.unfinalized[index], nil
}

// loadNonces forgets the finalized transactions, and returns the first nonce that is neither executed nor in the mempool.
func (w *Wallet) loadNonces(ctx context.Context) (pendingNonce uint64, err error) {
	finalizedNonce, finalizedErr := w.endpoint.NonceAt(ctx, w.Address, big.NewInt(int64(rpc.FinalizedBlockNumber)))
	pendingNonce, pendingErr := w.endpoint.PendingNonceAt(ctx, w.Address)
	if err := errors.Join(finalizedErr, pendingErr); err != nil {
		return 0, fmt.Errorf("load the nonces of %s: %w", w.Address, err)
	}
	w.unfinalized = slices.DeleteFunc(w.unfinalized, func(sent *sentTransaction) bool { return sent.Nonce() < finalizedNonce })
	w.nextNonce, w.hasNonce = max(w.nextNonce, pendingNonce), true
	return pendingNonce, nil
}

// IsIdle reports whether a finalized block has each of the wallet's transactions.
func (w *Wallet) IsIdle() bool { return len(w.unfinalized) == 0 }

// IsUnfinalized reports whether the wallet still keeps its transaction with nonce.
func (w *Wallet) IsUnfinalized(nonce uint64) bool {
	return len(w.unfinalized) > 0 && nonce >= w.unfinalized[0].Nonce()
}
