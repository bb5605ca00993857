# BOT-16: a rejected cancel was reported as successful

**Found by:** A model that tested 699c950e.

**How it showed:** A cancel answered `CANCELED` for an order that had been replaced, and the replacement was open.

**Cause:** Any closure with the status `cancelled` counted.

**Fix:** A cancel succeeds only if a block has applied it. A cancel of all orders lists only those that a cancel has closed.

**Cost:** The second of two cancels of one order gets `Unknown order sent.`, as on Binance.

**Test:** `TestCancelOfAReplacedOrderFails`.
