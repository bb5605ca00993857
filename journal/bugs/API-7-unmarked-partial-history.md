# API-7: Unmarked partial history

**Found by:** A model that tested the read path.

**How it showed:** Reads during a backfill did not mark their gaps.

**Cause:** They dropped the coverage.

**Fix:** They carry it while it is incomplete, and `is_unused` of a trade-only key answers 503.

**Cost:** That refusal.

**Tests:** `TestBackfillingNodeMarksItsValues`, `TestBackfillingNodeMarksOrderDetailsAndCallsNoKeyUnused`. At first no test failed without the mark on open orders, or without the refusal. One now does for each part.
