package knownbugs

import (
	"io/fs"
	"os"
	"path/filepath"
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

// issue is one id of a row of docs/known-issues.md.
type issue struct{ id, section, evidence string }

func loadIssues() (issues []issue) {
	section := ""
	for line := range strings.Lines(string(require.Value(os.ReadFile(repositoryDirectory + "/docs/known-issues.md")))) {
		if heading, isHeading := strings.CutPrefix(line, "## "); isHeading {
			section = strings.TrimSpace(heading)
		} else if cells := strings.Split(line, "|"); len(cells) == 5 {
			for _, id := range bugIDPattern.FindAllString(cells[1], -1) {
				issues = append(issues, issue{id: id, section: section, evidence: strings.TrimSpace(cells[3])})
			}
		}
	}
	return issues
}

// listExpectedFailures returns the ids of the scripts and tests that show a bug.
func listExpectedFailures(t *testing.T) (ids []string) {
	for _, bug := range loadCases(t) {
		if bug.expectation != expectPass {
			ids = append(ids, bug.id)
		}
	}
	markerPattern := regexp.MustCompile(`(?:ExpectedFailure\(t, "|expected failure of )(` + bugIDPattern.String() + `)`)
	require.NoError(t, filepath.WalkDir(repositoryDirectory, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{".git", "bin", "dist", "node_modules"}, entry.Name()) && entry.IsDir():
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.ts"):
			for _, match := range markerPattern.FindAllSubmatch(require.Value(os.ReadFile(path)), -1) {
				ids = append(ids, string(match[1]))
			}
		}
		return nil
	}))
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func TestKnownIssuesClaimATestExactlyForTheExpectedFailures(t *testing.T) {
	var claimedIDs []string
	for _, row := range loadIssues() {
		if strings.HasPrefix(row.evidence, "Test") {
			claimedIDs = append(claimedIDs, row.id)
		}
	}
	require.Equal(t, listExpectedFailures(t), slices.Sorted(slices.Values(claimedIDs)))
}

func TestReadmeListsEverySevereIssueUnderItsClass(t *testing.T) {
	var expected, actual []string
	for _, row := range loadIssues() {
		if slices.Contains([]string{"Loss", "Wrong answer", "Security", "Crash", "Hang"}, row.section) {
			expected = append(expected, row.section+" "+row.id)
		}
	}
	for line := range strings.Lines(string(require.Value(os.ReadFile(repositoryDirectory + "/README.md")))) {
		if cells := strings.Split(line, "|"); len(cells) == 5 {
			for _, id := range bugIDPattern.FindAllString(cells[2], -1) {
				actual = append(actual, strings.TrimSpace(cells[1])+" "+id)
			}
		}
	}
	require.Equal(t, expected, actual)
}
