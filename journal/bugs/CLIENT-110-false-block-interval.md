# CLIENT-110: One node's false block interval postpones the dead-man switch and a grant's expiry (open)

**Found by:** A model that attacked the fixes of CLIENT-91 and WEB-105. 4ae1d09 has the bug too.

**How it showed:** The first of three nodes reported `block_interval_ms` 2 instead of 200. A switch and a grant of 60 s lasted 30,000 blocks instead of 300, in the CLI and in TypeScript.

**Cause:** `parsePeriod` and `computeHeightAfter` divide by one node's interval. A period in blocks does not use it.

**Fix:** None was tried. The clients would have to compare the interval with other nodes.

**Tests:** `TestOneNodeCannotFalsifyTheBlockInterval` and "expected failure CLIENT-110" in `trading.test.ts` are the expected failures.
