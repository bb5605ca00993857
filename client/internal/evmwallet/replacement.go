package evmwallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

// searchBlockCountMax bounds the search for a nonce. Finality advances by 32 blocks on Ethereum.
const searchBlockCountMax = 256

// errUndecided means that a transaction's nonce is consumed, but that its call may have executed under another hash.
var errUndecided = errors.New("its call may have executed under another hash")

// ReplacementError is errUndecided with the transaction that has consumed the nonce.
type ReplacementError struct {
	Hash  evmrpc.Hash
	Nonce uint64
}

func (e *ReplacementError) Error() string {
	return fmt.Sprintf("%v: transaction %s has consumed nonce %d", errUndecided, e.Hash, e.Nonce)
}

func (e *ReplacementError) Unwrap() error { return errUndecided }

// includedTransaction is the part of a block's transaction that identifies its call.
type includedTransaction struct {
	Hash  evmrpc.Hash     `json:"hash"`
	From  ledger.Address  `json:"from"`
	To    ledger.Address  `json:"to"`
	Nonce evmrpc.Quantity `json:"nonce"`
	Input evmrpc.Data     `json:"input"`
}

// checkReplacement examines the finalized transaction that has consumed the nonce of sent. It returns nil if that is sent itself,
// ErrReplaced if it is a different call, errUndecided if it may be the same call, or the endpoint's error.
//
// An equal call is not adopted: it may be a speed-up, or the request of another process that reports the execution as its own.
func (w *Wallet) checkReplacement(ctx context.Context, sent *Sent) error {
	found, err := w.findFinalizedTransaction(ctx, sent.Nonce)
	if err != nil || found.Hash == sent.Hash {
		return err
	}
	isCancellation := len(found.Input) == 0 // Every call of Send has an input.
	// A wallet may append to a call, or wrap it in one to another contract. Only the logs show what a wrapper has done.
	isOtherCall := sent.call != nil && w.isExchangeContract(found.To) && (found.To != sent.call.To || !bytes.Contains(found.Input, sent.call.Input))
	if isCancellation || isOtherCall {
		return ErrReplaced
	}
	receipt, err := w.Endpoint.GetReceipt(ctx, found.Hash)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(receipt.Logs, func(entry evmrpc.Log) bool { return w.isExchangeContract(entry.Address) }) {
		return ErrReplaced
	}
	return &ReplacementError{found.Hash, sent.Nonce}
}

// isExchangeContract reports whether address is custody or a coin. Every call of Send that has an effect makes one of them log it.
func (c Contract) isExchangeContract(address ledger.Address) bool {
	return address == c.Network.CustodyAddress || slices.ContainsFunc(c.Network.EVM.Coins, func(coin ledger.EVMCoin) bool { return coin.Token == address })
}

// findFinalizedTransaction returns the wallet's transaction with nonce. It reads the recent blocks first, because an endpoint may
// lack old state.
func (w *Wallet) findFinalizedTransaction(ctx context.Context, nonce uint64) (*includedTransaction, error) {
	finalized, err := w.Endpoint.GetTaggedHeader(ctx, evmrpc.TagFinalized)
	if err != nil {
		return nil, err
	}
	recentCount := min(finalized.Number, searchBlockCountMax)
	for depth := range recentCount {
		if found, err := w.findInBlock(ctx, finalized.Number-depth, nonce); found != nil || err != nil {
			return found, err
		}
	}
	if number, isKnown := w.searchConsumingBlock(ctx, finalized.Number-recentCount, nonce); isKnown {
		if found, err := w.findInBlock(ctx, number, nonce); found != nil || err != nil {
			return found, err
		}
	}
	return nil, fmt.Errorf("%w: nonce %d is consumed, but by no transaction of the last %d finalized blocks; use an endpoint with older state, or look it up in the wallet's history",
		errUndecided, nonce, searchBlockCountMax)
}

// searchConsumingBlock returns the first block, up to lastNumber, after which nonce is consumed. isKnown is false if the endpoint
// lacks a state that the bisection needs.
func (w *Wallet) searchConsumingBlock(ctx context.Context, lastNumber evmrpc.Quantity, nonce uint64) (number evmrpc.Quantity, isKnown bool) {
	for number < lastNumber {
		middle := number + (lastNumber-number)/2
		switch nextNonce, err := w.getNonce(ctx, fmt.Sprintf("%#x", uint64(middle))); {
		case err != nil:
			return 0, false
		case nextNonce > nonce:
			lastNumber = middle
		default:
			number = middle + 1
		}
	}
	return number, true
}

// findInBlock returns nil unless the block with number has the wallet's transaction with nonce.
func (w *Wallet) findInBlock(ctx context.Context, number evmrpc.Quantity, nonce uint64) (*includedTransaction, error) {
	var block *struct {
		Transactions []includedTransaction `json:"transactions"`
	}
	if err := w.Endpoint.Call(ctx, &block, "eth_getBlockByNumber", number, true); err != nil {
		return nil, err
	}
	if block == nil {
		return nil, fmt.Errorf("block %d is %w", number, evmrpc.ErrNotFound)
	}
	for _, candidate := range block.Transactions {
		if candidate.From == w.Key.Address() && uint64(candidate.Nonce) == nonce {
			return &candidate, nil
		}
	}
	return nil, nil
}
