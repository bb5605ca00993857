# API-60: A stale gateway refused a valid statement as invalid

**Found by:** A model that tested the API under faults.

**How it showed:** A gateway without a ledger link answered 400 for an ended period that started after its last final block. Another gateway answered 200, but clients neither retry nor fail over after a 400.

**Cause:** The node compared `from_ms` only with its own last final block.

**Fix:** Such a start is invalid only if it is also in the future, or if a theft has halted the exchange. Otherwise the answer is 503 `behind`.

**Cost:** Such a request waits up to 5 s for a block.

**Test:** `TestStatementThatStartsAfterTheFinalBlockIsInvalidOnlyIfNoNodeCanServeIt`, which fails without the fix.
