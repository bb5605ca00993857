# BOT-14: lists omitted an order in flight

**Found by:** A model that tested 699c950e.

**How it showed:** After a restart without its directory, the connector listed no order, and one was about to open.

**Cause:** The lists waited only for the stored pending orders.

**Fix:** Every read of the account waits until the start has settled the earlier process. A cancel of all orders is sent after at most 2 s of that wait, and then has an unknown outcome.

**Cost:** Reads wait for up to six blocks after a start.

**Test:** `TestReadsAfterARestartWaitForAnOrderInFlight`.
