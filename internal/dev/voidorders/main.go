// Command voidorders makes a devnet of rules version 2 have void orders of both kinds, expired and cancelled, just
// before a given block, and sends a bid for all of them in that block. scripts/check-upgrade uses it.
//
// It prints the API paths of one void order of each kind, and then that of the bid.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// askCount exceeds both the closures and the cleanups of a block.
	askCount = 60 * ledger.OperationsMax
	// The asks offer one base unit each, at twice the market's initial price.
	kalUSD protocol.MarketID = 1
	price                    = 2 * workload.Unit
	// bidQuantity exceeds all asks of the demo traffic.
	bidQuantity = 1_000_000 * workload.Unit
	bidID       = 1 << 50
)

var (
	ledgerURL = flag.String("ledger", "", "URL of the devnet's ledger")
	height    = flag.Uint64("height", 0, "the block at whose start the orders are void")
)

// placeAsks places askCount asks that expire after the block before -height, and as many that a switch cancels in it.
// It sends one transaction of each at a time, so that no block is much larger than the others.
func placeAsks(ctx context.Context, base *ledgerhttp.Client, expiring, cancelling *ledger.PrivateKey) error {
	sender, err := client.NewSender(ctx, base, client.SenderOptions{})
	if err != nil {
		return err
	}
	defer sender.Close()
	requests := []client.Request{client.NewDataRequest(cancelling, protocol.ScheduleCancelAll{Height: *height - 1})}
	for firstID := uint64(0); firstID < askCount; firstID += ledger.OperationsMax {
		requests = append(requests, newAsks(expiring, firstID, *height-1), newAsks(cancelling, firstID, 0))
		if _, err := sender.Send(ctx, requests...); err != nil {
			return err
		}
		requests = nil
		wait.Sleep(ctx, 250*time.Millisecond)
	}
	return sender.WaitAllFinal(ctx)
}

func newAsks(key *ledger.PrivateKey, firstID, expiryHeight uint64) client.Request {
	asks := make([]protocol.Operation, ledger.OperationsMax)
	for index := range asks {
		asks[index] = protocol.PlaceOrder{
			ID: firstID + uint64(index), Market: kalUSD, Side: protocol.Sell, Price: price, Quantity: 1, ExpiryHeight: expiryHeight,
		}
	}
	return client.NewDataRequest(key, asks...)
}

// sendBid anchors the bid to the block before -height, so that no fork moves it to where the asks can still trade.
func sendBid(ctx context.Context, base *ledgerhttp.Client, key *ledger.PrivateKey, custody ledger.Address) error {
	info, err := base.GetInfo(ctx)
	for ; err == nil && info.Head.Height < *height-1; info, err = base.GetInfo(ctx) {
		wait.Sleep(ctx, 10*time.Millisecond)
	}
	if err != nil {
		return err
	}
	deposit := ledger.Transfer{To: custody, Coin: "USD", Amount: price * bidQuantity / workload.Unit}
	bid := protocol.PlaceOrder{ID: bidID, Market: kalUSD, TimeInForce: protocol.ImmediateOrCancel, Price: price, Quantity: bidQuantity}
	results, err := base.SubmitTransactions(ctx, ledger.SignTransaction(info.ChainID, ledger.Transaction{
		Sender: key.Address(), Lane: protocol.LaneNode, Anchor: info.Head, // The demo traffic uses another lane.
		Operations: append([]ledger.Operation{{Transfer: &deposit}}, protocol.WrapOperations(bid)...),
	}, key))
	if err == nil && !results[0].IsPending() {
		return fmt.Errorf("the ledger answered %+v", results[0])
	}
	return err
}

func main() {
	flag.Parse()
	base, err := ledgerhttp.NewClient(*ledgerURL)
	if err != nil {
		log.Fatalf("-ledger: %v", err)
	}
	info, err := base.GetInfo(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	seed, err := workload.ParseSeed(info.ChainID)
	if err != nil {
		log.Fatal(err)
	}
	// These owners have the bond asset and run no node.
	expiring := workload.DeriveKey(seed, workload.RoleOwner, workload.NodesMax-1)
	cancelling := workload.DeriveKey(seed, workload.RoleOwner, workload.NodesMax-2)
	taker := workload.DeriveKey(seed, workload.RoleTrader, 0)
	if err := placeAsks(context.Background(), base, expiring, cancelling); err != nil {
		log.Fatalf("place the asks: %v", err)
	}
	if err := sendBid(context.Background(), base, taker, workload.DeriveKey(seed, workload.RoleCustody, 0).Address()); err != nil {
		log.Fatalf("send the bid: %v", err)
	}
	// Expiry closes the oldest orders first, and a switch the newest.
	const pathFormat = "/v1/accounts/%s/orders/%d\n"
	fmt.Printf(pathFormat+pathFormat+pathFormat, expiring.Address(), askCount-1, cancelling.Address(), 0, taker.Address(), bidID)
}
