package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestEveryFailureWithJSONPrintsOneObjectThatNamesTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"unknown":                                "unknown command",
		"audit --unknown":                        "unknown flag",
		"scenario run steady --block-interval 3": "missing unit",
		"scenario run steady":                    `"dir" not set`,
		"bench replay " + os.DevNull:             "trace is empty",
	} {
		exitCode, stdout, _ := runLine(line + " --json")
		var output struct{ Error struct{ Message string } }
		err := json.Unmarshal([]byte(stdout), &output)
		if exitCode != 1 || err != nil || !strings.Contains(output.Error.Message, expected) {
			t.Errorf("%s: exit code %d and output %q, expected 1 and an error with %q", line, exitCode, stdout, expected)
		}
	}
}

func TestBenchReplayWarnsOfLinesThatTheLedgerRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	const trace = `{"op":"genesis","traders":1,"balances":{"COIN":"10"},"bonds":["1"]}
{"block":1,"op":"deposit","trader":0,"asset":"COIN.","amount":"1"}`
	if err := os.WriteFile(path, []byte(trace), 0o600); err != nil {
		t.Fatal(err)
	}
	if exitCode, _, stderr := runLine("bench replay " + path); exitCode != 0 || !strings.Contains(stderr, "refused 1 ") {
		t.Errorf("exit code %d and standard error %q, expected 0 and a warning", exitCode, stderr)
	}
}

func TestOversizedGenesisIsRefusedWithoutReadingIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 3<<30))
	if exitCode, _, stderr := runLine("genesis verify " + path); exitCode != 1 || !strings.Contains(stderr, "has 3221225472 bytes") {
		t.Errorf("exit code %d and standard error %q, expected 1 and the file's size", exitCode, stderr)
	}
}
