# API-125: Superseded records got status 502 for minutes

**Found by:** A model that tested API-61's fix, which caused it.

**How it showed:** A client resumed 950 superseded records at a pruned node 250 ms from the ledger. They ended after 102 to over 180 s, against 40 s with nodes of 4ae1d09.

**Cause:** A request fails until the ledger has answered for all of its transactions. The node forgot each answer after two blocks, but the queries took 30 s.

**Fix:** An absence is remembered for one to two minutes, unless a block includes the transaction or the node skips one. The script's records ended after 36 s, in one run.

**Cost:** Each block looks up the remembered ids, normally at most 8,192.

**Test:** `TestAbsenceLastsUntilABlockMayIncludeTheTransaction` fails without the fix.
