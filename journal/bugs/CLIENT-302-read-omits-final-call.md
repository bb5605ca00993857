# CLIENT-302: a read omitted a final order after a failover

**Found by:** A model that tested 699c950e.

**How it showed:** After `submission.waitUntilFinal()`, a lagging node answered `fetchOpenOrders` without that order.

**Cause:** Only the client's own waits raised `min_height`.

**Fix:** In TypeScript, every inclusion of a sent or resumed submission raises it.

**Cost:** None.

**Test:** "reads reflect the block that a submission's own wait has shown" in `web/client/test/trading.test.ts`, which fails without the fix.
