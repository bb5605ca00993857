# EXTERN-7 and REPORT-8: the audit ended at the first limit of its endpoint

**Found by:** A model that tested 699c950e.

**How it showed:** By reading: a range with too many logs or blocks, or one failed request, ended the audit with an error.

**Cause:** It requested 500 blocks once.

**Fix:** `ListLogs` halves a refused range, widens it again after eight successes, and retries a single block for about 45 s. The result `null` is a failure.

**Cost:** An audit with a dead endpoint ends later.

**Test:** `TestListLogsIsCompleteDespiteLimitsFailuresAndLag`, with a mock endpoint.
