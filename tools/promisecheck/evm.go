package main

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// evmRecord holds facts of the finalized EVM chain that no deriver has touched.
type evmRecord struct {
	// Hashes maps a height to the hash of its last EVM block.
	Hashes map[uint64]evmrpc.Hash `json:"hashes"`
	// TransferLogs holds the coins' ERC-20 Transfer logs since the genesis.
	TransferLogs []evmrpc.Log `json:"transfer_logs"`
	// CustodyBalances maps a coin's symbol to its token's balanceOf custody after the last height.
	CustodyBalances map[string]*big.Int `json:"custody_balances"`
}

func (r *recorder) fetchEVMRecord(ctx context.Context, lastHeight uint64) (*evmRecord, error) {
	fetched, parameters := &evmRecord{Hashes: map[uint64]evmrpc.Hash{}, CustodyBalances: map[string]*big.Int{}}, r.genesis.EVM
	lastNumber := lastHeight * parameters.BlocksPerHeight
	if finalized, err := r.evm.GetTaggedHeader(ctx, evmrpc.TagFinalized); err != nil {
		return nil, err
	} else if uint64(finalized.Number) < lastNumber {
		return nil, fmt.Errorf("the finalized EVM block is %d, expected at least %d", finalized.Number, lastNumber)
	}
	for height := r.genesis.Start.Height; height <= lastHeight; height++ {
		header, err := r.evm.GetHeader(ctx, height*parameters.BlocksPerHeight)
		if err != nil {
			return nil, err
		}
		fetched.Hashes[height] = header.Hash
	}
	selector, custody := evmrpc.ComputeTopic("balanceOf(address)"), evmrpc.ConvertAddressToTopic(r.genesis.Custody.Address)
	for _, coin := range parameters.Coins {
		logs, err := r.evm.ListLogs(ctx, coin.Token, r.genesis.Start.Height*parameters.BlocksPerHeight+1, lastNumber,
			[]evmrpc.Hash{evmrpc.ComputeTopic("Transfer(address,address,uint256)")})
		if err != nil {
			return nil, err
		}
		balance, err := r.evm.CallContract(ctx, coin.Token, slices.Concat(selector[:4], custody[:]), fmt.Sprintf("%#x", lastNumber))
		if err != nil {
			return nil, err
		}
		fetched.TransferLogs, fetched.CustodyBalances[coin.Symbol] = append(fetched.TransferLogs, logs...), new(big.Int).SetBytes(balance)
	}
	return fetched, nil
}

// tokenTransfer has its amount in the token's own base units, as decimal text.
type tokenTransfer struct {
	height          uint64
	token, from, to ledger.Address
	amount          string
}

// checkTokenLogs requires that the derived blocks have the EVM chain's hashes, and exactly the transfers from and to custody that
// the tokens have logged. So every other check that reads those blocks is a check against the tokens' logs.
func (c *checker) checkTokenLogs(r *result) {
	for height := c.Genesis.Start.Height; height <= c.lastHeight; height++ {
		r.require(ledger.Hash(c.EVM.Hashes[height]) == c.hashes[height], "block %d is not the EVM chain's block %s", height, c.EVM.Hashes[height])
	}
	custody, surplusCounts, balances := c.Genesis.Custody.Address, map[tokenTransfer]int{}, map[string]*big.Int{}
	for _, log := range c.EVM.TransferLogs {
		if !r.require(len(log.Topics) == 3, "a log of EVM block %d has %d topics, expected 3", log.BlockNumber, len(log.Topics)) {
			continue
		}
		if from, to := log.Topics[1].ConvertToAddress(), log.Topics[2].ConvertToAddress(); from == custody || to == custody {
			r.evidence[map[bool]string{true: "payments", false: "deposits"}[from == custody]]++
			surplusCounts[tokenTransfer{c.Genesis.EVM.ComputeHeight(uint64(log.BlockNumber)), log.Address, from, to, new(big.Int).SetBytes(log.Data).String()}]++
		}
	}
	for symbol := range c.EVM.CustodyBalances {
		balances[symbol] = new(big.Int)
	}
	for _, final := range c.transactions {
		for _, operation := range final.Operations {
			if transfer := operation.Transfer; transfer != nil && r.require(balances[transfer.Coin] != nil, "block %d moves the unknown coin %q", final.height, transfer.Coin) {
				coin, _ := c.Genesis.EVM.FindCoin(transfer.Coin)
				amount := new(big.Int).Mul(new(big.Int).SetUint64(transfer.Amount), new(big.Int).SetUint64(coin.Scale))
				if surplusCounts[tokenTransfer{final.height, coin.Token, final.Sender, transfer.To, amount.String()}]--; final.Sender == custody {
					amount.Neg(amount)
				}
				balances[transfer.Coin].Add(balances[transfer.Coin], amount)
			}
		}
	}
	for transfer, count := range surplusCounts {
		r.require(count == 0, "the token logged %+v %d times more than the derived blocks have it", transfer, count)
	}
	for symbol, actual := range c.EVM.CustodyBalances {
		r.require(actual.Cmp(balances[symbol]) == 0, "custody holds %d units of %s, expected %d", actual, symbol, balances[symbol])
	}
}

// inferForks returns the reorganizations that a deriver showed. An EVM chain does not announce them.
func (c *checker) inferForks() (forks []ledgerapi.Fork) {
	isReplaced := map[uint64]bool{}
	for _, block := range c.publications {
		if !block.IsDisconnect && c.isOrphan(block.Height, block.Hash) {
			isReplaced[block.Height] = true
		}
	}
	for _, height := range slices.Sorted(maps.Keys(isReplaced)) {
		forks = append(forks, ledgerapi.Fork{FirstHeight: height, TipHeight: height + 1})
	}
	return forks
}

// deriveOperations returns the operations that the ledger must show for sent. A deriver rewrites the addresses of a deposit's memo.
func (c *checker) deriveOperations(sent *request) []ledger.Operation {
	if c.EVM == nil || sent.Operations[0].Transfer == nil {
		return sent.Operations
	}
	deposit := *sent.Operations[0].Transfer
	if beneficiary, err := ledger.ParseEVMAddress(strings.TrimPrefix(deposit.Memo, beneficiaryMemoPrefix)); err == nil {
		deposit.Memo = beneficiaryMemoPrefix + beneficiary.String()
	}
	return []ledger.Operation{{Transfer: &deposit}}
}
