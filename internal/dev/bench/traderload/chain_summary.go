package traderload

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ChainSummary describes the blocks since the start of a run. Every shard sees the same ones.
type ChainSummary struct {
	// BlockGapMs is the time between the timestamps of consecutive blocks.
	BlockGapMs Histogram `json:"block_gap_ms"`
	// RefundMs is the time from an eviction to its refund, by the blocks' timestamps.
	RefundMs          Histogram `json:"refund_ms"`
	EvictedOrderCount int       `json:"evicted_order_count"`
	// These are the largest values after any block.
	AccountCount   int `json:"account_count"`
	OrderCount     int `json:"order_count"`
	SuspendedCount int `json:"suspended_count"`
	// BacklogSlotCount counts the transfer slots of the blocks that left an earlier payout unpaid, and BacklogTransferCount the used ones.
	BacklogSlotCount     int `json:"backlog_slot_count"`
	BacklogTransferCount int `json:"backlog_transfer_count"`
}

type unpaidPayout struct{ amount, causeTimestampMs uint64 }

// chainObserver builds a ChainSummary, and checks that the limit holds and that each payout is paid once.
type chainObserver struct {
	ChainSummary
	startHeight, parentTimestampMs uint64
	unpaidByID                     map[protocol.PayoutID]unpaidPayout
	violations                     []string
}

func (o *chainObserver) addViolation(format string, arguments ...any) {
	if len(o.violations) < listedViolationsMax {
		o.violations = append(o.violations, fmt.Sprintf(format, arguments...))
	}
}

func (o *chainObserver) observeState(state *exchange.State) {
	o.AccountCount, o.OrderCount = max(o.AccountCount, state.CountAccounts()), max(o.OrderCount, state.CountOrders())
	o.SuspendedCount = max(o.SuspendedCount, len(state.Signers().Active().Suspended))
}

// observeBlock takes every final block in order.
func (o *chainObserver) observeBlock(block *event.Block) {
	defer func() { o.parentTimestampMs = block.Source.TimestampMs }()
	if block.Height <= o.startHeight {
		return
	}
	if o.parentTimestampMs != 0 {
		o.BlockGapMs.addValue(int64(block.Source.TimestampMs-o.parentTimestampMs), 1)
	}
	if exposure := &block.Exposure; exposure.HeldValue > exposure.Collateral {
		o.addViolation("bids hold %d after block %d, above the limit of %d", exposure.HeldValue, block.Height, exposure.Collateral)
	}
	for index := range block.Orders {
		if block.Orders[index].Reason == protocol.ReasonEvicted {
			o.EvictedOrderCount++
		}
	}
	o.observePayments(block)
	if len(o.unpaidByID) > 0 {
		o.BacklogSlotCount += ledger.TransfersPerBlockMax
		o.BacklogTransferCount += countTransfers(block.Source)
	}
	for index := range block.Queued {
		queued := &block.Queued[index]
		o.unpaidByID[queued.ID] = unpaidPayout{queued.Amount, block.Source.TimestampMs}
	}
}

func (o *chainObserver) observePayments(block *event.Block) {
	for _, batch := range block.Executed {
		for _, paid := range batch.Payouts {
			switch unpaid := o.unpaidByID[paid.ID]; {
			case paid.CauseHeight <= o.startHeight:
			case unpaid.amount != paid.Amount:
				o.addViolation("block %d pays %d for payout %s, of which %d was unpaid", block.Height, paid.Amount, paid.ID, unpaid.amount)
			case paid.Kind == protocol.LimitRefund:
				o.RefundMs.addValue(int64(block.Source.TimestampMs-unpaid.causeTimestampMs), 1)
			}
			delete(o.unpaidByID, paid.ID)
		}
	}
}

func countTransfers(block *ledger.Block) (transferCount int) {
	for index := range block.Transactions {
		for _, operation := range block.Transactions[index].Operations {
			if operation.Transfer != nil {
				transferCount++
			}
		}
	}
	return transferCount
}
