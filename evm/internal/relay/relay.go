package relay

import (
	"context"
	"crypto/ecdsa"
	"log/slog"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// stepTimeout ends a step whose endpoint does not answer.
	stepTimeout = 30 * time.Second
	// bundlesPerHeight trades an order's delay against the 21,000 gas of each EVM transaction.
	bundlesPerHeight = 6
	// batchTipFactor lets a batch outbid the bundles, which can fill a block.
	batchTipFactor = 2
	// inputBytesMax keeps an EVM transaction, with its certificate, below the 128 KiB that geth's mempool accepts.
	inputBytesMax = 127 << 10
)

// Endpoint is the part of an ethclient.Client that a Relay uses.
type Endpoint interface {
	wallet.Endpoint
	contracts.Caller
	CallContract(ctx context.Context, call ethereum.CallMsg, number *big.Int) ([]byte, error)
	HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error)
	NonceAtHash(ctx context.Context, account common.Address, blockHash common.Hash) (uint64, error)
}

// Options configures a Relay.
type Options struct {
	// Owner is that of the operator's seat, which decides the relay's turn. It may be zero.
	Owner               ledger.Address
	BundleKey, BatchKey *ecdsa.PrivateKey
	Fees                wallet.Fees
}

// Relay is safe for concurrent use, with one caller of PostBundles and one of SendBatches.
type Relay struct {
	store    *store.Store
	endpoint Endpoint
	chainID  ledger.ChainID
	custody  common.Address
	owner    ledger.Address
	// batchChange wakes the loop of SendBatches.
	batchChange  wait.Signal
	bundleWallet *wallet.Wallet
	sender       batchSender
	// acceptedSequence is the contract's next sequence number at the latest EVM block that SendBatches has read.
	acceptedSequence atomic.Uint64

	// mutex guards the pools and the certificates. It follows the lock of store.Read.
	mutex   sync.Mutex
	bundles bundlePool
	batches batchPool
	// certificates holds the signatures with which the own nodes have certified the batch key, oldest first.
	certificates []ledger.KeySignature
}

// New returns a relay with an empty mempool.
func New(chain *store.Store, endpoint Endpoint, options Options) *Relay {
	deployed := chain.Deployment
	batchWallet := wallet.New(endpoint, deployed.ChainNumber, options.BatchKey, options.Fees)
	batchWallet.Fees.Tip, batchWallet.TipFactor = min(batchTipFactor*options.Fees.Tip, options.Fees.Cap), batchTipFactor
	relay := &Relay{
		store: chain, endpoint: endpoint, chainID: deployed.GetChainID(), custody: deployed.Custody, owner: options.Owner,
		batchChange: wait.NewSignal(), bundleWallet: wallet.New(endpoint, deployed.ChainNumber, options.BundleKey, options.Fees),
		sender:  batchSender{wallet: batchWallet, sentCalls: map[callID]sentCall{}, waits: map[callID]carrierWait{}},
		bundles: newBundlePool(), batches: newBatchPool(),
	}
	batchWallet.CanExecute = relay.canExecuteCall
	return relay
}

// readPools calls read with the pools locked and pruned for view.
func (r *Relay) readPools(read func(*store.View)) error {
	return r.store.Read(func(view *store.View) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.prunePools(view)
		read(view)
	})
}

func (r *Relay) prunePools(view *store.View) {
	if r.bundles.head != view.Head.BlockRef {
		r.bundles.pruneEntries(view)
		r.batches.pruneEntries(view)
	}
}

// SubmitTransaction offers a transaction to the mempool. It fails only if the store does.
func (r *Relay) SubmitTransaction(signed *ledger.SignedTransaction) (ledger.SubmitResult, error) {
	id := signed.ComputeID()
	refusal := checkSignatures(signed, id, r.chainID)
	var err error
	if refusal == nil {
		err = r.readPools(func(view *store.View) {
			if common.Address(signed.Transaction.Sender) != r.custody {
				refusal = r.bundles.addTransaction(view, signed, id)
				return
			}
			refusal = r.batches.addBatch(view, r.store.Deployment, signed, id)
			r.batchChange.Send()
		})
	}
	if refusal != nil {
		return ledger.SubmitResult{ID: id, Code: refusal.Code, Message: refusal.Error()}, err
	}
	return ledger.SubmitResult{ID: id, Code: ledger.SubmitAccepted}, err
}

func checkSignatures(signed *ledger.SignedTransaction, id ledger.Hash, chainID ledger.ChainID) *derive.Refusal {
	if signed.ChainID != chainID {
		return derive.NewRefusal(ledger.SubmitWrongChain, "chain id is %q, expected %q", signed.ChainID, chainID)
	}
	for _, signature := range signed.Signatures {
		if !derive.VerifySignature(id, signature) {
			return derive.NewRefusal(ledger.SubmitUnauthorized, "signature of key %s is invalid", signature.Key)
		}
	}
	return nil
}

// FindPendingSequence returns the first sequence number of lane that is neither executed in view nor pending. A batch is
// also pending while a certified relay's copy is in the EVM mempool, so that no node posts its signature needlessly.
func (r *Relay) FindPendingSequence(view *store.View, lane derive.Lane) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.prunePools(view)
	if lane == (derive.Lane{Address: ledger.Address(r.custody), Index: protocol.LaneTransfer}) {
		return r.batches.findPendingSequence(view)
	}
	return r.bundles.findPendingSequence(view, lane)
}

// GetAcceptedSequence returns the number of batches that the contract has accepted. While the chain's finality lags, that
// includes some that no derived block has yet.
func (r *Relay) GetAcceptedSequence() uint64 { return r.acceptedSequence.Load() }

// IsPending reports whether the mempool holds the transaction with id.
func (r *Relay) IsPending(id ledger.Hash) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.bundles.ids[id] || r.batches.hasBatch(id)
}

// Run sends the mempool's transactions until ctx ends. A failure only delays them.
func (r *Relay) Run(ctx context.Context, logger *slog.Logger) {
	interval := time.Duration(r.store.Deployment.IntervalMs) * time.Millisecond
	newRunner := func(name string) func(step func(context.Context) error) {
		failureLog := rate.Sometimes{Interval: time.Minute}
		return func(step func(context.Context) error) {
			stepCtx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			if err := step(stepCtx); err != nil && ctx.Err() == nil {
				failureLog.Do(func() { logger.Error("relaying failed", "transactions", name, "error", err) })
			}
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for runStep := newRunner("bundles"); wait.Sleep(ctx, interval/bundlesPerHeight); {
			runStep(r.PostBundles)
		}
	})
	for runStep := newRunner("batches"); ctx.Err() == nil; {
		_, headChanged := r.store.GetHead()
		// The timer covers the EVM blocks within a height, and a failed step.
		delay := interval / bundlesPerHeight
		runStep(func(ctx context.Context) error {
			turnDelay, err := r.SendBatches(ctx, time.Now())
			if turnDelay > 0 {
				delay = min(delay, turnDelay)
			}
			if err == nil && !r.sender.wallet.IsIdle() {
				return r.sender.wallet.CheckPrice(batchGas)
			}
			return err
		})
		select {
		case <-r.batchChange:
		case <-headChanged:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}
