# FLAKY-2: a test took the first log record for the URL

**Found** by a model that ran the Go tests on three or four cores. `TestLedgerCommandsCreateRunMirrorAndControlALedger` read "the ledger has a leader" where it expected a URL.

**Cause.** Replication starts before the HTTP listener and logs from its own goroutine. The test assumed an order that the product never promised.

**Fix.** The test reads records until the one that names the URL. It still fails if the command exits without it.

**Cost.** None.

**Tests.** `TestServedURLIsFoundAfterOtherLogRecords` supplies the order that failed, and fails if only the first record is read.
