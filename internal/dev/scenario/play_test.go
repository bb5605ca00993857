package scenario

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

func TestPlaySubmitsEveryTransactionOnce(t *testing.T) {
	trace, err := workload.DecodeTrace("trace", []byte(`{"op":"genesis","traders":2,"balances":{"COIN":"10"},"bonds":["1"]}
{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"2"}
{"block":2,"op":"kill","nodes":[0]}
{"block":3,"op":"deposit","trader":0,"asset":"COIN","amount":"2"}
{"block":3,"op":"cancel","trader":1,"id":1}`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := workload.NewNetwork(trace.Genesis, 7)
	if err != nil {
		t.Fatal(err)
	}
	server := ledgertest.Start(t, network.Ledger, service.InitOptions{ProducerKey: network.Producer})
	ctx, cancel := context.WithCancel(t.Context())
	var producer sync.WaitGroup
	defer producer.Wait()
	defer cancel()
	producer.Go(func() {
		for wait.Sleep(ctx, pollInterval) {
			if _, err := server.Step(); err != nil {
				t.Error(err)
			}
		}
	})

	report, err := Play(ctx, trace, PlayOptions{LedgerURL: server.URL, Seed: 7})
	if err != nil || report.FinalCount != 3 || report.SkippedLineCount != 1 {
		t.Fatalf("report is %+v, error %v", report, err)
	}
	for seed, expected := range map[uint64]string{7: "custody already holds", 8: "pass the --seed"} {
		if _, err := Play(ctx, trace, PlayOptions{LedgerURL: server.URL, Seed: seed}); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("second play with seed %d: error is %v, expected %q", seed, err, expected)
		}
	}
	if custody, err := server.Client.GetAccount(ctx, network.Custody); err != nil || custody.Balances["COIN"] != 4*unit {
		t.Errorf("custody holds %v, error %v", custody.Balances, err)
	}
}
