package traderload

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// chainTimeout bounds the rest of the replay after the load, and the wait for the run's last blocks to become final.
const chainTimeout = 15 * time.Minute

// execution is what the final chain did with one call.
type execution struct {
	callResult
	count, paymentCount int
	paymentTimestampMs  uint64
}

// finalChain holds the operations of a shard's traders in the final blocks since the start of a run. It comes from a
// replay of the ledger's blocks, so it trusts no gateway.
type finalChain struct {
	genesis          *protocol.Genesis
	indexesByAddress map[ledger.Address]int
	executions       map[callKey]*execution
	forks            []ledgerapi.Fork
	// refundBlocks counts the blocks from each limit refund's cause to its payment.
	refundBlocks Histogram
	observer     chainObserver
	// lastHeight is the block that ends the replay. It is the only field that other goroutines use until then.
	lastHeight atomic.Uint64
}

var errChainRead = errors.New("the last block is final")

// startChainReplay replays the chain during the load, because a replica's link carries only about two full blocks a second.
// waitForChain must follow the last call. It returns once every block that can hold a call is final.
func startChainReplay(
	ctx context.Context, base *ledgerhttp.Client, genesis *protocol.Genesis, config Config, startHeight uint64,
) (waitForChain func() (*finalChain, error)) {
	c := &finalChain{genesis: genesis, indexesByAddress: map[ledger.Address]int{}, executions: map[callKey]*execution{}}
	c.observer = chainObserver{startHeight: startHeight, unpaidByID: map[protocol.PayoutID]unpaidPayout{}}
	c.lastHeight.Store(math.MaxUint64)
	replayErrors := make(chan error, 1)
	go func() { replayErrors <- c.replayBlocks(ctx, base, &config, startHeight) }()
	return func() (*finalChain, error) {
		ctx, cancel := context.WithTimeout(ctx, chainTimeout)
		defer cancel()
		end, err := base.GetInfo(ctx)
		if err != nil {
			return nil, err
		}
		// A transaction that a gateway forwarded in spite of its refusal is in one of the next blocks.
		c.lastHeight.Store(end.Head.Height + 2)
		select {
		case err = <-replayErrors:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if errors.Is(err, errChainRead) {
			c.forks, err = base.ListForks(ctx)
		}
		return c, err
	}
}

// replayBlocks returns errChainRead once the block at c.lastHeight is final, and every payout is paid.
func (c *finalChain) replayBlocks(ctx context.Context, base *ledgerhttp.Client, config *Config, startHeight uint64) error {
	for _, index := range append(config.listTraderIndexes(), config.listMakerIndexes()...) {
		c.indexesByAddress[workload.DeriveKey(config.Seed, workload.RoleTrader, index).Address()] = index
	}
	chain, err := replay.New(c.genesis)
	if err != nil {
		return err
	}
	replayer := background.Replayer{Chain: chain, FollowBlocks: base.FollowBlocks, Logger: slog.Default()}
	replayer.ObserveHead = func(*event.Block) { c.observer.observeState(chain.State()) }
	return replayer.Run(ctx, func(block *event.Block) error {
		if block.Height > startHeight {
			c.addOperations(block)
			c.addPayments(block, startHeight)
		}
		c.observer.observeBlock(block)
		if block.Height >= c.lastHeight.Load() && len(c.observer.unpaidByID) == 0 {
			return errChainRead
		}
		return nil
	})
}

func (c *finalChain) addOperations(block *event.Block) {
	rejections := map[int32]string{}
	for _, rejection := range block.Rejections {
		rejections[rejection.Cause.TransactionIndex] = rejection.Reason.String()
	}
	for _, deposit := range block.Deposits {
		if deposit.RefundReason != protocol.ReasonNone {
			rejections[deposit.Cause.TransactionIndex] = deposit.RefundReason.String()
		}
	}
	for index := range block.Ladders {
		ladder := &block.Ladders[index]
		if traderIndex, isOwn := c.indexesByAddress[ladder.Owner]; isOwn {
			c.getExecution(callKey{traderIndex, kindLadder, ladder.FirstID}).Quotes = summarizeExecutedQuotes(&c.genesis.Catalog, ladder)
		}
	}
	for index := range block.Source.Transactions {
		transaction := &block.Source.Transactions[index]
		traderIndex, isOwn := c.indexesByAddress[transaction.Sender]
		if !isOwn {
			continue
		}
		if key, isCall := identifyCall(traderIndex, transaction.Operations[0]); isCall {
			executed := c.getExecution(key)
			executed.count++
			executed.TransactionID, executed.Height = transaction.ComputeID(c.genesis.ChainID), block.Height
			executed.Rejection = rejections[int32(index)]
		}
	}
}

// identifyCall returns false for the no-ops with which a client fills its sequence numbers.
func identifyCall(traderIndex int, operation ledger.Operation) (callKey, bool) {
	if operation.Transfer != nil {
		return callKey{traderIndex, kindDeposit, operation.Transfer.Amount}, true
	}
	decoded, _ := protocol.DecodeOperation(operation.Data)
	switch decoded := decoded.(type) {
	case protocol.PlaceOrder:
		return callKey{traderIndex, kindOrder, decoded.ID}, true
	case protocol.ReplaceLadder:
		return callKey{traderIndex, kindLadder, decoded.FirstID}, true
	case protocol.CancelOrder:
		return callKey{traderIndex, kindCancel, decoded.ID}, true
	case protocol.Withdraw:
		return callKey{traderIndex, kindWithdrawal, decoded.Amount}, true
	default:
		return callKey{}, false
	}
}

// addPayments matches a payment by its recipient and amount, so that one with either wrong leaves its withdrawal unpaid.
func (c *finalChain) addPayments(block *event.Block, startHeight uint64) {
	for _, batch := range block.Executed {
		for _, paid := range batch.Payouts {
			switch traderIndex, isOwn := c.indexesByAddress[paid.To]; {
			case !isOwn || paid.CauseHeight <= startHeight:
			case paid.Kind == protocol.LimitRefund:
				c.refundBlocks.addValue(int64(block.Height-paid.CauseHeight), 1)
			case paid.Kind == protocol.Withdrawal:
				executed := c.getExecution(callKey{traderIndex, kindWithdrawal, paid.Amount})
				executed.paymentCount++
				executed.PaymentID, executed.PaymentHeight, executed.paymentTimestampMs = batch.ID, block.Height, block.Source.TimestampMs
			}
		}
	}
}

func (c *finalChain) getExecution(key callKey) *execution {
	if c.executions[key] == nil {
		c.executions[key] = new(execution)
	}
	return c.executions[key]
}

// checkCalls adds the violations and the figures that depend on the chain to report.
func (c *finalChain) checkCalls(report *Report, outputs []workerOutput) {
	for _, output := range outputs {
		for index := range output.Records {
			record := &output.Records[index]
			c.checkCall(report, record, c.getExecution(record.Key))
			delete(c.executions, record.Key)
			report.CheckedCount++
		}
	}
	for key := range c.executions {
		report.addViolation("the chain has %+v, which no call sent", key)
	}
	for _, violation := range c.observer.violations {
		report.addViolation("%s", violation)
	}
	report.RefundBlocks, report.Chain = c.refundBlocks, c.observer.ChainSummary
}

func (c *finalChain) checkCall(report *Report, record *callRecord, executed *execution) {
	switch {
	case executed.count > 1 || executed.paymentCount > executed.count:
		report.addViolation("%+v executed %d times and was paid %d times", record.Key, executed.count, executed.paymentCount)
	case record.IsUnconfirmed:
	case record.ErrorCause != "":
		if executed.count > 0 {
			report.addViolation("%+v failed with %q, but executed in block %d", record.Key, record.ErrorCause, executed.Height)
		}
	case record.Result == executed.callResult:
		if executed.paymentCount > 0 {
			report.addPayment(record, executed)
		}
	case executed.TransactionID == record.Result.TransactionID &&
		(c.isForked(record.Result.Height) || c.isForked(record.Result.PaymentHeight)):
		report.ChangedByForkCount++
	default:
		report.addViolation("%+v returned %+v, but the final chain has %+v", record.Key, record.Result, executed.callResult)
	}
}

func (c *finalChain) isForked(height uint64) bool {
	return slices.ContainsFunc(c.forks, func(fork ledgerapi.Fork) bool { return fork.FirstHeight <= height && height <= fork.TipHeight })
}
