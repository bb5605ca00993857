# CLIENT-304: a cancel-all waited 28 s behind `cancelOrders`

**Found by:** A model that tested 699c950e.

**How it showed:** With 12,000 open orders and a remote node, `cancelOrders` with a symbol failed after 28 s, and the next `cancelAllOrders` was signed only then.

**Cause:** The check of one id's market read all open orders, which the rate limit restarted. A cancel waited for the reads of earlier calls.

**Fix:** Up to 32 ids are looked up directly. A cancel overtakes slow reads (CALL-3), and a declined page is repeated by itself (CLIENT-300).

**Cost:** None.

**Test:** "cancelOrders checks the market of a few orders ..." in `web/client/test/trading.test.ts`, which fails without the fix.
