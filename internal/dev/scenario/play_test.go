package scenario

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

func TestPlaySubmitsEveryTransactionOnce(t *testing.T) {
	trace, err := workload.DecodeTrace("trace", []byte(`{"op":"genesis","traders":2,"balances":{"COIN":"10"},"bonds":["1"]}
{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"2"}
{"block":2,"op":"kill","nodes":[0]}
{"block":3,"op":"deposit","trader":0,"asset":"COIN","amount":"2"}
{"block":3,"op":"cancel","trader":1,"id":1}
{"block":3,"op":"expect","metric":"signer_count","min":2}`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := workload.NewNetwork(trace.Genesis, 7)
	if err != nil {
		t.Fatal(err)
	}
	attachment := require.Value(json.Marshal(network.Exchange))
	server := ledgertest.Start(t, network.Ledger, service.InitOptions{ProducerKey: network.Producer, Attachment: attachment})
	ctx, cancel := context.WithCancel(t.Context())
	var producer sync.WaitGroup
	defer producer.Wait()
	defer cancel()
	var started sync.WaitGroup
	started.Add(2)
	producer.Go(func() {
		started.Wait()
		for wait.Sleep(ctx, pollInterval) {
			if _, err := server.Step(); err != nil {
				t.Error(err)
			}
		}
	})

	// Every shard checks the ledger before any submits a deposit, so the ledger starts once both have.
	var reports [2]*PlayReport
	var players errgroup.Group
	for index := range reports {
		options := PlayOptions{LedgerURLs: []string{server.URL}, Seed: 7, FirstHeight: 1, ShardIndex: index, ShardCount: len(reports)}
		options.OnProgress = func(height, _ uint64) {
			if height == 1 {
				started.Done()
			}
		}
		players.Go(func() (err error) {
			reports[index], err = Play(ctx, trace, options)
			return err
		})
	}
	if err := players.Wait(); err != nil {
		t.Fatal(err)
	}
	if reports[0].FinalCount != 2 || reports[0].SkippedLineCount != 1 || reports[1].FinalCount != 1 {
		t.Fatalf("reports are %+v and %+v", reports[0], reports[1])
	}
	if expectation := reports[0].Expectations[0]; expectation.IsMet || *expectation.Value != 1 {
		t.Errorf("%s, but the set has 1 signer", expectation)
	}
	for seed, expected := range map[uint64]string{7: "custody already holds", 8: "pass the --seed"} {
		if _, err := Play(ctx, trace, PlayOptions{ShardCount: 1, LedgerURLs: []string{server.URL}, Seed: seed}); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("second play with seed %d: error is %v, expected %q", seed, err, expected)
		}
	}
	if custody, err := server.Client.GetAccount(ctx, network.Custody); err != nil || custody.Balances["COIN"] != 4*unit {
		t.Errorf("custody holds %v, error %v", custody.Balances, err)
	}
}
