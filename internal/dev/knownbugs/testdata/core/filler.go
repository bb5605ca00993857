//go:build ignore

// With the argument "accounts", this program prints the address and the required balance, in base units, of each of its accounts.
// With a ledger URL, it fills every block of that ledger. Its smallest transactions are smaller than a heartbeat.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const largeAccountCount, smallAccountCount = 3, 300

// account keeps pendingCount transactions of dataBytes in the mempool.
type account struct {
	key                        *ledger.PrivateKey
	balance                    uint64
	dataBytes                  int
	pendingCount, nextSequence uint64
}

func main() {
	accounts := map[ledger.Address]*account{}
	for index := range largeAccountCount + smallAccountCount {
		added := &account{balance: 1, dataBytes: 78, pendingCount: 12}
		if index < largeAccountCount {
			added = &account{balance: 30_000, dataBytes: 4_000, pendingCount: 700}
		}
		added.key = ledger.NewPrivateKey(ledger.Seed{1, byte(index), byte(index >> 8)})
		accounts[added.key.Address()] = added
		if os.Args[1] == "accounts" {
			fmt.Printf("%s %d\n", added.key.Address(), added.balance)
		}
	}
	if os.Args[1] == "accounts" {
		return
	}
	client, err := ledgerhttp.NewClient(os.Args[1])
	for ; err == nil; time.Sleep(100 * time.Millisecond) {
		err = refillMempool(context.Background(), client, accounts)
	}
	log.Fatal(err)
}

func refillMempool(ctx context.Context, client *ledgerhttp.Client, accounts map[ledger.Address]*account) error {
	info, err := client.GetInfo(ctx)
	if err != nil {
		return err
	}
	table, err := client.GetAccountTable(ctx)
	if err != nil {
		return err
	}
	var transactions []*ledger.SignedTransaction
	for _, state := range table.Accounts {
		sender := accounts[state.Address]
		for ; sender != nil && sender.nextSequence < state.Sequences[protocol.LaneData]+sender.pendingCount; sender.nextSequence++ {
			transactions = append(transactions, ledger.SignTransaction(info.ChainID, ledger.Transaction{
				Sender: state.Address, Lane: protocol.LaneData, Sequence: sender.nextSequence,
				Operations: []ledger.Operation{{Data: make([]byte, sender.dataBytes)}},
			}, sender.key))
		}
	}
	for batch := range slices.Chunk(transactions, 100) {
		if _, err := client.SubmitTransactions(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}
