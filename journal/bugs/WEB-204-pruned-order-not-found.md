# WEB-204: `fetchOrder` missed an order that only its first node had pruned

**Found by:** A model that tested the read path.

**How it showed:** `fetchOrder` threw `OrderNotFound` for a filled order that the second listed node retained.

**Cause:** A 404 from any current node ended the lookup, and the client replaced its text, which named the pruning.

**Fix:** If that node has pruned its history, `fetchOrder` asks all others. If none has the order, the error names the first block that it covers.
It stays `OrderNotFound`, because on an old network every node has pruned, and a bot must still learn that a recent order was not placed. The lookups of cancels ask no second node.

**Cost:** For an absent order, one status request, and one request to each other node if the first has pruned.

**Test:** "fetchOrder of an order that the first node lacks" in `failover.test.ts` fails without the fix.
