# FLAKY-222: a test replaced the server's backend without ordering

**Found** by `.ci/run`. The race detector failed `TestPreflightNamesTheBlockOfItsQuote`. The server's answer was right.

**Cause.** The test writes `server.options.Backend`, which the feed had read for the set-up's block. The set-up waited with `time.Sleep`, which orders no memory accesses, even in a synctest bubble. The product never writes that field after its start.

**Fix.** The set-up of every stepped node ends with `synctest.Wait`. No assertion has changed.

**Test.** Six processes ran the test 100 times each under the race detector, on 1, 3 or 5 threads. All six reported the race before the fix, and none after it.
