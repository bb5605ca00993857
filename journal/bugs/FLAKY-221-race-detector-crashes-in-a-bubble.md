# FLAKY-221: the race detector crashed in a synctest bubble

**Found** by `.ci/run`. `TestHealthyReplicasKeepTheirTermAndConnections` ended with SIGSEGV inside the race detector, below `time.goFunc`.

**Cause.** In Go 1.26.8, `unlockAndRun` in `runtime/time.go` fires every timer of a bubble with the same race context. A goroutine that receives from an expired timer fires it on its own thread, so two threads can use that context at once. The tickers of the test's replicas expire at the same instant.

A temporary counter in the runtime showed these overlaps. One run of the test files that use synctest, in 23 packages, had 13, all in the test that crashed. The crash itself did not repeat, so its link to them is inferred from the stack.

**Fix.** The bubbles of `internal/ledgersim/replication` run on one thread. The race detector still finds unordered accesses there. No assertion or limit has changed.

**Test.** Ten runs of that test had 94 overlaps before the fix, and none after it. Neither had three runs of the whole package.

**Cost.** None in the product.
