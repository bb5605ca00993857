package evmwallet

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

const (
	// feeWeiMax keeps the sums of fees within 64 bits. It is a million gwei.
	feeWeiMax = 1e15
	// feeSaltRange is added to the fee cap at random. Equal calls of two processes with one key would otherwise share a hash, and
	// both would take one execution for their own. A transaction pays the base fee, not its cap.
	feeSaltRange = 1 << 24

	noncePollInterval = 20 * time.Millisecond
	noncePollCountMax = 50
)

var (
	// ErrReplaced means that a finalized block has given a transaction's nonce to a different call.
	ErrReplaced = errors.New("a finalized block has given its nonce to another transaction")
	// ErrReverted means that a transaction has had no effect besides its fee.
	ErrReverted = errors.New("it reverted")
)

// Wallet sends the transactions of one key. It is safe for concurrent use.
//
// Invariant: a call is signed once. Every retry sends the same bytes, whose nonce the chain consumes once.
type Wallet struct {
	Contract
	Key          *ledger.PrivateKey
	PollInterval time.Duration
	// AllowanceLock is held from the read of a token's allowance until a block holds the deposit that uses it.
	AllowanceLock *semaphore.Weighted

	// nonceMutex is held from the read of a nonce until the endpoint reports the next.
	nonceMutex sync.Mutex
}

// Sent is a transaction that may execute.
type Sent struct {
	Hash  evmrpc.Hash
	Nonce uint64
	// call is nil if only Hash and Nonce are known.
	call *Call
	// encoded is sent again while the chain lacks the transaction. It may be empty, or the transaction's replacement.
	encoded evmrpc.Data
}

func (w *Wallet) getAddress() evmrpc.Data { return new(w.Key.Address())[:] }

func (w *Wallet) getNonce(ctx context.Context, tag string) (uint64, error) {
	var nonce evmrpc.Quantity
	err := w.Endpoint.Call(ctx, &nonce, "eth_getTransactionCount", w.getAddress(), tag)
	return uint64(nonce), err
}

// Send signs and broadcasts call. After an error, nothing has left the process.
func (w *Wallet) Send(ctx context.Context, call Call) (*Sent, error) {
	w.nonceMutex.Lock()
	defer w.nonceMutex.Unlock()
	unsigned, err := w.buildTransaction(ctx, call, 0)
	if err != nil {
		return nil, err
	}
	if unsigned.nonce, err = w.getNonce(ctx, evmrpc.TagPending); err != nil {
		return nil, err
	}
	sent := &Sent{Nonce: unsigned.nonce, call: &call, encoded: unsigned.sign(w.Key)}
	sent.Hash = evmrpc.Hash(ledger.ComputeKeccak(sent.encoded))
	if w.broadcast(ctx, sent) != nil { // No error shows that the transaction is in no mempool, so the wait decides.
		return sent, nil
	}
	for range noncePollCountMax { // geth updates its pending nonce in the background.
		if nonce, err := w.getNonce(ctx, evmrpc.TagPending); err != nil || nonce > sent.Nonce || !wait.Sleep(ctx, noncePollInterval) {
			break
		}
	}
	return sent, nil
}

func (w *Wallet) broadcast(ctx context.Context, sent *Sent) error {
	return w.Endpoint.Call(ctx, nil, "eth_sendRawTransaction", sent.encoded)
}

// buildTransaction returns a transaction without its nonce, whose tip and fee cap are at least feeMin.
func (w *Wallet) buildTransaction(ctx context.Context, call Call, feeMin uint64) (*transaction, error) {
	if err := w.Endpoint.CheckChain(ctx, w.Network.ChainID); err != nil {
		return nil, err
	}
	var code evmrpc.Data
	var tip, gas evmrpc.Quantity
	var balanceText string
	head, err := w.Endpoint.GetTaggedHeader(ctx, evmrpc.TagLatest)
	if err = errors.Join(err,
		w.Endpoint.Call(ctx, &code, "eth_getCode", evmrpc.Data(w.Network.CustodyAddress[:]), evmrpc.TagLatest),
		w.Endpoint.Call(ctx, &tip, "eth_maxPriorityFeePerGas"),
		w.Endpoint.Call(ctx, &balanceText, "eth_getBalance", w.getAddress(), evmrpc.TagLatest),
	); err != nil {
		return nil, err
	}
	if len(code) == 0 {
		return nil, fmt.Errorf("the EVM endpoint has no contract at the custody address %s", w.Network.CustodyAddress.FormatEVM())
	}
	if max(uint64(tip), uint64(head.BaseFee), feeMin) > feeWeiMax {
		return nil, fmt.Errorf("the tip is %d wei and the base fee %d, expected at most %d", max(uint64(tip), feeMin), head.BaseFee, uint64(feeWeiMax))
	}
	if err := w.Endpoint.Call(ctx, &gas, "eth_estimateGas", map[string]evmrpc.Data{"from": w.getAddress(), "to": call.To[:], "data": call.Input}); err != nil {
		return nil, fmt.Errorf("the call would fail, so nothing was sent: %w", err)
	}
	built := &transaction{Call: call, chainNumber: w.Network.ChainID.GetEVMChainNumber(), tip: max(uint64(tip), feeMin)}
	// The state may change before the block: a first holder costs a token half as much gas again.
	built.gasLimit, built.feeCap = 2*uint64(gas), 2*uint64(head.BaseFee)+built.tip+rand.Uint64N(feeSaltRange)
	required := new(big.Int).Mul(new(big.Int).SetUint64(built.gasLimit), new(big.Int).SetUint64(built.feeCap))
	if balance, isValid := new(big.Int).SetString(balanceText, 0); isValid && balance.Cmp(required) < 0 {
		return nil, fmt.Errorf("wallet %s has %s wei of the chain's native coin, but needs %s for gas; nothing was sent", w.Key.Address().FormatEVM(), balance, required)
	}
	return built, nil
}

