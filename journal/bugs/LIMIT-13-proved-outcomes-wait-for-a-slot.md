# LIMIT-13: calls with `RequireReceipts` missed their batch

**Found by:** A model that tested the fix of LIMIT-10, which caused it.

**How it showed:** At 40 orders a second on an otherwise idle exchange, calls took up to 56 s, although custody sent a batch every 30 s.

**Cause:** Calls that the last batch had not proved took all 16 requests for outcomes, and held each for 5 s. Proved ones queued behind them until the next batch.

**Fix:** The earliest call gets the next request for an outcome. The slowest of 3,574 calls then took 31 s. Requests for payments still take turns, because an earlier payment can be the later to arrive.
The docs promised a receipt within ten blocks, which holds only in `standard`, and now say 30 s.

**Cost:** None measured.

**Test:** `TestEarliestReceiptGetsTheNextSlot`.
