# CLIENT-193: A node that lacked a cursor's block skipped the rest of its records

**Found by:** A model that tested the read path.

**How it showed:** The second page came from a node one block behind. The list had 1,000 of 1,600 transfers, and no `next_cursor` or mark (A4).

**Cause:** A history cursor is a height and an index, and no route waited for that height.

**Fix:** The cursor's height acts as `min_height`. CLIENT-212 covers a fork between two pages.

**Cost:** A node that does not reach that height within 5 s answers 503 `behind`.

**Test:** `TestHistoryListNeedsTheBlockOfItsCursor` fails without the fix.
