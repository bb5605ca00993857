# CLIENT-194: `ListTakerFills` returned no fills from a node that lacked the order's block

**Found by:** A model that tested the read path.

**How it showed:** The selected node had pruned the block of a filled order. The list was empty, without an error (A1).

**Cause:** The method ignored the page's coverage, as TypeScript did in LEADS-12.

**Fix:** It returns `ErrUnavailable`. `kaldera order` still succeeds, and says that the fills are unavailable.

**Cost:** It does not ask a second node that may have the block.

**Test:** `TestTakerFillsNeedTheBlockOfTheOrder` fails without the fix.
