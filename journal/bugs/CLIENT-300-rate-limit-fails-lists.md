# CLIENT-300: a long list failed at the rate limit

**Found by:** A model that tested 699c950e.

**How it showed:** Through a remote node, a list with `since` and 30,000 later records failed in every attempt.

**Cause:** The first 429 discarded all pages, and a repetition started from the first page again.

**Fix:** In TypeScript, a declined page after the first is repeated by itself, for up to `submitTimeoutMs`.

**Cost:** Such a list still reads back from the newest record, at the pace of the limit.

**Test:** "a list repeats a later page ..." in `web/client/test/trading.test.ts`, which fails without the fix.
