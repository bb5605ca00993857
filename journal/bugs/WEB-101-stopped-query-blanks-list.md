# WEB-101: a list turned into "Loading…" on a healthy node

**Found by:** A model that tested the fix of WEB-99, which caused it.

**How it showed:** The user pressed Next while a page of open orders was being read again. After 5 s, "Loading…" replaced the next page.

**Cause:** The stopped query's timer still reported its read as late, which replaced the result of the new query.

**Fix:** Stopping a query clears that timer.

**Test:** "during a late read, a stopped query ..." in `web/page/test/query.test.ts`, which fails without the fix.
