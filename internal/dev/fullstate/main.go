// Command fullstate fills a test network's state to every maximum with valid transactions, and then sends the most
// expensive blocks. scripts/bench-full-state runs it against a whole node.
package main

import (
	"context"
	"flag"
	"log"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	seed = 1
	// blockOperationCount operations fill a block of the default size.
	blockOperationCount = ledger.DefaultBlockBytesMax / ledger.OperationBytesMin
	// midPrice is the price of KAL/COIN that the network must start with. Every bid has its own price below it.
	midPrice = 1 << 24

	coin    protocol.AssetID  = 0
	kalCoin protocol.MarketID = 0
	ashCoin protocol.MarketID = 4
)

// distantDeadline is never reached. Its time and its block count both take memory.
var distantDeadline = protocol.Deadline{TimeMs: protocol.DeadlineMsMax, DurationMs: protocol.DeadlineMsMax}

type driver struct {
	client  *ledgerhttp.Client
	chainID ledger.ChainID
	// sequences holds each trader's next sequence number.
	sequences []uint64
}

// waitForExecution returns once a block holds the latest transaction of trader.
func (d *driver) waitForExecution(trader int) {
	for {
		account, err := d.client.GetAccount(context.Background(), workload.DeriveKey(seed, workload.RoleTrader, trader).Address())
		if err != nil {
			log.Fatal(err)
		}
		if account.Sequences[workload.Lane] == d.sequences[trader] {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (d *driver) submitTransactions(firstTrader, traderEnd int, newOperations func(trader uint64) []ledger.Operation) {
	var transactions []*ledger.SignedTransaction
	for trader := firstTrader; trader < traderEnd; trader++ {
		key := workload.DeriveKey(seed, workload.RoleTrader, trader)
		transactions = append(transactions, ledger.SignTransaction(d.chainID, ledger.Transaction{
			Sender: key.Address(), Lane: workload.Lane, Sequence: d.sequences[trader] - 1, Operations: newOperations(uint64(trader)),
		}, key))
	}
	results, err := d.client.SubmitTransactions(context.Background(), transactions...)
	if err != nil {
		log.Fatal(err)
	}
	for _, result := range results {
		if !result.IsPending() {
			log.Fatalf("the ledger refused a transaction: %+v", result)
		}
	}
}

// runPhase has each of the first traderCount traders send one transaction, and waits until blocks hold them. It keeps
// the operations of one block pending, so that blocks are full and the mempool evicts nothing.
func (d *driver) runPhase(name string, traderCount int, newOperations func(trader uint64) []ledger.Operation) {
	const transactionsPerRequest, requestsMax = 500, 4
	log.Print(name)
	pendingCountMax := blockOperationCount / len(newOperations(1))
	var group errgroup.Group
	group.SetLimit(requestsMax)
	for first := 0; first < traderCount; first += transactionsPerRequest {
		if first >= pendingCountMax {
			d.waitForExecution(first - pendingCountMax)
		}
		end := min(traderCount, first+transactionsPerRequest)
		for trader := first; trader < end; trader++ {
			d.sequences[trader]++
		}
		group.Go(func() error { d.submitTransactions(first, end, newOperations); return nil })
	}
	_ = group.Wait() // No task returns an error.
	d.waitForExecution(traderCount - 1)
}

func newBid(id uint64) protocol.PlaceOrder {
	return protocol.PlaceOrder{ID: id, Market: kalCoin, Price: midPrice/2 + id*0x9E3779B1%(midPrice/2), Quantity: 1, Deadline: distantDeadline}
}

// fillState gives each trader every control, and each of the first ordersMax traders a bid. Those get their coins
// from trader 0 by a trade, since a block holds only 500 deposits.
func (d *driver) fillState(ordersMax int) {
	const fundingPrice = 4 * midPrice / workload.Unit
	d.runPhase("fund the bidders", 1, func(uint64) []ledger.Operation {
		deposit := ledger.Transfer{
			To: workload.DeriveKey(seed, workload.RoleCustody, 0).Address(), Coin: "COIN", Amount: uint64(ordersMax) * fundingPrice,
		}
		bid := protocol.PlaceOrder{ID: math.MaxUint32, Market: ashCoin, Price: fundingPrice, Quantity: uint64(ordersMax-1) * workload.Unit}
		return append([]ledger.Operation{{Transfer: &deposit}}, protocol.WrapOperations(bid)...)
	})
	d.runPhase("fill the book", ordersMax, func(trader uint64) []ledger.Operation {
		sale := protocol.PlaceOrder{
			Market: ashCoin, Side: protocol.Sell, TimeInForce: protocol.ImmediateOrCancel, Price: fundingPrice, Quantity: workload.Unit,
		}
		if trader == 0 {
			return protocol.WrapOperations(newBid(trader))
		}
		return protocol.WrapOperations(sale, newBid(trader))
	})
	controls := []protocol.Operation{protocol.ScheduleCancelAll{Deadline: distantDeadline}}
	for index := range byte(protocol.TradeKeysMax) {
		controls = append(controls, protocol.GrantTradeKey{Key: ledger.Address{1, index}, Deadline: distantDeadline})
	}
	d.runPhase("grant trade keys", len(d.sequences), func(uint64) []ledger.Operation { return protocol.WrapOperations(controls...) })
	d.runPhase("fill the payout queue", ordersMax, func(uint64) []ledger.Operation {
		return protocol.WrapOperations(protocol.Withdraw{Asset: coin, Amount: fundingPrice / 4, To: ledger.Address{1}})
	})
}

func main() {
	ledgerURL := flag.String("ledger", "", "URL of the ledger")
	traderCount := flag.Int("traders", 0, "number of traders in the network's genesis")
	ordersMax := flag.Int("orders-max", 0, "the network's orders_max")
	followedURL := flag.String("follow", "", "URL of a node whose stream to follow, instead of sending transactions")
	flag.Parse()
	if *followedURL != "" {
		followNode(*followedURL)
		return
	}
	client, err := ledgerhttp.NewClient(*ledgerURL)
	if err != nil {
		log.Fatalf("-ledger: %v", err)
	}
	info, err := client.GetInfo(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	d := &driver{client: client, chainID: info.ChainID, sequences: make([]uint64, *traderCount)}
	d.fillState(*ordersMax)
	d.runPhase("replace every bid", *ordersMax, func(trader uint64) []ledger.Operation {
		return protocol.WrapOperations(protocol.ReplaceOrder{ID: trader, Order: newBid(uint64(*ordersMax) + trader)})
	})
	d.runPhase("overfill the book", *ordersMax, func(trader uint64) []ledger.Operation {
		return protocol.WrapOperations(protocol.PlaceOrder{ID: trader, Market: ashCoin, Side: protocol.Sell, Price: midPrice + trader, Quantity: 1})
	})
	for range 2 {
		d.runPhase("fill one order with each operation", *ordersMax, newTradingOrder)
	}
}

// newTradingOrder returns an ask, or for some traders a bid that takes the asks since the previous one.
func newTradingOrder(trader uint64) []ledger.Operation {
	const askCount = 499
	order := protocol.PlaceOrder{ID: math.MaxUint32, Market: ashCoin, Side: protocol.Sell, Price: workload.Unit, Quantity: 1}
	if trader%(askCount+1) == askCount {
		order.Side, order.TimeInForce, order.Quantity = protocol.Buy, protocol.ImmediateOrCancel, askCount
	}
	return protocol.WrapOperations(order)
}
