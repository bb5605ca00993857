package main

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNoSlotMayStayFreeWhileALimitRefundWaits(t *testing.T) {
	const anchorHeight = busyBlockCountMin
	batch := finalTransaction{new(ledger.IncludedTransaction), anchorHeight + 1}
	batch.Anchor.Height = anchorHeight
	batch.Operations = slices.Repeat([]ledger.Operation{{Transfer: &ledger.Transfer{}}}, ledger.TransfersPerBlockMax)
	fullBlock := &ledger.Block{Transactions: []ledger.IncludedTransaction{*batch.IncludedTransaction}}
	c := &checker{
		record:            &record{blocks: slices.Repeat([]*ledger.Block{fullBlock}, anchorHeight+1)},
		activationHeights: map[uint64]uint64{3: 0},
		finalChain: finalChain{
			batches:       []finalTransaction{batch},
			paymentCounts: map[uint64]int{1: 500, 2: 500, 3: 500, 4: 500},
			payments:      map[protocol.PayoutID][]payment{{}: {{height: batch.height + 1}}},
		},
	}
	for waiting, expectedCount := range map[debt]int{
		{kind: protocol.Withdrawal, height: anchorHeight}:  5,
		{kind: protocol.LimitRefund, height: anchorHeight}: 0,
		{kind: protocol.LimitRefund, height: batch.height}: 5,
	} {
		c.debts = map[protocol.PayoutID]debt{{}: waiting}
		require.Equal(t, expectedCount, c.countDepositSlots(batch.height))
	}
}

func TestVersion4LeavesAllSlotsFreeOnlyInABatchForALaterBlockOrAfterDenseBlocks(t *testing.T) {
	const anchorHeight = busyBlockCountMin
	next := finalTransaction{new(ledger.IncludedTransaction), anchorHeight + 1}
	next.Anchor.Height = anchorHeight
	next.Operations = slices.Repeat([]ledger.Operation{{Transfer: &ledger.Transfer{}}}, ledger.TransfersPerBlockMax)
	later := finalTransaction{next.IncludedTransaction, anchorHeight + 2}
	fullBlock := &ledger.Block{Transactions: []ledger.IncludedTransaction{*next.IncludedTransaction}}
	for version, expectedCount := range map[uint64]int{3: 5, 4: 100} {
		c := &checker{
			record:            &record{blocks: slices.Repeat([]*ledger.Block{fullBlock}, anchorHeight+1)},
			activationHeights: map[uint64]uint64{version: 0},
			finalChain:        finalChain{batches: []finalTransaction{next, later}, paymentCounts: map[uint64]int{1: 400, 2: 500, 3: 500, 4: 500}},
		}
		require.Equal(t, 5, c.countDepositSlots(next.height))
		require.Equal(t, expectedCount, c.countDepositSlots(later.height))
		c.paymentCounts[1] = 401
		require.Equal(t, expectedCount, c.countDepositSlots(next.height))
	}
}

func TestAllowedDepositSlotsEqualThoseThatTheStateMachineLeaves(t *testing.T) {
	for _, version := range []uint64{3, 4} {
		genesis := replaytest.NewGenesis(4, 1)
		genesis.Parameters[protocol.RulesVersion] = version
		chain, producer, trader := require.Value(replay.New(genesis)), replaytest.NewProducer(genesis), replaytest.TraderAddress(0)
		c := &checker{
			record:            &record{blocks: make([]*ledger.Block, producer.Height()+1)},
			activationHeights: map[uint64]uint64{version: 0},
			finalChain:        finalChain{paymentCounts: map[uint64]int{}},
		}
		for blockIndex := range 12 {
			height, block := producer.Height()+1, new(ledger.Block)
			for _, batch := range chain.State().Payouts().Outstanding() {
				included := replaytest.IncludeBatch(batch)
				block.Transactions, c.batches = append(block.Transactions, included), append(c.batches, finalTransaction{&included, height})
				c.paymentCounts[height] += len(batch.Payouts)
			}
			freeSlotCount := ledger.TransfersPerBlockMax - c.paymentCounts[height]
			if blockIndex > 0 {
				require.Equal(t, freeSlotCount, c.countDepositSlots(height))
			}
			for range min(30, freeSlotCount) {
				block.Transactions = append(block.Transactions, producer.NewDeposit(trader, replaytest.Coin, 1_000_000, ""))
			}
			for range ledger.TransfersPerBlockMax {
				block.Transactions = append(block.Transactions, producer.NewOperations(trader, protocol.Withdraw{Amount: 1_000, To: trader}))
			}
			c.blocks = append(c.blocks, block)
			require.Value(chain.Apply(producer.Produce(block.Transactions...)))
		}
	}
}
