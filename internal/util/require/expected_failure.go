package require

import "testing"

// ExpectedFailure marks a test of the open bug bugID in docs/known-issues.md. It fails the test once hasBug is false.
func ExpectedFailure(t testing.TB, bugID string, hasBug bool) {
	t.Helper()
	if !hasBug {
		t.Fatalf("%s is marked as expected to fail, but did not show; if it is fixed, make this a regression test and delete its row in docs/known-issues.md", bugID)
	}
}
