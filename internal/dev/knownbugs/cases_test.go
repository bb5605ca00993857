package knownbugs

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

const repositoryDirectory = "../../.."

var bugIDPattern = regexp.MustCompile(`\b[A-Z]{3,}-\d+\b`)

// expectation is the verdict that a script must give.
type expectation string

const (
	expectFailure expectation = "fail"
	expectPass    expectation = "pass"
	expectEither  expectation = "race"
)

// bugCase is one row of testdata/cases.tsv.
type bugCase struct {
	id          string
	expectation expectation
	// command runs in the subdirectory of testdata that directory names.
	directory, command string
}

func loadCases(t *testing.T) (cases []bugCase) {
	lines := strings.Split(strings.TrimSpace(string(require.Value(os.ReadFile("testdata/cases.tsv")))), "\n")
	for _, line := range lines[1:] {
		fields := strings.Split(line, "\t")
		if len(fields) != 4 || !slices.Contains([]expectation{expectFailure, expectPass, expectEither}, expectation(fields[1])) {
			t.Fatalf("cases.tsv has the row %q, expected an id, fail, pass or race, a directory and a command", line)
		}
		cases = append(cases, bugCase{id: fields[0], expectation: expectation(fields[1]), directory: fields[2], command: fields[3]})
	}
	return cases
}

func TestKnownIssuesListEveryCase(t *testing.T) {
	page := string(require.Value(os.ReadFile(repositoryDirectory + "/docs/known-issues.md")))
	listedIDs := bugIDPattern.FindAllString(page, -1)
	for _, bug := range loadCases(t) {
		if bug.expectation != expectPass && !slices.Contains(listedIDs, bug.id) {
			t.Errorf("docs/known-issues.md lacks %s", bug.id)
		}
	}
}
