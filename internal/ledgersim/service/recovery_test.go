package service_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const childDirectoryVariable = "KALDERA_TEST_LEDGER_DIRECTORY"

// TestMain runs a ledger in place of the tests in the child process that a test kills.
func TestMain(m *testing.M) {
	directory := os.Getenv(childDirectoryVariable)
	if directory == "" {
		os.Exit(m.Run())
	}
	config := service.Config{BlockInterval: time.Millisecond, ForkProbability: 0.3, ForkMode: ledgerapi.ForkDrop}
	config.WatermarkDirectory = ledgertest.GetWatermarkDirectory(directory)
	producer := require.Value(service.Open(context.Background(), directory, config))
	fmt.Println(httptest.NewServer(producer.Handler()).URL)
	ctx, cancel := context.WithTimeout(context.Background(), servicetest.HangTimeout)
	defer cancel()
	panic(fmt.Sprint("the ledger was not killed: ", producer.Run(ctx)))
}

func startChildProcess(f *servicetest.Fixture) (*exec.Cmd, *ledgerhttp.Client) {
	child := exec.CommandContext(f.T.Context(), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childDirectoryVariable+"="+f.Directory), os.Stderr
	output := bufio.NewReader(require.Value(child.StdoutPipe()))
	require.NoError(f.T, child.Start())
	return child, require.Value(ledgerhttp.NewClient(strings.TrimSpace(require.Value(output.ReadString('\n')))))
}

func TestKilledProcessKeepsEveryPublishedBlockAndPaysOnce(t *testing.T) {
	const roundCount, paymentsPerRound = 5, 20
	f := servicetest.NewFixture(t, 2, service.Config{})
	require.NoError(f.T, f.Close())
	payments, finalBlocks, publishedHeight := f.SignPayments(roundCount*paymentsPerRound), map[uint64][]byte{}, uint64(0)
	for round := range roundCount {
		child, client := startChildProcess(f)
		require.Value(client.SubmitTransactions(t.Context(), payments[:(round+1)*paymentsPerRound]...))
		killHeight := require.Value(client.GetInfo(t.Context())).Head.Height + 5
		for update := range servicetest.SubscribeToBlocks(t, client, 0).Updates {
			height := require.Value(ledger.DecodeHeader(update.Encoded)).Height
			publishedHeight = update.HeadHeight
			if finalBlocks[height] == nil && height <= ledger.ComputeFinalHeight(publishedHeight) {
				finalBlocks[height] = update.Encoded
			}
			if height == killHeight {
				require.NoError(f.T, child.Process.Kill())
			}
		}
		if err := child.Wait(); child.ProcessState.Exited() {
			t.Fatalf("the ledger exited by itself: %v", err)
		}
	}
	f.RestartServer()
	if head := require.Value(f.Client.GetInfo(t.Context())).Head; head.Height < publishedHeight {
		t.Errorf("head is at %d, but block %d was published", head.Height, publishedHeight)
	}
	for height, expected := range finalBlocks {
		if !bytes.Equal(require.Value(f.Client.GetBlock(t.Context(), height)), expected) {
			t.Errorf("final block %d changed", height)
		}
	}
	require.Value(f.Client.SubmitTransactions(t.Context(), payments...))
	f.ProduceBlocks(1)
	actual := require.Value(f.Client.GetAccount(t.Context(), servicetest.Recipient)).Balances[ledgertest.Coin]
	if actual != uint64(len(payments)) {
		t.Errorf("the recipient has %d base units, expected %d", actual, len(payments))
	}
}

func TestRestartAfterSnapshotKeepsAnchorsHoldsAndUndoRecords(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	payments, custody := f.SignPayments(2), f.Keys[0].Address()
	f.SubmitTransactions(f.Client, payments[0])
	oldAnchor := f.ProduceBlocks(1)
	f.ProduceBlocks(1030)
	f.SubmitTransactions(f.Client, payments[1])
	f.ProduceBlocks(1)

	f.RestartServer()
	if fork := require.Value(f.Fork(2, ledgerapi.ForkReorder)); fork.OrphanedCount != 1 || fork.DroppedCount != 0 {
		t.Errorf("fork is %+v, expected one orphan that is included again", fork)
	}
	require.NoError(f.T, f.Client.SetHold(t.Context(), custody, true))

	f.RestartServer()
	transaction := ledger.Transaction{Sender: custody, Sequence: 2, Anchor: oldAnchor, Operations: ledgertest.NewData("")}
	anchored := ledger.SignTransaction(ledgertest.ChainID, transaction, f.Keys[0])
	f.SubmitTransactions(f.Client, anchored)
	f.ProduceBlocks(1)
	f.ExpectStatus(anchored, ledgerapi.StatePending, 0)
	forks, holds := require.Value(f.Client.ListForks(t.Context())), require.Value(f.Client.ListHolds(t.Context()))
	if len(forks) != 1 || len(holds) != 1 {
		t.Errorf("forks are %v and holds are %v, expected one of each", forks, holds)
	}
}

func TestDirectoryIsNeverSharedOrOverwritten(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	expectError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
	_, err := service.Open(t.Context(), t.TempDir(), service.Config{})
	expectError(err, "kaldera ledger init")
	_, err = service.Open(t.Context(), f.Directory, service.Config{})
	expectError(err, "is in use")
	require.NoError(f.T, f.Close())
	_, err = service.Open(t.Context(), f.Directory, service.Config{ForkProbability: 2})
	expectError(err, "fork probability is 2")
	_, err = mirror.Open(t.Context(), f.Directory, mirror.Config{UpstreamURLs: []string{f.URL}})
	expectError(err, "their own directory")
	genesis, _ := ledgertest.NewGenesis(1)
	expectError(service.Init(f.Directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}),
		"already holds a ledger")
}
