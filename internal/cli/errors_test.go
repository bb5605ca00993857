package cli_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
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