// Replace makes the wait for sent offer a transaction with its nonce and without an effect, so that one of the two is finalized.
// It does nothing once a block has used the nonce.
func (w *Wallet) Replace(ctx context.Context, sent *Sent) error {
	switch nonce, err := w.getNonce(ctx, evmrpc.TagLatest); {
	case err != nil || nonce > sent.Nonce:
		return errors.Join(err, w.Endpoint.CheckChain(ctx, w.Network.ChainID))
	case nonce < sent.Nonce:
		return fmt.Errorf("the transaction has nonce %d; settle the wallet's transaction with nonce %d first", sent.Nonce, nonce)
	}
	var pending *struct {
		Tip evmrpc.Quantity `json:"maxPriorityFeePerGas"`
		Cap evmrpc.Quantity `json:"maxFeePerGas"`
	}
	if err := w.Endpoint.Call(ctx, &pending, "eth_getTransactionByHash", sent.Hash); err != nil {
		return err
	}
	var tipMin, capMin uint64
	if pending != nil { // A mempool requires a tenth more of both.
		tipMin, capMin = uint64(pending.Tip+pending.Tip/4+1), uint64(pending.Cap+pending.Cap/4+1)
	}
	noOp, err := w.buildTransaction(ctx, Call{To: w.Key.Address()}, tipMin)
	if err == nil {
		noOp.nonce, noOp.feeCap = sent.Nonce, max(noOp.feeCap, capMin)
		sent.encoded = noOp.sign(w.Key)
	}
	return err
}

// Status is the state of a transaction that is not yet finalized.
type Status struct {
	// Receipt is nil while no block has the transaction.
	Receipt *evmrpc.Receipt
	// Err is the endpoint's last failure or refusal.
	Err error
}

// WaitUntilFinalized returns the receipt and the block of sent, and calls report after each poll. It ends early, without a
// block, if report returns false. After any error but ErrReplaced and ErrReverted, the call may execute or have executed.
func (w *Wallet) WaitUntilFinalized(ctx context.Context, sent *Sent, report func(Status) bool) (*evmrpc.Receipt, *evmrpc.Header, error) {
	for {
		// The nonce is read first, so that the read of the receipt covers the block which has consumed it.
		finalizedNonce, err := w.getNonce(ctx, evmrpc.TagFinalized)
		var status Status
		switch receipt, header, receiptErr := w.Endpoint.GetFinalizedReceipt(ctx, sent.Hash); {
		case receiptErr == nil && !receipt.IsSuccess():
			return nil, nil, ErrReverted
		case receiptErr == nil:
			return receipt, header, nil
		default:
			status.Receipt, status.Err = w.Endpoint.GetReceipt(ctx, sent.Hash)
		}
		switch isAbsent := errors.Is(status.Err, evmrpc.ErrNotFound); {
		case isAbsent && err == nil && finalizedNonce > sent.Nonce:
			if status.Err = w.checkReplacement(ctx, sent); errors.Is(status.Err, ErrReplaced) || errors.Is(status.Err, errUndecided) {
				return nil, nil, status.Err
			}
		case isAbsent:
			status.Err = w.repeatBroadcast(ctx, sent)
		}
		if ctx.Err() == nil && !report(status) {
			return status.Receipt, nil, nil
		}
		if !wait.Sleep(ctx, w.PollInterval) {
			return nil, nil, context.Cause(ctx)
		}
	}
}

// repeatBroadcast sends a transaction that the endpoint's mempool has refused or lost, as after a reorg or a restart.
func (w *Wallet) repeatBroadcast(ctx context.Context, sent *Sent) error {
	if len(sent.encoded) == 0 {
		return nil
	}
	var known *struct{}
	if err := w.Endpoint.Call(ctx, &known, "eth_getTransactionByHash", evmrpc.Hash(ledger.ComputeKeccak(sent.encoded))); err != nil || known != nil {
		return err
	}
	return w.broadcast(ctx, sent)
}

// FetchHeightTimeMs returns the timestamp of a final height, which is that of its last EVM block. It repeats a failed read until ctx ends.
func (w *Wallet) FetchHeightTimeMs(ctx context.Context, height uint64) (uint64, error) {
	_, lastNumber := w.Network.EVM.GetBlockRange(height)
	for {
		header, err := w.Endpoint.GetHeader(ctx, lastNumber)
		if err == nil {
			return uint64(header.Timestamp) * ledger.SecondMs, nil
		}
		if !wait.Sleep(ctx, w.PollInterval) {
			return 0, errors.Join(context.Cause(ctx), err)
		}
	}
}
