package client

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// BenchmarkSendUntilFinal sends one transaction from each key to a ledger server over HTTP, produces
// three blocks at once and waits for finality.
func BenchmarkSendUntilFinal(b *testing.B) {
	for _, keyCount := range []int{1, 100, 30_000} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			genesis, requests := newTestGenesis(), make([]Request, keyCount)
			for index := range requests {
				var seed ledger.Seed
				binary.BigEndian.PutUint64(seed[:], uint64(index))
				requests[index] = NewDataRequest(ledger.NewPrivateKey(seed), protocol.CancelOrder{ID: 1})
				genesis.Accounts = append(genesis.Accounts,
					ledgersim.GenesisAccount{Address: requests[index].Key.Address()})
			}
			server := ledgertest.Start(b, genesis, service.InitOptions{ProducerKey: newTestKey(producerIndex)})
			sender := startSender(b, server.Client, SenderOptions{PollInterval: pollIntervalFloor})
			for _, account := range genesis.Accounts {
				sender.SetAccount(ledger.Account{Address: account.Address})
			}
			var sendDuration time.Duration
			for b.Loop() {
				start := time.Now()
				_, err := sender.Send(b.Context(), requests...)
				sendDuration += time.Since(start)
				for index := 0; index < finalBlocks && err == nil; index++ {
					_, err = server.Step()
				}
				if err != nil || sender.WaitAllFinal(b.Context()) != nil {
					b.Fatal(err)
				}
			}
			if stats := sender.GetStats(); stats.FinalCount != b.N*keyCount {
				b.Fatalf("the sender's counters are %+v after %d iterations", stats, b.N)
			}
			b.ReportMetric(sendDuration.Seconds()*1000/float64(b.N), "send-ms/op")
		})
	}
}
