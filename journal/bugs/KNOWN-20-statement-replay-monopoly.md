# KNOWN-20: Statement replay monopoly

**Found by:** The journal listed it.

**How it showed:** One client kept the statement replay from all others.

**Cause:** Refused clients had no queue.

**Fix:** Those that retry are served in order (API-21).

**Cost:** The replay can idle for 10 s after a queued client leaves.

**Tests:** `TestClientThatRetriesGetsTheNextReplay`. A later check removed the fix and saw the failure.
