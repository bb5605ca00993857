package evmnet_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The trace has an eviction with a killed node, a rotation behind a held batch, and three reorgs.
func TestScenarioPaysOnceUnderReorgsAndCompetingTraffic(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, runKaldera(t.Context(), "scenario", "run", "testdata/failures.jsonl", "--evm", "--lockstep", "--block-interval", blockInterval.String(), "--dir", directory))
	var report scenario.Report
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(filepath.Join(directory, devnet.ReportFileName))), &report))
	const depositCount, payoutCount = 5, 9
	require.Equal(t, []int{0, 3, payoutCount, depositCount + payoutCount}, []int{report.SkippedLineCount, report.ForkCount, report.PayoutCount, report.Evidence.P4.TokenLogCount})
	if fees := report.EVM; fees.BaseFeeWeiMax < 4*fees.BaseFeeWeiMin {
		t.Errorf("base fee is %d to %d wei, expected the competitor to quadruple it", fees.BaseFeeWeiMin, fees.BaseFeeWeiMax)
	}
	require.Equal(t, depositCount+payoutCount, strings.Count(string(require.Value(os.ReadFile(filepath.Join(directory, devnet.TransfersFileName)))), "\n"))
	var manifest devnet.Manifest
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(filepath.Join(directory, devnet.ManifestFileName))), &manifest))
	require.Equal(t, manifest.CustodyAddress.FormatEVM(), manifest.EVM.Custody)
}

func TestScenarioRefusesAFaultOfTheSimulatedLedgerBeforeItStarts(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "network")
	require.ErrorContains(t, runKaldera(t.Context(), "scenario", "run", "split-forks", "--evm", "--nodes", "4", "--dir", directory), "cannot play the fork line")
	require.Equal(t, 0, len(require.Value(os.ReadDir(filepath.Dir(directory)))))
}
