package cli_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/bench/traderload"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The calls start on a schedule, so a slow machine may refuse some for load. The check accepts that if they did not execute.
func TestBenchTradersChecksEveryCallOfItsWorkerProcess(t *testing.T) {
	network := devnettest.StartWithGenesis(t, require.Value(traderload.NewGenesis(30, 2)))
	var exitCode int
	var stdout, stderr string
	network.StepDuring(func() {
		exitCode, stdout, stderr = runLine(fmt.Sprintf(
			"bench traders --traders 30 --rate 100 --deposit-rate 5 --withdraw-all --streams --duration 1s --json --seed %d --gateways %s --ledger %s",
			network.Network.Seed, network.Nodes()[0].URL, network.LedgerURL()))
	})
	if exitCode != 0 {
		t.Fatalf("exit code %d\nstdout: %s\nstderr: %s", exitCode, stdout, stderr)
	}
	report := require.Value(traderload.DecodeReport([]byte(stdout)))
	var overloadCount int64
	for _, calls := range report.Calls {
		overloadCount += calls.Errors["overloaded"]
	}
	for _, calls := range report.FirstCalls {
		overloadCount += calls.Errors["overloaded"]
	}
	if report.CheckedCount < 100 || report.ErrorCount != overloadCount {
		t.Errorf("expected at least 100 checked calls, and no error but overloaded: %s", stdout)
	}
}
