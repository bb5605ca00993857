package evmscenario

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// droppedSenderDivisor makes a fork of mode drop omit the transactions of every third sender, and all batches.
const droppedSenderDivisor = 3

func (c *chain) getSender(transaction *types.Transaction) common.Address {
	sender, _ := types.Sender(c.signer, transaction) // geth has checked the signature.
	return sender
}

// produceBlock leaves the selection to geth, unless custody is held.
func (c *chain) produceBlock(ctx context.Context) error {
	if !c.isHeld() {
		return c.Chain.ProduceBlock(ctx)
	}
	var content map[string]map[common.Address]map[string]*types.Transaction
	if err := c.Chain.Client.Client().CallContext(ctx, &content, "txpool_content"); err != nil {
		return err
	}
	var queues [][]*types.Transaction
	for sender, transactions := range content["pending"] {
		if c.roles[sender] != roleBatchRelay {
			queues = append(queues, slices.SortedFunc(maps.Values(transactions), func(a, b *types.Transaction) int { return cmp.Compare(a.Nonce(), b.Nonce()) }))
		}
	}
	slices.SortFunc(queues, func(a, b []*types.Transaction) int { return b[0].GasTipCapCmp(a[0]) })
	remainingGas := c.Chain.Head().GasLimit
	return c.produceBlockFrom(ctx, slices.Concat(queues...), map[common.Address]bool{}, func(transaction *types.Transaction) bool {
		fits := transaction.Gas() <= remainingGas
		if fits {
			remainingGas -= transaction.Gas()
		}
		return fits
	})
}

// produceBlockFrom includes the candidates that pay the base fee and that isSelected accepts. It adds the sender of any
// other to isOmitted, because its later nonces cannot execute.
func (c *chain) produceBlockFrom(ctx context.Context, candidates []*types.Transaction, isOmitted map[common.Address]bool, isSelected func(*types.Transaction) bool) error {
	baseFee := eip1559.CalcBaseFee(geth.NewGenesis(nil).Config, c.Chain.Head())
	var included []*types.Transaction
	for _, transaction := range candidates {
		sender := c.getSender(transaction)
		if isOmitted[sender] = isOmitted[sender] || transaction.GasFeeCapIntCmp(baseFee) < 0 || !isSelected(transaction); !isOmitted[sender] {
			included = append(included, transaction)
		}
	}
	return c.Chain.ProduceBlockWith(ctx, included...)
}

// replaceBlocks builds other blocks with the transactions of the top depth ones, each at its height. A batch that is
// anchored to a replaced block then reverts. What a fork of mode drop omits returns to the mempool.
func (c *chain) replaceBlocks(ctx context.Context, depth uint64, mode ledgerapi.ForkMode) error {
	fork := ledgerapi.Fork{FirstHeight: c.getHeight() + 1 - depth, TipHeight: c.getHeight() + 1, Depth: int(depth), Mode: mode}
	var orphans []types.Transactions
	for height := fork.FirstHeight; height < fork.TipHeight; height++ {
		orphan, err := c.Chain.BlockByNumber(ctx, new(big.Int).SetUint64(height))
		if err != nil {
			return err
		}
		orphans = append(orphans, orphan.Transactions())
	}
	if err := c.Chain.RemoveBlocks(ctx, depth); err != nil {
		return err
	}
	isOmitted := map[common.Address]bool{}
	for _, transactions := range orphans {
		err := c.produceBlockFrom(ctx, transactions, isOmitted, func(transaction *types.Transaction) bool {
			sender := c.getSender(transaction)
			return mode != ledgerapi.ForkDrop || (c.roles[sender] != roleBatchRelay && sender[0]%droppedSenderDivisor != 0)
		})
		if err != nil {
			return err
		}
	}
	c.forks = append(c.forks, fork)
	return c.wallets.repeatTransactions(ctx, isOmitted)
}
