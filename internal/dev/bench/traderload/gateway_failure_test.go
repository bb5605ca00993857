package traderload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	steppedTraderCount = 30
	steppedRoundCount  = 5
)

// steppedLoad is a worker whose calls start in rounds instead of on a schedule, with two signers and three gateways.
// Two of them must survive, because a second one confirms each payment.
type steppedLoad struct {
	*worker
	t        *testing.T
	network  *devnettest.Network
	gateways []*devnet.Gateway
	records  chan callRecord
	// startedCount counts the calls, each of which sends one transaction.
	startedCount int
}

func startSteppedLoad(t *testing.T) *steppedLoad {
	l := &steppedLoad{
		worker: &worker{tradersByIndex: map[int]*trader{}}, t: t, records: make(chan callRecord, steppedTraderCount*steppedRoundCount),
		network: devnettest.StartWithGenesis(t, require.Value(NewGenesis(steppedTraderCount, 2))),
	}
	l.Config = Config{
		Load: Load{TraderCount: steppedTraderCount, Seed: l.network.Network.Seed, OpenStreams: true}, ShardCount: 1, CallTimeout: time.Hour,
	}
	for index := range 3 {
		l.gateways = append(l.gateways, require.Value(l.network.StartGateway(t.Context(), index)))
		l.Config.Gateways = append(l.Config.Gateways, Gateway{URL: l.gateways[index].URL})
	}
	require.NoError(t, l.connectTraders(t.Context()))
	for _, connected := range l.tradersByIndex {
		t.Cleanup(connected.Close)
	}
	return l
}

// startCalls starts one call of each trader. In steppedRoundCount rounds, each deposits once and withdraws once.
func (l *steppedLoad) startCalls(roundIndex int) {
	kinds := [steppedRoundCount]callKind{kindOrder, kindOrder, kindDeposit, kindOrder, kindWithdrawal}
	for index := range steppedTraderCount {
		l.startedCount++
		go func() {
			l.records <- l.runCall(l.t.Context(), arrival{traderIndex: index, kind: kinds[(index+roundIndex)%len(kinds)]})
		}()
	}
}

// countTransactions returns how many of the traders' transactions are in the chain, and how many are there or in the mempool.
func (l *steppedLoad) countTransactions() (includedCount, admittedCount int) {
	for _, connected := range l.tradersByIndex {
		account := require.Value(l.network.Ledger.GetAccount(l.t.Context(), connected.Address()))
		for lane := range ledger.LaneCount {
			includedCount += int(account.Sequences[lane])
			admittedCount += int(account.PendingSequences[lane])
		}
	}
	return includedCount, admittedCount
}

// includeCalls requires that every started call reaches the ledger without a further block, and is in the chain after one.
func (l *steppedLoad) includeCalls() {
	l.t.Helper()
	waittest.WaitUntil(l.t, fmt.Sprintf("the ledger has %d transactions", l.startedCount), func() bool {
		_, admittedCount := l.countTransactions()
		return admittedCount >= l.startedCount
	})
	l.network.Step()
	includedCount, _ := l.countTransactions()
	require.Equal(l.t, l.startedCount, includedCount)
}

func TestTradersLoseNoCallWhenAGatewayDiesAmidForks(t *testing.T) {
	load := startSteppedLoad(t)
	network := load.network
	waitForChain := startChainReplay(t.Context(), network.Ledger, network.Network.Exchange, load.Config, 0)
	for roundIndex := range steppedRoundCount {
		load.startCalls(roundIndex)
		load.includeCalls()
		if roundIndex == steppedRoundCount/2 {
			load.gateways[0].Kill() // Only its clients can resubmit what the next fork drops.
		}
		network.Fork(1+roundIndex%ledger.FinalityDepth, ledgerapi.ForkDrop)
		includedCount, _ := load.countTransactions()
		require.Equal(t, true, includedCount < load.startedCount)
		load.includeCalls()
	}
	network.StepUntil("every call has returned", func() bool { return len(load.records) == load.startedCount })

	var output workerOutput
	for range load.startedCount {
		record := <-load.records
		require.Equal(t, "", record.ErrorCause)
		output.Records = append(output.Records, record)
	}
	var chain *finalChain
	network.StepDuring(func() { chain = require.Value(waitForChain()) })
	var report Report
	chain.checkCalls(&report, []workerOutput{output})
	require.Equal(t, nil, report.Violations)
	require.Equal(t, steppedTraderCount*steppedRoundCount, report.CheckedCount)
	waittest.WaitUntil(t, "a page has received a stream message", func() bool { return load.counters.pages.copyReport().MessageCount > 0 })
}

func TestFaultStartsOnlyOnceTheWorkersHaveConnected(t *testing.T) {
	network := devnettest.StartWithGenesis(t, require.Value(NewGenesis(steppedTraderCount, 2)))
	// The program false is a worker that never connects.
	for executable, isFaultExpected := range map[string]bool{"false": false, require.Value(os.Executable()): true} {
		config := Config{
			Load: Load{TraderCount: steppedTraderCount, Seed: network.Network.Seed, OrderRate: 1, Duration: time.Minute}, ShardCount: 1, CallTimeout: time.Hour,
			Executable: executable, Gateways: []Gateway{{URL: network.Nodes()[0].URL}}, LedgerURLs: []string{network.LedgerURL()},
		}
		hasFaultStarted := false
		_, err := Run(t.Context(), config, Hooks{ReportPhase: func(string) {}, runDuringLoad: func(context.Context, time.Time) error {
			hasFaultStarted = true
			return errors.New("the fault ends the worker process")
		}})
		require.ErrorContains(t, err, "worker process")
		require.Equal(t, isFaultExpected, hasFaultStarted)
	}
}
