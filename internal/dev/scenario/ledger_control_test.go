package scenario_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestPayoutsSurviveDestroyedLedgerLeadersAndASplit(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(
		`{"op":"genesis","traders":1,"balances":{"COIN":"10"},"bonds":["1","1"],"ledger_replicas":3}
{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"10"}
{"block":2,"op":"withdraw","trader":0,"asset":"COIN","amount":"1"}
{"block":3,"op":"destroy_ledger_leader"}
{"block":5,"op":"destroy_ledger_leader"}
{"block":6,"op":"withdraw","trader":0,"asset":"COIN","amount":"2"}
{"block":9,"op":"fork","depth":2,"mode":"split"}
`), 0o600))
	report, directory := runScenario(t, 0, path)
	require.Equal(t, 1, report.ForkCount)
	require.Equal(t, []string{"block 3: 1.000 COIN to trader 0", "block 7: 2.000 COIN to trader 0"}, loadPayouts(t, directory))
	require.Equal(t, 2, len(require.Value(os.ReadDir(filepath.Join(directory, "ledger")))))
}

func TestImpossibleLedgerFaultIsRefusedBeforeTheRun(t *testing.T) {
	const split = `{"block":3,"op":"fork","depth":1,"mode":"split"}` + "\n"
	for lines, expected := range map[string]string{
		`{"block":1,"op":"destroy_ledger_leader"}`:               "ledger_replicas",
		`{"block":2,"op":"fork","depth":2,"mode":"split"}`:       "block 1 or later",
		`{"block":2,"op":"fork","depth":1}` + "\n" + split:       "no other fork",
		split + `{"block":3,"op":"restart_ledger","delay_ms":0}`: "no other fork",
	} {
		var output strings.Builder
		cli.Run([]string{"scenario", "run", "--dir", t.TempDir(), saveTrace(t, lines)}, io.Discard, &output)
		require.ErrorContains(t, errors.New(output.String()), expected)
	}
}
