package scenario_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/internal/cli"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

// runScenario runs the command in lockstep, so that no result depends on the machine's speed.
func runScenario(t *testing.T, expectedExitCode int, arguments ...string) (report scenario.Report, directory string) {
	t.Helper()
	directory = t.TempDir()
	var output strings.Builder
	exitCode := cli.Run(append([]string{"scenario", "run", "--json", "--lockstep", "--dir", directory}, arguments...),
		&output, t.Output())
	if err := json.Unmarshal([]byte(output.String()), &report); err != nil || exitCode != expectedExitCode {
		t.Fatalf("exit code is %d, expected %d; violations: %+v; error: %v",
			exitCode, expectedExitCode, report.Violations, err)
	}
	return report, directory
}

// loadPayouts describes each transfer out of custody in transfers.jsonl.
func loadPayouts(t *testing.T, directory string) (payouts []string) {
	t.Helper()
	var manifest devnet.Manifest
	decodeJSON(t, loadText(t, directory, devnet.ManifestFileName), &manifest)
	for line := range strings.Lines(loadText(t, directory, devnet.TransfersFileName)) {
		var transfer struct {
			Height        uint64
			From, To      ledger.Address
			Asset, Amount string
		}
		decodeJSON(t, line, &transfer)
		if transfer.From == manifest.CustodyAddress {
			payouts = append(payouts, fmt.Sprintf("block %d: %s %s to trader %d",
				transfer.Height, transfer.Amount, transfer.Asset, slices.Index(manifest.Traders, transfer.To)))
		}
	}
	return payouts
}

func loadText(t *testing.T, directory, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func decodeJSON(t *testing.T, text string, value any) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), value); err != nil {
		t.Fatal(err)
	}
}

func saveTrace(t *testing.T, lines string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	const genesis = `{"op":"genesis","traders":1,"balances":{"COIN":"10"},"bonds":["1"]}` + "\n"
	if err := os.WriteFile(path, []byte(genesis+lines), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLinesLandInTheirBlocks(t *testing.T) {
	report, directory := runScenario(t, 0, "testdata/trading.jsonl")
	expectedPayouts := []string{
		"block 2: 1.005 COIN to trader 0",
		"block 2: 1.005 COIN to trader 0",
		"block 3: 0.001 USD to trader 2",
		"block 5: 600.000 COIN to trader 1",
		"block 8: 7.000 COIN to trader 0", // The fork replaced its anchor.
	}
	if diff := cmp.Diff(expectedPayouts, loadPayouts(t, directory)); diff != "" {
		t.Error(diff)
	}
	for _, reason := range []string{
		"insufficient_balance", "not_a_coin", "unknown_order", "unknown_market", "invalid_price", "unreadable_memo",
	} {
		if report.Rejections[reason] != 1 {
			t.Errorf("rejections are %v, expected one %s", report.Rejections, reason)
		}
	}
	// Two impossible deposits, a fork of block 0, an unknown trader and an unknown node.
	if report.SkippedLineCount != 5 || len(report.SkippedLines) != 5 || report.ForkCount != 1 {
		t.Errorf("%d lines were skipped and %d forks happened, expected 5 and 1", report.SkippedLineCount, report.ForkCount)
	}
}

func TestRejectionsCountOnlyTheLinesOfTheTrace(t *testing.T) {
	report, _ := runScenario(t, 0, saveTrace(t, `{"block":1,"op":"bond","node":1,"amount":"1"}
{"block":1,"op":"bond","node":2,"amount":"1"}
{"block":1,"op":"cancel","trader":0,"id":1}`))
	// Node 1 approves node 2 before it is a signer itself.
	expected := []map[string]int{{"unknown_order": 1}, {"not_signer": 1}}
	if diff := cmp.Diff(expected, []map[string]int{report.Rejections, report.AdmissionRejections}); diff != "" {
		t.Error(diff)
	}
}

func TestTracesMeetTheirExpectations(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{
		{"testdata/faults.jsonl"},
		{"testdata/membership.jsonl"},
		{"signer-rotation", "--nodes", "4", "--traders", "500"},
		{"all-keys-lost", "--nodes", "5"},
	} {
		t.Run(filepath.Base(arguments[0]), func(t *testing.T) {
			if report, _ := runScenario(t, 0, arguments...); len(report.Expectations) == 0 || report.SkippedLineCount > 0 {
				t.Errorf("found %d expectations and %d skipped lines", len(report.Expectations), report.SkippedLineCount)
			}
		})
	}
}

func TestFailedExpectationIsAViolationButADelayedPayoutIsNot(t *testing.T) {
	t.Parallel()
	report, _ := runScenario(t, 1, saveTrace(t, `{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"5"}
{"block":1,"op":"kill","nodes":[0]}
{"block":1,"op":"withdraw","trader":0,"asset":"COIN","amount":"5"}
{"block":1,"op":"expect","metric":"withdrawal_count","min":1}`))
	if len(report.Violations) != 1 ||
		report.Violations[0].Message != "withdrawal_count in block 1 is 0, expected at least 1" {
		t.Errorf("violations are %+v", report.Violations)
	}
	if report.UnpaidPayoutCount != 1 || report.FinalHeight != 1+200-ledger.FinalityDepth {
		t.Errorf("%d payouts are unpaid at final height %d", report.UnpaidPayoutCount, report.FinalHeight)
	}
}

func TestInvalidInputStartsNothing(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"line 2: op \"explode\" is unknown":      {saveTrace(t, `{"block":9,"op":"explode"}`)},
		"metric \"joy\" is unknown":              {saveTrace(t, `{"block":9,"op":"expect","metric":"joy","min":1}`)},
		"neither a file nor a built-in scenario": {"stedy"},
		"--blocks does not apply":                {"refund-storm", "--blocks", "5"},
		"nodes is 2, expected 4 to 100":          {"quorum-loss", "--nodes", "2"},
		"expected at least 1ms":                  {"steady", "--block-interval", "0s"},
	} {
		directory := filepath.Join(t.TempDir(), "run")
		var stdout, stderr strings.Builder
		exitCode := cli.Run(append([]string{"scenario", "run", "--dir", directory}, arguments...), &stdout, &stderr)
		if _, err := os.Stat(directory); exitCode == 0 || err == nil || !strings.Contains(stderr.String(), expected) {
			t.Errorf("%v: exit code %d with %q, expected %q and no directory",
				arguments, exitCode, stderr.String(), expected)
		}
	}
}
