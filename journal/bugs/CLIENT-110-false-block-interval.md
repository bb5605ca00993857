# CLIENT-110: One node's false block interval postpones the dead-man switch and a grant's expiry

**Found by:** A model that attacked the fixes of CLIENT-91 and WEB-105. 4ae1d09 has the bug too.

**How it showed:** The first of three nodes reported `block_interval_ms` 2 instead of 200. A switch and a grant of 60 s lasted 30,000 blocks instead of 300, in the CLI and in TypeScript.

**Cause:** `parsePeriod` and `computeHeightAfter` divided by one node's interval. A period in blocks does not use it.

**Fix:** The CLI calls `GetBlockIntervalMs`, which applies CLIENT-91's rule, with its cost and limit. The script's switch and grant then had 293 and 295 blocks left.
TypeScript applies it too (WEB-85), and had 297 for both.

**Tests:** `TestDeadlinesWithEveryCombinationOfNodes` fails without the fix. So does `chain-clock.test.ts`.
