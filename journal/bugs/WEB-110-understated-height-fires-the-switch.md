# WEB-110: One node's understated height fires the dead-man switch early (open)

**Found by:** A model that attacked the fix of WEB-105. 4ae1d09 has the bug too.

**How it showed:** The first of three nodes understated the height in `/v1/network` by 55 blocks. A switch of 12 s, renewed after 2 s, cancelled the open order.

**Cause:** `HeightCheck.limitHeight` only lowers a height, and counts higher heads as a confirmation.

**Fix:** None was tried. Go's `compareWithHeads` corrects both directions.

**Test:** "expected failure WEB-110" in `trading.test.ts`.
