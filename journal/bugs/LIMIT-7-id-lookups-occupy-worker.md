# LIMIT-7: lookups of one order id made other clients' history reads fail

**Found by:** A model that tested 699c950e.

**How it showed:** After 11,000 ladders with one first id, each lookup of an unused id nearby took up to 640 ms for 3 units (A11).

**Cause:** The search built every order of every group in the bucket, uncharged, and the workers had one queue for all clients.

**Fix:** It decodes a group without building its orders, pays a unit for each 500 skipped orders or 250 groups, and ends with its request. Clients take turns for the workers.

**Cost:** A lookup that skips about 100,000 groups exceeds the default burst and gets 429. The stored format is unchanged.

**Rejected:** An id range in each entry or an index key for each id: both change the format, and old segments would keep the slow path.

**Test:** `TestLookupPaysForTheGroupsThatItSkips`, `TestWaitingClientsTakeTurnsOnAWorker`.
