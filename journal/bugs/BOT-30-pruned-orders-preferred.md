# BOT-30: a node that had pruned only closed orders caused a second execution

**Found by:** A model that tested the connector's fixes before their release.

**How it showed:** After a lost directory a client id executed twice, although the first listed node retained its order.

**Cause:** BOT-12's fix selected one node by its coverage of fills. By default a node keeps closed orders for 13 days and fills for 70, so the fastest node with all fills won.

**Fix:** Each list selects its own node.

**Cost:** One more read of each node when the history is loaded.

**Test:** `TestClosedOrdersAreLoadedFromANodeThatRetainsThem`.
