package waittest

import (
	"testing"
	"time"
)

// hangTimeout only ends a test that would hang. No test depends on its value.
const hangTimeout = time.Minute

// WaitUntil polls condition until it holds.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
