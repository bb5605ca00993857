# WEB-102: a node's false head replaced its own false height

**Found by:** The model that found CLIENT-92, by reading the TypeScript client.

**How it showed:** With fake nodes at the heads 999,900, 100 and 101, the height 1,000,000 was revised to 999,900, which no honest node can serve.

**Cause:** `NodePool.confirmHeight` returned the highest of the lower heads.

**Fix:** As in Go, it prefers a head that a second node has nearly reached. Without one, it still returns the highest.

**Test:** "with the heads ..., an overstated height is revised" in `web/client/test/false-height.test.ts`, which fails without the fix.

On real nodes, a proxy added 1,000,000 to the height of the balances and 999,900 to the status. Later reads succeeded at the true height.
